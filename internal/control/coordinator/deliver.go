package coordinator

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// listRecipientCount is the number of members that must acknowledge a list. The others fetch
	// it from them, or announce themselves once it is overdue.
	listRecipientCount = 4
	// maxListAttempts limits the members that one list is sent to.
	maxListAttempts = 16
)

// findContact prefers the registered relays of a member behind NAT, which hold its mappings even
// before it knows its group.
func (s *Supervisor) findContact(config *ring.Config, slot int) ring.Contact {
	if entry := s.registry.Find(config.Members[slot].ID); entry != nil {
		return *entry.Contact
	}
	return config.Contact(slot)
}

func (s *Supervisor) handleAddressRequest(request *rpc.Request, addressRequest *message.AddressRequest) {
	if g := s.groups.find(addressRequest.Ref.Prefix); g != nil && g.config().FindSlot(request.From) >= 0 {
		findAddress := func(slot int) netip.AddrPort { return s.findContact(g.config(), slot).Address }
		request.Reply(&message.AddressReply{Moved: g.config().ListMoved(findAddress)})
	}
}

// callMember sends request to one slot of config, under the limit on pending deliveries.
func (s *Supervisor) callMember(config *ring.Config, slot int, request message.Message, onReply func(message.Message, error)) {
	s.deliveries.add(func(finish func()) {
		s.Transport.Call(s.findContact(config, slot), request, rpc.CallOptions{Timeout: callTimeout}, func(reply message.Message, err error) {
			finish()
			onReply(reply, err)
		})
	})
}

// callAllMembers sends request to every member of config, and collects the replies.
func (s *Supervisor) callAllMembers(config *ring.Config, request message.Message, onDone func(replies []message.Message)) {
	var replies []message.Message
	s.filterMembers(config, request, func(reply message.Message) bool {
		replies = append(replies, reply)
		return true
	}, func(ring.Slots) { onDone(replies) })
}

// filterMembers sends request to every member of config, and passes those whose reply satisfies condition to onDone.
func (s *Supervisor) filterMembers(config *ring.Config, request message.Message, condition func(reply message.Message) bool, onDone func(ring.Slots)) {
	var matching ring.Slots
	pendingCount := config.Size()
	for slot := range config.Members {
		s.callMember(config, slot, request, func(reply message.Message, err error) {
			if err == nil && condition(reply) {
				matching = matching.With(slot)
			}
			pendingCount--
			if pendingCount == 0 {
				onDone(matching)
			}
		})
	}
}

// deliverList pushes the list of g once its number is durable.
func (s *Supervisor) deliverList(g *group) {
	proof, list := g.proof, g.list
	s.syncGroup(g, func() {
		if g.list == list {
			s.pushList(g, proof)
		}
	})
}

// pushList sends the list of g to a few random members of proof, reachable ones first.
func (s *Supervisor) pushList(g *group, proof *ring.Proof) {
	config, list, assignment := proof.Base, g.list, &message.Assignment{Proof: proof, List: g.expandList()}
	var slots []int
	for _, class := range []ring.Slots{config.Reachable(), config.AllSlots() &^ config.Reachable()} {
		members := slices.Collect(class.All())
		s.env.Random().Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		slots = append(slots, members...)
	}
	slots = slots[:min(len(slots), maxListAttempts)]
	var sendNext func()
	sendNext = func() {
		if len(slots) == 0 || g.list != list {
			return
		}
		slot := slots[0]
		slots = slots[1:]
		s.callMember(config, slot, assignment, func(_ message.Message, err error) {
			if err != nil {
				sendNext()
			}
		})
	}
	for range listRecipientCount {
		sendNext()
	}
}

// deliverToAll sends a configuration without predecessors to each of its members, until the
// member acknowledges it or the group has moved on.
func (s *Supervisor) deliverToAll(g *group) {
	for slot := range g.config().Members {
		s.deliverToMember(g.proof, slot, time.Second)
	}
}

func (s *Supervisor) deliverToMember(proof *ring.Proof, slot int, retryDelay time.Duration) {
	if g := s.groups.find(proof.Base.Prefix); g == nil || g.proof != proof {
		return
	}
	s.callMember(proof.Base, slot, &message.Assignment{Proof: proof}, func(_ message.Message, err error) {
		if err != nil {
			nextDelay := min(2*retryDelay, s.network.Timing.ListInterval)
			s.env.After(env.AddJitter(s.env, retryDelay), func() { s.deliverToMember(proof, slot, nextDelay) })
		}
	})
}
