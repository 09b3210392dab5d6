package replica

import (
	"time"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// Reads of a hot key are shed while the upload queue holds more than minShedDelay.
	minShedDelay = 50 * time.Millisecond
	// The upload for one vote and one signed vote, in bytes.
	voteSize, signedVoteSize = 100, 190
	// A direct read of a hot key is shed while hotUploadRate has a backlog of maxVoteBacklog. Signed votes
	// raise that up to maxSignBacklog.
	maxVoteBacklog, maxSignBacklog = 100 * time.Millisecond, 300 * time.Millisecond
	// Below this average of reads a second, a key that exceeds crowdRate is at the onset of a crowd of unknown size.
	minSustainedReadRate = 150
)

var (
	// hotReadRate is the rate from which a key is hot, whoever reads it.
	hotReadRate = ratelimit.Rate{Interval: 10 * time.Millisecond, Burst: 16}
	// hotUploadRate is the upload that a member spends on all hot keys. Ordinary reads get what
	// signed votes leave.
	hotUploadRate = ratelimit.ByteRate{PerSecond: 60_000}
	// hintRate limits the KeyHot replies to about 45 kB/s. Other shed reads get no reply.
	hintRate = ratelimit.Rate{Interval: time.Second / 400, Burst: 100}
	// crowdRate replaces tierRates for shared reads. Its burst covers those that arrive while the process waits for a busy processor.
	crowdRate = ratelimit.Rate{Interval: time.Second / 200, Burst: 64}
	// fullInnerTierRate is the rate from which a sustained crowd gets the last tier, where a reader asks one leaf at a time.
	fullInnerTierRate = ratelimit.Rate{Interval: time.Second / 400, Burst: 64}
	// tierRates holds the shed reads above which hints name each tier, because the one before it is
	// full. The short burst of the last tier keeps the onset of a crowd away from the others.
	tierRates = [...]ratelimit.Rate{
		message.TierInnerLeaf: {Interval: time.Second / 35, Burst: 48},
		message.TierLeaf:      {Interval: time.Second / 400, Burst: 16},
	}
)

// readMeter finds hot keys, and the popular ones among those of shared reads.
type readMeter struct {
	// Keys with the same last byte count together.
	keys                 [256]ratelimit.RateDetector
	sharedKeys           *lru.Cache[keyspace.Key, popularity]
	upload, hints        ratelimit.Bucket
	tiers                [len(tierRates)]ratelimit.RateDetector
	crowd, fullInnerTier ratelimit.RateDetector
	// buildHint is nil until ServeHotKeys has run.
	buildHint HintFunc
}

// HintFunc returns a reply that names up to count aggregators of key in tier, for readRate reads a second at the local entry.
type HintFunc func(key keyspace.Key, tier message.Tier, count int, readRate float64) *message.KeyHot

// countRead records a read of key, and reports whether key is hot.
func (m *readMeter) countRead(key keyspace.Key, now time.Duration) bool {
	return m.keys[key[len(key)-1]].CountEvent(now, hotReadRate)
}

// chargeUpload charges byteCount to hotUploadRate and reports true, unless the backlog exceeds maxBacklog.
func (m *readMeter) chargeUpload(byteCount int, maxBacklog, now time.Duration) bool {
	if m.upload.GetBacklog(now) > maxBacklog {
		return false
	}
	m.upload.Charge(now, hotUploadRate.ComputeCost(byteCount))
	return true
}

// chooseTier records a shed read, and returns the first tier that can serve their rate.
func (m *readMeter) chooseTier(now time.Duration) (chosen message.Tier) {
	for tier := message.TierInnerLeaf; tier <= message.TierLeaf; tier++ {
		if m.tiers[tier].CountEvent(now, tierRates[tier]) {
			chosen = tier
		}
	}
	return chosen
}

// shedHotRead reports whether to leave a direct read unserved, and then points its sender to the
// aggregators. A member serves the reads that cost no upload.
func (v *Replica) shedHotRead(request *rpc.Request, read *message.Read) bool {
	m, now := &v.reads, v.env.Now()
	if read.Deadline != 0 || !m.countRead(read.Key, now) || request.IsLocal || m.buildHint == nil {
		return false
	}
	if v.transport.GetQueueDelay() <= minShedDelay && (read.IsFallback || m.chargeUpload(voteSize, maxVoteBacklog, now)) {
		return false
	}
	tier, count := m.chooseTier(now), 1
	if tier == message.TierLeaf {
		// A crowd needs short hints. A reader that sends direct reads has routes, and finds a leaf itself.
		count = 0
	}
	if m.hints.Take(now, hintRate) {
		request.Reply(m.buildHint(read.Key, tier, count, 0))
	}
	return true
}

// ShedSharedRead reports whether to leave m unserved, and then points its sender to the aggregators. Those answer
// neither several keys nor questions about the clock.
func (v *Replica) ShedSharedRead(request *rpc.Request, m *message.SharedRead) bool {
	meter, key, now := &v.reads, m.Keys[0], v.env.Now()
	if len(m.Keys) > 1 || m.Deadline != 0 || meter.buildHint == nil {
		return false
	}
	isHot := meter.countRead(key, now)
	if m.IsFallback && (!isHot || v.transport.GetQueueDelay() <= minShedDelay) {
		return false
	}
	usage, _ := meter.sharedKeys.Get(key)
	usage.countRead(request.From, now)
	meter.sharedKeys.Add(key, usage)
	if !isHot && !usage.isPopular(now) {
		return false
	}
	// Each root that is in use costs the members signed votes, so these readers share them through leaves.
	tier, count := message.TierInnerLeaf, message.MaxSuggestions
	exceedsInnerTier := meter.fullInnerTier.CountEvent(now, fullInnerTierRate)
	if meter.crowd.CountEvent(now, crowdRate) {
		// A short hint spares the uplink, and the reader's other entries name further leaves.
		count = 1
		if exceedsInnerTier || usage.readRate < minSustainedReadRate {
			tier = message.TierLeaf
		}
	}
	if meter.hints.Take(now, hintRate) {
		request.Reply(meter.buildHint(key, tier, count, usage.readRate))
	}
	return true
}

// countSignRequest records that a root aggregator has asked for a vote on key.
func (m *readMeter) countSignRequest(key keyspace.Key, now time.Duration) {
	m.countRead(key, now)
	m.chargeUpload(signedVoteSize, maxSignBacklog, now)
	if usage, found := m.sharedKeys.Get(key); found {
		usage.signRequests.CountEvent(now, aggregatedSignRate)
		m.sharedKeys.Add(key, usage)
	}
}
