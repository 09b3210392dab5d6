// Package fanout chooses the peers that a request goes to, and tells when their replies are overdue.
// Clients, forwarders and route searches all use it. Its choices affect only speed.
package fanout

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// Penalty ranks a peer behind all peers that answer in a usual round-trip time.
	Penalty = 400 * time.Millisecond
	// unknownTimeout applies to a peer whose round-trip time was never measured.
	unknownTimeout = 200 * time.Millisecond
	// rankJitter spreads the load over peers of similar rank, and so keeps them all measured.
	rankJitter = 20 * time.Millisecond
	// A peer that has failed ranks last for minAvoidance, which doubles with each further failure
	// up to maxFailureCount. A client uses a forwarder far less often than that uses a member.
	minForwarderAvoidance = 2 * time.Minute
	minAvoidance          = 4 * time.Second
	maxFailureCount       = 7
	// maxHistories limits the peers that a Ranker remembers.
	maxHistories = 4096
	// forwardCost is the time of a forwarder's uplink that one forwarded query takes.
	forwardCost = 2 * time.Millisecond
)

// avoidance counts the recent failures of a peer.
type avoidance struct {
	until        time.Duration
	failureCount uint8
}

// addOutcome halves the count after a success. Failures during an avoidance count as one.
func (a *avoidance) addOutcome(succeeded bool, now, minDuration time.Duration) {
	if succeeded {
		*a = avoidance{failureCount: a.failureCount / 2}
	} else if now >= a.until {
		*a = avoidance{now + minDuration<<a.failureCount, min(a.failureCount+1, maxFailureCount)}
	}
}

func (a avoidance) computePenalty(now time.Duration) time.Duration {
	if now >= a.until {
		return 0
	}
	return time.Duration(1+a.failureCount) * Penalty
}

// history is what a Ranker remembers of one peer. It outlives the transport's link.
type history struct {
	rtt                 time.Duration
	answers, forwarding avoidance
	// backlog is the number of members to which the peer is forwarding queries of this process.
	backlog      int32
	hasForwarded bool
}

// Ranker orders peers by what the local process has measured itself.
type Ranker struct {
	env       env.Env
	transport rpc.Transport
	histories *lru.Cache[identity.ID, history]
	// Distances estimate the round-trip times that were not measured. They are empty until the router has set them.
	Distances directory.Distances
}

// NewRanker returns a Ranker without a history.
func NewRanker(e env.Env, t rpc.Transport) *Ranker {
	return &Ranker{env: e, transport: t, histories: lru.New[identity.ID, history](maxHistories)}
}

func (r *Ranker) getHistory(id identity.ID) history {
	h, _ := r.histories.Peek(id)
	return h
}

// GetRTT returns the round-trip time to id, or zero if it is unknown.
func (r *Ranker) GetRTT(id identity.ID) time.Duration {
	if rtt := r.transport.GetLink(id).RTT; rtt != 0 {
		return rtt
	}
	return r.getHistory(id).rtt
}

// AssumeRTT records a round-trip time to id that the transport has not authenticated. Its own measurements replace that.
func (r *Ranker) AssumeRTT(id identity.ID, rtt time.Duration) {
	h := r.getHistory(id)
	h.rtt = rtt
	r.histories.Add(id, h)
}

// EstimateRTT returns the round-trip time to id, or else that to the location which id claims.
func (r *Ranker) EstimateRTT(id identity.ID, location uint8) time.Duration {
	return cmp.Or(r.GetRTT(id), r.Distances.EstimateRTT(location), rpc.AssumedRTT)
}

// EstimateTimeout returns the time after which a reply from id is overdue in a network without load.
func (r *Ranker) EstimateTimeout(id identity.ID) time.Duration {
	timeout := unknownTimeout
	if rtt := r.GetRTT(id); rtt != 0 {
		// A faulty peer can inflate its own round-trip time.
		timeout = rpc.AddTimeoutMargin(min(rtt, overload.MaxQueueDelay))
	}
	// Other traffic takes a share of the uplink.
	return timeout + 2*r.transport.GetQueueDelay() + time.Duration(r.getHistory(id).backlog)*forwardCost
}

// HasFailedRecently reports whether id ranks last as a member or as a forwarder.
func (r *Ranker) HasFailedRecently(id identity.ID) bool {
	h := r.getHistory(id)
	return r.env.Now() < max(h.answers.until, h.forwarding.until)
}

// AddOutcome records whether id gave a useful answer.
func (r *Ranker) AddOutcome(id identity.ID, isUseful bool) {
	h := r.getHistory(id)
	h.rtt = r.GetRTT(id)
	h.answers.addOutcome(isUseful, r.env.Now(), minAvoidance)
	r.histories.Add(id, h)
}

// AddForwardingOutcome records whether id delivered the votes of other members in time.
func (r *Ranker) AddForwardingOutcome(id identity.ID, hasForwarded bool) {
	h := r.getHistory(id)
	h.hasForwarded = hasForwarded
	h.forwarding.addOutcome(hasForwarded, r.env.Now(), minForwarderAvoidance)
	r.histories.Add(id, h)
}

// HasForwarded returns the latest forwarding outcome of id, or false if there is none.
func (r *Ranker) HasForwarded(id identity.ID) bool { return r.getHistory(id).hasForwarded }

// AddBacklog records that id forwards a query to memberCount members. A negative count ends that.
func (r *Ranker) AddBacklog(id identity.ID, memberCount int) {
	h := r.getHistory(id)
	h.backlog = max(h.backlog+int32(memberCount), 0)
	r.histories.Add(id, h)
}

// Rank returns slots of config, the fastest and most reliable members first. computePenalty, which
// may be nil, is added to the round-trip time.
func (r *Ranker) Rank(config *ring.Config, slots ring.Slots, computePenalty func(slot int) time.Duration) []int {
	var costs [ring.MaxGroupSize]time.Duration
	ranked := slices.AppendSeq(make([]int, 0, slots.Count()), slots.All())
	for _, slot := range ranked {
		id := config.Members[slot].ID
		costs[slot] = r.EstimateRTT(id, config.Members[slot].Location) + time.Duration(r.env.Random().Int64N(int64(rankJitter)))
		costs[slot] += r.getHistory(id).answers.computePenalty(r.env.Now())
		if computePenalty != nil {
			costs[slot] += computePenalty(slot)
		}
	}
	slices.SortFunc(ranked, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	return ranked
}

// RankForwarders is Rank for members that are to forward a query.
func (r *Ranker) RankForwarders(config *ring.Config, slots ring.Slots, computePenalty func(slot int) time.Duration) []int {
	return r.Rank(config, slots, func(slot int) time.Duration {
		h := r.getHistory(config.Members[slot].ID)
		return computePenalty(slot) + time.Duration(h.backlog)*forwardCost + h.forwarding.computePenalty(r.env.Now())
	})
}
