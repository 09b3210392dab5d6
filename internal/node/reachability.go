package node

import (
	"slices"

	"pollen.example/pollen/internal/ring"
)

// relayedStateName is the state that exists from the peer's first relay until it has an address that is not provisional.
const relayedStateName = "node/relayed"

// The values of that state.
const (
	relayedState     = "\x01"
	provisionalState = "\x02"
)

func (n *Node) handleContactChange(contact ring.Contact) {
	var state []byte
	switch {
	case n.isProvisional():
		state = []byte(provisionalState)
	case len(contact.Relays) > 0 || !contact.IsReachable() && n.store.State(relayedStateName) != nil:
		state = []byte(relayedState)
	}
	if !slices.Equal(state, n.store.State(relayedStateName)) {
		n.store.SetState(relayedStateName, state)
	}
	n.enrollment.Refresh()
}

func (n *Node) isProvisional() bool { return n.monitor != nil && n.monitor.IsProvisional() }

func (n *Node) wasProvisional() bool {
	return string(n.store.State(relayedStateName)) == provisionalState
}

// wasRelayed reports whether the previous process left relayedStateName, or had slots of which none has an address.
func (n *Node) wasRelayed() bool {
	proofs := n.Groups.Proofs()
	return n.store.State(relayedStateName) != nil || len(proofs) > 0 && !slices.ContainsFunc(proofs, func(proof *ring.Proof) bool {
		config := proof.Config()
		return config.Contact(config.FindSlot(n.Transport.Self())).IsReachable()
	})
}
