package faultinjection

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	// stragglerShare of the datagrams take up to maxStragglerDelay while faults are injected.
	stragglerShare    = 0.01
	maxStragglerDelay = 2 * heartbeat
)

// endpointSet has one bit for each endpoint index.
type endpointSet = ring.Slots

const allEndpoints = ^endpointSet(0)

// scheduler is the hostile network. It loses, delays, duplicates and partitions datagrams, and it
// sees through encryption to drop or hold back chosen protocol steps.
type scheduler struct {
	// haveFaultsEnded is set after the faults: the network then only delays and reorders.
	haveFaultsEnded bool
	partitions      []*partition
	// healedAt holds the end of each partition that is no longer in partitions.
	healedAt map[*partition]time.Duration
	// isolated are the endpoints that a restore has left behind.
	isolated endpointSet
	filters  []*filter
	// triggers wait for a protocol step, to inject a fault at that moment.
	triggers []trigger
}

// partition drops the datagrams from senders to receivers.
type partition struct{ senders, receivers endpointSet }

func (p *partition) drops(from, to int) bool { return p.senders.Has(from) && p.receivers.Has(to) }

// filter drops the matching messages that reach receivers, or holds them back if delay is positive.
type filter struct {
	matches   func(message.Message) bool
	receivers endpointSet
	delay     time.Duration
}

type trigger struct {
	steps step
	fire  func()
}

func findIndex(address netip.AddrPort) int {
	return int(address.Addr().As4()[3]) - int(virtual.MakeAddress(0).Addr().As4()[3])
}

func (r *run) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *run) transmit(_ *virtual.Host, packet virtual.Packet) {
	r.trace.Write(packet.Payload)
	from, to := findIndex(packet.From), findIndex(packet.To)
	r.translateSource(&packet)
	isCut := func(p *partition) bool { return p.drops(from, to) }
	if slices.ContainsFunc(r.partitions, isCut) || !r.haveFaultsEnded && r.random.Float64() < r.lossShare {
		return
	}
	if r.haveFaultsEnded {
		r.deliver(r.drawDuration(r.maxDelay), packet)
		return
	}
	delayLimit := r.maxDelay
	if r.random.Float64() < stragglerShare {
		delayLimit = maxStragglerDelay
	}
	r.deliver(r.drawDuration(delayLimit), packet)
	if r.random.Float64() < r.duplicateShare {
		r.deliver(r.drawDuration(maxStragglerDelay), packet)
	}
}

// fireTriggers runs and removes the triggers that wait for one of steps.
func (r *run) fireTriggers(steps step) {
	r.triggers = slices.DeleteFunc(r.triggers, func(t trigger) bool {
		if t.steps&steps != 0 {
			r.network.After(0, t.fire)
		}
		return t.steps&steps != 0
	})
}

// scheduledTransport applies the filters to the messages that one endpoint receives.
type scheduledTransport struct {
	rpc.Transport
	run   *run
	host  *virtual.Host
	index int
}

// schedule calls deliver now, later or never.
func (t *scheduledTransport) schedule(m message.Message, deliver func()) (isDropped bool) {
	t.run.fireTriggers(classifyMessage(m))
	t.run.recordOrders(m)
	t.run.recordListSize(m)
	if write, isWrite := m.(*message.Write); isWrite && t.run.isMissedBy(write, t.Self()) {
		return true
	}
	index := slices.IndexFunc(t.run.filters, func(f *filter) bool { return f.receivers.Has(t.index) && f.matches(m) })
	switch {
	case index < 0:
		deliver()
	case t.run.filters[index].delay == 0:
		return true
	default:
		t.host.After(t.run.filters[index].delay, deliver)
	}
	return false
}

func (t *scheduledTransport) SetHandler(handler func(*rpc.Request)) {
	t.Transport.SetHandler(func(request *rpc.Request) {
		t.schedule(request.Message, func() {
			if t.index < len(t.run.machines) {
				t.run.checkAcknowledgement(t.run.machines[t.index], request, handler)
			} else {
				handler(request)
			}
		})
	})
}

// Call turns a dropped reply into a timeout. It leaves streams alone, which carry only votes.
func (t *scheduledTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if t.index >= firstClientIndex {
		t.run.checkOutgoingWrite(m)
	}
	if options.Stream {
		return t.Transport.Call(to, m, options, onReply)
	}
	isCancelled := false
	finish := func(reply message.Message, err error) {
		if !isCancelled {
			onReply(reply, err)
		}
	}
	cancel := t.Transport.Call(to, m, options, func(reply message.Message, err error) {
		if t.schedule(reply, func() { finish(reply, err) }) {
			t.host.After(options.Timeout, func() { finish(nil, rpc.ErrTimeout) })
		}
	})
	return func() {
		isCancelled = true
		cancel()
	}
}

// isMissedBy reports whether id is one of the f honest members that a minimal write misses.
func (r *run) isMissedBy(write *message.Write, id identity.ID) bool {
	if !r.minimalWrites || r.haveFaultsEnded {
		return false
	}
	config := r.monitor.FindConfig(write.Ref)
	if config == nil {
		return false
	}
	honest := slices.DeleteFunc(slices.Clone(config.Members), func(member ring.Member) bool { return r.monitor.IsColluder(member.ID) })
	honestIndex, honestCount := slices.IndexFunc(honest, func(member ring.Member) bool { return member.ID == id }), len(honest)
	return honestIndex >= 0 && (honestIndex+int(config.Epoch)+int(write.Records[0].ValueHash[0]))%honestCount < r.getFaultLimit()
}
