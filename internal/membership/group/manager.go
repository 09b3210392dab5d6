package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/candidates"
	"pollen.example/pollen/internal/membership/detector"
	"pollen.example/pollen/internal/membership/fence"
	"pollen.example/pollen/internal/membership/former"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/membership/timing"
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
	// CheckSupervisor is that of fence.Options.
	CheckSupervisor func(ring.Contact)
	// WriteRecord is that of former.Options.
	WriteRecord func(r *record.Record, onDone func(isSaved, isRefused bool))
	// MayBePruned reports whether slot in sources may have erased the value of key that expires at expiresAt.
	MayBePruned func(key keyspace.Key, expiresAt uint64, sources *ring.Config, slot int) bool
}

// services are the dependencies that a Manager shares with its memberships.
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
	timing      *timing.Intervals
	detector    *detector.Detector
	leases      *fence.Service
}

// Manager holds all memberships and learners of one peer.
type Manager struct {
	services
	disk            diskMonitor
	isWithdrawing   bool
	skipsSupervisor func(index int) bool

	views            map[message.Tag]*view
	memberships      []*membership
	dropped          *stored.Dropped
	sealed           *former.Sealed
	formerIdentities *former.Identities
	learners         *candidates.Learners
	lists            *candidates.Lists

	describing  map[message.Tag]descriptionSource
	ignoredTags *lru.Cache[message.Tag, time.Duration]
	retention   *retention.Collector
	counters    Counters
	// knownSenderBudgets holds the bucket of knownSenderRate for each sender.
	knownSenderBudgets *lru.Cache[identity.ID, ratelimit.Bucket]
}

// New restores the memberships in options.Store and starts them.
func New(options Options) (*Manager, error) {
	g := &Manager{
		services: services{
			env: options.Env, network: options.Network, key: options.Key,
			store: options.Store, router: options.Router, getContact: options.Contact, mayBePruned: options.MayBePruned,
			timing: timing.NewIntervals(options.Network.Timing.Heartbeat),
		},
		views:           map[message.Tag]*view{},
		describing:      map[message.Tag]descriptionSource{},
		skipsSupervisor: options.SkipsSupervisor,
	}
	g.transport = relayingTransport{options.Transport, g}
	g.ignoredTags = lru.New[message.Tag, time.Duration](maxIgnoredTags)
	g.knownSenderBudgets = lru.New[identity.ID, ratelimit.Bucket](maxKnownSenderBudgets)
	g.detector = detector.New(detector.Options{
		Env: g.env, Transport: g.transport, OnChange: g.scheduleTicks, OnOverdue: g.handleOverdueProbe,
		Heartbeat: g.timing.Heartbeat, OverdueDelay: g.timing.Overdue, ProbeTimeout: g.timing.Probe,
	}, options.Mux)
	g.leases = fence.NewService(fence.Options{
		Env: g.env, Transport: g.transport, Network: g.network, Timing: g.timing, ID: g.key.ID(), ListSuspects: g.detector.ListSuspects,
		CheckSupervisor: options.CheckSupervisor,
	}, options.Mux)
	g.startTransferServices(options)
	g.learners = g.newLearners()
	g.retention = retention.New(retention.Options{
		Sync: g.transfers, Router: g.router, ListHeldPrefixes: g.listRetainedPrefixes, Period: g.timing.Retention, MaxBytes: retention.DefaultMaxBytes,
	})
	if err := g.restore(options.Mux, options.WriteRecord); err != nil {
		return nil, err
	}
	g.registerHandlers(options.Mux)
	g.disk.store = g.store
	g.env.After(g.timing.Tick, g.checkDisk)
	env.Repeat(g.env, g.timing.Batch, g.collectGarbage)
	g.sealed.SendHeartbeats()
	return g, nil
}

func (g *Manager) registerHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, requireAdmission(g, g.handleUpdate))
	rpc.Handle(mux, requireAdmission(g, g.handlePull))
	rpc.Handle(mux, requireAdmission(g, g.handleDescribe))
	rpc.Handle(mux, requireAdmission(g, g.handleDescription))
	rpc.Handle(mux, requireAdmission(g, g.handleAssignment))
	rpc.Handle(mux, g.handleListRequest)
	rpc.Handle(mux, g.handleInvitation)
	rpc.Handle(mux, g.handleLearnerStatus)
	g.registerRecoveryHandlers(mux)
	rpc.Handle(mux, g.handleFailureNotice)
	rpc.Handle(mux, g.handleCaughtUp)
	rpc.Handle(mux, g.handleVoteProbe)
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
func (g *Manager) Leave() { g.sendToMembers(g.listConfigs(), &message.Departure{}) }

// listConfigs returns the configurations of all memberships.
func (g *Manager) listConfigs() (configs []*ring.Config) {
	for _, m := range g.memberships {
		configs = append(configs, m.config)
	}
	return configs
}

// HasUnreplacedIdentity reports whether a group may still count a former identity as a member.
func (g *Manager) HasUnreplacedIdentity() bool { return g.formerIdentities.HasSlots() }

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

func (g *Manager) scheduleTicks() {
	for _, m := range g.memberships {
		m.scheduleTick(g.timing.Debounce)
	}
}

// listRetainedPrefixes returns the ranges whose records the peer must keep.
func (g *Manager) listRetainedPrefixes() (prefixes []keyspace.Prefix) {
	for _, m := range g.memberships {
		prefixes = append(prefixes, m.config.Prefix)
	}
	for source := range g.learners.ListSources() {
		prefixes = append(prefixes, source.Config.Prefix)
	}
	return slices.Concat(prefixes, g.sealed.ListPrefixes(), g.formerIdentities.ListPrefixes())
}

func (g *Manager) collectGarbage() {
	g.collectViews()
	g.lists.DropUnused(g.listConfigs())
	g.sealed.ReleaseServed()
	g.retention.CollectRecords()
}
