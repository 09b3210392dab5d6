// Package coordinator is the supervisor's state machine. It registers peers, creates the ring,
// signs candidate lists, countersigns configurations and orders splits and merges. It holds no
// records and takes no part in lookups or in a group's agreement. All methods and callbacks run
// on the thread of its env.Env.
//
// It creates a ring only while the mark of "pollen network init" is in its data directory, and removes
// that mark as soon as any peer proves that a ring exists.
//
// After a restart, or the loss of most peers, it signs no list until the registry has refilled, except urgent ones from its
// saved leases, because colluders would register first. remote.go explains how several share the work. A supervisor that a partition leaves with enough peers
// resumes sampling from its side, which favours colluders that reach both sides.
//
// Nothing that it signs leaves it before the state behind it is durable, so it signs nothing new while its disk fails.
//
// A split keeps its members, so it also waits until rotation has separated them from their previous
// sibling. docs/membership.md explains admission, resizing and recovery.
package coordinator

import (
	"cmp"
	"fmt"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/netupdate"
	"pollen.example/pollen/internal/network/nat"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/network/tunnel"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// DefaultUploadLimit is in bytes per second, twice the peak of 600,000 peers.
	DefaultUploadLimit = 40_000_000
	// maxTickInterval is the longest time between two checks of the groups.
	maxTickInterval = time.Second
	// censusesPerLease sets how often the registry is swept and counted.
	censusesPerLease = 20
	// maxRoutes lets the router hold the whole ring.
	maxRoutes = 1 << 20
	// maxUnknownSenderDelay is below the first retransmission of a peer.
	maxUnknownSenderDelay = 200 * time.Millisecond
	// callTimeout is the deadline of a request to a member.
	callTimeout = 5 * time.Second
)

// Options configure a Supervisor.
type Options struct {
	Env     env.Env
	Network *ring.Network
	// Streams accept the peers whose UDP is blocked. They may be nil.
	Streams env.Streams
	// Key is that of one of the supervisors of Network.
	Key *identity.Key
	// Store may be current, restored from a backup, or empty.
	Store *store.Store
	// UploadLimit is in bytes per second. Zero selects DefaultUploadLimit.
	UploadLimit int
	// OnNetworkUpdate runs after a signed update has changed Network. Without it, Network is fixed.
	OnNetworkUpdate func()
	// Offload verifies proofs. The default is env.RunInline.
	Offload env.Offload
	// OpenProbeSocket, if set, lets the health show firewalls that keep new clients out.
	OpenProbeSocket OpenProbeSocket
}

// Supervisor is an admission authority of one network.
type Supervisor struct {
	// Transport is exposed for its statistics.
	Transport *transport.Endpoint

	env     env.Env
	network *ring.Network
	key     *identity.Key
	store   *store.Store
	router  *routing.Router
	tunnel  *tunnel.Tunnel
	offload env.Offload
	// updates is nil if the network is fixed.
	updates *netupdate.Service

	registry *admission.Registry
	gate     *admission.Gate
	sampler  *sampler
	// localCounts are those of the registry. registryCounts are the result of countPeers at the latest census.
	localCounts, registryCounts admission.RegistryCounts
	// pendingSamples holds the IDs of the requests of other supervisors that wait for challenges.
	pendingSamples map[uint64]bool
	cooperation
	leaseSaving
	refill refill
	// formerCandidates are the peers of recent samples, the latest first.
	formerCandidates []*ring.Contact
	// formerSources holds their addresses, or zeros.
	formerSources []admission.Source

	ordering
	groups table
	// anchors have distinct prefixes.
	anchors []*ring.Config
	// sampledResets holds the ranges for which sampleFirstConfig runs.
	sampledResets map[keyspace.Prefix]bool
	resetChecks   resetChecks
	// confirming holds, by sender, the configurations for which confirmByMembers runs.
	confirming map[identity.ID]ring.Hash
	genesis    genesis
	deliveries *taskQueue
	ringProbe  *probe
	prober     healthProber
	peerClocks peerClocks
	// entryChecker is nil until it has a socket.
	entryChecker *entryChecker
	// ringLearnedAt is the time by which every peer has named its configurations to a restarted supervisor.
	ringLearnedAt time.Duration
	// relearning is nil unless the supervisor lacks part of its history, and still waits for the peers.
	relearning *relearning
	// confirmation is nil unless the list of resets may be outdated.
	confirmation *resetConfirmation
	// hasResetWholeRing is set once a loader has published a reset of all keys, which replaces any that the store lacks.
	hasResetWholeRing bool
	// lastListNumber is the highest list number that this supervisor signed or saw in a proof.
	lastListNumber     uint64
	buildCount         int
	fullListCheckCount int
	crawlCount         int
	ordersCheckedAt    time.Duration
	// invalidProofs holds when each address last sent a proof that failed verification.
	invalidProofs *lru.Cache[netip.AddrPort, time.Duration]
	// verifying holds the addresses whose proof is being verified.
	verifying map[netip.AddrPort]bool
	counters  Counters
}

// New restores the ring from options.Store and starts a Supervisor.
func New(options Options) (*Supervisor, error) {
	e, network := options.Env, options.Network
	if !network.IsSupervisor(options.Key.ID()) {
		return nil, fmt.Errorf("supervisor key is %s, but the network file names %s and %d others", options.Key.ID(), network.Supervisor.ID, len(network.ExtraSupervisors))
	}
	if err := netupdate.LoadResets(options.Store, network, e.Logger()); err != nil {
		return nil, err
	}
	s := &Supervisor{
		env: e, network: network, key: options.Key, store: options.Store,
		registry: admission.NewRegistry(network.Timing), deliveries: newTaskQueue(e),
		offload: options.Offload, verifying: map[netip.AddrPort]bool{},
		pendingSamples: map[uint64]bool{}, sampledResets: map[keyspace.Prefix]bool{}, confirming: map[identity.ID]ring.Hash{},
	}
	if s.offload == nil {
		s.offload = env.RunInline
	}
	s.tunnel = tunnel.New(tunnel.Options{Env: e, Network: network, Streams: options.Streams, Role: tunnel.RoleSupervisor})
	s.Transport = transport.New(s.tunnel, s.key, network.ID, transport.Options{
		UploadLimit: cmp.Or(options.UploadLimit, DefaultUploadLimit), MaxLinks: admission.MaxEntries, MaxUnknownSenderDelay: maxUnknownSenderDelay,
	})
	s.Transport.DisableSuppression()
	s.tunnel.Attach(s.Transport)
	s.gate, s.sampler = admission.NewGate(s.registry, e.Random()), newSampler(e, s.Transport, s.registry)
	s.invalidProofs = lru.New[netip.AddrPort, time.Duration](maxPenalizedSenders)
	mux := new(rpc.Mux)
	s.Transport.SetHandler(mux.Dispatch)
	s.router = routing.New(e, s.Transport, mux, network, routing.Options{MaxRoutes: maxRoutes, OnLearn: s.learn})
	s.applyLayout()
	if err := s.restore(); err != nil {
		return nil, err
	}
	s.applyResets()
	nat.ServeDialBacks(e, s.Transport, mux)
	if options.OnNetworkUpdate != nil {
		s.spreadNetworkUpdates(mux, options.OnNetworkUpdate)
	}
	if options.OpenProbeSocket != nil {
		s.startEntryChecker(options.OpenProbeSocket)
	}
	rpc.Handle(mux, s.handlePuzzleRequest)
	rpc.Handle(mux, s.handleWriteLeaseRequest)
	rpc.Handle(mux, s.handleRegistration)
	rpc.Handle(mux, s.handleDeregistration)
	rpc.Handle(mux, s.handleProofOffer)
	rpc.Handle(mux, s.sampler.handleTokenRequest)
	rpc.Handle(mux, s.handleAnnouncement)
	rpc.Handle(mux, s.handleOrderRequest)
	rpc.Handle(mux, s.handleAddressRequest)
	rpc.Handle(mux, s.handleResetRequest)
	rpc.Handle(mux, s.handleStatusRequest)
	rpc.Handle(mux, s.handleSampleRequest)
	rpc.Handle(mux, s.handleSharedProof)
	env.Repeat(e, min(maxTickInterval, network.Timing.Heartbeat/4), s.checkGroups)
	env.Repeat(e, network.Timing.Lease/censusesPerLease, s.checkRegistry)
	env.Repeat(e, network.Timing.Heartbeat/2, s.crawlRing)
	env.Repeat(e, network.Timing.Heartbeat/healthTicksPerHeartbeat, s.startHealthProbes)
	e.After(0, s.crawlRing)
	return s, nil
}

// Receive handles one datagram.
func (s *Supervisor) Receive(from netip.AddrPort, datagram []byte) {
	s.tunnel.Receive(from, datagram)
}

func (s *Supervisor) checkGroups() {
	s.checkGenesis()
	s.checkRelearning()
	s.checkConfirmation()
	if env.TryStartInterval(s.env, &s.polledAt, s.network.Timing.Heartbeat/pollsPerHeartbeat) {
		s.pollRemotes()
	}
	s.checkAssignments()
	s.offerStore()
	if !s.refill.isActive {
		s.checkResizes()
	}
	s.checkLists()
	s.saveLeases()
}

func (s *Supervisor) checkRegistry() {
	s.registry.RemoveExpired(s.env.Now())
	s.Transport.ForgetIdleLinks(s.network.Timing.Lease)
	previous := s.registryCounts
	s.takeCensus()
	s.checkRefill(previous)
	s.postponeMerges(previous.Population)
	s.store.Sync(func() {})
}
