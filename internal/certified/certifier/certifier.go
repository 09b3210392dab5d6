// Package certifier is the member's side of certified reads. Every member signs the state of its
// range. One monitor collects the signatures, the others stand by, and all of them serve reads.
// Package certified gives the rules.
package certifier

import (
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/certified/addresstoken"
	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/referral"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
)

const (
	// reviewInterval is how soon an idle peer notices a new membership.
	reviewInterval = 2 * time.Second
	// groupRetention bridges a handoff in which the member is ready late.
	groupRetention = time.Minute
	callTimeout    = 2 * time.Second
	// smallRequestCost is the budget that a certificate or a record takes; see admitRequest.
	smallRequestCost = 100 * time.Millisecond
)

// Options are the dependencies of a Certifier.
type Options struct {
	Env       env.Env
	Transport rpc.Transport
	Mux       *rpc.Mux
	Network   *ring.Network
	Key       *identity.Key
	Store     *store.Store
	Sync      *statesync.Service
	Time      *timesync.Service
	Tokens    *addresstoken.Service
	// Referrer sends the readers of hot keys to caches.
	Referrer *referral.Referrer
	// ListConfigs returns the configurations in which the local peer may answer reads now.
	ListConfigs func() []*ring.Config
	// OmitUnacknowledged returns stored, a snapshot of the store, without the versions that the peer has
	// fetched since its freeze in config. Those can be thousands, which the members receive at different times.
	OmitUnacknowledged func(config *ring.Config, stored store.Index) store.Index
}

// Certifier signs, collects and serves the certificates of one peer's ranges.
type Certifier struct {
	Options
	secretKey       *bls.SecretKey
	getCredential   func() *certificate.Credential
	checkpoints     checkpointLog
	groups          []*group
	excludedSigners *lru.Cache[identity.ID, struct{}]
	auditFailures   *lru.Cache[identity.ID, ratelimit.Bucket]
}

// group is the state for one prefix. It outlives the epochs.
type group struct {
	// config is the oldest configuration in which the peer answered reads at confirmedAt.
	config      *ring.Config
	confirmedAt time.Duration
	states      stateHistory
	comparisons comparisonState
	// share is the signature of signed, the last statement.
	signed certificate.Statement
	share  bls.Share
	// requestBuckets limit the work that the holder of each slot can cause.
	requestBuckets [ring.MaxGroupSize]ratelimit.Bucket

	// The other fields are used by monitors only.
	keys     keyState
	schedule schedule
	records  recordState
	// baseState is the last state that the peer has proposed or served. Its next proposal continues it.
	baseState store.Index
	// handoffState is the checkpoint from which the configuration handoffRef has started. It is nil
	// after the first round or certificate there.
	handoffState *store.Index
	handoffRef   ring.Ref
	// holders are the members that have reconstructed its last proposal.
	holders ring.Slots
	// signers are the members that have sent a share since its last round began.
	signers       ring.Slots
	repairBuckets [ring.MaxGroupSize]ratelimit.Bucket
	// current is the servable certificate that expires last, or nil.
	current *heldCertificate
	// early is a later certificate whose state the peer lacks, or nil.
	early *heldCertificate
}

// New starts a Certifier.
func New(options Options) *Certifier {
	c := &Certifier{Options: options, secretKey: bls.DeriveKey(options.Key.Seed()), excludedSigners: lru.New[identity.ID, struct{}](maxExcludedSigners)}
	c.auditFailures = lru.New[identity.ID, ratelimit.Bucket](maxExcludedSigners)
	c.getCredential = sync.OnceValue(func() *certificate.Credential { return certificate.NewCredential(c.Key, c.secretKey) })
	c.Store.SetWriteObserver(func() { c.checkpoints.add(c.Env.Now(), c.takeCheckpoint) })
	rpc.Handle(c.Mux, c.handleProposal)
	rpc.Handle(c.Mux, c.handleRecordRequest)
	rpc.Handle(c.Mux, c.handleCertificate)
	rpc.Handle(c.Mux, c.handleCredentialRequest)
	rpc.Handle(c.Mux, c.handleStepRequest)
	rpc.Handle(c.Mux, c.handleKeyTableRequest)
	rpc.Handle(c.Mux, c.handleRead)
	env.Repeat(c.Env, reviewInterval, func() {
		c.checkpoints.removeExpired(c.Env.Now())
		c.reviewGroups()
		for _, g := range c.groups {
			c.reviewWriteRate(g)
		}
	})
	return c
}

// reviewGroups matches the groups with the memberships, and returns the configurations in which the
// peer may sign, the newest first.
func (c *Certifier) reviewGroups() []*ring.Config {
	now := c.Env.Now()
	configs := slices.DeleteFunc(c.ListConfigs(), func(config *ring.Config) bool { return config.CertificateLifetime() == 0 })
	slices.SortStableFunc(configs, func(a, b *ring.Config) int { return b.Compare(a.Ref) })
	for _, config := range configs {
		g := c.findGroup(config.Prefix)
		if g == nil {
			g = c.addGroup(config)
		}
		g.config, g.confirmedAt = config, now
		g.keys.followRevision(c.Network)
	}
	c.groups = slices.DeleteFunc(c.groups, func(g *group) bool {
		isOver := now-g.confirmedAt > groupRetention
		if isOver {
			g.states.truncate(0)
		}
		return isOver
	})
	for _, g := range c.groups {
		if g.confirmedAt == now && !g.schedule.isRunning {
			c.scheduleRound(g, 0)
		}
	}
	return configs
}

// AddHandoffState takes the index of a checkpoint that the peer has stored for successor. Most members
// hold the same one, so it is a base for the first deltas, also for a new member.
func (c *Certifier) AddHandoffState(successor *ring.Config, index store.Index) {
	if successor.CertificateLifetime() == 0 {
		return
	}
	g := c.findGroup(successor.Prefix)
	if g == nil {
		g = c.addGroup(successor)
		g.confirmedAt = c.Env.Now()
	}
	if c.addState(g, identity.ID{}, index); c.findRank(successor, identity.ID{}) >= 0 {
		g.handoffState, g.handoffRef = &index, successor.Ref
	}
}

func (c *Certifier) addGroup(config *ring.Config) *group {
	g := &group{
		config: config, comparisons: comparisonState{waiting: map[identity.ID][]waitingProposal{}},
		keys: keyState{credentials: map[identity.ID]*certificate.Credential{}},
	}
	g.schedule.dueAt = c.Env.Now() + c.getPeriod(config)
	// The halves of a split continue with the signers and the state of their parent.
	for _, parent := range c.groups {
		if parent.config.Prefix.Covers(config.Prefix) {
			g.keys.tables, g.baseState = slices.Clone(parent.keys.tables), parent.baseState
			c.addState(g, identity.ID{}, parent.states.findLast(identity.ID{}))
		}
	}
	c.groups = append(c.groups, g)
	return g
}

func (c *Certifier) findGroup(prefix keyspace.Prefix) *group {
	for _, g := range c.groups {
		if g.config.Prefix == prefix {
			return g
		}
	}
	return nil
}

// findConfig returns the configuration ref if the peer may sign in it now, or else nil.
func (c *Certifier) findConfig(ref ring.Ref) *ring.Config {
	for _, config := range c.reviewGroups() {
		if config.Ref == ref {
			return config
		}
	}
	return nil
}

// admitRequest reports whether sender holds one of slots in config, and has not exceeded its budget. cost
// is the time in which the budget recovers from this request.
func (c *Certifier) admitRequest(g *group, config *ring.Config, slots ring.Slots, sender identity.ID, cost time.Duration) bool {
	const maxRequestBacklog = 8 * time.Second
	slot := config.FindSlot(sender)
	if !slots.Has(slot) || g.requestBuckets[slot].GetBacklog(c.Env.Now()) > maxRequestBacklog {
		return false
	}
	g.requestBuckets[slot].Charge(c.Env.Now(), cost)
	return true
}
