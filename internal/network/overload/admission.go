package overload

import (
	"math"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
)

// Class is a kind of traffic with its own share of the upload.
type Class uint8

// The classes. A handler admits reads and writes, and the transport assigns the others.
const (
	// ClassRead is the work for other peers' reads and route searches. It is refused first.
	ClassRead Class = iota
	// ClassWrite is the work for other peers' writes.
	ClassWrite
	// ClassOwn is the local peer's lookups.
	ClassOwn
	// ClassMembership is failure detection, agreement and registration.
	ClassMembership
	// ClassHandoff is the state transfer of a handoff, and anti-entropy.
	ClassHandoff
	// ClassBulk is the copy of a range for a member, which cannot vote without it.
	ClassBulk
	// ClassDirectWrite replaces ClassWrite for the copies of a write in a group with a reachable quorum.
	ClassDirectWrite
	// ClassLearner is the copy of a range for a candidate, while its group has slack. It yields to all other work.
	ClassLearner
	// ClassExcessWrite replaces both classes of writes for a source that keeps asking despite refusals.
	ClassExcessWrite
	// ClassVote is the votes for the rounds of leaders and roots. Each serves many reads, and a group with a bare quorum
	// needs them all, so they do not wait behind the replies to single clients.
	ClassVote
	// ClassCount is the number of classes.
	ClassCount
)

// IsCopy reports whether c is the class of a copy of a range.
func (c Class) IsCopy() bool { return c == ClassBulk || c == ClassLearner }

// IsRead reports whether c is a class of other peers' reads.
func (c Class) IsRead() bool { return c == ClassRead || c == ClassVote }

// IsWrite reports whether c is a class of other peers' writes.
func (c Class) IsWrite() bool {
	return c == ClassWrite || c == ClassDirectWrite || c == ClassExcessWrite
}

// MaxLevel is the highest Work.Level.
const MaxLevel = 127

const (
	// maxReadDelay is the longest wait of an admitted read for the processor or the uplink.
	maxReadDelay = 400 * time.Millisecond
	// MaxQueueDelay is that limit for all other work.
	MaxQueueDelay = time.Second
)

// Work describes what a request would cost.
type Work struct {
	Class Class
	// Bytes is about the upload that the request causes, including the calls on its behalf.
	Bytes int
	// AnnouncedBytes is the upload of a request that this one prepares. The fair queue delays small work less, so
	// prepares would otherwise be admitted faster than what follows them.
	AnnouncedBytes int
	// MaxUplinkDelay, if positive, is a further limit of the wait for the uplink.
	MaxUplinkDelay time.Duration
	// IgnoresUplink marks work that is never refused for lack of upload, because a refusal would cost as much.
	IgnoresUplink bool
	// Level, up to MaxLevel, orders the work of one class: the highest level is refused first. An
	// operation that needs a quorum gives all members one random level. They then refuse the same
	// operations, and the others keep their quorums.
	Level uint8
}

// Source is a salted hash of the address of a requester. Its range is small, so spoofed addresses
// cost no memory.
type Source uint8

// AddressHash is the whole hash, of which Source is the first byte.
type AddressHash uint64

// GetSource returns the Source of h.
func (h AddressHash) GetSource() Source { return Source(h >> 56) }

// sourceBudget is the admitted work of one source that does not lower its delay limit.
var sourceBudget = ratelimit.ByteRate{PerSecond: 4 << 10, Burst: 128 << 10}

const (
	// minWorkBytes is about the size of a vote.
	minWorkBytes = 100
	// minFanoutBytes is above the size of a reply with one record.
	minFanoutBytes = 5000
	// refusalFactor multiplies the usage of a refused read.
	refusalFactor = 4
	// A flood from some hundred addresses shares few of refusalBucketCount buckets with other requesters.
	refusalBucketCount = 4096
)

// Gate is the admission rule. The zero Gate is ready for use.
type Gate struct {
	usage [math.MaxUint8 + 1]ratelimit.Bucket
	// refusals counts those of reads, and writeRefusals those of writes. Each is nil until the first one.
	refusals, writeRefusals *[refusalBucketCount]ratelimit.Bucket
}

// SelectClass returns the class of work for address. A new write is admitted only beside a short queue. The writes of a
// flood claim to have begun, and would keep that queue long, so they wait in a class of their own.
func (g *Gate) SelectClass(now time.Duration, address AddressHash, work Work) Class {
	if work.Class.IsWrite() && !work.IgnoresUplink && g.writeRefusals != nil &&
		g.writeRefusals[address%refusalBucketCount].GetBacklog(now) > sourceBudget.ComputeCost(sourceBudget.Burst) {
		return ClassExcessWrite
	}
	return work.Class
}

// Admit reports whether to do work that waits for delay, for the processor or the uplink. The limit
// falls with the level, and with the recent usage of address. Senders choose their levels, so a
// source that has used up its budget has a lower limit than any level. Work of such a source that
// fans out also yields to loadDelay, the load signal: it costs other peers more than the local one.
func (g *Gate) Admit(now time.Duration, address AddressHash, work Work, delay, loadDelay time.Duration) bool {
	limit := MaxQueueDelay
	if work.Class.IsRead() {
		limit = maxReadDelay
	}
	source := address.GetSource()
	usage, budget := g.usage[source].GetBacklog(now), sourceBudget.ComputeCost(sourceBudget.Burst)
	if usage > budget && work.Bytes > minFanoutBytes {
		delay = max(delay, loadDelay)
	}
	reduction := max(float64(min(work.Level, MaxLevel))/MaxLevel*2/3, float64(usage)/float64(budget))
	if work.Class.IsRead() && g.refusals != nil {
		reduction = max(reduction, float64(g.refusals[address%refusalBucketCount].GetBacklog(now))/float64(budget))
	}
	if delay > max(time.Duration(float64(limit)*(1-reduction)), 2*baselineDelay) {
		return false
	}
	// The debt outlasts a short pause of a flood.
	g.usage[source].Charge(now, min(sourceBudget.ComputeCost(max(work.Bytes, minWorkBytes)), 2*budget-usage))
	return true
}

// CountRefusal handles work that was refused for lack of upload. Many sources that each stay within their budgets
// can fill the uplink with reads, and only their repetitions tell them from new clients.
func (g *Gate) CountRefusal(now time.Duration, address AddressHash, work Work) {
	refusals := &g.refusals
	if work.Class.IsWrite() {
		refusals = &g.writeRefusals
	} else if !work.Class.IsRead() {
		return
	}
	if *refusals == nil {
		*refusals = new([refusalBucketCount]ratelimit.Bucket)
	}
	bucket, cost := &(*refusals)[address%refusalBucketCount], sourceBudget.ComputeCost(refusalFactor*min(work.Bytes, minFanoutBytes))
	bucket.Charge(now, min(cost, sourceBudget.ComputeCost(2*sourceBudget.Burst)-bucket.GetBacklog(now)))
}
