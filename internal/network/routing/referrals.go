package routing

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// batchInterval separates the batches of a burst, whose queries arrive one by one.
	batchInterval = 2 * time.Millisecond
	// burstEntryCount is the size of the rows for several keys.
	burstEntryCount = 4
	// maxBatchRequests and maxEntryHops bound the requests for one key, which then needs a search.
	maxBatchRequests = 6
	maxEntryHops     = 3
	// maxReferrerBacklog is the number of pending requests at which a batch waits for another referrer. Fast
	// referrers thereby get most of a burst.
	maxReferrerBacklog = 6
	// referralUploadTime is what a full referral takes at half the default upload limit.
	referralUploadTime = 20 * time.Millisecond
	// raceWidth is the number of bootstrap peers that a new process discovers at once, to find a near one.
	raceWidth = 8
	// entryTimeout is the time without a referral after which a search begins.
	entryTimeout = time.Second
)

// entryQuery is one call of AwaitEntries.
type entryQuery struct {
	router    *Router
	key       keyspace.Key
	trace     tracing.Tracer
	onEntries func([]Entry)
	delivered []identity.ID
	// closest is the row that the latest of hopCount referrals has named.
	closest  message.Row
	hopCount int

	// hasFailed says that the local entries of key are of no use.
	hasFailed                    bool
	isAnswered, isCancelled      bool
	cancelDelivery, cancelSearch env.Cancel
}

func (q *entryQuery) cancel() {
	q.isCancelled = true
	q.cancelDelivery.Stop()
	q.cancelSearch.Stop()
}

// deliver passes those of contacts to onEntries that it has not had yet.
func (q *entryQuery) deliver(contacts []ring.Contact) {
	var added []ring.Contact
	for _, contact := range contacts {
		if !slices.Contains(q.delivered, contact.ID) {
			added, q.delivered = append(added, contact), append(q.delivered, contact.ID)
		}
	}
	if len(added) > 0 && !q.isCancelled {
		q.onEntries(q.router.rankEntries(added))
	}
}

// startSearch takes the entries from a proven route.
func (q *entryQuery) startSearch() {
	r := q.router
	q.cancelSearch.Stop()
	q.cancelSearch = r.Await(q.key, SearchOptions{Width: MaxWidth, Trace: q.trace}, func(route *Route) {
		q.isAnswered = true
		q.deliver(route.buildRow(r.env.Now(), r.ranker.Distances, maxListedEntries).Entries)
	})
}

// referralBatch holds queries of one section, which share their requests.
type referralBatch struct {
	queries  []*entryQuery
	hopCount int
	// referrers are members of a group in that section, or of the closest known one.
	referrers []ring.Contact
	// prefersBootstrap makes bootstrap peers, which rarely collude, the first referrers.
	prefersBootstrap bool
	width            int
	asked            []identity.ID
	requests         []*fanout.Request
}

func (b *referralBatch) isOpen(q *entryQuery) bool {
	return !q.isAnswered && !q.isCancelled && q.hopCount == b.hopCount
}

// referralQueue asks other peers for the rows that the local directory lacks. It is level-triggered.
type referralQueue struct {
	router  *Router
	waiting []*entryQuery
	batches []*referralBatch
	hedger  *fanout.Hedger
	// pending holds the requests of all batches by their receiver.
	pending   map[identity.ID][]*fanout.Request
	batchedAt time.Duration
	// race becomes overdue when more bootstrap peers must be discovered.
	race *fanout.Request
}

func (s *referralQueue) add(q *entryQuery) {
	e := s.router.env
	if q.hopCount == 0 {
		q.cancelSearch = e.After(entryTimeout+2*s.router.transport.GetQueueDelay(), q.startSearch)
	}
	if s.waiting = append(s.waiting, q); len(s.waiting) == 1 {
		e.After(max(s.batchedAt+batchInterval-e.Now(), 0), s.createBatches)
	}
}

func (s *referralQueue) createBatches() {
	r, waiting := s.router, s.waiting
	s.waiting, s.batchedAt = nil, r.env.Now()
	if s.hedger == nil {
		s.hedger, s.pending = fanout.NewHedger(r.env, r.transport, s.advance), map[identity.ID][]*fanout.Request{}
	}
	layout, isBurst := r.estimateLayout(), len(waiting)+len(s.batches) > message.MaxReferralTargets
	for _, q := range waiting {
		if q.hopCount > 0 {
			layout = directory.Layout(q.closest.Prefix.Length)
		}
		index := slices.IndexFunc(s.batches, func(b *referralBatch) bool {
			return len(b.asked) == 0 && len(b.queries) < message.MaxReferralTargets && b.hopCount == q.hopCount && layout.FindSection(b.queries[0].key).Contains(q.key)
		})
		if index < 0 {
			index, s.batches = len(s.batches), append(s.batches, s.newBatch(q, layout, isBurst))
		}
		s.batches[index].queries = append(s.batches[index].queries, q)
	}
	s.advance()
}

func (s *referralQueue) newBatch(first *entryQuery, layout directory.Layout, isBurst bool) *referralBatch {
	b := &referralBatch{hopCount: first.hopCount, referrers: first.closest.Entries, width: MaxWidth}
	if first.hopCount == 0 && first.hasFailed {
		b.referrers = s.router.listOtherEntries(first.key)
	} else if first.hopCount == 0 {
		row := s.router.findOwnRow(first.key)
		for _, entry := range s.router.rankEntries(row.Entries) {
			b.referrers = append(b.referrers, entry.Contact)
		}
		// Bootstrap peers know only one section of a large ring.
		b.prefersBootstrap = !row.IsConfirmed || isBurst && layout.FindSection(first.key).Length == 0
	}
	switch {
	case b.prefersBootstrap && isBurst:
		b.width = 1
	case b.prefersBootstrap || isBurst:
		b.width = 2
	}
	return b
}

// listOtherEntries returns near peers that know the row of key independently: in turn those of its sibling, which hold its
// route, and those of another page, in case the local page is false.
func (r *Router) listOtherEntries(key keyspace.Key) (contacts []ring.Contact) {
	own := key.Prefix(r.EstimateDepth())
	if own.Length == 0 {
		return nil
	}
	distant := keyspace.Prefix{Bits: own.Bits ^ 1<<(keyspace.MaxPrefixLength-1-r.estimateLayout().FindSection(key).Length)}
	rows := [...]directory.Row{r.findOwnRow(distant.FirstKey()), r.findOwnRow(own.Sibling().FirstKey())}
	for index := range rowEntryCount {
		if row := rows[index%2]; index/2 < len(row.Entries) && !row.Prefix.Contains(key) {
			contacts = append(contacts, row.Entries[index/2])
		}
	}
	return contacts
}

// advance sends the requests that are due, and ends the batches that need or have no further referrer.
func (s *referralQueue) advance() {
	for id, requests := range s.pending {
		if s.pending[id] = slices.DeleteFunc(requests, isEnded); len(s.pending[id]) == 0 {
			delete(s.pending, id)
		}
	}
	listBootstrapPeers := sync.OnceValue(s.listBootstrapPeers)
	s.batches = slices.DeleteFunc(s.batches, func(b *referralBatch) bool {
		if !slices.ContainsFunc(b.queries, b.isOpen) {
			return true
		}
		b.requests = slices.DeleteFunc(b.requests, isEnded)
		mayContinue := true
		for mayContinue && len(b.requests) < b.width && len(b.asked) < maxBatchRequests {
			mayContinue = s.askNextReferrer(b, listBootstrapPeers)
		}
		isWaiting := len(b.asked) < maxBatchRequests && (s.race.IsPending() || len(s.pending) > 0)
		if len(b.requests) > 0 || isWaiting {
			return false
		}
		for _, q := range b.queries {
			if b.isOpen(q) {
				q.startSearch()
			}
		}
		return true
	})
}

func isEnded(request *fanout.Request) bool { return !request.IsPending() }

// askNextReferrer reports whether it has sent a request for b. Referrers of the other kind follow after two failures.
func (s *referralQueue) askNextReferrer(b *referralBatch, listBootstrapPeers func() []ring.Contact) bool {
	r := s.router
	isUnasked := func(contact ring.Contact) bool {
		return contact.ID != r.transport.Self() && !slices.Contains(b.asked, contact.ID)
	}
	candidates := b.referrers
	usesBootstrap := b.prefersBootstrap == (len(b.asked) < b.width+2)
	if usesBootstrap || !slices.ContainsFunc(candidates, isUnasked) {
		candidates = listBootstrapPeers()
		if !slices.ContainsFunc(candidates, isUnasked) && !s.startRace() {
			candidates = b.referrers
		}
	}
	for _, contact := range candidates {
		if isUnasked(contact) && len(s.pending[contact.ID]) < maxReferrerBacklog && r.hasBudget(r.isCentral(contact), false) {
			s.requestRows(b, contact)
			return true
		}
	}
	return false
}

// listBootstrapPeers returns those with a known ID, the nearest first.
func (s *referralQueue) listBootstrapPeers() (contacts []ring.Contact) {
	for _, index := range s.router.rankBootstrapPeers() {
		if contact := s.router.bootstrap[index].Contact; hasID(contact) {
			contacts = append(contacts, contact)
		}
	}
	return contacts
}

// startRace discovers random bootstrap peers, and reports whether any discovery is pending.
func (s *referralQueue) startRace() bool {
	r, startedCount := s.router, 0
	if s.race.IsPending() {
		return true
	}
	for _, index := range r.env.Random().Perm(len(r.bootstrap)) {
		if startedCount < raceWidth && r.bootstrap[index].rtt == 0 && r.hasBudget(true, false) {
			startedCount++
			r.discoverBootstrapID(index, func(error) { s.advance() })
		}
	}
	if startedCount > 0 {
		s.race = s.hedger.Add(2 * r.ranker.EstimateTimeout(identity.ID{}))
	}
	return startedCount > 0
}

func (s *referralQueue) requestRows(b *referralBatch, to ring.Contact) {
	r := s.router
	m := &message.ReferralRequest{Distances: r.ranker.Distances, EntryCount: rowEntryCount}
	for _, q := range b.queries {
		if b.isOpen(q) {
			m.Targets = append(m.Targets, q.key.Prefix(ring.MaxDepth))
			q.trace.Emit(tracing.Route, to.ID, "request entry points from %s", to.Address)
		}
	}
	if len(m.Targets) > message.MaxReferralTargets/2 {
		m.EntryCount = burstEntryCount
	}
	rtt := r.EstimateRTT(to)
	if index := slices.IndexFunc(r.bootstrap, func(peer bootstrapPeer) bool { return peer.ID == to.ID }); index >= 0 {
		rtt = cmp.Or(r.bootstrap[index].rtt, rtt)
	}
	if r.location == 0 && rtt <= directory.DistanceStep {
		// The distances of a near referrer are better than incomplete ones.
		m.Distances = nil
	}
	if backlog := len(s.pending[to.ID]); backlog > 0 {
		// The reply waits for a challenge, and for the earlier ones.
		rtt += rtt + time.Duration(backlog)*referralUploadTime
	}
	request := s.hedger.Add(rpc.AddTimeoutMargin(rtt) + 2*r.transport.GetQueueDelay())
	b.asked, b.requests, s.pending[to.ID] = append(b.asked, to.ID), append(b.requests, request), append(s.pending[to.ID], request)
	options := rpc.CallOptions{Timeout: routeTimeout, Once: true, IsNamedByRequester: b.hopCount > 0, ReplySize: len(m.Targets) * int(m.EntryCount) * entrySize}
	if len(s.batches) > 2 {
		// Padding would take longer than the challenge.
		options.ReplySize, options.SharesDatagram = 0, true
	}
	settle := r.chargeRequest(to)
	rpc.Call(r.transport, to, m, options, func(reply *message.Referral, err error) {
		settle(err == nil)
		request.End()
		if err != nil {
			r.ranker.AddOutcome(to.ID, false)
			r.forgetBootstrapID(to)
		} else {
			s.addRows(b, to, reply.Rows)
		}
		s.advance()
	})
}

// addRows passes the entries in rows to the queries of b. The first closer row continues a query that has none.
func (s *referralQueue) addRows(b *referralBatch, from ring.Contact, rows []message.Row) {
	for index := range rows {
		rows[index].Entries = slices.DeleteFunc(rows[index].Entries, func(contact ring.Contact) bool { return !rpc.IsContactInScope(from, contact) })
	}
	rows = slices.DeleteFunc(rows, func(row message.Row) bool { return len(row.Entries) == 0 })
	for _, q := range b.queries {
		if q.isCancelled || len(rows) == 0 {
			continue
		}
		target := q.key.Prefix(ring.MaxDepth)
		row := slices.MaxFunc(rows, func(a, b message.Row) int {
			return cmp.Compare(directory.RankPrefix(a.Prefix, target), directory.RankPrefix(b.Prefix, target))
		})
		isCloser := q.hopCount == 0 || row.Prefix.CommonLength(target) > q.closest.Prefix.CommonLength(target)
		if row.Prefix.Contains(q.key) {
			q.isAnswered = true
			q.cancelSearch.Stop()
			q.deliver(row.Entries)
		} else if b.isOpen(q) && q.hopCount < maxEntryHops && isCloser {
			q.trace.Emit(tracing.Route, from.ID, "hop to %s", row.Prefix)
			q.closest, q.hopCount = row, q.hopCount+1
			s.add(q)
		}
	}
}
