package collection

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
	"pollen.example/pollen/internal/network/transport"
)

// A write goes to one monitor, its leader, which passes it on and collects the votes. The client replaces a leader that
// is slower than its own measurements predict.

const (
	// maxDirectGroupSize is the size of the largest group whose members a writer asks itself.
	maxDirectGroupSize = 4
	// A round ends when maxLeaders have failed, or maxLeaderRefusals were busy. Later rounds have lower limits.
	maxLeaders, maxLeaderRefusals = 4, 5
	// A client finds near monitors, and measures their commits, with up to maxWriteProbes direct copies of writeProbeBytes in all.
	maxWriteProbes, writeProbeBytes = 4, 5000
	// untestedLeaderPenalty is about what the risk of a faulty leader costs.
	untestedLeaderPenalty = 120 * time.Millisecond
	// firstBatchTimeout is the time from a leader's own vote to the first one that it forwards.
	firstBatchTimeout = 50 * time.Millisecond
	// A leader's timeouts grow by up to maxBusyExtension from minBusyUtilization of the local processor to its saturation.
	minBusyUtilization, maxBusyExtension = 0.2, 800 * time.Millisecond
	// refusedBackoffStep lets the delay between the rounds of a refused write reach its maximum.
	refusedBackoffStep = 5
	// Above maxIdleLoadDelay, the load is a likelier cause of a timeout than the leader.
	maxIdleLoadDelay = 100 * time.Millisecond
	// maxProgressTime limits writeTimes.progress, and applies without a measurement.
	maxProgressTime = 1500 * time.Millisecond
	// progressLifetime is how long that measurement is valid.
	progressLifetime = 20 * time.Second
	// minQuorumTimeout is the time from the first forwarded vote to a quorum on fast disks, with one hedge of the leader.
	minQuorumTimeout = 300 * time.Millisecond
	// treeCopyCount is the number of copies that a leader and a helper upload, one after the other, for a large write.
	treeCopyCount = 16
)

// writeTimes holds what a client has measured of its latest writes.
type writeTimes struct {
	// progress is the time from a query to its first votes, and so includes the commit of a member.
	progress, measuredAt time.Duration
}

func (w *writeTimes) isValid(now time.Duration) bool {
	return env.IsRecent(w.measuredAt, now, progressLifetime)
}

// addSample lets the estimate rise faster than it falls.
func (w *writeTimes) addSample(now, sample time.Duration) {
	sample = min(max(sample, 0), maxProgressTime)
	if w.isValid(now) {
		sample = w.progress + max((sample-w.progress)/2, (sample-w.progress)/8)
	}
	w.progress, w.measuredAt = sample, now
}

// UseBroadcast makes c a write whose queries have about querySize bytes.
func (c *Call) UseBroadcast(querySize int) {
	latency := c.collector.writeTimes.progress + computeUploadTime(querySize)
	c.policy = policy{isBroadcast: true, maxBackoffStep: writeBackoffStep, latency: latency, querySize: querySize}
}

func computeUploadTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / transport.DefaultUploadLimit
}

// needsLeader reports whether a write is to ask all missing members. Otherwise it probes a few.
func (c *Call) needsLeader(useful ring.Slots) bool {
	t := c.target
	isWide := !t.isProbing || t.window >= windowStep && t.Config().Quorum()-useful.Count() > roundProbeCount
	return c.policy.isBroadcast && isWide && t.Route.Monitors != 0 && t.Config().Size() > maxDirectGroupSize
}

// leaderSummary describes the leaders that the present round has asked in the target.
type leaderSummary struct {
	used                       ring.Slots
	failureCount, refusalCount int
	// finishedCount of the failures have reported that the members are missing.
	finishedCount int
	isCollecting  bool
}

func (c *Call) summarizeLeaders() (s leaderSummary) {
	config := c.target.Config()
	for _, x := range c.exchanges {
		if !x.isLeading() || x.round != c.round || x.requested != c.target {
			continue
		}
		s.used = s.used.With(config.FindSlot(x.receiver.ID))
		switch {
		case x.request.IsPending():
			s.isCollecting = true
		case x.isRefused:
			s.refusalCount++
		case x.isFinal && x.provenCount > config.FaultLimit():
			s.failureCount, s.finishedCount = s.failureCount+1, s.finishedCount+1
		default:
			s.failureCount++
		}
	}
	return s
}

// mayQueryLeader reports whether the round may query a further leader. Under overload, most queries are those of later rounds.
func (c *Call) mayQueryLeader(s leaderSummary) bool {
	failureLimit, refusalLimit := maxLeaders, maxLeaderRefusals
	if c.round > 0 {
		failureLimit, refusalLimit = maxLeaders/2, 1
	}
	if c.round > 0 && c.IsPrepared {
		refusalLimit = maxLeaderRefusals / 2
	}
	if c.isUnderLoad() || c.target.Route.HasRelayedMonitors() {
		// Saturated members and relays drop queries without an answer. The end of the round lets the window of the range shrink.
		failureLimit, refusalLimit = 1, min(refusalLimit, 2)
	}
	return c.state == callDispatching && !s.isCollecting && s.failureCount < failureLimit && s.refusalCount < refusalLimit && s.finishedCount < 2
}

func (c *Call) isUnderLoad() bool { return c.collector.transport.GetLoadDelay() > maxIdleLoadDelay }

// lead sends the write to a leader, unless one is collecting votes or too many have failed in this round.
func (c *Call) lead(useful ring.Slots) {
	t, summary := c.target, c.summarizeLeaders()
	if summary.refusalCount > 0 && !c.IsPrepared {
		c.policy.maxBackoffStep = refusedBackoffStep
	}
	if !c.mayQueryLeader(summary) || t.IsQuorum(useful) || t.Route.Monitors&^summary.used == 0 {
		return
	}
	monitors := c.rankForwarders(t.Route.Monitors&^summary.used, func(slot int) time.Duration { return c.computeLeaderPenalty(slot, useful) })
	leader, probes := monitors[0], c.chooseProbes(monitors)
	a := assignment{forward: t.listUnanswered().Without(leader) &^ probes, level: c.getLevel()}
	// Only the first leader may decline, because all seem overloaded to themselves after a sudden rise of the load.
	a.mayDecline = len(c.exchanges) == 0 && !c.IsPrepared
	// A probe may be faulty or dead, so only half of them count.
	a.voteCount = max(t.Config().Quorum()-useful.With(leader).Count()-probes.Count()/2, 1)
	if c.countWorkingLeaders() > 0 {
		// Only an idle member is to repeat the work of a slow one.
		a.level = overload.MaxLevel
	}
	if summary.failureCount > 0 {
		c.Trace.Emit(tracing.Timeout, identity.ID{}, "%d votes so far", t.Voted().Count())
	}
	c.Trace.Emit(tracing.Query, t.Config().Members[leader].ID, "collect %d votes from %d members", a.voteCount, a.forward.Count())
	t.queryCounts[leader]++
	c.send(t.Route.Contact(leader), a)
	for slot := range probes.All() {
		c.querySlot(slot, assignment{})
	}
}

// countWorkingLeaders returns the number of leaders that have forwarded authentic votes, and may have more.
func (c *Call) countWorkingLeaders() (count int) {
	for _, x := range c.exchanges {
		if x.isLeading() && x.provenCount > 0 && !x.isFinal && !x.isClosed {
			count++
		}
	}
	return count
}

// computeLeaderPenalty prefers monitors that have led before, and then those that have voted usefully in this call.
func (c *Call) computeLeaderPenalty(slot int, useful ring.Slots) (penalty time.Duration) {
	t := c.target
	id := t.Config().Members[slot].ID
	if !c.collector.ranker.HasForwarded(id) {
		penalty += untestedLeaderPenalty
	}
	if len(c.exchanges) > 0 && !useful.Has(slot) {
		penalty += fanout.Penalty / 2
	}
	if c.round > 0 {
		penalty += t.computeReusePenalty(slot)
	}
	return penalty
}

// chooseProbes returns the monitors that get a direct copy beside the first of monitors. Their votes tell a slow leader
// from slow disks, and their round trips select the next leader. A client whose uplink is busy sends none.
func (c *Call) chooseProbes(monitors []int) (probes ring.Slots) {
	collector, t := c.collector, c.target
	isInformed := collector.writeTimes.isValid(collector.env.Now())
	hasLeader := collector.ranker.HasForwarded(t.Config().Members[monitors[0]].ID)
	if c.round > 0 || len(c.exchanges) > 0 || isInformed && hasLeader || collector.transport.GetQueueDelay() > 0 || c.isUnderLoad() {
		return 0
	}
	count := min(maxWriteProbes, writeProbeBytes/c.policy.querySize, t.Config().Size()/8)
	if isInformed && count < 2 {
		return 0
	}
	for _, slot := range monitors[1:min(len(monitors), 1+count)] {
		if t.Route.Frontends.Has(slot) {
			probes = probes.With(slot)
		}
	}
	return probes
}

// isLeading reports whether the receiver of x is the leader of a write.
func (x *exchange) isLeading() bool { return x.call.policy.isBroadcast && x.voteCount > 0 }

// computeBusyExtension covers the queues of busy machines, which a second leader would lengthen: it repeats all the work.
func (c *Collector) computeBusyExtension() time.Duration {
	level := (c.env.GetProcessorUtilization() - minBusyUtilization) / (1 - minBusyUtilization)
	return time.Duration(min(max(level, 0), 1) * float64(maxBusyExtension))
}

// estimateProgressTimeout returns the time after which a leader is overdue without an authentic forwarded vote.
func (x *exchange) estimateProgressTimeout() time.Duration {
	collector, progress := x.call.collector, maxProgressTime
	if collector.writeTimes.isValid(collector.env.Now()) {
		progress = collector.writeTimes.progress
	}
	rtt := min(cmp.Or(collector.ranker.GetRTT(x.receiver.ID), 2*rpc.AssumedRTT), maxProgressTime)
	localDelay := x.queueDelay + collector.computeBusyExtension()
	return rpc.AddTimeoutMargin(max(progress, rtt)) + firstBatchTimeout + localDelay + 2*computeUploadTime(x.call.policy.querySize)
}

// noteDirectWriteVote measures the commits at the second direct vote of a call, because the first may be that of a faulty
// member. Each vote may shorten the timeout of the leader.
func (x *exchange) noteDirectWriteVote() {
	c, now := x.call, x.call.collector.env.Now()
	voteCount := 0
	for _, other := range c.exchanges {
		if other.hasVoted && other.vote.IsAcknowledgement() {
			voteCount++
		}
	}
	if voteCount == 2 && x.vote.IsAcknowledgement() && c.round == 0 {
		c.collector.writeTimes.addSample(now, now-x.sentAt-x.queueDelay)
	}
	for _, leader := range c.exchanges {
		if leader.isLeading() && leader.provenCount == 0 {
			c.hedger.Shorten(leader.request, leader.sentAt+leader.estimateProgressTimeout()-now)
		}
	}
}

// awaitQuorum runs at the first authentic vote that a leader has forwarded. The slowest disks of a quorum take
// several times as long as the fastest.
func (x *exchange) awaitQuorum(vote message.Vote) {
	c, now := x.call, x.call.collector.env.Now()
	elapsed := min(now-x.sentAt-x.queueDelay, maxProgressTime)
	if vote.IsAcknowledgement() {
		c.collector.writeTimes.addSample(now, elapsed)
	}
	elapsed = max(elapsed, c.collector.writeTimes.progress)
	timeout := minQuorumTimeout + 2*elapsed + computeUploadTime(treeCopyCount*c.policy.querySize) + c.collector.computeBusyExtension()
	x.restartTimeout(timeout * time.Duration(max(c.countWorkingLeaders(), 1)))
}
