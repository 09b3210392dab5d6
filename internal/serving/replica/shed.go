package replica

import (
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// Reads of a hot key are shed while the upload queue holds more than minShedDelay.
	minShedDelay = 50 * time.Millisecond
	// The upload for one vote, one signed vote, and one pooled read at an entry, in bytes.
	voteSize, signedVoteSize, sharedReadSize = 100, 190, 1000
	// delegatedWeight is the number of direct reads that one shared read counts as in tierRates.
	delegatedWeight = 3
	// congestedCost divides the reads of one key that a group serves while its rounds wait for congested links.
	congestedCost = 8
	// A direct read of a hot key is shed while hotUploadRate has a backlog of maxVoteBacklog. A shared
	// read may follow one that was served, and has maxForwardBacklog.
	maxVoteBacklog, maxForwardBacklog = 100 * time.Millisecond, 300 * time.Millisecond
)

var (
	// hotReadRate is the rate of one key at one entry up to which rounds are as fast as aggregators, for half the datagrams.
	hotReadRate = ratelimit.Rate{Interval: 10 * time.Millisecond, Burst: 16}
	// hotUploadRate is the upload that a member spends on all hot keys. Ordinary reads get what
	// signed votes leave.
	hotUploadRate = ratelimit.ByteRate{PerSecond: 60_000}
	// hintRate limits the KeyHot replies to about 45 kB/s. Other shed reads get no reply.
	hintRate = ratelimit.Rate{Interval: time.Second / 400, Burst: 100}
	// tierRates holds the shed reads above which hints name each tier, because the one before it is
	// full. The short burst of the last tier keeps the onset of a crowd away from the others.
	tierRates = [...]ratelimit.Rate{
		message.TierInnerLeaf: {Interval: time.Second / 35, Burst: 48},
		message.TierLeaf:      {Interval: time.Second / 400, Burst: 16},
	}
)

// readMeter finds hot keys without state per key.
type readMeter struct {
	// Keys with the same last byte count together.
	keys          [256]ratelimit.RateDetector
	upload, hints ratelimit.Bucket
	tiers         [len(tierRates)]ratelimit.RateDetector
	// buildHint is nil until ServeHotKeys has run.
	buildHint HintFunc
}

// HintFunc returns a reply that names up to count aggregators of key in tier.
type HintFunc func(key keyspace.Key, tier message.Tier, count int) *message.KeyHot

// countRead records a read of key, and reports whether key is hot.
func (m *readMeter) countRead(key keyspace.Key, now time.Duration) bool {
	return m.keys[key[len(key)-1]].CountEvent(now, hotReadRate)
}

// admitRead charges a read of a hot key to hotUploadRate, unless that is used up.
func (m *readMeter) admitRead(isShared bool, cost int, now time.Duration) bool {
	if isShared {
		return m.chargeUpload(cost*sharedReadSize, maxForwardBacklog, now)
	}
	return m.chargeUpload(voteSize, maxVoteBacklog, now)
}

// chargeUpload charges byteCount to hotUploadRate and reports true, unless the backlog exceeds maxBacklog.
func (m *readMeter) chargeUpload(byteCount int, maxBacklog, now time.Duration) bool {
	if m.upload.GetBacklog(now) > maxBacklog {
		return false
	}
	m.upload.Charge(now, hotUploadRate.ComputeCost(byteCount))
	return true
}

// chooseTier records weight shed reads, and returns the first tier that can serve their rate.
func (m *readMeter) chooseTier(weight int, now time.Duration) (chosen message.Tier) {
	for range weight {
		for tier := message.TierInnerLeaf; tier <= message.TierLeaf; tier++ {
			if m.tiers[tier].CountEvent(now, tierRates[tier]) {
				chosen = tier
			}
		}
	}
	return chosen
}

// shedHotRead reports whether to leave a read of key unserved, and then points its sender to the
// aggregators. A member serves the reads that cost no upload. The read counts cost times.
func (v *Replica) shedHotRead(request *rpc.Request, key keyspace.Key, isFallback, isShared bool, cost int) bool {
	m, now := &v.reads, v.env.Now()
	for range cost - 1 {
		m.countRead(key, now)
	}
	if !m.countRead(key, now) || request.IsLocal && !isShared || m.buildHint == nil {
		return false
	}
	if v.transport.GetQueueDelay() <= minShedDelay && (isFallback || m.admitRead(isShared, cost, now)) {
		return false
	}
	weight, count := 1, 1
	if isShared {
		weight, count = delegatedWeight, message.MaxSuggestions
	}
	tier := m.chooseTier(weight, now)
	if tier == message.TierLeaf {
		// A crowd needs short hints. A reader that sends direct reads has routes, and finds a leaf itself.
		count = min(count-1, 1)
	}
	if m.hints.Take(now, hintRate) {
		request.Reply(m.buildHint(key, tier, count))
	}
	return true
}

// ShedSharedRead reports whether to leave m unserved, and then points its sender to the aggregators. Those answer
// neither several keys nor questions about the clock. isCongested says that the rounds of the group wait for congested links.
func (v *Replica) ShedSharedRead(request *rpc.Request, m *message.SharedRead, isCongested bool) bool {
	cost := 1
	if isCongested {
		cost = congestedCost
	}
	return len(m.Keys) == 1 && m.Deadline == 0 && v.shedHotRead(request, m.Keys[0], m.IsFallback, true, cost)
}
