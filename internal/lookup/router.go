package lookup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	defaultMaxRoutes = 1024
	// staleRouteAge is the time without confirmation after which a route is not handed out
	// while a confirmed one can be.
	staleRouteAge = 2 * fingerRefreshInterval
	routeTimeout  = 2 * time.Second
	// proofReplySize and deltaReplySize are the usual sizes of a RouteReply, in bytes.
	proofReplySize = 3000
	deltaReplySize = 700
)

var errNoBetterRoute = errors.New("peer knows no better route")

// RouterOptions configure a Router.
type RouterOptions struct {
	// Routes are cached routes from an earlier run. Those that fail verification are dropped.
	Routes []*ring.Proof
	// MaxRoutes limits the cache. Zero selects 1,024.
	MaxRoutes int
	// MaintainFingers keeps the routes that other peers' searches rely on.
	MaintainFingers bool
	// OwnPrefixes, if set, returns the ranges of the local memberships.
	OwnPrefixes func() []keyspace.Prefix
	// ListSeedPeers, if set, returns random reachable peers. Background searches ask them instead of
	// the bootstrap peers, whose load would otherwise grow with the network.
	ListSeedPeers func() []ring.Contact
	// OnLearn, if set, receives each new route that the router itself fetched.
	OnLearn func(*ring.Proof)
}

// Router caches proven configurations, searches for missing ones and answers RouteRequest.
type Router struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	options   RouterOptions
	table     table
	// bootstrap is Network.Bootstrap with the IDs that were discovered.
	bootstrap []ring.Contact
	// bootstrapRanks is a random order of bootstrap that all walks share, so that they share discoveries.
	bootstrapRanks []int
	// discoveries holds the callbacks that wait for the ID of a bootstrap peer, by its index.
	discoveries map[int][]func(error)
	// contactRTT is the smoothed round-trip time of referrals, which was last updated at contactedAt.
	contactRTT, contactedAt time.Duration
	// hintedAt is when the local member last shed a read of a hot key.
	hintedAt time.Duration
	// running and waiting hold the unfinished searches.
	running, waiting []*search
}

// NewRouter registers a Router in mux.
func NewRouter(e env.Env, t rpc.Transport, mux *rpc.Mux, network *ring.Network, options RouterOptions) *Router {
	r := &Router{
		env: e, transport: t, network: network, options: options, bootstrap: slices.Clone(network.Bootstrap), discoveries: map[int][]func(error){},
		table: table{capacity: cmp.Or(options.MaxRoutes, defaultMaxRoutes), byPrefix: map[keyspace.Prefix]*route{}},
	}
	for _, proof := range options.Routes {
		if proof.Verify(network) == nil {
			r.store(proof, 0)
		}
	}
	for _, saved := range r.table.routes {
		saved.backdate(e.WallTime())
	}
	r.options.Routes = nil
	rpc.Handle(mux, r.handleRouteRequest)
	rpc.Handle(mux, r.handleReferralRequest)
	if options.MaintainFingers {
		startFingers(r)
	}
	return r
}

// Add caches proof, which the caller has verified, unless a newer route replaces it.
func (r *Router) Add(proof *ring.Proof) { r.store(proof, r.env.Now()) }

// store caches proof and returns its route, or nil if it is superseded or never serves.
func (r *Router) store(proof *ring.Proof, confirmedAt time.Duration) *route {
	config := proof.Config()
	if known := r.table.findRef(config.Ref); known != nil {
		if len(proof.Steps) < len(known.proof.Steps) {
			known.proof, known.config = proof, config
		}
		known.confirmedAt = max(known.confirmedAt, confirmedAt)
		return known
	}
	if config.Origin == ring.OriginMergeRelease || r.table.isSuperseded(config.Ref) {
		return nil
	}
	added := newRoute(proof)
	added.confirmedAt, added.storedAt, added.usedAt = confirmedAt, r.env.Now(), r.env.Now()
	r.table.insert(added)
	r.finishSatisfiedSearches(config.Prefix, false)
	return added
}

// Find returns the newest cached route that contains key, or nil.
func (r *Router) Find(key keyspace.Key) *ring.Proof {
	if found := r.findRoute(key); found != nil {
		return found.proof
	}
	return nil
}

func (r *Router) findRoute(key keyspace.Key) *route {
	found := r.table.find(key.Prefix(ring.MaxDepth))
	if found != nil {
		found.usedAt = r.env.Now()
	}
	return found
}

// Routes returns the cached routes in key order. The parent of a split stays among them until
// both halves are known.
func (r *Router) Routes() []*ring.Proof {
	proofs := make([]*ring.Proof, len(r.table.routes))
	for index, cached := range r.table.routes {
		proofs[index] = cached.proof
	}
	return proofs
}

// SampleContacts returns up to count distinct other peers: random reachable members of cached
// routes, then bootstrap peers with known IDs.
func (r *Router) SampleContacts(count int) (sample []ring.Contact) {
	add := func(contact ring.Contact) {
		isSampled := slices.ContainsFunc(sample, func(other ring.Contact) bool { return other.ID == contact.ID })
		if len(sample) < count && !isSampled && hasID(contact) && contact.ID != r.transport.Self() {
			sample = append(sample, contact)
		}
	}
	random, routes := r.env.Random(), r.table.routes
	for attempt := 0; len(routes) > 0 && attempt < 8*count && len(sample) < count; attempt++ {
		group := routes[random.IntN(len(routes))]
		if slots := slices.Collect(group.reachable.All()); len(slots) > 0 {
			add(group.config.Contact(slots[random.IntN(len(slots))]))
		}
	}
	for _, index := range random.Perm(len(r.bootstrap)) {
		add(r.bootstrap[index])
	}
	return sample
}

func hasID(contact ring.Contact) bool { return contact.ID != ring.Contact{}.ID }

// fetch asks one peer for the route to key, or for the route exact unless that is nil. onDone
// receives a verified route, which need not contain key.
func (r *Router) fetch(from ring.Contact, key keyspace.Key, exact *ring.Ref, onDone func(*route, error)) {
	request := &message.RouteRequest{Target: key.Prefix(ring.MaxDepth), Exact: exact}
	// With cached routes there are other peers to ask, which is better than retransmission.
	options := rpc.CallOptions{Timeout: routeTimeout, ReplySize: proofReplySize, Once: len(r.table.routes) > 0}
	var held *ring.Config
	if cached := r.findRoute(key); cached != nil {
		held, options.ReplySize = cached.config, deltaReplySize
		request.SetHeld(held, uint16(r.env.Random().Uint32()))
	}
	rpc.Call(r.transport, from, request, r.limitPadding(options), func(reply *message.RouteReply, err error) {
		if err != nil {
			onDone(nil, err)
			return
		}
		onDone(r.acceptReply(reply, held, exact))
	})
}

func (r *Router) acceptReply(reply *message.RouteReply, held *ring.Config, exact *ring.Ref) (*route, error) {
	if len(reply.Delta) == 0 {
		return nil, errNoBetterRoute
	}
	proof, err := reply.DecodeProof(held)
	if err != nil {
		return nil, err
	}
	config := proof.Config()
	known := r.table.findRef(config.Ref)
	if known != nil && len(known.proof.Steps) <= len(proof.Steps) {
		return known, nil
	}
	isSuperseded := r.table.isSuperseded(config.Ref)
	if config.Origin == ring.OriginMergeRelease || isSuperseded && (exact == nil || *exact != config.Ref) {
		return nil, fmt.Errorf("route %s no longer serves", config.Ref)
	}
	if err := proof.Verify(r.network); err != nil {
		return nil, err
	}
	if isSuperseded && known == nil {
		r.table.retire(newRoute(proof))
	}
	accepted := r.store(proof, r.env.Now())
	if !isSuperseded && r.options.OnLearn != nil {
		r.options.OnLearn(proof)
	}
	return accepted, nil
}
