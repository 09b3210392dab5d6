package node

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/netupdate"
	"pollen.example/pollen/internal/network/rpc"
)

// startNetworkUpdates returns the transport that the other state machines use.
func (n *Node) startNetworkUpdates(options Options, wrappedTransport rpc.Transport, mux *rpc.Mux) rpc.Transport {
	if options.OnNetworkUpdate == nil {
		return wrappedTransport
	}
	updateOptions := netupdate.Options{Store: options.Store, OnUpdate: func() {
		n.Router.DropRevokedRoutes()
		if n.Groups != nil {
			n.Groups.ApplyResets()
			n.Groups.DropRevokedLists()
			n.enrollment.ApplyUpdate()
		}
		options.OnNetworkUpdate()
	}}
	if options.Store != nil {
		updateOptions.HasClientRole = func() bool { return n.isClientOnly }
		updateOptions.SampleContacts = func(count int) []ring.Contact {
			contacts := slices.Concat(n.listSeedPeers(), n.Router.SampleContacts(count))
			if len(n.Router.Routes()) == 0 {
				contacts = append(contacts, options.Network.ListSupervisors()...)
			}
			options.Env.Random().Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
			return contacts[:min(count, len(contacts))]
		}
	}
	updates := netupdate.New(options.Env, wrappedTransport, mux, options.Network, updateOptions)
	n.Transport.SetResetCounter(updates)
	n.updates = updates
	return updates
}

// checkResetsAtStart asks whether a reset has replaced the restored memberships, whose other members may not know either.
func (n *Node) checkResetsAtStart() {
	if n.updates != nil && len(n.Groups.Statuses()) > 0 {
		n.updates.CheckAtStart(n.Groups.SampleCandidates(ring.MaxGroupSize))
	}
}

// searchForSupervisor asks other peers for what the supervisor would have told: a new address or key, or a reset.
func (n *Node) searchForSupervisor() {
	if n.updates != nil {
		n.updates.SearchForSupervisor()
	}
}

// FetchNetworkUpdate asks peer for a newer update or list of resets, unless the network is fixed.
func (n *Node) FetchNetworkUpdate(peer ring.Contact) {
	if n.updates != nil {
		n.updates.CheckPeer(peer)
	}
}
