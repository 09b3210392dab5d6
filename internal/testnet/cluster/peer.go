package cluster

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

// Peer is a machine, and the process that last ran on it.
type Peer struct {
	*node.Node
	// Index selects the address.
	Index int
	Key   *identity.Key
	Host  *virtual.Host
	Disk  *store.MemoryDisk
	// Parameters are the peer's network file. The default is that of the cluster at its first start.
	Parameters *ring.Network
	// IsLocalAddress, if set, makes the peer detect its reachability.
	IsLocalAddress func(netip.Addr) bool
}

// NewPeer returns a peer with an unused index. It is not in Peers, and has not started.
func (c *Cluster) NewPeer() *Peer {
	c.peerCount++
	return &Peer{Index: c.peerCount - 1}
}

// AddPeerHost starts the host of peer.
func (c *Cluster) AddPeerHost(peer *Peer) {
	peer.Host = c.AddHost(fmt.Sprint("peer", peer.Index), c.MakeAddress(2+peer.Index))
}

// AddPeers starts count new peers.
func (c *Cluster) AddPeers(count int) {
	for range count {
		peer := c.NewPeer()
		c.Peers = append(c.Peers, peer)
		c.StartPeer(peer)
	}
}

// StartPeer starts a process on the disk of peer, or on a new disk if it has none.
func (c *Cluster) StartPeer(peer *Peer) {
	c.AddPeerHost(peer)
	if peer.Disk == nil {
		peer.Disk = store.NewMemoryDisk(peer.Host)
	}
	if peer.Parameters == nil {
		peer.Parameters = c.loadParameters()
	}
	peer.Disk.SetEnv(peer.Host)
	peerStore := c.OpenStore(peer.Disk)
	peer.Key = node.LoadKey(peerStore, peer.Host.Random())
	options := node.Options{Network: peer.Parameters, Key: peer.Key, Store: peerStore, IsLocalAddress: peer.IsLocalAddress}
	options.WrapTransport = func(transport rpc.Transport) rpc.Transport {
		if c.WrapTransport != nil {
			transport = c.WrapTransport(peer, transport)
		}
		return c.InjectFaults(transport, peer)
	}
	if peer.IsLocalAddress == nil {
		options.PublicAddress = peer.Host.Address()
	}
	peer.Node = c.StartNode(peer.Host, options)
}

// CrashPeers kills peers, which lose their unsynced writes.
func CrashPeers(peers []*Peer) {
	for _, peer := range peers {
		peer.Host.Kill()
		peer.Disk.Crash()
	}
}

// RestartPeers starts each of peers.
func (c *Cluster) RestartPeers(peers []*Peer) {
	for _, peer := range peers {
		c.StartPeer(peer)
	}
}

// StopPeers makes peers leave gracefully.
func (c *Cluster) StopPeers(peers []*Peer) {
	for _, peer := range peers {
		peer.Leave()
	}
	c.RunFor(time.Millisecond)
	CrashPeers(peers)
}

// CountRunning returns how many of peers are neither killed nor paused.
func CountRunning(peers []*Peer) (runningCount int) {
	for _, peer := range peers {
		if peer.Host.IsRunning() {
			runningCount++
		}
	}
	return runningCount
}

// IsReady reports whether the peer has replaced its former identity, and has caught up in all its slots.
func (p *Peer) IsReady() bool {
	status := p.Status()
	return !status.HasUnreplacedIdentity && !slices.ContainsFunc(status.Memberships, func(slot group.Status) bool { return slot.State == "catching_up" })
}

// VotesPartially reports whether the peer votes on the first record before it has finished its copy.
func (p *Peer) VotesPartially() bool {
	membership, found := p.Groups.SelectMembership(DeriveKey(BuildName(0)), ring.Ref{})
	return found && membership.IsPartial
}
