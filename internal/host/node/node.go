// Package node assembles the protocol state machines of one peer or client. The daemon and the
// simulator both run a Node. All methods and callbacks run on the thread of its env.Env.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/membership/netupdate"
	"pollen.example/pollen/internal/membership/registration"
	"pollen.example/pollen/internal/network/nat"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/network/tunnel"
	"pollen.example/pollen/internal/serving/replica"
	"pollen.example/pollen/internal/serving/rounds"
	"pollen.example/pollen/internal/storage/pruning"
	"pollen.example/pollen/internal/storage/store"
)

// Options configure a Node.
type Options struct {
	Env     env.Env
	Network *ring.Network
	Key     *identity.Key
	// Version is the one that a peer advertises. A simulation leaves it empty, because its length would change the trace.
	Version string
	// Streams carry the datagrams where UDP is blocked. They may be nil.
	Streams env.Streams
	// Store is nil for a client, which holds no slots and does not register.
	Store *store.Store
	// ClientOnly makes a node with a Store give up its slots, and not register.
	ClientOnly bool
	// Routes are cached routes from an earlier run. They are verified again.
	Routes []*ring.Proof
	// UploadLimit is in bytes per second. Zero selects the transport's default.
	UploadLimit int
	// PublicAddress, if set, declares the peer reachable there.
	PublicAddress netip.AddrPort
	// DeclaresLoopback makes the peer reachable at a loopback address that others observe. Emulated addresses are such too.
	DeclaresLoopback bool
	// IsLocalAddress reports whether an interface of the host has address. Nil accepts all.
	IsLocalAddress func(address netip.Addr) bool
	// NeedsMapping, if set, reports whether packets to a destination pass a NAT, whose mappings are limited.
	NeedsMapping func(destination netip.Addr) bool
	// GetIPv6Address, if set, returns the address at which processes without IPv4 can dial the peer, or zero.
	GetIPv6Address func() netip.AddrPort
	// WrapTransport, if set, decorates the transport that the state machines use.
	WrapTransport func(rpc.Transport) rpc.Transport
	// OnNetworkUpdate runs after a signed update has changed the keys in Network. The host must then
	// save it and resolve its addresses. Without it, Network is fixed, and nodes may share it.
	OnNetworkUpdate func()
}

// Node is one peer or client.
type Node struct {
	Transport *transport.Endpoint
	Router    *routing.Router
	Client    *lookup.Client
	Inboxes   *inbox.Client
	// Groups, Replica and Rounds are nil for a client.
	Groups  *group.Manager
	Replica *replica.Replica
	Rounds  *rounds.Server

	store      *store.Store
	tunnel     *tunnel.Tunnel
	monitor    *nat.Monitor
	enrollment *registration.Client
	hasLeft    bool
	// hasPrivateRoute is set once the node, or a group, is known to be reachable at private addresses.
	hasPrivateRoute bool
	// updates is nil if the network is fixed.
	updates *netupdate.Service

	isClientOnly bool
	uploadLimit  int
	// These are nil without a store. NAT detection starts only once the node may hold a slot.
	setAggregationLimit func(bytesPerSecond int)
	startMonitor        func() *nat.Monitor
}

// Status is a snapshot of a Node.
type Status struct {
	ID                     identity.ID
	Contact                ring.Contact
	IsClientOnly           bool
	UploadLimit            int
	Registered             bool
	RegistrationErr        error
	HasUnreplacedIdentity  bool
	Memberships            []group.Status
	RouteCount             int
	RecordCount, ByteCount uint64
	Counters               group.Counters
}

// New starts a Node.
func New(options Options) (*Node, error) {
	if options.Store != nil {
		if err := netupdate.LoadResets(options.Store, options.Network, options.Env.Logger()); err != nil {
			return nil, fmt.Errorf("start peer: %w", err)
		}
	}
	n := &Node{store: options.Store, isClientOnly: true, hasPrivateRoute: isPrivate(options.PublicAddress.Addr())}
	n.startTransport(options)
	var wrappedTransport rpc.Transport = n.Transport
	if options.WrapTransport != nil {
		wrappedTransport = options.WrapTransport(wrappedTransport)
	}
	mux := new(rpc.Mux)
	wrappedTransport.SetHandler(mux.Dispatch)
	wrappedTransport = n.startNetworkUpdates(options, wrappedTransport, mux)
	n.Router = routing.New(options.Env, wrappedTransport, mux, options.Network, routing.Options{
		Routes: options.Routes, IsPeer: options.Store != nil, OwnPrefixes: n.listOwnPrefixes,
		ListSeedPeers: n.listSeedPeers, OnLocation: n.refreshRegistration, OnStore: n.notePrivateMembers,
		OnLearn: func(proof *ring.Proof) {
			if n.Groups != nil {
				// Deferred, because the group manager itself adds routes.
				options.Env.After(0, func() { n.Groups.Learn(proof) })
			}
		},
	})
	n.Client = lookup.NewClient(options.Env, n.getLookupTransport(wrappedTransport), options.Network, n.Router)
	n.Client.ReceiveNotifications(mux)
	n.Inboxes = &inbox.Client{Env: options.Env, Lookup: n.Client, NetworkID: options.Network.ID}
	if options.Store != nil {
		if err := n.startPeer(options, wrappedTransport, mux); err != nil {
			return nil, fmt.Errorf("start peer: %w", err)
		}
	}
	n.SetUploadLimit(options.UploadLimit)
	return n, nil
}

// getLookupTransport returns the transport for the replies that a lookup believes without a signature.
// The key of a peer is in its store, and so in its backups. That of a client lasts only for its process.
func (n *Node) getLookupTransport(wrappedTransport rpc.Transport) rpc.Transport {
	if n.store == nil {
		return wrappedTransport
	}
	return n.Transport.WrapWithEphemeralKey(wrappedTransport)
}

func (n *Node) startTransport(options Options) {
	role := tunnel.RolePeer
	if options.Store == nil {
		role = tunnel.RoleClient
	}
	tunnelOptions := tunnel.Options{Env: options.Env, Network: options.Network, Streams: options.Streams, Role: role, GetIPv6Address: options.GetIPv6Address}
	if options.NeedsMapping != nil && !options.PublicAddress.IsValid() {
		tunnelOptions.NeedsMapping = func(destination netip.Addr) bool {
			// A bootstrap peer is a server, whatever its address.
			contact, _ := n.getContact()
			return options.NeedsMapping(destination) && (!contact.IsReachable() || !options.Network.IsBootstrapAddress(contact.Address))
		}
	}
	n.tunnel = tunnel.New(tunnelOptions)
	n.Transport = transport.New(n.tunnel, options.Key, options.Network.ID, transport.Options{
		UploadLimit: options.UploadLimit, IsSupervisor: options.Network.IsSupervisor,
		IsAddressAllowed: func(address netip.Addr) bool { return n.isAddressAllowed(options.Network, address) },
	})
	n.tunnel.Attach(n.Transport)
}

func (n *Node) startPeer(options Options, wrappedTransport rpc.Transport, mux *rpc.Mux) (err error) {
	e, network := options.Env, options.Network
	pruner := pruning.New(pruning.Options{
		Env: e, Store: n.store, Interval: network.Timing.ListInterval, ListPrefixes: n.listOwnPrefixes, GetNetworkTime: n.Client.GetNetworkTime,
		Transport: wrappedTransport, Mux: mux, FindRoute: n.Router.Find, ID: options.Key.ID(),
	})
	n.Groups, err = group.New(group.Options{
		Env: e, Transport: wrappedTransport, Mux: mux, Network: network, Key: options.Key, Store: n.store,
		Router: n.Router, Contact: n.getContact, MayBePruned: pruner.MayBePruned, CheckSupervisor: n.FetchNetworkUpdate,
		SkipsSupervisor: func(index int) bool { return n.enrollment.SkipsSupervisor(index) },
		WriteRecord:     n.writeBackRecord,
	})
	if err != nil {
		return err
	}
	n.Replica = replica.New(e, n.Groups.GetMemberTransport(), mux, network.ID, n.store, n.Groups)
	n.Rounds = rounds.Serve(e, n.Groups.GetMemberTransport(), mux, network.ID, options.Key, n.Replica)
	n.Replica.ServeHotKeys(mux, options.Key, n.Client.Aggregation().BuildHint)
	n.setAggregationLimit = n.Client.Aggregation().Serve(mux, transport.DefaultUploadLimit, func() netip.AddrPort {
		contact, _ := n.getContact()
		return contact.Address
	})
	n.enrollment = registration.New(e, wrappedTransport, mux, network, registration.Options{
		Contact: n.getContact, Proofs: n.listKnownProofs, IsResigning: n.Groups.IsResigning, OnUnanswered: n.searchForSupervisor,
		StartLeaseRequest: n.Groups.StartLeaseRequest,
		HasSealedSlots:    func() bool { return len(n.Groups.ListSealedProofs()) > 0 },
		Build:             capabilities.Build{Version: cmp.Or(options.Version, capabilities.UnknownVersion), Capabilities: capabilities.Supported},
	})
	monitorOptions := n.buildMonitorOptions(options)
	n.startMonitor = func() *nat.Monitor { return nat.New(e, wrappedTransport, mux, monitorOptions) }
	n.SetClientOnly(options.ClientOnly)
	n.checkResetsAtStart()
	return nil
}

// writeBackRecord implements group.Options.WriteRecord.
func (n *Node) writeBackRecord(r *record.Record, onDone func(isSaved, isRefused bool)) {
	n.Client.WriteBack(r, func(err error) {
		// An inbox or an account can stay full for ever.
		isRangeFull := errors.Is(err, lookup.ErrQuota) && !r.IsInInbox() && !r.IsSignedByDevice()
		onDone(err == nil, err != nil && !errors.Is(err, lookup.ErrUnavailable) && !isRangeFull)
	})
}

func (n *Node) getContact() (ring.Contact, bool) {
	if n.monitor == nil {
		return ring.Contact{ID: n.Transport.Self()}, false
	}
	contact, isKnown := n.monitor.Contact()
	if contact.Address.IsValid() {
		contact.Location = n.Router.GetLocation()
	}
	return contact, isKnown
}

// listKnownProofs returns the proofs from which a restored supervisor relearns the ring.
func (n *Node) listKnownProofs() []*ring.Proof {
	if proofs := append(n.Groups.Proofs(), n.Groups.ListSealedProofs()...); len(proofs) > 0 || n.isClientOnly {
		return proofs
	}
	routes := n.Router.Routes()
	return routes[:min(1, len(routes))]
}

func (n *Node) refreshRegistration() {
	if contact, _ := n.getContact(); contact.Address.IsValid() {
		n.enrollment.Refresh()
	}
}

func (n *Node) listSeedPeers() []ring.Contact {
	if n.enrollment == nil {
		return nil
	}
	// The supervisor may have named its peers when the network had few others.
	return append(n.Groups.SampleCandidates(message.MaxSeedPeers), n.enrollment.SeedPeers()...)
}

func (n *Node) listOwnPrefixes() (prefixes []keyspace.Prefix) {
	if n.Groups != nil {
		for _, proof := range n.Groups.Proofs() {
			prefixes = append(prefixes, proof.Config().Prefix)
		}
	}
	return prefixes
}

// GetStore returns Options.Store.
func (n *Node) GetStore() *store.Store { return n.store }

// Receive handles one datagram. After Leave it drops them, because an answer to a probe would
// refute the announced exit.
func (n *Node) Receive(from netip.AddrPort, datagram []byte) {
	if !n.hasLeft {
		n.tunnel.Receive(from, datagram)
	}
}

// SetMappedPort reports the external port that the router forwards to a peer, or zero.
func (n *Node) SetMappedPort(port uint16) {
	if n.monitor != nil {
		n.monitor.SetMappedPort(port)
	}
}

// Leave announces a graceful exit. The host stops the node afterwards.
func (n *Node) Leave() {
	if n.Groups != nil {
		n.Groups.Leave()
		n.enrollment.Leave()
		n.Transport.Flush()
		n.hasLeft = true
	}
}

// Status returns a snapshot of the node.
func (n *Node) Status() Status {
	status := Status{ID: n.Transport.Self(), IsClientOnly: n.isClientOnly, UploadLimit: n.uploadLimit, RouteCount: len(n.Router.Routes())}
	status.Contact, _ = n.getContact()
	if n.Groups != nil {
		status.Registered, status.Memberships, status.Counters = n.enrollment.IsRegistered(), n.Groups.Statuses(), n.Groups.Counters()
		status.RegistrationErr, status.HasUnreplacedIdentity = n.enrollment.GetError(), n.Groups.HasUnreplacedIdentity()
		status.RecordCount, status.ByteCount = n.store.Usage(keyspace.Prefix{})
		status.RecordCount -= n.store.CountPromises()
	}
	return status
}
