package reset

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// maxRelayCount limits the witnesses through which one member is pinged.
const maxRelayCount = 8

// SampleWitnesses has the supervisor draw running peers as for a new group of prefix, also if one has started.
func (d *Driver) SampleWitnesses(prefix keyspace.Prefix, onDone func(witnesses *ring.Config, err error)) {
	d.requestDraft(&message.ResetRequest{Step: message.ResetSampleWitnesses, Prefix: prefix}, onDone)
}

// PingMembers passes the members of config that answer within timeout to onDone.
func PingMembers(transport rpc.Transport, config *ring.Config, timeout time.Duration, onDone func(answered ring.Slots)) {
	forEachMember(config, func(slot int, finish func(bool)) { pingContact(transport, config.Contact(slot), timeout, finish) }, onDone)
}

func pingContact(transport rpc.Transport, contact ring.Contact, timeout time.Duration, onDone func(hasAnswered bool)) {
	rpc.Call(transport, contact, &message.Ping{}, rpc.CallOptions{Timeout: timeout}, func(_ *message.Pong, err error) { onDone(err == nil) })
}

// Probe pings witnesses and the members of source, which may be nil, in one interval. So a failed link of the caller
// silences both. A member also counts if it has sent anything in the second half of the wait for missing members, since a
// link can fail in one direction.
func Probe(
	e env.Env, transport rpc.Transport, timing ring.Timing, witnesses, source *ring.Config, onDone func(message.ResetProbeResult),
) {
	var result message.ResetProbeResult
	pendingCount := 1
	finishOne := func() {
		pendingCount--
		if pendingCount == 0 {
			onDone(result)
		}
	}
	// A transport that is overloaded refuses the later calls, and a silent witness is the safe error.
	if source != nil {
		pendingCount++
		PingMembers(transport, source, callTimeout, func(answered ring.Slots) {
			result.Members = answered
			for slot, member := range source.Members {
				if env.IsRecent(transport.GetLink(member.ID).LastReceived, e.Now(), timing.GetFenceWait()/2) {
					result.Members = result.Members.With(slot)
				}
			}
			finishOne()
		})
	}
	PingMembers(transport, witnesses, callTimeout, func(answered ring.Slots) {
		result.Witnesses = answered
		finishOne()
	})
}

// ProbeThroughWitnesses passes to onDone the members of source that answer through one of witnesses as a relay. That
// shows a group from which only the loader and the supervisor are cut off.
func ProbeThroughWitnesses(transport rpc.Transport, witnesses, source *ring.Config, onDone func(ring.Slots)) {
	relayCount := min(witnesses.Size(), maxRelayCount)
	forEachMember(source, func(slot int, finish func(bool)) {
		pendingCount, hasAnswered := relayCount, false
		for index := range relayCount {
			relay := witnesses.Contact((slot*relayCount + index) % witnesses.Size())
			pingContact(transport, ring.Contact{ID: source.Members[slot].ID, Relays: []ring.Contact{relay}}, callTimeout, func(isAnswer bool) {
				pendingCount, hasAnswered = pendingCount-1, hasAnswered || isAnswer
				if pendingCount == 0 {
					finish(hasAnswered)
				}
			})
		}
	}, onDone)
}

// CheckReach fails if the supervisor reaches more members of the first group of prefix than could collude, and the loader
// does not. A reset would seal them, and could not read them. It needs no reset.
func (d *Driver) CheckReach(prefix keyspace.Prefix, onDone func(error)) {
	request := &message.ResetRequest{Step: message.ResetProbeGroup, Prefix: prefix}
	d.callAny(d.sendCheck, request, func(reply *message.ResetReply, err error) {
		if err != nil || reply.Draft == nil || reply.Probe.Members.Count() <= reply.Draft.FaultLimit() {
			onDone(err)
			return
		}
		PingMembers(d.transport, reply.Draft, callTimeout, func(answered ring.Slots) {
			if missedCount := (reply.Probe.Members &^ answered).Count(); missedCount > reply.Draft.FaultLimit() {
				err = fmt.Errorf("the supervisor reaches %d members of %s that the command does not: run it where it reaches them",
					missedCount, reply.Draft.Ref)
			}
			onDone(err)
		})
	})
}

// ProbeFromSupervisor has the supervisor run Probe.
func (d *Driver) ProbeFromSupervisor(witnesses, source *ring.Config, onDone func(message.ResetProbeResult, error)) {
	request := &message.ResetRequest{Step: message.ResetProbe, Prefix: witnesses.Prefix, Draft: witnesses, Source: source}
	d.callSupervisor(request, func(reply *message.ResetReply, err error) {
		if err != nil {
			onDone(message.ResetProbeResult{}, err)
			return
		}
		onDone(reply.Probe, nil)
	})
}
