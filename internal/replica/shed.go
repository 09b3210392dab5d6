package replica

import (
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/rpc"
)

const (
	// Reads of a hot key are shed while the upload queue holds more than minShedDelay.
	minShedDelay = 50 * time.Millisecond
	// The upload for one vote, one signed vote, and each member that a forwarder asks, in bytes.
	voteSize, signedVoteSize, forwardedQuerySize = 100, 190, 170
	// delegatedWeight is the number of direct reads that one read to forward counts as in tierRates.
	delegatedWeight = 3
	// A direct read of a hot key is shed while hotUploadRate has a backlog of maxVoteBacklog. A read
	// to forward may follow one that was served, and has maxForwardBacklog.
	maxVoteBacklog, maxForwardBacklog = 100 * time.Millisecond, 300 * time.Millisecond
)

var (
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

// estimateUpload returns the bytes that read makes a member send, without the value.
func estimateUpload(read *message.Read) int {
	memberCount := read.Forward.Count()
	if read.VoteCount > 0 {
		memberCount = min(memberCount, int(read.VoteCount)+spareCount)
	}
	return voteSize + memberCount*forwardedQuerySize
}

// admitRead charges a read of a hot key to hotUploadRate, unless that is used up.
func (m *readMeter) admitRead(read *message.Read, now time.Duration) bool {
	if read.Forward != 0 {
		return m.chargeUpload(estimateUpload(read), maxForwardBacklog, now)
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

// shedHotRead reports whether to leave read unserved, and then points its sender to the
// aggregators. A member serves every read that a forwarder passes on, those that cost no upload, and
// questions about its clock, which no aggregator answers.
func (v *Replica) shedHotRead(request *rpc.Request, read *message.Read) bool {
	m, now := &v.reads, v.env.Now()
	isLocal := request.IsLocal && read.Forward == 0
	if read.Deadline != 0 || !m.countRead(read.Key, now) || read.IsForwarded() || isLocal || m.buildHint == nil {
		return false
	}
	if v.transport.GetQueueDelay() <= minShedDelay && (read.IsFallback || m.admitRead(read, now)) {
		return false
	}
	weight, count := 1, 1
	if read.VoteCount > 0 {
		weight, count = delegatedWeight, message.MaxSuggestions
	}
	tier := m.chooseTier(weight, now)
	if tier == message.TierLeaf {
		// A crowd needs short hints. A reader that sends direct reads has routes, and finds a leaf itself.
		count = min(int(read.VoteCount), 1)
	}
	if m.hints.Take(now, hintRate) {
		request.Reply(m.buildHint(read.Key, tier, count))
	}
	return true
}

// CountRead records a read of key that another member forwards.
func (v *Replica) CountRead(key keyspace.Key) { v.reads.countRead(key, v.env.Now()) }

// ShedSharedRead reports whether to leave a message.SharedRead of key unserved, and then points its sender to the aggregators.
func (v *Replica) ShedSharedRead(request *rpc.Request, key keyspace.Key, isFallback bool) bool {
	header := message.QueryHeader{Forward: message.AllOtherSlots, VoteCount: 43}
	return v.shedHotRead(request, &message.Read{QueryHeader: header, Key: key, IsFallback: isFallback})
}
