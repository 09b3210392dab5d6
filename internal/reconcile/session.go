package reconcile

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

const (
	callTimeout     = 5 * time.Second
	bulkCallTimeout = 15 * time.Second
	// maxUrgentSize is the total of expected reply bytes after which a session uses bulk calls.
	maxUrgentSize = 24 << 10
	// maxUrgentCallCount limits the concurrent calls of a session that does not use bulk calls.
	maxUrgentCallCount = 16
	// sharedCallCount is divided among all such sessions. A merge has one for each source, and so has
	// every other member, so more calls would only wait in their uplinks until they time out.
	sharedCallCount = 128
	// maxBulkCallCount is one more than the transport runs per source, so the next call is ready.
	maxBulkCallCount = 5
	// minProgressCount is the number of new records per ProgressTimeout that keep a session alive.
	minProgressCount = 32
)

// session is a running pull.
type session struct {
	*Service
	Session
	descent
	fetcher
	result Result
	onDone func(Result)
	isDone bool
	// isBulk is set once the difference is known to be large.
	isBulk     bool
	urgentSize int
	calls      []*call
	// minCallTimeout, if set, lengthens the timeout of each call.
	minCallTimeout time.Duration
	// cancelProgressTimer is nil without a ProgressTimeout.
	cancelProgressTimer env.Cancel
}

// call is a running request, and the records that it asks for.
type call struct {
	cancel  env.Cancel
	entries []message.EntrySummary
	// expectedEntryCount is the number of missing records that a summary will probably list.
	expectedEntryCount int
}

// Pull starts a session. Unless it is cancelled, onDone runs once, and never from inside the
// call to Pull. The caller must not delete records in the prefix meanwhile.
func (s *Service) Pull(options Session, onDone func(Result)) env.Cancel {
	p := s.addSession(options, onDone)
	p.requestSummary(subtree{prefix: options.Prefix})
	return p.stop
}

// addSession returns a session that has not sent a request.
func (s *Service) addSession(options Session, onDone func(Result)) *session {
	options.MaxRecordCount = cmp.Or(options.MaxRecordCount, defaultMaxRecordCount)
	p := &session{Service: s, Session: options, onDone: onDone, result: Result{SourceState: math.MaxUint8}}
	binary.BigEndian.PutUint64(p.salt[:], s.env.Random().Uint64())
	s.sessions = append(s.sessions, p)
	if options.ProgressTimeout > 0 {
		p.watchProgress()
	}
	return p
}

// watchProgress fails a slow session. What it has fetched is kept, so a slow source only delays.
func (p *session) watchProgress() {
	previousCount := p.countRecords(p.Prefix)
	p.cancelProgressTimer = env.Repeat(p.env, p.ProgressTimeout, func() {
		if p.countRecords(p.Prefix) < previousCount+minProgressCount {
			p.finish(rpc.ErrTimeout)
		}
		previousCount = p.countRecords(p.Prefix)
	})
}

// advance starts as many calls as the limits allow, and finishes the session if it is complete.
func (p *session) advance() {
	for !p.isDone && len(p.calls) < p.getCallLimit() && p.requestedCount < p.MaxRecordCount {
		if !p.startCall() {
			break
		}
	}
	switch {
	case p.isDone || len(p.calls) > 0:
	case len(p.subtrees)+len(p.missing)+len(p.deferred) == 0:
		p.finish(nil)
	case p.requestedCount >= p.MaxRecordCount:
		p.finish(fmt.Errorf("%w: %d records requested, limit is %d", ErrWorkLimit, p.requestedCount, p.MaxRecordCount))
	case len(p.subtrees)+len(p.missing) == 0:
		p.startHedgeTimer()
	}
}

// startCall reports whether there was something to request. It descends only when few records
// are queued, which bounds memory and lets later comparisons see what other sessions stored.
func (p *session) startCall() bool {
	return p.canDescend() && p.requestNextSummary() || p.requestNextBatch()
}

func (p *session) canDescend() bool {
	missingCount := len(p.missing)
	for _, c := range p.calls {
		missingCount += c.expectedEntryCount
	}
	return missingCount < maxMissingCount && len(p.subtrees) > 0
}

func (p *session) getCallLimit() int {
	if p.isBulk {
		return maxBulkCallCount
	}
	return min(maxUrgentCallCount, max(1, sharedCallCount/len(p.sessions)))
}

// chooseBulk reports whether the next call, with a reply of replySize bytes, is a bulk call.
func (p *session) chooseBulk(replySize int) bool {
	p.urgentSize += replySize
	p.isBulk = p.isBulk || p.urgentSize > maxUrgentSize
	return p.isBulk
}

// send calls the source, or the supplier for records. An error of the call or of handleReply fails the session.
func (p *session) send(c *call, m message.Message, replySize int, handleReply func(message.Message) error) {
	options := rpc.CallOptions{Timeout: callTimeout, ReplySize: replySize, Bulk: p.isBulk}
	if options.Bulk {
		options.Timeout = bulkCallTimeout
	}
	options.Timeout = max(options.Timeout, p.minCallTimeout)
	p.calls = append(p.calls, c)
	p.countRequests(c.entries, 1)
	peer := p.Source
	if len(c.entries) > 0 && p.Supplier != nil {
		peer = *p.Supplier
	}
	c.cancel = p.transport.Call(peer, m, options, func(reply message.Message, err error) {
		p.calls = slices.DeleteFunc(p.calls, func(other *call) bool { return other == c })
		p.countRequests(c.entries, -1)
		if err == nil {
			err = handleReply(reply)
		}
		if err != nil && peer.ID != p.Source.ID {
			err = fmt.Errorf("%w: %w", ErrSupplier, err)
		}
		if err = cmp.Or(err, p.checkSkippedCount()); err != nil {
			p.finish(err)
		}
		p.advance()
		if len(c.entries) > 0 {
			p.advanceIdleSessions()
		}
	})
}

// advanceIdleSessions resumes the sessions that wait for the disk or for other sessions.
func (s *Service) advanceIdleSessions() {
	for _, p := range slices.Clone(s.sessions) {
		if len(p.calls) == 0 {
			p.advance()
		}
	}
}

func (p *session) finish(err error) {
	if p.isDone {
		return
	}
	p.stop()
	if p.result.Err = err; err != nil {
		p.result.SourceState = 0
	}
	p.onDone(p.result)
}

func (p *session) stop() {
	p.isDone = true
	p.cancelHedgeTimer.Stop()
	p.cancelProgressTimer.Stop()
	for _, c := range p.calls {
		c.cancel()
		p.countRequests(c.entries, -1)
	}
	p.calls, p.subtrees, p.missing, p.deferred = nil, nil, nil, nil
	p.sessions = slices.DeleteFunc(p.sessions, func(other *session) bool { return other == p })
}
