package lookup

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/certified/reader"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup/collection"
	"pollen.example/pollen/internal/lookup/readwindow"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/tracing"
)

const (
	// certifiedTimeout is how long a Get waits for a certified answer before it also makes a quorum read.
	certifiedTimeout = 2500 * time.Millisecond
	// certifiedRetryDelay precedes another certified read when the servers are busy or have no certificate.
	certifiedRetryDelay = 500 * time.Millisecond
	// raceDelay is the time after which a quorum read races with a certified read, which may be waiting for
	// a survey or for silent servers. A fallback after certifiedTimeout is too late for the promised 2 s.
	raceDelay = 600 * time.Millisecond
	// A client that had a certified answer in the last warmDuration has its bounds and witnesses. Its slow
	// reads may wait for busy monitors, so they race twice as late, and not under load.
	warmDuration = time.Minute
	// quorumReadCost is the number of retry delays between two fallbacks of a client whose processor is busy.
	quorumReadCost = 4
	// overloadMemory is how long a client avoids quorum reads in a range after it has met overloaded servers there.
	overloadMemory = 2 * time.Second
	// A client diverts the reads of up to maxDivertedRanges for diversionDuration each; see divertRange.
	diversionDuration = 20 * time.Second
	maxDivertedRanges = 64
)

// raceRate keeps a login from racing with all its reads, which would delay the survey that they wait for.
var raceRate = ratelimit.Rate{Interval: time.Second, Burst: 4}

// CertifiedCounts are the numbers of Get calls that a certificate has answered, and of those that
// started a quorum read. A race can count as both.
type CertifiedCounts struct{ Answered, FellBack uint64 }

// certifiedState is the part of a Client that makes certified reads.
type certifiedState struct {
	reader      *reader.Reader
	lapseBucket ratelimit.Bucket
	raceBucket  ratelimit.Bucket
	counts      CertifiedCounts
	// answeredAt is when a read last had an answer.
	answeredAt time.Duration
	// overloadTimes holds the time at which a read last met overloaded servers in each range.
	overloadTimes *lru.Cache[keyspace.Prefix, time.Duration]
	// diversionEnds holds the time until which each range gets only quorum reads.
	diversionEnds *lru.Cache[keyspace.Prefix, time.Duration]
}

// UseCertifiedReads makes Get try r before a quorum read.
func (c *Client) UseCertifiedReads(r *reader.Reader) {
	c.certified.reader = r
	c.certified.overloadTimes = lru.New[keyspace.Prefix, time.Duration](maxDivertedRanges)
	c.certified.diversionEnds = lru.New[keyspace.Prefix, time.Duration](maxDivertedRanges)
}

// GetCertifiedCounts returns the outcomes of the certified reads so far.
func (c *Client) GetCertifiedCounts() CertifiedCounts { return c.certified.counts }

// certifiedGet is a Get that makes a quorum read only if no certificate answers it.
type certifiedGet struct {
	client                                 *Client
	key                                    keyspace.Key
	startedAt, deadline                    time.Duration
	isKeyHot                               bool
	trace                                  tracing.Tracer
	onDone                                 func(observation)
	permits                                readwindow.Permits
	cancelStep, cancelRace, cancelFallback env.Cancel
	// cancelQuorumRead is nil until the quorum read has started.
	cancelQuorumRead env.Cancel
}

// readCertified is like readQuorum, but asks for a certified answer first.
func (c *Client) readCertified(key keyspace.Key, options GetOptions, onDone func(observation)) env.Cancel {
	g := &certifiedGet{client: c, key: key, startedAt: c.env.Now(), deadline: c.computeDeadline(options.Timeout), trace: tracing.New(c.env, options.Trace), onDone: onDone}
	g.startAttempt()
	return g.stop
}

func (g *certifiedGet) stop() {
	g.permits.Release(false)
	g.cancelStep.Stop()
	g.cancelRace.Stop()
	g.cancelFallback.Stop()
	g.cancelQuorumRead.Stop()
}

func (g *certifiedGet) finish(seen observation) {
	g.stop()
	g.onDone(seen)
}

func (g *certifiedGet) startQuorumRead() {
	c := g.client
	g.cancelRace.Stop()
	// Refusals may have shrunk the windows to this one read.
	g.permits.Release(false)
	c.certified.counts.FellBack++
	options := GetOptions{Timeout: max(g.deadline-c.env.Now(), 1)}
	if g.trace != nil {
		options.Trace = func(event tracing.Event) { g.trace(event.Kind, event.Peer, event.Detail) }
	}
	g.cancelQuorumRead = c.readQuorum(g.key, options, g.finish)
}

// startAttempt asks the servers once the read windows have capacity.
func (g *certifiedGet) startAttempt() {
	c := g.client
	if g.followDiversion() {
		return
	}
	g.cancelStep = c.env.After(c.getRemainingTime(g.deadline), func() {
		g.finish(observation{GetResult: GetResult{Err: fmt.Errorf("%w: key %.8s: timeout behind other reads", ErrUnavailable, g.key)}})
	})
	c.windows.Acquire(&g.permits, g.key, g.deadline, g.askServers)
	if isFirstAttempt := g.cancelRace == nil; isFirstAttempt {
		g.permits.AllowRejection(func() {
			g.finish(observation{GetResult: GetResult{Err: fmt.Errorf("%w: key %.8s: too many other reads are waiting", ErrUnavailable, g.key)}})
		})
	}
}

func (g *certifiedGet) askServers() {
	c := g.client
	if g.cancelStep(); g.followDiversion() {
		return
	}
	if g.cancelRace == nil {
		g.scheduleRace()
	}
	remaining := c.getRemainingTime(g.deadline)
	g.cancelFallback = c.env.After(min(overload.ExtendTimeout(c.transport, certifiedTimeout, overload.Fallback), remaining/2), func() {
		g.permits.ReportCongestion()
		g.handleTimeout()
	})
	g.cancelStep = c.certified.reader.Read(reader.Request{
		Key: g.key, Known: c.cache.getRecord(g.key), Timeout: remaining, Trace: g.trace, OnRefusal: g.permits.ReportRefusals,
		OnVerdictOverdue: g.handleTimeout,
		OnOverload:       g.recordOverload,
	}, g.handleAnswer)
}

// scheduleRace starts a quorum read beside a slow certified one.
func (g *certifiedGet) scheduleRace() {
	c, delay := g.client, raceDelay
	isWarm := env.IsRecent(c.certified.answeredAt, c.env.Now(), warmDuration)
	if isWarm {
		delay *= 2
	}
	g.cancelRace = overload.StartTimer(c.env, c.transport, delay, overload.Fallback, func() {
		isLoaded := g.isRangeOverloaded() || c.transport.GetLoadDelay() > 0
		if (!isWarm || !isLoaded) && c.certified.raceBucket.Take(c.env.Now(), raceRate) {
			g.startQuorumRead()
		}
	})
}

// handleTimeout starts a quorum read beside the certified one, if it may.
func (g *certifiedGet) handleTimeout() {
	if g.admitFallback(reader.ErrTimeout) {
		g.startQuorumRead()
	}
}

func (g *certifiedGet) handleAnswer(answer reader.Answer, err error) {
	c := g.client
	g.cancelFallback()
	g.permits.Release(err == nil)
	var result GetResult
	if err == nil {
		// A concurrent read may have returned a newer record, which is as fresh as the certified one.
		if cached := c.cache.getRecord(g.key); getVersion(cached).Compare(getVersion(answer.Record)) > 0 {
			answer.Record = cached
		}
		result, err = g.convertAnswer(answer)
	}
	if err != nil {
		g.fallBack(err)
		return
	}
	g.trace.Emit(tracing.Quorum, identity.ID{}, "%s has certified sequence %d or older", answer.Statement.Ref, getVersion(answer.Record).Sequence)
	c.certified.counts.Answered++
	c.certified.answeredAt = c.env.Now()
	g.finish(observation{GetResult: result})
}

// convertAnswer returns the result for answer, or the reason why it needs a quorum read.
func (g *certifiedGet) convertAnswer(answer reader.Answer) (GetResult, error) {
	cache, r, version := g.client.cache, answer.Record, getVersion(answer.Record)
	switch {
	case version.Compare(cache.getMinVersion(g.key)) < 0:
		return GetResult{}, errors.New("this client has seen a newer version")
	case !r.IsValidInEra(answer.Statement.Era):
		return GetResult{}, ErrReopened
	case r == nil || r.ExpiresAt == 0:
	case cache.hasExpired(g.key, version) || answer.Statement.HasPassed(r.ExpiresAt):
		return GetResult{Record: r, Expired: true}, nil
	case r.Pruned || !answer.Statement.IsBefore(r.ExpiresAt):
		return GetResult{}, errors.New("the record expires about now")
	}
	return GetResult{Record: r}, nil
}

// fallBack starts a quorum read if it may, and another certified read if that may succeed.
func (g *certifiedGet) fallBack(reason error) {
	c := g.client
	g.trace.Emit(tracing.Rejected, identity.ID{}, "%v", reason)
	if g.admitFallback(reason) {
		c.env.Logger().Debug("certified read fell back", "reason", reason)
		g.startQuorumRead()
	}
	switch hasTime := g.deadline-c.env.Now() >= 2*certifiedRetryDelay; {
	case hasTime && (g.cancelQuorumRead == nil || isTransient(reason)):
		g.cancelStep = c.env.After(env.AddJitter(c.env, certifiedRetryDelay), g.startAttempt)
	case g.cancelQuorumRead == nil:
		err := fmt.Errorf("%w: key %.8s: %w, and no capacity remains for a quorum read", ErrUnavailable, g.key, reason)
		g.finish(observation{GetResult: GetResult{Err: err}})
	}
}

// isTransient reports whether a later certified read may avoid reason.
func isTransient(reason error) bool {
	return errors.Is(reason, reader.ErrBusy) || errors.Is(reason, reader.ErrNoAnswer) || errors.Is(reason, reader.ErrTimeout)
}

// findPrefix returns the range of the key, or the whole key space without a route.
func (g *certifiedGet) findPrefix() (prefix keyspace.Prefix) {
	if route := g.client.router.FindRoute(g.key); route != nil {
		prefix = route.Config.Prefix
	}
	return prefix
}

func (g *certifiedGet) recordOverload(isKeyHot bool) {
	g.isKeyHot = g.isKeyHot || isKeyHot
	g.client.certified.overloadTimes.Add(g.findPrefix(), g.client.env.Now())
}

func (g *certifiedGet) isRangeOverloaded() bool {
	overloadedAt, _ := g.client.certified.overloadTimes.Get(g.findPrefix())
	return env.IsRecent(overloadedAt, g.client.env.Now(), overloadMemory)
}

// admitFallback reports whether a quorum read may start. Behind NAT it needs the same monitors and several times
// their upload, so under overload it is only the last resort against servers that refuse falsely. The readers of
// a hot key are too many even for that. Otherwise only the read windows limit it, like any quorum read.
func (g *certifiedGet) admitFallback(reason error) bool {
	s, now := &g.client.certified, g.client.env.Now()
	isLate, retryDelay := now-g.startedAt >= g.deadline-now, g.client.transport.GetRetryDelay()
	switch {
	case g.cancelQuorumRead != nil:
		return false
	case isTransient(reason) && retryDelay > 0:
		// A quorum read would take the processor time that the next certificate needs.
		return errors.Is(reason, reader.ErrNoAnswer) && isLate && s.lapseBucket.Take(now, ratelimit.Rate{Interval: quorumReadCost * retryDelay, Burst: 1})
	case isTransient(reason) && g.isRangeOverloaded():
		return !g.isKeyHot && (g.client.divertRange(g.key) || isLate && s.raceBucket.Take(now, raceRate))
	}
	return true
}

// divertRange sends the next reads in the range of key to a quorum, if that needs no forwarder, and reports
// whether it did. All members then share the load, instead of the monitors alone.
func (c *Client) divertRange(key keyspace.Key) bool {
	route := c.router.FindRoute(key)
	if route == nil || !collection.IsOpen(route) || route.Monitors == route.Config.AllSlots() {
		return false
	}
	c.certified.diversionEnds.Add(route.Config.Prefix, c.env.Now()+env.AddJitter(c.env, diversionDuration))
	return true
}

// followDiversion reports whether the range is diverted, and then leaves the result to a quorum read.
func (g *certifiedGet) followDiversion() bool {
	c := g.client
	route := c.router.FindRoute(g.key)
	if route == nil || g.isKeyHot {
		return false
	}
	if endsAt, _ := c.certified.diversionEnds.Get(route.Config.Prefix); endsAt <= c.env.Now() {
		return false
	}
	if g.permits.Release(false); g.cancelQuorumRead == nil {
		g.startQuorumRead()
	}
	return true
}
