package replica

import (
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// freeFill is the share of the hard cap up to which added bytes need no work.
	freeFill = 0.5
	// maxUpdateFill is the share of the hard cap at which existing keys stop growing too.
	maxUpdateFill = 2
	// minWorkBits is the first demand, for each recordCost of a write.
	minWorkBits = 10
	// maxDebtPressure limits the demand on a sender in debt to 22 bits for a usual record. That costs an attacker more than
	// the omitted copies would, and still lets a client write through a forwarder that is in debt.
	maxDebtPressure = 0.8
	// recordCost is the number of bytes that a record counts for, besides its value.
	recordCost = 1024
	// promiseCost is the number of bytes that a promise counts for in the rate.
	promiseCost = 256
	// ownerShare is the part of the free rate and burst of a range that one owner may use.
	ownerShare = 0.5
	// maxRateAccounts limits the ranges and owners whose recent volume a member remembers.
	maxRateAccounts = 256
)

// Limits are the write quotas of one range.
type Limits struct {
	// MaxRecordCount and MaxByteCount are the hard caps on live records, at which new keys are refused.
	MaxRecordCount, MaxByteCount uint64
	// MaxHeaderCount is the cap on tombstones, expired headers, promises and fences, at which new names are refused for good.
	// It bounds the memory of a member and the size of a copy. Blobs and inboxes free their space, and get twice as much.
	MaxHeaderCount uint64
	// KeyRate limits the new keys of a range that exceeds those caps with its tombstones and expired headers.
	KeyRate ratelimit.Rate
	// FreeRate, in bytes per second, and FreeBurst, in bytes, are accepted without proof of
	// work. A record counts as its value plus 1 KiB. Both are positive.
	FreeRate, FreeBurst float64
}

// DefaultLimits returns limits of about 20 times the size and write rate of a production range.
// The burst admits a whole production range twice over.
func DefaultLimits() Limits {
	return Limits{
		MaxRecordCount: 256 << 10, MaxByteCount: 256 << 20, MaxHeaderCount: 1 << 20, FreeRate: 20 << 10, FreeBurst: 64 << 20,
		KeyRate: ratelimit.Rate{Interval: 10 * time.Second, Burst: 2048},
	}
}

// ComputeFill returns the usage of a range as a share of the nearer hard cap.
func (l Limits) ComputeFill(recordCount, byteCount uint64) float64 {
	return max(float64(recordCount)/float64(l.MaxRecordCount), float64(byteCount)/float64(l.MaxByteCount))
}

// rateAccount names the volume of one owner in a range, that of the whole range, or its new keys.
type rateAccount struct {
	prefix       keyspace.Prefix
	owner        identity.ID
	isWholeRange bool
	countsKeys   bool
}

// quota holds a token bucket for each account that was charged recently.
type quota struct {
	limits  Limits
	buckets *lru.Cache[rateAccount, ratelimit.Bucket]
}

// computeFill returns the share of its cap that prefix has used. Up to their own cap, headers count
// only as far as the range has used its burst of new keys: they only slow it down. A write of
// newKeyCount keys needs room for all of them in the burst, or its debt would refuse the keys of others.
// A name counts once, because only its first entry costs work.
func (q *quota) computeFill(now time.Duration, s *store.Store, prefix keyspace.Prefix, newKeyCount int) float64 {
	bucket, rate := q.getBucket(rateAccount{prefix: prefix, countsKeys: true}), q.limits.KeyRate
	burstShare := (float64(bucket.GetBacklog(now))/float64(rate.Interval) + float64(max(newKeyCount-1, 0))) / float64(rate.Burst)
	nameFill := q.limits.ComputeFill(s.GetNameUsage(prefix))
	return max(q.limits.ComputeFill(s.GetLiveUsage(prefix)), min(nameFill, burstShare))
}

// chargeKeys accounts for the keys that a write has added to prefix. Below the cap no key is refused, so
// they use up at most the burst. A larger backlog would be due at the cap, as a refusal of all new keys.
func (q *quota) chargeKeys(now time.Duration, s *store.Store, prefix keyspace.Prefix, keyCount int) {
	account, rate := rateAccount{prefix: prefix, countsKeys: true}, q.limits.KeyRate
	fill := q.limits.ComputeFill(s.GetNameUsage(prefix))
	maxKeyCount, bucket := rate.Burst, q.getBucket(account)
	if fill >= 1 {
		// computeFill admits no more than that, except in the write that reaches the cap.
		maxKeyCount++
	}
	delay := min(time.Duration(keyCount)*rate.Interval, time.Duration(maxKeyCount)*rate.Interval-bucket.GetBacklog(now))
	if fill > freeFill && delay > 0 {
		q.addDelay(now, account, delay)
	}
}

// exceedsHeaderCap reports whether planned adds a key to prefix that MaxHeaderCount forbids.
func (q *quota) exceedsHeaderCap(s *store.Store, prefix keyspace.Prefix, planned change) bool {
	entryCount, _ := s.Usage(prefix)
	liveCount, _ := s.GetLiveUsage(prefix)
	limit := q.limits.MaxHeaderCount
	if !slices.ContainsFunc(planned.records, func(r *record.Record) bool { return r.Kind != record.KindBlob && !r.IsInInbox() }) {
		limit *= 2
	}
	return planned.newKeyCount > 0 && entryCount-liveCount >= limit
}

// isRefusedAt reports whether a range at fill has no space for c.
func (c change) isRefusedAt(fill float64) bool {
	return c.newKeyCount > 0 && fill >= 1 || c.growth > 0 && fill >= maxUpdateFill
}

// computeWorkBits returns the proof of work that planned needs: for the bytes that it adds to a range
// above freeFill, or for all its bytes if the range or one of its owners has used up the free burst.
func (q *quota) computeWorkBits(now time.Duration, prefix keyspace.Prefix, fill float64, planned change) uint8 {
	burstCount, cost := q.countUsedBursts(now, rateAccount{prefix: prefix, isWholeRange: true}), 0
	for _, r := range planned.records {
		burstCount = max(burstCount, q.countUsedBursts(now, rateAccount{prefix: prefix, owner: r.Owner}))
		cost += computeCost(r)
	}
	return max(convertToWorkBits(burstCount-1, cost), convertToWorkBits((min(fill, 1)-freeFill)/(1-freeFill), planned.growth))
}

// computeDebtWorkBits returns the proof of work that planned needs from a sender with the given writedebt pressure.
func computeDebtWorkBits(pressure float64, planned change) uint8 {
	cost := 0
	for _, r := range planned.records {
		cost += computeCost(r)
	}
	return convertToWorkBits(pressure*maxDebtPressure, cost)
}

// convertToWorkBits returns the demand for byteCount bytes. For recordCost bytes, it rises from
// minWorkBits to message.MaxWorkBits as pressure goes from 0 to 1.
func convertToWorkBits(pressure float64, byteCount int) uint8 {
	if pressure <= 0 || byteCount == 0 {
		return 0
	}
	bits := minWorkBits + pressure*(message.MaxWorkBits-minWorkBits) + math.Log2(float64(byteCount)/recordCost)
	return uint8(min(bits, message.MaxWorkBits))
}

func computeCost(r *record.Record) int {
	if r.Role != record.RoleRecord {
		return promiseCost
	}
	return len(r.Value) + recordCost
}

// charge accounts for stored records. What an owner writes beyond its share does not count against
// the range, so it raises no other owner's work.
func (q *quota) charge(now time.Duration, prefix keyspace.Prefix, records []*record.Record) {
	for _, r := range records {
		owner, cost := rateAccount{prefix: prefix, owner: r.Owner}, float64(computeCost(r))
		if q.countUsedBursts(now, owner) <= 1 {
			q.addBacklog(now, rateAccount{prefix: prefix, isWholeRange: true}, cost)
		}
		q.addBacklog(now, owner, cost/ownerShare)
	}
}

func (q *quota) getBucket(account rateAccount) ratelimit.Bucket {
	if q.buckets == nil {
		q.buckets = lru.New[rateAccount, ratelimit.Bucket](maxRateAccounts)
	}
	bucket, _ := q.buckets.Get(account)
	return bucket
}

func (q *quota) countUsedBursts(now time.Duration, account rateAccount) float64 {
	bucket := q.getBucket(account)
	return bucket.GetBacklog(now).Seconds() * q.limits.FreeRate / q.limits.FreeBurst
}

func (q *quota) addBacklog(now time.Duration, account rateAccount, byteCount float64) {
	q.addDelay(now, account, time.Duration(byteCount/q.limits.FreeRate*float64(time.Second)))
}

func (q *quota) addDelay(now time.Duration, account rateAccount, delay time.Duration) {
	bucket := q.getBucket(account)
	bucket.Charge(now, delay)
	q.buckets.Add(account, bucket)
}
