package pruning

import (
	"errors"
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// An erasure cannot be undone, and the monotonic clock is the only one that a wrong time source of all members does not move.
// So a peer erases by the lowest of its recent measurements. One that has none from before a step takes over the hold of
// the group. One that has seen a step asks the group too, because its own suspend looks the same. A peer that has not measured
// yet has its wall clock as evidence, so a group of newcomers needs no predecessor to learn of a step.

const (
	// intervalsPerHold is the number of times Options.Interval for which a step forward of the network time must last
	// before it erases anything.
	intervalsPerHold = 16
	// A query first asks holdSampleSize random members, and ends if the first holdSampleQuorum replies have no hold. Colluders
	// are that many in about one of 1,000 samples, and then end the hold of one peer.
	holdSampleSize, holdSampleQuorum = 12, 9
	// restoreAttemptCount limits the queries at a start, since most of the group may be down.
	restoreAttemptCount = 2
)

var errHoldUnknown = errors.New("fewer than a majority of the members have answered erasure_hold_request")

// hold is an earlier reading of the network time, made at readAt by the monotonic clock. It counts until expiresAt.
type hold struct {
	networkTime       time.Time
	readAt, expiresAt time.Duration
}

func (h hold) extrapolate(now time.Duration) time.Time { return h.networkTime.Add(now - h.readAt) }

// recordClockStep reads the wall clock, and adds the previous reading to holds if the clock has stepped since.
// It has no effect after the first measurement.
func (p *Pruner) recordClockStep() {
	if !p.networkTime.IsZero() {
		return
	}
	now, previous := p.options.Env.Now(), p.clockReading
	p.clockReading = hold{networkTime: p.options.Env.WallTime(), readAt: now}
	if p.clockReading.networkTime.Sub(previous.extrapolate(now)) >= p.getMinStep() {
		previous.expiresAt = now + intervalsPerHold*p.options.Interval
		p.holds = append(p.listHolds(), previous)
	}
}

// listHolds returns the holds that count if the latest measurement is replaced now.
func (p *Pruner) listHolds() []hold {
	now := p.options.Env.Now()
	holds := slices.DeleteFunc(slices.Clone(p.holds), func(h hold) bool { return now >= h.expiresAt })
	if !p.networkTime.IsZero() {
		holds = append(holds, hold{p.networkTime, p.measuredAt, now + intervalsPerHold*p.options.Interval})
	}
	return holds
}

// describeHold compares the local holds with networkTime, which is a measurement of the present.
func (p *Pruner) describeHold(networkTime time.Time) *message.ErasureHoldReply {
	p.recordClockStep()
	now, reply := p.options.Env.Now(), &message.ErasureHoldReply{HasMeasured: !p.networkTime.IsZero()}
	for _, h := range p.listHolds() {
		if lag := networkTime.Sub(h.extrapolate(now)); lag >= p.getMinStep() {
			reply.LagSeconds = max(reply.LagSeconds, uint32(min(lag/time.Second, math.MaxUint32)))
			reply.RemainingSeconds = max(reply.RemainingSeconds, uint32((h.expiresAt-now)/time.Second))
		}
	}
	return reply
}

func (p *Pruner) handleHoldRequest(request *rpc.Request, m *message.ErasureHoldRequest) {
	request.Reply(p.describeHold(time.Unix(int64(m.UnixSeconds), 0)))
}

// queryGroupHold passes to onDone the hold that the group of key has against networkTime, a reading of the present, or
// an expired one. It sends nothing if the earlier measurements of this peer agree with networkTime.
// While it waits for further members, onProgress gets the result that their timeouts would give.
func (p *Pruner) queryGroupHold(key keyspace.Key, networkTime time.Time, onProgress func(hold), onDone func(hold, error)) {
	own := p.describeHold(networkTime)
	if p.options.Transport == nil || own.HasMeasured && own.LagSeconds == 0 {
		onDone(hold{}, nil)
		return
	}
	proof := p.options.FindRoute(key)
	if proof == nil {
		onDone(hold{}, errHoldUnknown)
		return
	}
	config := proof.Config()
	query := &holdQuery{
		pruner: p, config: config, own: own, networkTime: networkTime, startedAt: p.options.Env.Now(),
		onProgress: onProgress, onDone: onDone, slots: p.options.Env.Random().Perm(config.Size()),
	}
	query.requestHolds(min(holdSampleSize, config.Size()))
}

// restoreHold takes over the hold of the group after a restart, in up to attemptCount queries. Otherwise all members could
// restart, one at a time, before any of them has measured. It adopts each interim result, since they could also do so
// before the request to a dead member times out.
func (p *Pruner) restoreHold(attemptCount int) {
	prefixes, e := p.options.ListPrefixes(), p.options.Env
	if len(prefixes) == 0 || attemptCount == 0 || !p.networkTime.IsZero() {
		return
	}
	var adopted hold
	adoptHold := func(groupHold hold) {
		p.holds = slices.DeleteFunc(p.holds, func(h hold) bool { return h == adopted })
		if p.networkTime.IsZero() && e.Now() < groupHold.expiresAt {
			p.holds, adopted = append(p.holds, groupHold), groupHold
		}
	}
	p.queryGroupHold(prefixes[0].FirstKey(), e.WallTime(), adoptHold, func(groupHold hold, err error) {
		if err != nil {
			e.After(time.Second, func() { p.restoreHold(attemptCount - 1) })
		} else {
			adoptHold(groupHold)
		}
	})
}

// holdQuery collects the holds of the members of config.
type holdQuery struct {
	pruner      *Pruner
	config      *ring.Config
	own         *message.ErasureHoldReply
	networkTime time.Time
	startedAt   time.Duration
	onProgress  func(hold)
	onDone      func(hold, error)
	// slots is a random permutation. cancels has an entry for each one that was asked.
	slots   []int
	cancels []env.Cancel

	// withoutHoldCount counts only members that have measured.
	endedCount, withoutHoldCount int
	replies                      []*message.ErasureHoldReply
}

// requestHolds asks further members, until q has asked memberCount.
func (q *holdQuery) requestHolds(memberCount int) {
	o := q.pruner.options
	request, options := &message.ErasureHoldRequest{UnixSeconds: uint64(q.networkTime.Unix())}, rpc.CallOptions{Timeout: measurementTimeout}
	for _, slot := range q.slots[len(q.cancels):memberCount] {
		if contact := q.config.Contact(slot); contact.ID == o.ID {
			q.cancels = append(q.cancels, o.Env.After(0, func() { q.addReply(q.own, nil) }))
		} else {
			q.cancels = append(q.cancels, rpc.Call(o.Transport, contact, request, options, q.addReply))
		}
	}
}

func (q *holdQuery) addReply(reply *message.ErasureHoldReply, err error) {
	q.endedCount++
	if err == nil {
		q.replies = append(q.replies, reply)
		if reply.HasMeasured && reply.LagSeconds == 0 {
			q.withoutHoldCount++
		}
	}
	isSample, replyCount := len(q.cancels) < q.config.Size(), len(q.replies)
	hasHold := err == nil && reply.LagSeconds > 0
	switch {
	case isSample && (hasHold || q.endedCount-replyCount > holdSampleSize-holdSampleQuorum):
		q.requestHolds(q.config.Size())
	case isSample && replyCount == holdSampleQuorum || q.withoutHoldCount >= q.config.Majority():
		q.finish(hold{}, nil)
	case q.endedCount < q.config.Size():
		if replyCount >= q.config.Majority() {
			q.onProgress(q.computeHold())
		}
	case replyCount < q.config.Majority():
		q.finish(hold{}, errHoldUnknown)
	default:
		q.finish(q.computeHold(), nil)
	}
}

// computeHold returns the hold of most members that have measured, or else that of most members. One that has neither
// measured nor seen a step may have started during it, so it must not outvote the measurements.
func (q *holdQuery) computeHold() hold {
	var lag, remaining time.Duration
	for _, requiresMeasurement := range []bool{true, false} {
		var lags, remainders []uint32
		for _, reply := range q.replies {
			if reply.HasMeasured || !requiresMeasurement {
				lags, remainders = append(lags, reply.LagSeconds), append(remainders, reply.RemainingSeconds)
			}
		}
		lag, remaining = max(lag, q.findSupported(lags)), max(remaining, q.findSupported(remainders))
	}
	return hold{q.networkTime.Add(-lag), q.startedAt, q.startedAt + remaining}
}

func (q *holdQuery) finish(groupHold hold, err error) {
	for _, cancel := range q.cancels {
		cancel()
	}
	q.onDone(groupHold, err)
}

// findSupported returns the highest of seconds that most of them reach, and more than FaultLimit. So neither colluders nor a
// few suspended members cause a hold, and one that is passed on ends when that of an honest member does.
func (q *holdQuery) findSupported(seconds []uint32) time.Duration {
	supporterCount := max(q.config.FaultLimit()+1, len(seconds)/2+1)
	if len(seconds) < supporterCount {
		return 0
	}
	slices.Sort(seconds)
	return time.Duration(seconds[len(seconds)-supporterCount]) * time.Second
}
