package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/eventloop"
)

// SupervisorKeyFileName is the key file in the data directory of a supervisor.
const SupervisorKeyFileName = "supervisor.key"

// BlockedGenesisHint explains coordinator.Supervisor.IsGenesisBlocked to the operator.
const BlockedGenesisHint = "The data directory is a copy from before the ring existed, so the supervisor waits for a peer of that ring. " +
	"If the network has never had a ring, run: pollen ring reset '*' --new-ring"

// verifierThreadCount leaves two of four cores to the event loop and its socket.
const verifierThreadCount = 2

// SupervisorOptions configure a Supervisor.
type SupervisorOptions struct {
	Network *ring.Network
	// Resolver, if set, keeps the addresses of the other supervisors current.
	Resolver *netfile.Resolved
	// DataDirectory holds the key. The rest of its content can be relearned from the peers.
	DataDirectory string
	// Socket is closed with the daemon. If it is nil, the daemon binds ListenAddress.
	Socket eventloop.Socket
	// Streams replace TCP for a daemon with a Socket, and are closed with it. They may be zero.
	Streams StreamOptions
	// ListenAddress defaults to the supervisor's address if the file gives that as loopback, and else to its
	// port on all interfaces.
	ListenAddress string
	Clock         eventloop.Clock
	// UploadLimit is in bytes per second. Zero selects the supervisor's default.
	UploadLimit int
	// Logger may be nil.
	Logger *slog.Logger
}

// Supervisor runs the supervisor on its own event loop. Its methods are safe for concurrent use,
// but must not be called from that loop.
type Supervisor struct {
	*host

	state *coordinator.Supervisor
}

// InitNetwork creates the data directory of the supervisor of a new network. Only a supervisor
// whose directory was created this way creates a ring. It never overwrites a key.
func InitNetwork(directory string, networkID [32]byte, key *identity.Key) (err error) {
	h := newHost(nil)
	defer func() { err = errors.Join(err, h.Close()) }()
	if err := h.lockDirectory(directory); err != nil {
		return err
	}
	if err := keyfile.Save(filepath.Join(directory, SupervisorKeyFileName), key); err != nil {
		return err
	}
	return h.changeStore(directory, networkID, coordinator.AllowGenesis)
}

// StartSupervisor starts a supervisor.
func StartSupervisor(options SupervisorOptions) (*Supervisor, error) {
	s := &Supervisor{host: newHost(options.Logger)}
	if err := s.start(options); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Supervisor) start(options SupervisorOptions) error {
	updates, hostsChanged := newUpdateFile(options.DataDirectory, options.Network, s.logger), newSignal()
	network := loadNetwork(updates)
	keyPath := filepath.Join(options.DataDirectory, SupervisorKeyFileName)
	key, err := keyfile.Load(keyPath)
	if err != nil {
		return err
	}
	index := network.FindSupervisor(key.ID())
	if index < 0 {
		err := fmt.Errorf("%s holds key %s, but supervisor.key in the network file is %s at revision %d, and no extra supervisor has it",
			keyPath, key.ID(), network.Supervisor.ID, network.Revision)
		if network.Revision > options.Network.Revision {
			return fmt.Errorf("%w, which peers have spread; start with that key, or run the three steps of \"pollen network replace-key\"", err)
		}
		return err
	}
	if err := s.lockDirectory(options.DataDirectory); err != nil {
		return err
	}
	s.isBusy = true
	var resolver Resolver
	address := selectBindAddress(network.GetSupervisor(index).Address)
	if options.Resolver != nil {
		resolver = options.Resolver
		// A machine may resolve its own public name to a loopback address, or not at all.
		if port := options.Resolver.FindNamedPort(key.ID()); port != 0 {
			address = fmt.Sprint(":", port)
		}
	}
	if err := s.openLoop(options.Socket, cmp.Or(options.ListenAddress, address), "", options.Clock); err != nil {
		return err
	}
	if err := s.openStore(options.DataDirectory, options.Network.ID, s.loop.Post); err != nil {
		return err
	}
	s.state, err = coordinator.New(coordinator.Options{
		Env: s.loop, Streams: s.openStreams(options.Streams, true), Network: network, Key: key, Store: s.store,
		UploadLimit: options.UploadLimit, Offload: s.loop.NewOffload(verifierThreadCount), OpenProbeSocket: s.newProbeSocketOpener(),
		OnNetworkUpdate: func() {
			updates.changed.notify()
			hostsChanged.notify()
		},
	})
	if err != nil {
		return err
	}
	if s.state.IsGenesisBlocked() {
		s.logger.Warn(BlockedGenesisHint)
	}
	s.run(s.state.Receive)
	updates.maintain(s.host, network)
	addresses := &hostResolver{host: s.host, network: network, transport: s.state.Transport, addBootstrapPeers: func([]ring.Contact) {}}
	addresses.resolvePeriodically(resolver, hostsChanged)
	return nil
}

// Do runs action on the event loop and waits for it. It does nothing if the daemon has stopped.
func (s *Supervisor) Do(action func(*coordinator.Supervisor)) {
	_ = s.loop.Do(func() { action(s.state) })
}

// AwaitSupervisor is Await for a Supervisor.
func AwaitSupervisor[T any](ctx context.Context, s *Supervisor, start func(state *coordinator.Supervisor, finish func(T, error)) env.Cancel) (T, error) {
	return await(ctx, s.host, func(finish func(T, error)) env.Cancel { return start(s.state, finish) })
}
