package reader

import (
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

const (
	// A read ends when maxLapseCount servers had no valid certificate, or when maxBusyCount were busy or named others.
	maxLapseCount = 5
	maxBusyCount  = 8
	serverTimeout = 1500 * time.Millisecond
	// verdictTimeout leaves time for a quorum read within 2 s, if the group of the witnesses has failed.
	verdictTimeout = time.Second
	// minBusyCount busy servers are a sign of overload. A read then also asks the monitors behind a router,
	// which holds a mapping for each reader.
	minBusyCount = 2
	// serverQueueDelay is about the upload of one reply behind a few others. An earlier hedge would triple
	// the load of a group just when it is high.
	serverQueueDelay = 100 * time.Millisecond
	// hedgeWidth is the number of further servers that a read asks when several are silent, and nothing suggests load.
	hedgeWidth = 2
	// maxHedgeDelay is the longest that a server can keep a read from asking another, without a local overload.
	maxHedgeDelay = 300 * time.Millisecond
	// maxLoadExtension leaves time for several servers before the fallback, which costs far more than they do.
	maxLoadExtension = 600 * time.Millisecond
	// expectedReplySize is in bytes. A request is padded for it, which saves the round trip that validates
	// the reader's address.
	expectedReplySize = 3600
	// replyBacklog is the upload of one reply, in forwarded queries. It spreads a burst over the servers.
	replyBacklog = 10
	// With more than minBurstSize running reads, a search follows one path and requests have no padding.
	minBurstSize = 16
	// maxPendingCount paces a read by its timeouts once that many servers are silent.
	maxPendingCount = 7
	// A route that is maxRouteLag epochs behind the certificates is refreshed, at most once in routeRefreshInterval.
	maxRouteLag          = 4
	routeRefreshInterval = time.Minute
)

var (
	errBusy    = errors.New("the server is busy")
	errLapsed  = errors.New("the server has no certificate")
	errExpired = errors.New("the certificate has expired")
)

// read is one call of Reader.Read.
type read struct {
	reader  *Reader
	request Request
	onDone  func(Answer, error)
	isDone  bool

	startedAt time.Duration
	check     *timesync.Check
	// route and group are nil during the route search.
	route *routing.Route
	group *rangeState
	// servers are those to ask next. pendingCount is the number of requests that may yet give an answer.
	servers []server
	// lapsed are the servers that had no valid certificate.
	asked, lapsed                                        []identity.ID
	pendingCount, busyCount, referralCount, timeoutCount int
	hasTriedCache                                        bool
	// hasLastingAnswer is set once an answer is so far from its expiry that another would not pass sooner.
	hasLastingAnswer bool

	cancelTimeout, cancelStep, cancelVerdictTimer env.Cancel
}

// server is a monitor of the key's group, or a cache.
type server struct {
	ring.Contact
	isCache bool
	// tier is that of a cache.
	tier message.Tier
}

func isMonitor(s server) bool { return !s.isCache }

func (d *read) findRoute() {
	r := d.reader
	if route := r.router.FindRoute(d.request.Key); route != nil {
		d.acceptRoute(route, nil)
		return
	}
	d.startTimeCheck()
	options := routing.SearchOptions{OnSource: d.askSource}
	if r.runningCount <= minBurstSize {
		options.Width = routing.MaxWidth
	}
	// The search outlives a read that its source has answered, so that the next read has the route.
	r.router.Search(d.request.Key, options, d.acceptRoute)
}

// askSource asks the first member that a route search finds, without waiting for the route.
func (d *read) askSource(source ring.Contact, onFirstReply func(isRedirected bool)) {
	if !d.isDone {
		d.sendRequest(server{Contact: source})
	}
	d.reader.env.After(0, func() { onFirstReply(false) })
}

func (d *read) startTimeCheck() {
	if d.check == nil && !d.request.isForCache {
		d.startedAt, d.check = d.reader.env.Now(), d.reader.time.StartCheck()
		d.reader.time.PrepareBounds()
	}
}

func (d *read) acceptRoute(route *routing.Route, err error) {
	if err != nil || d.isDone {
		d.finish(Answer{}, ErrNoAnswer)
		return
	}
	r, config := d.reader, route.Config
	d.route, d.group = route, r.getRangeState(config.Prefix)
	switch {
	case config.CertificateLifetime() == 0 || r.time.HasOnlyOldOrigins(config.CertificateLifetime()):
		d.finish(Answer{}, ErrDisabled)
	case d.group.isAvoided(r.env.Now()):
		d.finish(Answer{}, ErrNoAnswer)
	default:
		if !d.group.hasFailedRecently(r.env.Now()) {
			// Otherwise the check, which costs more than the requests, waits for an answer.
			d.startTimeCheck()
		}
		d.servers = append(d.listCaches(), d.rankMonitors(config.Frontends())...)
		if d.pendingCount == 0 {
			d.askServers(1)
		} else {
			d.scheduleHedge(rpc.TimeoutMargin)
		}
	}
}

// rankMonitors returns the monitors among slots that d has not asked, the best first.
func (d *read) rankMonitors(slots ring.Slots) (servers []server) {
	config := d.route.Config
	for _, slot := range d.reader.ranker.RankForwarders(config, config.Monitors()&slots, func(int) time.Duration { return 0 }) {
		if contact := config.Contact(slot); !slices.Contains(d.asked, contact.ID) {
			servers = append(servers, server{Contact: contact})
		}
	}
	return servers
}

// countRefusals returns the number of servers that were busy or named others.
func (d *read) countRefusals() int { return d.busyCount + d.referralCount }

func (d *read) isOverloaded() bool { return d.countRefusals() > minBusyCount+len(d.lapsed) }

// isGroupSilent reports whether many requests have timed out, and no server has shown that it has a certificate.
func (d *read) isGroupSilent() bool {
	return d.timeoutCount >= maxPendingCount && d.countRefusals() == 0
}

func (d *read) reportOverload() {
	if d.isOverloaded() && d.request.OnOverload != nil {
		d.request.OnOverload(d.referralCount > 0)
	}
}

// askServers asks the next count servers, or ends the read if none is likely to have an answer.
func (d *read) askServers(count int) {
	d.cancelStep.Stop()
	if d.countRefusals() >= maxBusyCount {
		d.servers = nil
	}
	switch isExhausted := len(d.servers)+d.pendingCount == 0; {
	case d.route == nil:
		return
	case isExhausted && d.isOverloaded():
		d.group.busyAt = d.reader.env.Now()
		d.finish(Answer{}, ErrBusy)
		return
	case isExhausted || len(d.lapsed) >= maxLapseCount+d.countRefusals() || d.isGroupSilent():
		d.group.addFailure(d.reader.env.Now())
		d.finish(Answer{}, ErrNoAnswer)
		return
	}
	var timeouts []time.Duration
	for ; count > 0 && len(d.servers) > 0 && d.pendingCount < maxPendingCount; count, d.servers = count-1, d.servers[1:] {
		timeouts = append(timeouts, d.sendRequest(d.servers[0]))
	}
	if len(timeouts) > 0 {
		d.scheduleHedge(slices.Max(timeouts))
	}
}

func (d *read) getKnownSigners() *knownSigners {
	if d.group == nil || d.request.isForCache {
		return nil
	}
	return d.group.signers
}

// scheduleHedge asks further servers after timeout, unless an answer only waits for its time check by then.
func (d *read) scheduleHedge(timeout time.Duration) {
	extended := overload.ExtendTimeout(d.reader.transport, timeout, overload.Reply)
	d.cancelStep = overload.StartRetryTimer(d.reader.env, d.reader.transport, min(extended, timeout+maxLoadExtension), func() {
		switch {
		case d.hasLastingAnswer:
		case len(d.asked) == 1 || d.countRefusals() > 0 || len(d.servers) > 0 && d.servers[0].isCache || d.reader.runningCount > minBurstSize:
			d.askServers(1)
		default:
			d.askServers(hedgeWidth)
		}
	})
}

// sendRequest asks server, and returns the time after which its reply is overdue. The call outlives the
// read, so that a missing reply lowers the server's rank.
func (d *read) sendRequest(server server) time.Duration {
	r, known := d.reader, d.getKnownSigners()
	d.asked, d.pendingCount = append(d.asked, server.ID), d.pendingCount+1
	options := fanout.LimitPadding(r.transport, rpc.CallOptions{Timeout: serverTimeout, Once: true, ReplySize: expectedReplySize})
	timeout := min(r.ranker.EstimateTimeout(server.ID)+serverQueueDelay, maxHedgeDelay) + r.transport.GetQueueDelay()
	token := r.tokens.GetToken()
	if token != nil {
		options.ReplySize = 0
	} else if options.ReplySize == 0 || r.runningCount > minBurstSize {
		options.ReplySize, timeout = 0, 2*timeout
	}
	d.request.Trace.Emit(tracing.Query, server.ID, "ask for a certified answer")
	query := &message.CertifiedRead{Key: d.request.Key, Token: token, HasTriedCache: d.hasTriedCache}
	_, mayRefer := d.getReferredTier(server)
	query.IsFromCache = d.request.isForCache && !mayRefer
	if d.request.Known != nil {
		query.Known = d.request.Known.Version()
	}
	if known != nil {
		query.KnownHeader, query.KnownKeys = new(known.header.ComputeTag()), known.absent.Slots
	}
	r.ranker.AddBacklog(server.ID, replyBacklog)
	var request message.Message = query
	if server.isCache {
		d.hasTriedCache = true
		request = &message.CachedRead{Read: *query, Tier: server.tier}
	}
	r.transport.Call(server.Contact, request, options, func(received message.Message, err error) {
		r.ranker.AddBacklog(server.ID, -replyBacklog)
		if err == nil {
			err = d.handleReply(server, known, received)
		} else {
			d.timeoutCount++
		}
		if err != nil {
			// Honest servers seldom do this, so it counts for much longer than a refusal.
			r.ranker.AddForwardingOutcome(server.ID, false)
			d.rejectServer(server.ID, err)
		}
	})
	return timeout
}

// handleReply returns an error if received is invalid.
func (d *read) handleReply(server server, known *knownSigners, received message.Message) error {
	switch reply := received.(type) {
	case *message.CertifiedReply:
		if d.isDone {
			return nil
		}
		answer, err := verifyReply(d.reader.network, &d.request, known, reply)
		if err != nil {
			return err
		}
		d.learnFromReply(reply, known)
		d.preferServer(server)
		d.checkTime(server.ID, answer)
	case *message.KeyHot:
		tier, isAllowed := d.getReferredTier(server)
		if !isAllowed {
			return rpc.ErrUnexpectedReply
		}
		d.followReferral(server, tier, reply)
	case *message.Busy:
		if d.busyCount++; d.request.OnRefusal != nil {
			d.request.OnRefusal(d.busyCount)
		}
		if d.busyCount == minBusyCount && d.route != nil {
			d.servers = append(slices.DeleteFunc(d.servers, isMonitor), d.rankMonitors(d.route.Config.AllSlots())...)
		}
		d.reportOverload()
		d.rejectServer(server.ID, errBusy)
	case *message.Ack:
		d.rejectServer(server.ID, errLapsed)
	default:
		return rpc.ErrUnexpectedReply
	}
	return nil
}

func (d *read) learnFromReply(verified *message.CertifiedReply, known *knownSigners) {
	r, ref := d.reader, verified.Certificate.Ref
	group := r.getRangeState(ref.Prefix)
	if verified.Chain != nil {
		group.signers = &knownSigners{header: *verified.Chain.GetHeader()}
	} else if absent := verified.Certificate.Signature.Absent; len(absent.Keys) == absent.Slots.Count() && group == d.group {
		// Only a group that is read again is worth the memory.
		group.signers = &knownSigners{known.header, certificate.KeyProof{Slots: absent.Slots, Keys: absent.Keys}}
	}
	if d.route == nil {
		return
	}
	isStale := ref.Epoch >= d.route.Config.Epoch+maxRouteLag || ref.Prefix != d.route.Config.Prefix
	if isStale && !env.IsRecent(group.refreshedAt, r.env.Now(), routeRefreshInterval) {
		group.refreshedAt = r.env.Now()
		r.router.Resolve(d.request.Key, true, func(*ring.Proof, error) {})
	}
}

// checkTime accepts answer if its certificate was valid at the start of the read, by the reader's own
// bounds and by those of its witnesses.
func (d *read) checkTime(server identity.ID, answer Answer) {
	r, statement := d.reader, answer.Statement
	if d.isDone {
		d.cancelVerdictTimer.Stop()
		return
	}
	if d.request.isForCache {
		d.checkCachedLifetime(server, answer)
		return
	}
	d.startTimeCheck()
	r.time.Clock.CheckAge(statement.Origin, statement.ExpiresAt-statement.Lifetime)
	elapsed := r.env.Now() - d.startedAt
	bounds, _ := r.time.FindBounds(statement.Origin)
	if bounds.Latest >= timebound.Unbounded {
		r.time.SuggestSurvey()
	}
	switch {
	case bounds.Advance(-elapsed, -elapsed).Latest < statement.ExpiresAt:
		d.hasLastingAnswer = d.hasLastingAnswer || bounds.Latest+statement.Lifetime/4 < statement.ExpiresAt
		d.startVerdictTimer()
		d.check.AwaitVerdict(statement.Origin, statement.ExpiresAt, func(isConfirmed bool) {
			d.cancelVerdictTimer.Stop()
			if !isConfirmed {
				d.hasLastingAnswer = false
				d.rejectServer(server, errExpired)
			} else if !d.isDone {
				d.acceptAnswer(server, answer)
			}
		})
	case r.time.ObserveSurvey(func() { d.checkTime(server, answer) }):
		d.startVerdictTimer()
		if bounds.Latest >= timebound.Unbounded {
			// No other server could give an answer that needs less.
			d.cancelStep.Stop()
		}
	case bounds.Latest >= timebound.Unbounded:
		d.finish(Answer{}, ErrNoBounds)
	default:
		d.cancelVerdictTimer.Stop()
		if bounds.Latest-bounds.Earliest > statement.Lifetime/3 {
			r.time.SuggestSurvey()
		}
		d.rejectServer(server, errExpired)
	}
}

// startVerdictTimer limits the wait of the first answer for the witnesses. It outlives a read that a quorum
// has answered, so that later reads do not wait for the same witnesses.
func (d *read) startVerdictTimer() {
	r := d.reader
	if d.cancelVerdictTimer != nil {
		return
	}
	d.cancelVerdictTimer = overload.StartTimer(r.env, r.transport, verdictTimeout, overload.Fallback, func() {
		if r.time.ReplaceWitnesses(d.request.Key); d.isDone {
			return
		}
		if d.request.OnVerdictOverdue != nil {
			d.request.OnVerdictOverdue()
		}
		d.check.FollowWitnesses()
	})
}

func (d *read) acceptAnswer(server identity.ID, answer Answer) {
	d.reader.ranker.AddOutcome(server, true)
	d.reader.ranker.AddForwardingOutcome(server, true)
	if d.group != nil {
		d.group.failures = failures{}
	}
	for _, id := range d.lapsed {
		d.reader.ranker.AddForwardingOutcome(id, id == server)
	}
	if d.route != nil && d.route.Config.Ref == answer.Statement.Ref {
		d.route.NoteQuorum(d.reader.env.Now())
	}
	d.request.Trace.Emit(tracing.Record, server, "the witnesses confirm its certificate")
	d.finish(answer, nil)
}

func (d *read) rejectServer(server identity.ID, reason error) {
	d.reader.ranker.AddOutcome(server, false)
	d.forgetCache(server)
	if d.pendingCount--; !d.isDone {
		if errors.Is(reason, errLapsed) || errors.Is(reason, errExpired) {
			d.lapsed = append(d.lapsed, server)
		}
		d.request.Trace.Emit(tracing.Rejected, server, "%v", reason)
		if !d.hasLastingAnswer {
			d.replaceServer()
		}
	}
}

// replaceServer asks the next server after the retry delay.
func (d *read) replaceServer() {
	r := d.reader
	if r.transport.GetRetryDelay() == 0 {
		d.askServers(1)
		return
	}
	d.cancelStep.Stop()
	d.cancelStep = overload.StartRetryTimer(r.env, r.transport, 0, func() {
		if !d.hasLastingAnswer {
			d.askServers(1)
		}
	})
}

func (d *read) finish(answer Answer, err error) {
	if !d.isDone {
		d.stop()
		d.onDone(answer, err)
	}
}

func (d *read) stop() {
	if d.isDone {
		return
	}
	d.isDone = true
	d.cancelTimeout.Stop()
	d.cancelStep.Stop()
	d.reader.runningCount--
}
