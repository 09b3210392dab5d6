package reset

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// SampleWitnesses has the supervisor draw running peers as for a new group of prefix, also if one has started.
func (d *Driver) SampleWitnesses(prefix keyspace.Prefix, onDone func(witnesses *ring.Config, err error)) {
	d.requestDraft(&message.ResetRequest{Step: message.ResetSampleWitnesses, Prefix: prefix}, onDone)
}

// Probe pings witnesses and the members of source, which may be nil, in one interval. So a failed link of the caller
// silences both.
func Probe(transport rpc.Transport, witnesses, source *ring.Config, onDone func(message.ResetProbeResult)) {
	var result message.ResetProbeResult
	pendingCount := 0
	pingMembers := func(config *ring.Config, answered *ring.Slots) {
		pendingCount++
		ping := func(slot int, finish func(bool)) {
			handleReply := func(_ *message.Pong, err error) { finish(err == nil) }
			rpc.Call(transport, config.Contact(slot), &message.Ping{}, callOptions, handleReply)
		}
		forEachMember(config, ping, func(slots ring.Slots) {
			*answered = slots
			pendingCount--
			if pendingCount == 0 {
				onDone(result)
			}
		})
	}
	// A transport that is overloaded refuses the later calls, and a silent witness is the safe error.
	if source != nil {
		pingMembers(source, &result.Members)
	}
	pingMembers(witnesses, &result.Witnesses)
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
