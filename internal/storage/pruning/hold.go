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
// the group. One that has seen a step asks the group too, because its own suspend looks the same.

// intervalsPerHold is the number of times Options.Interval for which a step forward of the network time must last
// before it erases anything.
const intervalsPerHold = 16

var errHoldUnknown = errors.New("fewer than a majority of the members have answered erasure_hold_request")

// hold is an earlier reading of the network time, made at readAt by the monotonic clock. It counts until expiresAt.
type hold struct {
	networkTime       time.Time
	readAt, expiresAt time.Duration
}

func (h hold) extrapolate(now time.Duration) time.Time { return h.networkTime.Add(now - h.readAt) }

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

// queryGroupHold passes to onDone the hold that the group of key has against networkTime, a measurement of the present, or
// an expired one. It sends nothing if the earlier measurements of this peer agree with networkTime.
func (p *Pruner) queryGroupHold(key keyspace.Key, networkTime time.Time, onDone func(hold, error)) {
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
	query := &holdQuery{config: proof.Config(), networkTime: networkTime, startedAt: p.options.Env.Now(), onDone: onDone}
	request, options := &message.ErasureHoldRequest{UnixSeconds: uint64(networkTime.Unix())}, rpc.CallOptions{Timeout: measurementTimeout}
	for slot, member := range query.config.Members {
		if member.ID == p.options.ID {
			query.cancels = append(query.cancels, p.options.Env.After(0, func() { query.addReply(own, nil) }))
		} else {
			query.cancels = append(query.cancels, rpc.Call(p.options.Transport, query.config.Contact(slot), request, options, query.addReply))
		}
	}
}

// holdQuery collects the holds of the members of config.
type holdQuery struct {
	config      *ring.Config
	networkTime time.Time
	startedAt   time.Duration
	onDone      func(hold, error)
	cancels     []env.Cancel

	endedCount, replyCount, withoutHoldCount int
	// lags and remainders have one entry for each member that has measured, in seconds.
	lags, remainders []uint32
}

func (q *holdQuery) addReply(reply *message.ErasureHoldReply, err error) {
	q.endedCount++
	if err == nil {
		q.replyCount++
	}
	if err == nil && reply.HasMeasured {
		q.lags, q.remainders = append(q.lags, reply.LagSeconds), append(q.remainders, reply.RemainingSeconds)
		if reply.LagSeconds == 0 {
			q.withoutHoldCount++
		}
	}
	if q.endedCount < q.config.Size() && q.withoutHoldCount < q.config.Majority() {
		return
	}
	for _, cancel := range q.cancels {
		cancel()
	}
	if q.replyCount < q.config.Majority() {
		q.onDone(hold{}, errHoldUnknown)
		return
	}
	lag, remaining := q.findSupported(q.lags), q.findSupported(q.remainders)
	q.onDone(hold{q.networkTime.Add(-lag), q.startedAt, q.startedAt + remaining}, nil)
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
