package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/eventloop"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
)

// leaveDelay lets the exit announcements of a peer pass its upload limit, and its last changes
// reach the disk, before it stops.
const leaveDelay = 200 * time.Millisecond

// Options configure a Daemon.
type Options struct {
	Network *ring.Network
	// Resolver, if set, keeps the addresses in Network current.
	Resolver Resolver
	// DataDirectory holds the state of a peer, or only the routes and sequences of a client. Clients may
	// share one, and keep no state if it is empty.
	DataDirectory string
	// Routes are added to the cached routes.
	Routes []*ring.Proof
	// ClientOnly selects a node without a store. ClientRole keeps the store, so that the node can become a peer later.
	ClientOnly, ClientRole bool
	// ClientKey, if set, replaces the random key of a node with ClientOnly.
	ClientKey *identity.Key
	// Socket is closed with the daemon. If it is nil, the daemon binds ListenAddress.
	Socket eventloop.Socket
	// Streams replace TCP for a daemon with a Socket, and are closed with it. They may be zero.
	Streams StreamOptions
	// ListenAddress defaults to a free port: on loopback if the network file puts the supervisor there, and else on
	// all interfaces. A peer keeps that port across restarts.
	ListenAddress string
	Clock         eventloop.Clock
	// PublicAddress, if set, declares the peer reachable there.
	PublicAddress netip.AddrPort
	// IsLocalAddress and NeedsMapping replace the list of interfaces for a daemon with a Socket. They may be nil.
	IsLocalAddress, NeedsMapping func(address netip.Addr) bool
	// DisableNATLimit lifts the limit on NAT mappings. So does PublicAddress.
	DisableNATLimit bool
	// MapPort asks the home router to forward the port of a peer, if the network is public.
	MapPort bool
	// UploadLimit is in bytes per second. Zero selects the transport's default.
	UploadLimit int
	// Logger may be nil.
	Logger *slog.Logger
	// WrapTransport, if set, decorates the transport that the state machines use.
	WrapTransport func(env.Env, *identity.Key, rpc.Transport) rpc.Transport
}

// Daemon runs a node on its own event loop. Its methods are safe for concurrent use, but must
// not be called from that loop.
type Daemon struct {
	*host
	keyLocks

	// network is a copy, whose keys and addresses change on the event loop.
	network     *ring.Network
	node        *node.Node
	lookupStats LookupStats

	handledEntries *HandledEntries
}

// Start starts a peer or a client.
func Start(options Options) (*Daemon, error) {
	d := &Daemon{host: newHost(options.Logger), handledEntries: NewHandledEntries()}
	if err := d.start(options); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Daemon) start(options Options) (err error) {
	options.DataDirectory, err = fileio.ResolvePath(options.DataDirectory)
	if err != nil {
		return err
	}
	updates, hostsChanged := newUpdateFile(options.DataDirectory, options.Network, d.logger), newSignal()
	d.network = loadNetwork(updates)
	key, err := d.openResources(options)
	if err != nil {
		return err
	}
	cache := newRouteCache(options.DataDirectory, d.network.ID, d.logger)
	nodeOptions := node.Options{
		Env: d.loop, Version: capabilities.GetVersion(), Streams: d.openStreams(options.Streams, !options.ClientOnly),
		Network: d.network, Key: key, Store: d.store, ClientOnly: options.ClientRole, Routes: append(cache.load(), options.Routes...),
		UploadLimit: options.UploadLimit, PublicAddress: options.PublicAddress, IsLocalAddress: options.IsLocalAddress, NeedsMapping: options.NeedsMapping,
		OnNetworkUpdate: func() {
			updates.changed.notify()
			hostsChanged.notify()
		},
	}
	if options.Socket == nil {
		interfaces := &interfaceList{env: d.loop}
		nodeOptions.IsLocalAddress, nodeOptions.NeedsMapping = interfaces.hasAddress, interfaces.needsMapping
		nodeOptions.DeclaresLoopback = true
		nodeOptions.GetIPv6Address = func() netip.AddrPort { return interfaces.getIPv6Address(d.address) }
	}
	if options.DisableNATLimit {
		nodeOptions.NeedsMapping = nil
	}
	if d.address.Addr().IsLoopback() && !options.ClientOnly {
		nodeOptions.PublicAddress = cmp.Or(options.PublicAddress, d.address)
	}
	if options.WrapTransport != nil {
		nodeOptions.WrapTransport = func(t rpc.Transport) rpc.Transport { return options.WrapTransport(d.loop, key, t) }
	}
	d.node, err = node.New(nodeOptions)
	if err != nil {
		return err
	}
	if options.DataDirectory != "" {
		// Releases up to fa62737 kept the sequences of their writes there. Nothing reads what a failed removal leaves.
		_ = os.RemoveAll(filepath.Join(options.DataDirectory, fmt.Sprintf("sequences-%x", d.network.ID[:8])))
	}
	savedRevision, savedSupervisor := d.network.Revision, d.network.Supervisor.Address
	d.run(d.node.Receive)
	if savedRevision > options.Network.Revision {
		d.addShippedHosts(options.Resolver, options.Network, savedSupervisor)
	}
	addresses := &hostResolver{
		host: d.host, network: d.network, transport: d.node.Transport, addBootstrapPeers: d.node.Router.AddBootstrapPeers,
		onSupervisorMoved: d.node.RetryRegistration,
	}
	addresses.resolvePeriodically(options.Resolver, hostsChanged)
	if options.DataDirectory != "" {
		updates.maintain(d.host, d.network)
		d.runInBackground(func(ctx context.Context) { cache.maintain(ctx, d) })
	}
	if !options.ClientOnly {
		if options.MapPort {
			d.runInBackground(func(ctx context.Context) { d.maintainPortMapping(ctx, key) })
		}
		d.addRelease(d.leave)
	}
	return nil
}

// openResources opens the socket and the store, and returns the key of the node.
func (d *Daemon) openResources(options Options) (*identity.Key, error) {
	address := cmp.Or(options.ListenAddress, ":0")
	if options.ListenAddress == "" && isLoopbackNetwork(options.Network, d.network, options.Resolver) {
		address = netip.AddrPortFrom(d.network.Supervisor.Address.Addr(), 0).String()
	}
	if options.ClientOnly {
		return cmp.Or(options.ClientKey, keyfile.Generate()), d.openLoop(options.Socket, address, "", options.Clock)
	}
	if options.DataDirectory == "" {
		return nil, errors.New("a peer needs a data directory")
	}
	if err := d.lockDirectory(options.DataDirectory); err != nil {
		return nil, err
	}
	if err := d.openLoop(options.Socket, address, options.DataDirectory, options.Clock); err != nil {
		return nil, err
	}
	if err := d.openStore(options.DataDirectory, d.network.ID, d.loop.Post); err != nil {
		return nil, err
	}
	return node.LoadKey(d.store, d.loop.Random()), nil
}

func (d *Daemon) leave() error {
	d.Do(func(n *node.Node) {
		n.Leave()
		d.store.Sync(func() {})
	})
	time.Sleep(leaveDelay)
	return nil
}

// Network returns the network of the daemon.
func (d *Daemon) Network() *ring.Network { return d.network }

// Do runs action on the event loop and waits for it. It does nothing if the daemon has stopped.
func (d *Daemon) Do(action func(*node.Node)) { _ = d.loop.Do(func() { action(d.node) }) }
