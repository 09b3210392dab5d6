package reader

import (
	"container/list"
	"errors"
	"time"

	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

const (
	maxServersPerRead = 5
	serverTimeout     = 1500 * time.Millisecond
	// maxHedgeDelay is the longest that a server can keep a read from asking another, without a local overload.
	maxHedgeDelay = 300 * time.Millisecond
	// expectedReplySize is in bytes. A request is padded for it, which saves the round trip that validates
	// the reader's address, unless more than maxPaddedReads are running and would fill the uplink.
	expectedReplySize = 3600
	maxPaddedReads    = 16
	// failureMemory is how long reads skip a group in which no server had a certificate.
	failureMemory = time.Second
	// A route that is maxRouteLag epochs behind the certificates is refreshed, at most once in routeRefreshInterval.
	maxRouteLag          = 4
	routeRefreshInterval = time.Minute
)

var errExpired = errors.New("the certificate has expired")

// read is one call of Reader.Read.
type read struct {
	reader  *Reader
	request Request
	onDone  func(Answer, error)
	// queued is the element of Reader.waiting until the read starts.
	queued *list.Element
	isDone bool

	startedAt time.Duration
	check     *timesync.Check
	config    *ring.Config
	group     *rangeState
	// servers are the slots to ask next. pendingCount is the number of those that may yet give an answer.
	servers      []int
	pendingCount int

	cancelTimeout, cancelStep env.Cancel
}

func (d *read) findRoute() {
	r := d.reader
	if proof := r.router.Find(d.request.Key); proof != nil {
		d.acceptRoute(proof, nil)
		return
	}
	d.startTimeCheck()
	d.cancelStep = r.router.Resolve(d.request.Key, false, d.acceptRoute)
}

func (d *read) startTimeCheck() {
	if d.check == nil {
		d.startedAt, d.check = d.reader.env.Now(), d.reader.time.StartCheck()
		d.reader.time.PrepareBounds()
	}
}

func (d *read) acceptRoute(proof *ring.Proof, err error) {
	if err != nil {
		d.finish(Answer{}, ErrNoAnswer)
		return
	}
	r := d.reader
	d.config, d.group = proof.Config(), r.getRangeState(proof.Config().Prefix)
	switch {
	case d.config.CertificateLifetime() == 0:
		d.finish(Answer{}, ErrDisabled)
	case env.IsRecent(d.group.failedAt, r.env.Now(), failureMemory):
		d.finish(Answer{}, ErrNoAnswer)
	default:
		d.startTimeCheck()
		servers := r.rankServers(d.config)
		d.servers = servers[:min(len(servers), maxServersPerRead)]
		d.askNextServer()
	}
}

func (d *read) askNextServer() {
	r := d.reader
	if d.cancelStep.Stop(); len(d.servers) == 0 {
		if d.pendingCount == 0 {
			d.group.failedAt = r.env.Now()
			d.finish(Answer{}, ErrNoAnswer)
		}
		return
	}
	server := d.config.Contact(d.servers[0])
	d.servers, d.pendingCount = d.servers[1:], d.pendingCount+1
	options, estimate := rpc.CallOptions{Timeout: serverTimeout, Once: true}, r.estimateReplyTime(server.ID)
	if r.runningCount <= maxPaddedReads {
		options.ReplySize = expectedReplySize
	} else {
		estimate *= 2
	}
	hedgeDelay := min(rpc.AddTimeoutMargin(estimate), maxHedgeDelay) + r.transport.GetQueueDelay()
	d.cancelStep = r.env.After(overload.ExtendTimeout(r.transport, hedgeDelay, overload.Reply), d.askNextServer)
	d.request.Trace.Emit(tracing.Query, server.ID, "ask for a certified answer")
	d.sendRequest(server, options)
}

// sendRequest asks server. The call outlives the read, so that a late or missing reply lowers the server's rank.
func (d *read) sendRequest(server ring.Contact, options rpc.CallOptions) {
	r, sentAt, knownHeader := d.reader, d.reader.env.Now(), d.group.header
	query := &message.CertifiedRead{Key: d.request.Key}
	if d.request.Known != nil {
		query.Known = d.request.Known.Version()
	}
	if knownHeader != nil {
		query.KnownHeader = new(knownHeader.ComputeTag())
	}
	rpc.Call(r.transport, server, query, options, func(reply *message.CertifiedReply, err error) {
		var answer Answer
		if err == nil && !d.isDone {
			answer, err = verifyReply(r.network, &d.request, knownHeader, reply)
		}
		switch {
		case errors.Is(err, rpc.ErrUnexpectedReply):
			d.rejectServer(server.ID, refusalPenalty, ErrNoAnswer)
		case err != nil:
			d.rejectServer(server.ID, failurePenalty, err)
		default:
			if r.addReplyTime(server.ID, r.env.Now()-sentAt); !d.isDone {
				d.learnFromReply(reply)
				d.checkTime(server.ID, answer)
			}
		}
	})
}

func (d *read) learnFromReply(verified *message.CertifiedReply) {
	r := d.reader
	if verified.Chain != nil {
		d.group.header = new(*verified.Chain.GetHeader())
	}
	ref := verified.Certificate.Ref
	isStale := ref.Epoch >= d.config.Epoch+maxRouteLag || ref.Prefix != d.config.Prefix
	if isStale && !env.IsRecent(d.group.refreshedAt, r.env.Now(), routeRefreshInterval) {
		d.group.refreshedAt = r.env.Now()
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
	switch bounds, _ := r.time.FindBounds(statement.Origin); {
	case bounds.Advance(-elapsed, -elapsed).Latest < statement.ExpiresAt:
		d.check.AwaitVerdict(statement.Origin, statement.ExpiresAt, func(isConfirmed bool) {
			if !isConfirmed {
				d.rejectServer(server, refusalPenalty, errExpired)
			} else if !d.isDone {
				d.request.Trace.Emit(tracing.Record, server, "the witnesses confirm its certificate")
				d.finish(answer, nil)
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
		d.rejectServer(server, refusalPenalty, errExpired)
	}
}

func (d *read) rejectServer(server identity.ID, penalty time.Duration, reason error) {
	d.reader.addReplyTime(server, penalty)
	if d.pendingCount--; !d.isDone {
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
	if d.queued != nil {
		d.reader.waiting.Remove(d.queued)
		return
	}
	d.reader.runningCount--
	d.reader.startWaitingReads()
}
