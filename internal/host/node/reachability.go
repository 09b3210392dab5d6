package node

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/nat"
)

// evidenceStateName is the state that holds the latest nat.Evidence.
const evidenceStateName = "node/address_evidence"

func (n *Node) buildMonitorOptions(options Options) nat.Options {
	network := options.Network
	var evidence nat.Evidence
	if wire.Decode(n.store.State(evidenceStateName), &evidence) != nil {
		evidence = nat.Evidence{}
	}
	return nat.Options{
		PublicAddress:       options.PublicAddress,
		DeclaresLoopback:    options.DeclaresLoopback,
		IsLocalAddress:      options.IsLocalAddress,
		ListBootstrapPeers:  func() []ring.Contact { return network.Bootstrap },
		CannotAnswerCallers: func() bool { return n.tunnel.IsActive() || n.tunnel.HasTooManyCallers() },
		FindSeedPeers: func(count int) []ring.Contact {
			seedPeers := slices.Concat(n.enrollment.ListSampledPeers(), n.Router.SampleContacts(count))
			seedPeers = slices.DeleteFunc(append(seedPeers, network.ListSupervisors()...), func(c ring.Contact) bool { return !n.tunnel.IsCommonFamily(c.Address) })
			return seedPeers[:min(count, len(seedPeers))]
		},
		RequestSeedPeers: n.enrollment.Refresh,
		Evidence:         evidence,
		OnEvidence:       func(evidence nat.Evidence) { n.store.SetState(evidenceStateName, wire.Encode(&evidence)) },
		OnChange:         n.enrollment.Refresh,
	}
}

// RetryRegistration ends the backoff of a peer without a lease, because a supervisor has a new address.
func (n *Node) RetryRegistration() {
	if n.enrollment != nil && !n.enrollment.IsRegistered() {
		n.enrollment.Refresh()
	}
}
