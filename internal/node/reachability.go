package node

import (
	"slices"

	"pollen.example/pollen/internal/ring"
)

// relayedStateName is the state that exists while the peer's contact has relays.
const relayedStateName = "node/relayed"

func (n *Node) handleContactChange(contact ring.Contact) {
	var state []byte
	if len(contact.Relays) > 0 {
		state = []byte{1}
	}
	if !slices.Equal(state, n.store.State(relayedStateName)) {
		n.store.SetState(relayedStateName, state)
	}
	n.enrollment.Refresh()
}

// wasRelayed reports whether the previous process had relays, or slots of which none has an address.
func (n *Node) wasRelayed() bool {
	proofs := n.Groups.Proofs()
	return n.store.State(relayedStateName) != nil || len(proofs) > 0 && !slices.ContainsFunc(proofs, func(proof *ring.Proof) bool {
		config := proof.Config()
		return config.Contact(config.FindSlot(n.Transport.Self())).IsReachable()
	})
}
