package routing

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// MaxWidth is the SearchOptions.Width of a single lookup.
	MaxWidth = 3
	// SearchInterval separates the searches for a successor of one suspect route.
	SearchInterval = 2 * time.Second
	searchTimeout  = 6 * time.Second
	// pathTimeout is the time after which a search adds a path, whatever its peers have claimed.
	pathTimeout = 400 * time.Millisecond
	// maxPaths and maxHops bound the requests of one search.
	maxPaths = 12
	maxHops  = 6
	// maxPaddedSearches limits the simultaneous searches that spend 1 kB of upload to save a round trip.
	maxPaddedSearches = 4
	// refreshConfirmations members must know nothing newer to end a refresh.
	refreshConfirmations = 6
)

// SearchOptions describe one search.
type SearchOptions struct {
	// Width is the number of paths that the search follows at once. Zero selects one.
	Width int
	// IsSuspect makes the search look beyond the cached route without asking its members, who may be
	// faulty former members that supply one retired configuration after another.
	IsSuspect bool
	// IsRetry says that an earlier search was of no use. The search then starts at a bootstrap peer.
	IsRetry bool
	// IsPrecaution says that a newer route is unlikely. The search then follows only entryPeriod paths.
	IsPrecaution bool
	Trace        tracing.Tracer

	// ConfirmationCount, if positive, makes the search look beyond the cached route, until that many
	// members know nothing newer.
	ConfirmationCount int
	// isBackground saves bytes at the cost of latency. Such a search ends with any new route that overlaps scope.
	isBackground bool
	scope        keyspace.Prefix
	// onRow, if set, ends the search without a route at the first row of the key. It also gets the rows that arrive later.
	onRow func(entries []ring.Contact)
}

type searchState uint8

const (
	searchWaiting searchState = iota
	searchRunning
	searchDone
)

// search finds the route to one key. It follows referrals, which are small but prove nothing, on
// independent paths, and fetches the proof from the entry points that they name. No referral is
// compared with that of another path, so a false one wastes only its own path.
type search struct {
	router  *Router
	options SearchOptions
	key     keyspace.Key
	onDone  func(*Route, error)
	state   searchState
	// baseline is the cached route that the search tries to improve on, or nil.
	baseline *Route

	hedger *fanout.Hedger
	// widening becomes overdue when the search needs another path, and fetch when it needs another source.
	widening, fetch *fanout.Request
	cancelTimeout   env.Cancel
	// queried holds the peers that were asked for anything, and fetched those that were asked for the route.
	queried, fetched map[identity.ID]bool
	// pathCounts holds the number of paths that began in each cached group.
	pathCounts map[*Route]int
	// The first peers of further paths: entries of local rows, those of Options.ListSeedPeers, and unused ones of referrals.
	referrers, seedPeers []ring.Contact
	spares               []hop
	// prefersBootstrap starts the first paths at bootstrap peers.
	prefersBootstrap bool
	// supervisors are the last peers to ask for the route.
	supervisors []ring.Contact
	// sources holds the first entry of each row of the key. backups holds the other entries, and the peers that have
	// named them, so a false row delays no true one by more than one request. None has been asked for the route yet.
	sources, backups []ring.Contact
	// sourceCount counts those that were asked.
	pathCount, outstandingCount, sourceCount int
}

// Resolve passes the route to key to onDone, from the cache if possible. With refresh it first
// asks the group and its neighbours for a newer route than the cached one.
func (r *Router) Resolve(key keyspace.Key, refresh bool, onDone func(*ring.Proof, error)) env.Cancel {
	var options SearchOptions
	if refresh {
		options.ConfirmationCount = refreshConfirmations
	}
	return r.Search(key, options, func(found *Route, err error) {
		if err != nil {
			onDone(nil, err)
			return
		}
		onDone(found.Proof, nil)
	})
}

// Await passes the route of key to onFound, and repeats failed searches until it is cancelled.
func (r *Router) Await(key keyspace.Key, options SearchOptions, onFound func(*Route)) env.Cancel {
	var cancel env.Cancel
	var runSearch func(attempt int)
	runSearch = func(attempt int) {
		cancel = r.Search(key, options, func(found *Route, err error) {
			if err == nil {
				onFound(found)
				return
			}
			options.IsRetry = true
			cancel = r.env.After(fanout.ComputeBackoff(r.env, attempt+1), func() { runSearch(attempt + 1) })
		})
	}
	runSearch(0)
	return func() { cancel() }
}

// searchAnyRoute runs onDone after a background search for a current route in scope.
func (r *Router) searchAnyRoute(scope keyspace.Prefix, onDone func()) {
	key := keyspace.Prefix{Bits: scope.Bits | r.env.Random().Uint64()>>scope.Length}.FirstKey()
	r.Search(key, SearchOptions{ConfirmationCount: 1, isBackground: true, scope: scope}, func(*Route, error) { onDone() })
}

// Search passes the route to key to onDone. If it finds no newer route than a cached one, it passes that.
func (r *Router) Search(key keyspace.Key, options SearchOptions, onDone func(*Route, error)) env.Cancel {
	options.Width = max(options.Width, 1)
	if options.IsSuspect {
		options.ConfirmationCount = refreshConfirmations
	}
	if !options.isBackground {
		options.scope = key.Prefix(ring.MaxDepth)
	}
	s := r.newSearch(key, options, searchTimeout, onDone)
	s.baseline = r.FindRoute(key)
	interval := overload.ExtendTimeout(r.transport, SearchInterval, overload.Fallback)
	if s.baseline != nil && (options.ConfirmationCount == 0 || options.IsSuspect && env.IsRecent(s.baseline.searchedAt, r.env.Now(), interval)) {
		s.finish()
	} else {
		r.waiting = append(r.waiting, s)
		r.startIfUnblocked(s)
	}
	return func() {
		s.stop()
		r.startWaitingSearches()
	}
}

func (r *Router) newSearch(key keyspace.Key, options SearchOptions, timeout time.Duration, onDone func(*Route, error)) *search {
	s := &search{router: r, options: options, key: key, onDone: onDone}
	s.hedger, s.cancelTimeout = fanout.NewHedger(r.env, r.transport, s.advance), r.env.After(timeout, s.finish)
	return s
}

func (s *search) start() {
	s.state, s.queried, s.pathCounts = searchRunning, map[identity.ID]bool{s.router.transport.Self(): true}, map[*Route]int{}
	s.fetched = maps.Clone(s.queried)
	if s.options.onRow == nil {
		s.chooseFirstPeers()
	}
	s.widening = s.awaitReply(s.estimatePathTimeout())
	s.advance()
}

// stop ends the search without a result.
func (s *search) stop() {
	r, isSelf := s.router, func(other *search) bool { return other == s }
	r.entrySearches = slices.DeleteFunc(r.entrySearches, isSelf)
	s.state = searchDone
	s.cancelTimeout.Stop()
	s.hedger.Stop()
	r.running, r.waiting = slices.DeleteFunc(r.running, isSelf), slices.DeleteFunc(r.waiting, isSelf)
}

// finish ends the search and schedules its result.
func (s *search) finish() {
	if s.state == searchDone {
		return
	}
	found, wasRunning := cmp.Or(s.router.FindRoute(s.key), s.baseline), s.state == searchRunning
	s.stop()
	if wasRunning && found != nil && found == s.baseline {
		s.router.finishRefreshes(found)
	}
	s.cancelTimeout = s.router.env.After(0, func() {
		s.router.startWaitingSearches()
		if found == nil {
			s.onDone(nil, fmt.Errorf("%w: no route to key %.8s on %d paths", ErrUnavailable, s.key, s.pathCount))
		} else {
			s.onDone(found, nil)
		}
	})
}

func (s *search) awaitReply(timeout time.Duration) *fanout.Request {
	if s.options.isBackground {
		timeout *= 4
	} else if s.options.Width == 1 && s.options.onRow == nil {
		// In a large burst, a needless request costs a NAT mapping.
		timeout += timeout / 2
	}
	return s.hedger.Add(timeout)
}

func (s *search) estimatePathTimeout() time.Duration {
	return pathTimeout + 3*s.router.transport.GetQueueDelay()
}

// advance takes the next steps after a reply or a timeout.
func (s *search) advance() {
	if s.state != searchRunning {
		return
	}
	if !s.widening.IsPending() {
		s.widening = s.awaitReply(s.estimatePathTimeout())
		s.startPath()
	}
	// s.widening is always pending, and is no request.
	countPending := func() int { return s.hedger.CountPending() - 1 }
	if !s.fetch.IsPending() {
		// A sixth of all monitors may collude, so one source at a time would often fail repeatedly.
		for range min(s.sourceCount+1, s.options.Width) {
			s.fetchFromNextSource()
		}
	}
	for !s.fetch.IsPending() && countPending() < s.options.Width {
		if !s.startPath() {
			break
		}
	}
	for countPending() == 0 && len(s.supervisors) > 0 && s.hasBudget(true) {
		if supervisor := takeFirst(&s.supervisors); !s.fetched[supervisor.ID] {
			s.fetchRoute(supervisor)
		}
	}
	if s.outstandingCount == 0 && countPending() == 0 {
		s.finish()
	}
}

func (s *search) hasBudget(isCentral bool) bool {
	return s.router.hasBudget(isCentral, s.options.isBackground)
}

func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	*queue = (*queue)[1:]
	return first
}

// fetchFromNextSource requests the route from the next source that was not asked yet, if there is one.
func (s *search) fetchFromNextSource() {
	for _, queue := range []*[]ring.Contact{&s.sources, &s.backups} {
		for len(*queue) > 0 && s.hasBudget(false) {
			if source := takeFirst(queue); !s.fetched[source.ID] {
				s.sourceCount++
				s.fetchRoute(source)
				return
			}
		}
	}
}

// estimateFetchTimeout is bounded, because a source can inflate its own round-trip time.
func (s *search) estimateFetchTimeout(source identity.ID) time.Duration {
	return min(s.router.ranker.EstimateTimeout(source)+rpc.TimeoutMargin, s.estimatePathTimeout())
}

// fetchRoute asks source for the route. A newer route to the key ends the search.
func (s *search) fetchRoute(source ring.Contact) {
	s.options.Trace.Emit(tracing.Route, source.ID, "request route from %s", source.Address)
	fetch := s.awaitReply(s.estimateFetchTimeout(source.ID))
	s.fetch, s.queried[source.ID], s.fetched[source.ID] = fetch, true, true
	s.outstandingCount++
	recordOutcome := s.router.chargeRequest(source)
	// With cached routes there are other peers to ask, which is better than retransmission.
	options := rpc.CallOptions{Timeout: routeTimeout, Once: len(s.router.table.routes) > 0, SharesDatagram: len(s.router.running) > maxPaddedSearches}
	s.router.requestRoute(source, s.key, nil, options, func(found *Route, err error) {
		recordOutcome(!errors.Is(err, rpc.ErrTimeout))
		isUnchanged := s.baseline != nil && (found == s.baseline || errors.Is(err, errNoBetterRoute))
		isFound := found != nil && found.Config.Prefix.Overlaps(s.options.scope)
		switch {
		case isUnchanged:
			s.addConfirmation(source.ID)
		case isFound && s.options.isBackground:
			s.finish()
		case isFound:
			s.router.finishSatisfiedSearches(found.Config.Prefix, true)
		}
		s.router.ranker.AddOutcome(source.ID, isUnchanged || isFound)
		s.endRequest(fetch, source.ID, err)
	})
}

// addConfirmation records that the peer id knows nothing newer than the baseline. Only a member can
// confirm it: other peers would keep each other's obsolete routes alive.
func (s *search) addConfirmation(id identity.ID) {
	if s.baseline.Config.FindSlot(id) < 0 {
		return
	}
	s.baseline.confirmedAt = s.router.env.Now()
	s.options.ConfirmationCount--
	if s.options.ConfirmationCount == 0 {
		s.finish()
	}
}

func (s *search) endRequest(request *fanout.Request, id identity.ID, err error) {
	request.End()
	s.outstandingCount--
	if err != nil && s.state == searchRunning {
		s.options.Trace.Emit(tracing.Rejected, id, "%v", err)
	}
	s.advance()
}
