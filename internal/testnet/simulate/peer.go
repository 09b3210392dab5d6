package simulate

import (
	"fmt"
	"net/netip"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/invariant"
	"pollen.example/pollen/internal/testnet/virtual"
)

// PeerOptions describe one start of a peer or client.
type PeerOptions struct {
	// Node needs Network. StartPeer sets Env and Store, and Key unless that of a client is set.
	Node node.Options
	Host *virtual.Host
	// Disk is nil for a client.
	Disk       *store.MemoryDisk
	IsColluder bool
	Monitor    *invariant.Monitor
}

// Peer is one run of a peer or client on a virtual host.
type Peer struct {
	Host *virtual.Host
	Node *node.Node
	// Colluder is nil for an honest peer.
	Colluder *adversary.Colluder

	options PeerOptions
}

// StartPeer starts a node on options.Host and has options.Monitor observe it.
func StartPeer(options PeerOptions) (p *Peer, err error) {
	p = &Peer{Host: options.Host, options: options}
	nodeOptions := options.Node
	nodeOptions.Env = p.Host
	if options.Disk == nil && nodeOptions.Key == nil {
		nodeOptions.Key = identity.GenerateKey(p.Host.Random())
	} else if options.Disk != nil {
		nodeOptions.Store, err = openStore(p.Host, options.Disk)
		if err != nil {
			return nil, err
		}
		nodeOptions.Key = node.LoadKey(nodeOptions.Store, p.Host.Random())
	}
	if options.IsColluder {
		p.Colluder = adversary.New(nodeOptions.Network)
		nodeOptions.WrapTransport = func(transport rpc.Transport) rpc.Transport {
			if options.Node.WrapTransport != nil {
				transport = options.Node.WrapTransport(transport)
			}
			return p.Colluder.Wrap(p.Host, nodeOptions.Key, transport)
		}
	}
	p.Node, err = node.New(nodeOptions)
	if err != nil {
		return nil, err
	}
	adversary.AcceptEmulatedWork(p.Node)
	p.Host.SetReceiver(p.Node.Receive)
	if options.IsColluder {
		p.Colluder.Attach(p.Node)
		p.Host.SetReceiver(func(from netip.AddrPort, datagram []byte) {
			if !p.Colluder.InterceptDatagram(from, datagram) {
				p.Node.Receive(from, datagram)
			}
		})
		options.Monitor.MarkColluder(p.ID())
	}
	if options.Disk != nil {
		options.Monitor.AddPeer(p.Node, nodeOptions.Store)
	}
	return p, nil
}

// ID returns the identity of this run.
func (p *Peer) ID() identity.ID { return p.Node.Transport.Self() }

// Crash ends the run like a power cut: unsynced writes may be lost.
func (p *Peer) Crash() {
	p.options.Monitor.RemovePeer(p.ID())
	p.Host.Kill()
	if p.options.Disk != nil {
		p.options.Disk.Crash()
	}
}

func openStore(host *virtual.Host, disk *store.MemoryDisk) (*store.Store, error) {
	disk.SetEnv(host)
	opened, err := store.Open(disk)
	if err != nil {
		return nil, fmt.Errorf("open the disk of %s: %w", host.Name(), err)
	}
	return opened, nil
}
