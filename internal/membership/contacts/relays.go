// Package contacts keeps the members of a group connected between epochs, while their addresses change and their relays fail.
package contacts

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
)

// Options are the dependencies of a Tracker.
type Options struct {
	Env       env.Env
	Transport rpc.Transport
	Network   *ring.Network
	Timing    *timing.Intervals
	// The local peer holds Slot of Config.
	Config *ring.Config
	Slot   int
}

// Tracker is what a member knows about the paths in its group beyond the configuration.
type Tracker struct {
	options Options
	// moves are the members whose reports name another endpoint.
	moves []ring.Move
	// relays replace those of the configuration unless they are nil.
	relays                               []ring.Member
	lacksRelays                          bool
	relaysPingedAt, addressesRequestedAt time.Duration
}

// NewTracker returns a Tracker that knows only the configuration.
func NewTracker(options Options) *Tracker { return &Tracker{options: options} }

// LacksRelays reports whether the group needs relays, and none of its configuration works.
func (t *Tracker) LacksRelays() bool { return t.lacksRelays }

// Resolve returns the current paths to a contact that comes from the configuration, and whether they differ from it.
func (t *Tracker) Resolve(to ring.Contact) (contact ring.Contact, hasChanged bool) {
	if len(t.relays)+len(t.moves) == 0 {
		return to, false
	}
	config := t.options.Config
	slot := config.FindSlot(to.ID)
	if slot < 0 || to.ToMember() != config.Members[slot] {
		return to, false
	}
	current, relays := t.getMember(slot), t.relays
	if len(relays) == 0 && current == to.ToMember() {
		return to, false
	}
	if len(relays) == 0 {
		relays = config.AppendRelays(nil)
	}
	contact = current.ToContact()
	contact.Relays = ring.AppendMemberRelays(nil, relays, current, slot)
	return contact, true
}

// getMember returns the holder of slot at its latest endpoint.
func (t *Tracker) getMember(slot int) ring.Member {
	if index := slices.IndexFunc(t.moves, func(move ring.Move) bool { return int(move.Slot) == slot }); index >= 0 {
		return ring.NewMember(t.options.Config.Members[slot].ID, t.moves[index].Endpoint)
	}
	return t.options.Config.Members[slot]
}

// Update returns the changes to publish beside the route. While the relays of the configuration are few or mostly gone,
// every member pings the same standby relays, which can then reach it. Those come from list, which may be nil.
// isUnreachable is set if the local peer knows that it needs a relay. onPong runs when a ping has ended.
func (t *Tracker) Update(moves []ring.Move, suspects ring.Slots, list *ring.CandidateList, isUnreachable bool, onPong func()) ring.Hints {
	t.moves = moves
	config := t.options.Config
	certified := config.AppendRelays(nil)
	var running, standby []ring.Member
	for _, relay := range certified {
		if slot := config.FindSlot(relay.ID); slot < 0 {
			standby = append(standby, relay)
		} else if current := t.getMember(slot); current.IsReachable() && !suspects.Has(slot) && !t.hasFailedCall(current) {
			running = append(running, current)
		}
	}
	runningCount := len(running) + len(slices.DeleteFunc(slices.Clone(standby), t.hasFailedCall))
	needsRelays := config.Reachable() != config.AllSlots() || len(t.moves) > 0 || isUnreachable
	isDegraded := needsRelays && (runningCount < ring.MaxRelays || 2*runningCount <= len(certified))
	if isDegraded {
		standby = t.appendStandbyRelays(standby, list)
	}
	running = append(running, t.pingRelays(standby, onPong)...)
	added := slices.DeleteFunc(slices.Clone(running), func(relay ring.Member) bool { return slices.Contains(certified, relay) })
	t.relays, t.lacksRelays = nil, needsRelays && runningCount == 0
	if isDegraded || len(added) > 0 {
		t.relays = running
	}
	return ring.Hints{Moves: t.moves, Relays: added}
}

func (t *Tracker) hasFailedCall(peer ring.Member) bool {
	return t.options.Transport.GetLink(peer.ID).FailureCount > 0
}

// appendStandbyRelays adds the members that have become reachable and then peers of the candidate list, up to ring.MaxStandbyRelays.
func (t *Tracker) appendStandbyRelays(relays []ring.Member, list *ring.CandidateList) []ring.Member {
	var offered []ring.Member
	for _, move := range t.moves {
		if move.IsReachable() && !t.options.Config.Reachable().Has(int(move.Slot)) {
			offered = append(offered, t.getMember(int(move.Slot)))
		}
	}
	// Colluders can report any address for themselves.
	offered = offered[:min(len(offered), ring.MaxRelays)]
	if list != nil {
		offered = append(offered, t.options.Config.SelectStandbyRelays(list.Candidates)...)
	}
	addedCount := 0
	for _, relay := range offered {
		if addedCount < ring.MaxStandbyRelays && !slices.Contains(relays, relay) {
			relays, addedCount = append(relays, relay), addedCount+1
		}
	}
	return relays
}

// pingRelays keeps a NAT mapping open to each of relays, and returns those that answer.
func (t *Tracker) pingRelays(relays []ring.Member, onPong func()) (answering []ring.Member) {
	o := t.options
	isDue := len(relays) > 0 && env.TryStartInterval(o.Env, &t.relaysPingedAt, o.Timing.Heartbeat*3/4)
	for _, relay := range relays {
		if relay.ID == o.Config.Members[o.Slot].ID {
			answering = append(answering, relay)
			continue
		}
		link := o.Transport.GetLink(relay.ID)
		if isDue || !env.IsRecent(link.LastSent, o.Env.Now(), o.Timing.Heartbeat) {
			options := rpc.CallOptions{Timeout: o.Timing.Probe, IsAddressFixed: true, Once: link.FailureCount > 0, PostponesRetry: rpc.LimitAttempts(3)}
			o.Transport.Call(relay.ToContact(), &message.Ping{}, options, func(message.Message, error) { onPong() })
		}
		if link.FailureCount == 0 && env.IsRecent(link.LastReceived, o.Env.Now(), 2*o.Timing.Heartbeat) {
			answering = append(answering, relay)
		}
	}
	return answering
}
