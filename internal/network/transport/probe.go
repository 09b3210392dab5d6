package transport

import (
	"math/bits"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// referenceCount is the number of peers whose round trips must all have grown. Remote queues and
	// colluders rarely affect that many.
	referenceCount = 3
	// referenceInterval is the time after which a reference is replaced, so that the probes move on
	// from the bootstrap peers.
	referenceInterval = 40 * time.Second
	// probeInterval separates the rounds at the full rate. They are rarer in proportion to the traffic.
	probeInterval   = 500 * time.Millisecond
	maxProbeBackoff = 3
	// maxRandomLosses is the number of the latest 8 pings that random loss of 10% rarely exceeds.
	maxRandomLosses = 4
	// maxDelayGrowth is the growth of a round trip that counts as congestion.
	maxDelayGrowth = 35 * time.Millisecond
	// minOutageLosses is the number of lost pings, without any incoming datagram, that shows an outage. The
	// rate is at its minimum before the last of them, so a congested uplink would have delivered one.
	minOutageLosses = 10
	// maxMissCount is the number of consecutive lost pings, on a link that delivers other datagrams, that shows a departure.
	maxMissCount = 8
)

// probeState detects a queue in the local access link. Replies get no acknowledgement, so a busy peer
// pings one reference, and the others if that is late. Any timely answer ends the round.
type probeState struct {
	references []*reference
	// candidate is the latest reachable peer that has answered a call, and replaces the next reference.
	candidate  reference
	replacedAt time.Duration
	isExcluded func(identity.ID) bool
	roundCount int
	// losses has one bit for each of the latest pings.
	losses uint8
	// pairGaps holds the latest gap between the two other references of each, or zero. pairDifference is
	// the average change of a gap.
	pairGaps       [referenceCount]time.Duration
	pairDifference time.Duration

	// backoff doubles the upload between two rounds while the uplink carries the full limit.
	backoff int
	// round is nil between rounds.
	round *probeRound
	// sentBytes and bulkBytes count the upload and the bulk download since the start of the latest round.
	sentBytes, bulkBytes int
	startedAt            time.Duration
	// rateAtReception is the rate at the latest authentic datagram. silentLossCount counts the lost pings since.
	rateAtReception, silentLossCount int
}

// noteReception reverts the decreases during an outage that has just ended: the upload did not cause its losses.
func (t *Endpoint) noteReception() {
	p, pacer := &t.probe, &t.uplink.pacer
	switch {
	case pacer.GetRate() >= p.rateAtReception:
	case p.silentLossCount >= minOutageLosses:
		pacer.RaiseRate(p.rateAtReception)
		p.losses, p.round = 0, nil
	case p.silentLossCount >= referenceCount:
		// It was a short outage, or congestion, whose next decrease ends the search.
		pacer.StartSearch()
	}
	p.rateAtReception, p.silentLossCount = pacer.GetRate(), 0
}

// probeRound holds the growth of the round trips of one round.
type probeRound struct {
	growths    []time.Duration
	latestRTT  time.Duration
	firstIndex int
	hasLoss    bool
	// followsBurst is set if the first ping has left behind a whole burst of bulk traffic.
	followsBurst bool
}

func (t *Endpoint) startProbeIfDue() {
	p := &t.probe
	hasTraffic := float64(p.sentBytes>>p.backoff+p.bulkBytes) >= float64(t.uplink.pacer.GetRate())*probeInterval.Seconds()
	// Only a round widens the bulk window, so a high upload limit must not make them rare during a download.
	hasTraffic = hasTraffic || float64(p.bulkBytes) >= DefaultUploadLimit*probeInterval.Seconds()
	// Round trips say little about the link while the processor is the bottleneck.
	canMeasure := len(p.references) == referenceCount && !t.load.IsProcessorBusy(t.env.Now())
	if hasTraffic && canMeasure && p.round == nil && t.env.Now()-p.startedAt >= probeInterval {
		p.sentBytes, p.bulkBytes, p.startedAt, p.round = 0, 0, t.env.Now(), &probeRound{firstIndex: p.roundCount % referenceCount}
		p.round.followsBurst = t.uplink.pacer.IsBurstFull(t.env.Now())
		p.roundCount++
		t.pingReference(p.round, 0)
	}
}

func (t *Endpoint) pingReference(round *probeRound, offset int) {
	p, queuedAt := &t.probe, t.env.Now()
	r := p.references[(round.firstIndex+offset)%referenceCount]
	c := &call{isInternal: true, contact: r.contact, options: rpc.CallOptions{Timeout: r.baseRTT + overload.MaxQueueDelay, Once: true}}
	c.onReply = func(reply message.Message, _ error) {
		if c.request == nil {
			// The table of calls was full.
			t.handleUnsentPing(round)
			return
		}
		pong, isAnswered := reply.(*message.Pong)
		rtt := t.env.Now() - max(c.request.sentAt, queuedAt)
		if isAnswered {
			rtt = max(rtt-t.env.GetReceiveDelay()-time.Duration(pong.DelayMillis)*time.Millisecond, 0)
		}
		if !isAnswered && (c.request.sentAt < queuedAt || rtt < c.options.Timeout/2) {
			t.handleUnsentPing(round)
		} else {
			t.handlePingResult(round, r, rtt, isAnswered)
		}
	}
	t.submitCall(c, &message.Ping{})
}

// handleUnsentPing ends a round whose ping spent most of its timeout in the local queue. That is no
// loss on the link: it shows that the rate is too low even to measure it.
func (t *Endpoint) handleUnsentPing(round *probeRound) {
	if round == t.probe.round {
		t.probe.round = nil
		t.uplink.pacer.IncreaseRate(t.env.Now())
	}
}

// handlePingResult takes the timeout of a lost ping as its rtt.
func (t *Endpoint) handlePingResult(round *probeRound, r *reference, rtt time.Duration, isAnswered bool) {
	p := &t.probe
	if p.losses <<= 1; !isAnswered {
		p.losses |= 1
		p.silentLossCount++
		t.uplink.pacer.ConfirmRate()
		p.replaceReference(t.env.Now(), r)
	} else if p.losses == 0 && r.isDelayConstant(rtt) {
		r.baseRTT = rtt
		t.uplink.pacer.RestoreRate()
	}
	t.dropIfDeparted(r, isAnswered)
	growth := rtt - r.baseRTT
	p.recordResult(round, r, rtt, isAnswered)
	if round.followsBurst && len(round.growths) == 1 && isAnswered {
		t.uplink.pacer.AdaptTrain(growth)
	}
	previousBase, isTimely := r.baseRTT, false
	if isAnswered {
		isTimely = r.addSample(rtt, t.estimateJitter())
	}
	if r.baseRTT > previousBase+overload.MaxQueueDelay/4 {
		t.uplink.pacer.StartSearch()
	}
	switch {
	case round != p.round:
	case isTimely:
		t.handleTimelyAnswer(growth)
	case !isAnswered && bits.OnesCount8(p.losses) > maxRandomLosses:
		t.handleCongestion(growth)
	case len(round.growths) == 1:
		t.pingReference(round, 1)
		t.pingReference(round, 2)
	case len(round.growths) == referenceCount:
		t.handleCongestion(slices.Min(round.growths))
	}
}

// handleTimelyAnswer ends the round. If jitter explains growth, it also explains the latest decreases.
func (t *Endpoint) handleTimelyAnswer(growth time.Duration) {
	p, pacer := &t.probe, &t.uplink.pacer
	if p.round = nil; p.losses == 0 && growth > maxDelayGrowth {
		pacer.RestoreRate()
	}
	pacer.IncreaseRate(t.env.Now())
	if isDownloading := t.bulk.increaseWindow(); !isDownloading && pacer.IsAtLimit() {
		p.backoff = min(p.backoff+1, maxProbeBackoff)
	} else {
		p.backoff = 0
	}
}

// recordResult adds the result of a ping to round. The last two pings of a round are simultaneous, so
// without jitter, the gap between their round trips is the same each time.
func (p *probeState) recordResult(round *probeRound, r *reference, rtt time.Duration, isAnswered bool) {
	round.growths, round.hasLoss = append(round.growths, rtt-r.baseRTT), round.hasLoss || !isAnswered
	if len(round.growths) == referenceCount && !round.hasLoss {
		gap, previous := (rtt-round.latestRTT).Abs()+1, &p.pairGaps[round.firstIndex]
		if difference := (gap - *previous).Abs(); *previous != 0 {
			p.pairDifference = max(difference, p.pairDifference+(difference-p.pairDifference)/4)
		}
		*previous = gap
	}
	round.latestRTT = rtt
}

// estimateJitter returns the variation that the access link adds to each datagram, as Wi-Fi does. A
// local queue delays simultaneous pings alike, and a remote one affects only one reference.
func (t *Endpoint) estimateJitter() time.Duration {
	jitter := t.probe.pairDifference
	for _, r := range t.probe.references {
		jitter = min(jitter, r.variation)
	}
	return jitter
}

// handleCongestion ends the round. A round trip does not tell the direction of its queue, so a bulk
// download that exceeds the upload yields first.
func (t *Endpoint) handleCongestion(queueDelay time.Duration) {
	p, now := &t.probe, t.env.Now()
	// Random loss can take a whole round. On an uplink that has just been fast, it does not count as a full queue.
	if p.round.hasLoss && t.uplink.pacer.IsUplinkFast() {
		queueDelay = min(queueDelay, maxDelayGrowth)
	}
	p.round, p.backoff = nil, 0
	if p.bulkBytes <= p.sentBytes || !t.bulk.decreaseWindow() {
		sentRate := float64(p.sentBytes) / max(now-p.startedAt, maxDelayGrowth).Seconds()
		t.uplink.pacer.DecreaseRate(now, queueDelay, int(sentRate))
	}
}
