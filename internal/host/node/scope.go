package node

import (
	"net/netip"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// isAddressAllowed reports whether the node sends to the published address. A network file with public hosts excludes private
// addresses, unless the node has evidence that they are routed, which no stranger can forge.
func (n *Node) isAddressAllowed(network *ring.Network, address netip.Addr) bool {
	if rpc.IsInNetworkScope(network, address) {
		return true
	}
	return isPrivate(address) && (n.hasPrivateRoute || n.enrollment != nil && isPrivate(n.enrollment.GetSource().Addr()))
}

// notePrivateMembers sets hasPrivateRoute if more members of the verified proof have private addresses than can be colluders.
func (n *Node) notePrivateMembers(proof *ring.Proof) {
	config, privateCount := proof.Config(), 0
	for _, member := range config.Members {
		if isPrivate(member.Address.Addr()) {
			privateCount++
		}
	}
	n.hasPrivateRoute = n.hasPrivateRoute || privateCount > config.FaultLimit()
}

func isPrivate(address netip.Addr) bool { return address.Unmap().IsPrivate() }
