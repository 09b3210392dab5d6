package reader

import (
	"errors"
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
	maxServersPerRead = 5
	serverTimeout     = 1500 * time.Millisecond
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
	// failureMemory is how long reads skip a group in which no server had a certificate.
	failureMemory = time.Second
	// A route that is maxRouteLag epochs behind the certificates is refreshed, at most once in routeRefreshInterval.
	maxRouteLag          = 4
	routeRefreshInterval = time.Minute
)

var (
	errRefused = errors.New("the server has no certificate or is busy")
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
	// servers are the slots to ask next. pendingCount is the number of those that may yet give an answer.
	servers      []int
	pendingCount int
	refusalCount int
	// caches come before the servers.
	caches []ring.Contact
	// hasLastingAnswer is set once an answer is so far from its expiry that another would not pass sooner.
	hasLastingAnswer bool

	cancelTimeout, cancelStep env.Cancel
}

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
		d.sendRequest(source, nil, false)
	}
	d.reader.env.After(0, func() { onFirstReply(false) })
}

func (d *read) startTimeCheck() {
	if d.check == nil {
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
	case env.IsRecent(d.group.failedAt, r.env.Now(), failureMemory):
		d.finish(Answer{}, ErrNoAnswer)
	default:
		d.startTimeCheck()
		servers := r.ranker.RankForwarders(config, config.Monitors()&config.Frontends(), func(int) time.Duration { return 0 })
		d.servers = servers[:min(len(servers), maxServersPerRead)]
		if d.pendingCount == 0 {
			d.caches = d.listCaches()
			d.askNextServer()
		} else {
			d.scheduleHedge(rpc.TimeoutMargin)
		}
	}
}

func (d *read) askNextServer() {
	if d.cancelStep.Stop(); len(d.caches) > 0 {
		cache := d.caches[0]
		d.caches = d.caches[1:]
		d.scheduleHedge(d.sendRequest(cache, d.getKnownHeader(), true))
	} else if len(d.servers) > 0 {
		server := d.route.Config.Contact(d.servers[0])
		d.servers = d.servers[1:]
		d.scheduleHedge(d.sendRequest(server, d.getKnownHeader(), false))
	} else if d.pendingCount == 0 && d.route != nil {
		d.group.failedAt = d.reader.env.Now()
		d.finish(Answer{}, ErrNoAnswer)
	}
}

func (d *read) getKnownHeader() *certificate.Header {
	if d.group == nil {
		return nil
	}
	return d.group.header
}

// scheduleHedge asks another server after timeout, unless an answer only waits for its time check by then.
func (d *read) scheduleHedge(timeout time.Duration) {
	extended := overload.ExtendTimeout(d.reader.transport, timeout, overload.Reply)
	d.cancelStep = d.reader.env.After(min(extended, timeout+maxLoadExtension), func() {
		if !d.hasLastingAnswer {
			d.askNextServer()
		}
	})
}

// sendRequest asks server, and returns the time after which its reply is overdue. The call outlives the
// read, so that a missing reply lowers the server's rank.
func (d *read) sendRequest(server ring.Contact, knownHeader *certificate.Header, isCache bool) time.Duration {
	r := d.reader
	d.pendingCount++
	options := fanout.LimitPadding(r.transport, rpc.CallOptions{Timeout: serverTimeout, Once: true, ReplySize: expectedReplySize})
	timeout := min(r.ranker.EstimateTimeout(server.ID), maxHedgeDelay) + r.transport.GetQueueDelay()
	token := r.tokens.GetToken()
	if token != nil {
		options.ReplySize = 0
	} else if options.ReplySize == 0 || r.runningCount > minBurstSize {
		options.ReplySize, timeout = 0, 2*timeout
	}
	d.request.Trace.Emit(tracing.Query, server.ID, "ask for a certified answer")
	query := &message.CertifiedRead{Key: d.request.Key, Token: token}
	if d.request.Known != nil {
		query.Known = d.request.Known.Version()
	}
	if knownHeader != nil {
		query.KnownHeader = new(knownHeader.ComputeTag())
	}
	r.ranker.AddBacklog(server.ID, replyBacklog)
	var request message.Message = query
	if isCache {
		request = &message.CachedRead{Read: *query}
	}
	r.transport.Call(server, request, options, func(received message.Message, err error) {
		r.ranker.AddBacklog(server.ID, -replyBacklog)
		if hint, isHint := received.(*message.KeyHot); isHint && !isCache {
			d.followReferral(server, hint)
			return
		}
		reply, isReply := received.(*message.CertifiedReply)
		if err == nil && !isReply {
			err = rpc.ErrUnexpectedReply
		}
		var answer Answer
		if err == nil && !d.isDone {
			answer, err = verifyReply(r.network, &d.request, knownHeader, reply)
		}
		switch {
		case errors.Is(err, rpc.ErrUnexpectedReply):
			if d.refusalCount++; d.request.OnRefusal != nil {
				d.request.OnRefusal(d.refusalCount)
			}
			d.rejectServer(server.ID, errRefused)
		case err != nil:
			// Honest servers seldom do this, so it counts for much longer than a refusal.
			r.ranker.AddForwardingOutcome(server.ID, false)
			d.rejectServer(server.ID, err)
		case !d.isDone:
			d.learnFromReply(reply)
			d.checkTime(server.ID, answer)
		}
	})
	return timeout
}

func (d *read) learnFromReply(verified *message.CertifiedReply) {
	r, ref := d.reader, verified.Certificate.Ref
	group := r.getRangeState(ref.Prefix)
	if verified.Chain != nil {
		group.header = new(*verified.Chain.GetHeader())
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
		return
	}
	r.time.Clock.CheckAge(statement.Origin, statement.ExpiresAt-statement.Lifetime)
	elapsed := r.env.Now() - d.startedAt
	bounds, _ := r.time.FindBounds(statement.Origin)
	if bounds.Latest >= timebound.Unbounded {
		r.time.SuggestSurvey()
	}
	switch {
	case bounds.Advance(-elapsed, -elapsed).Latest < statement.ExpiresAt:
		d.hasLastingAnswer = d.hasLastingAnswer || bounds.Latest+statement.Lifetime/4 < statement.ExpiresAt
		d.check.AwaitVerdict(statement.Origin, statement.ExpiresAt, func(isConfirmed bool) {
			if !isConfirmed {
				d.rejectServer(server, errExpired)
			} else if !d.isDone {
				d.acceptAnswer(server, answer)
			}
		})
	case r.time.ObserveSurvey(func() { d.checkTime(server, answer) }):
		if bounds.Latest >= timebound.Unbounded {
			// No other server could give an answer that needs less.
			d.cancelStep.Stop()
		}
	case bounds.Latest >= timebound.Unbounded:
		d.finish(Answer{}, ErrNoBounds)
	default:
		if bounds.Latest-bounds.Earliest > statement.Lifetime/3 {
			r.time.SuggestSurvey()
		}
		d.rejectServer(server, errExpired)
	}
}

func (d *read) acceptAnswer(server identity.ID, answer Answer) {
	d.reader.ranker.AddOutcome(server, true)
	d.reader.ranker.AddForwardingOutcome(server, true)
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
		d.hasLastingAnswer = false
		d.request.Trace.Emit(tracing.Rejected, server, "%v", reason)
		d.askNextServer()
	}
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
