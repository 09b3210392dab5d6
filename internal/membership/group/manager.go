package group

import (
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/detector"
	"pollen.example/pollen/internal/membership/fence"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/checkpoint"
	"pollen.example/pollen/internal/storage/retention"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

// Router finds the configurations of other ranges. routing.Router implements it.
type Router interface {
	Add(proof *ring.Proof)
	Find(key keyspace.Key) *ring.Proof
	Resolve(key keyspace.Key, refresh bool, onDone func(*ring.Proof, error)) env.Cancel
	SampleContacts(count int) []ring.Contact
	OfferRoute(ref ring.Ref)
	SetHints(ref ring.Ref, hints ring.Hints)
}

// Options are the dependencies of a Manager.
type Options struct {
	Env       env.Env
	Transport rpc.Transport
	Mux       *rpc.Mux
	Network   *ring.Network
	Key       *identity.Key
	Store     *store.Store
	Router    Router
	// Contact returns the local contact, and whether its reachability is determined.
	Contact func() (ring.Contact, bool)
	// SkipsSupervisor, if set, reports whether the peer does not register with the supervisor that has index.
	SkipsSupervisor func(index int) bool
	// MayBePruned reports whether slot in sources may have erased the value of key that expires at expiresAt.
	MayBePruned func(key keyspace.Key, expiresAt uint64, sources *ring.Config, slot int) bool
}

// services are the dependencies that a Manager shares with its memberships and learners.
type services struct {
	env         env.Env
	transport   rpc.Transport
	network     *ring.Network
	key         *identity.Key
	store       *store.Store
	router      Router
	mayBePruned func(keyspace.Key, uint64, *ring.Config, int) bool
	getContact  func() (ring.Contact, bool)
	transfers   *statesync.Service
	checkpoints *checkpoint.Service
	timing      timing
	detector    *detector.Detector
	leases      *fence.Leases
}

// Manager holds all memberships and learners of one peer.
type Manager struct {
	services
	sealing
	disk          diskMonitor
	isWithdrawing bool
	// leaseRequestedAt is the time of the latest WriteLeaseRequest to the supervisor.
	leaseRequestedAt time.Duration
	skipsSupervisor  func(index int) bool

	views       map[message.Tag]*view
	memberships []*membership
	learners    []*learner
	lists       []*ring.CandidateList
	// formerMemberships are those of the identities from before the store was copied.
	formerMemberships []StoredMembership
	// droppedConfigs are the dropped memberships. The peer never again joins them or anything older,
	// because it has forgotten what it signed there.
	droppedConfigs []ring.Ref

	describing  map[message.Tag]identity.ID
	ignoredTags *lru.Cache[message.Tag, time.Duration]
	// earlyInviters holds the invitations that arrived before their configuration.
	earlyInviters *lru.Cache[message.Tag, []inviter]
	retention     *retention.Collector
	counters      Counters
}

// New restores the memberships in options.Store and starts them.
func New(options Options) (*Manager, error) {
	g := &Manager{
		services: services{
			env: options.Env, network: options.Network, key: options.Key,
			store: options.Store, router: options.Router, getContact: options.Contact, mayBePruned: options.MayBePruned,
			timing: newTiming(options.Network.Timing.Heartbeat),
		},
		views:           map[message.Tag]*view{},
		describing:      map[message.Tag]identity.ID{},
		skipsSupervisor: options.SkipsSupervisor,
	}
	g.transport = relayingTransport{options.Transport, g}
	g.ignoredTags = lru.New[message.Tag, time.Duration](maxIgnoredTags)
	g.earlyInviters = lru.New[message.Tag, []inviter](maxPendingDescribes)
	g.detector = detector.New(detector.Options{
		Env: g.env, Transport: g.transport, OnChange: g.scheduleReviews, OnOverdue: g.handleOverdueProbe,
		Heartbeat: g.timing.heartbeat, OverdueDelay: g.timing.overdue, ProbeTimeout: g.timing.probe,
	}, options.Mux)
	g.leases = fence.New(g.env, g.network.Timing.GetWriteLease(), g.timing.pause)
	g.startTransferServices(options)
	g.retention = retention.New(retention.Options{
		Sync: g.transfers, Router: g.router, ListHeldPrefixes: g.listRetainedPrefixes, Period: g.timing.retention, MaxBytes: retention.DefaultMaxBytes,
	})
	if err := errors.Join(g.loadFormerMemberships(), g.restore()); err != nil {
		return nil, err
	}
	g.registerHandlers(options.Mux)
	g.disk.store = g.store
	g.env.After(g.timing.tick, g.checkDisk)
	env.Repeat(g.env, g.timing.batch, g.collectGarbage)
	g.reviewSealed()
	return g, nil
}

func (g *Manager) registerHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, requireAdmission(g, g.handleUpdate))
	rpc.Handle(mux, requireAdmission(g, g.handlePull))
	rpc.Handle(mux, requireAdmission(g, g.handleDescribe))
	rpc.Handle(mux, requireAdmission(g, g.handleDescription))
	rpc.Handle(mux, requireAdmission(g, g.handleAssignment))
	rpc.Handle(mux, g.handleListRequest)
	rpc.Handle(mux, func(request *rpc.Request, invitation *message.Invitation) {
		if !g.IsResigning() && !g.retention.IsFull() {
			g.handleInvitation(request, invitation)
		}
	})
	rpc.Handle(mux, g.handleLearnerStatus)
	g.registerRecoveryHandlers(mux)
	rpc.Handle(mux, g.handleFailureNotice)
	rpc.Handle(mux, g.handleCaughtUp)
	rpc.Handle(mux, g.handleVoteProbe)
	rpc.Handle(mux, g.handleWriteLeaseRequest)
	rpc.Handle(mux, g.handleSeal)
	rpc.Handle(mux, g.handleLoad)
	rpc.Handle(mux, g.handleOpen)
}

// FindConfig implements replica.Authority.
func (g *Manager) FindConfig(ref ring.Ref) *ring.Config {
	for _, m := range g.memberships {
		if m.config.Ref == ref && m.proof != nil {
			return m.config
		}
	}
	return nil
}

// Proofs returns the proofs of the active memberships that no successor has replaced.
func (g *Manager) Proofs() (proofs []*ring.Proof) {
	for _, m := range g.memberships {
		if m.proof != nil && m.isActive() && !m.isReplaced() {
			proofs = append(proofs, m.proof)
		}
	}
	return proofs
}

// Leave tells the other members of each group that this peer exits.
func (g *Manager) Leave() {
	var configs []*ring.Config
	for _, m := range g.memberships {
		configs = append(configs, m.config)
	}
	g.sendToMembers(configs, &message.Departure{})
}

func (g *Manager) findMembership(tag message.Tag) *membership {
	if v := g.views[tag]; v != nil {
		return v.member
	}
	return nil
}

// advance takes every step that the known facts allow, in all memberships.
func (g *Manager) advance() {
	for _, m := range slices.Clone(g.memberships) {
		if !m.state.Has(lifecycle.Stopped) {
			m.advance()
		}
	}
}

func (g *Manager) scheduleReviews() {
	for _, m := range g.memberships {
		m.scheduleTick(g.timing.debounce)
	}
}

// listPrefixes returns the ranges whose records the peer must keep.
func (g *Manager) listPrefixes() (prefixes []keyspace.Prefix) {
	for _, m := range g.memberships {
		prefixes = append(prefixes, m.config.Prefix)
	}
	for _, l := range g.learners {
		prefixes = append(prefixes, l.source.config.Prefix)
	}
	for _, s := range g.sealed {
		prefixes = append(prefixes, s.getConfig().Prefix)
	}
	return prefixes
}

func (g *Manager) collectGarbage() {
	g.collectViews()
	g.collectLists()
	g.collectSealed()
	g.retention.CollectRecords()
}
