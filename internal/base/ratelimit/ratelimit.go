// Package ratelimit holds the token bucket and the backoff of the protocol state machines. Times
// are on the clock of env.Env.Now.
package ratelimit

import "time"

// maxDoublings limits the exponent of a backoff, so that it cannot overflow.
const maxDoublings = 8

// Rate is the time in which a Bucket gains one token, and its capacity.
type Rate struct {
	Interval time.Duration
	Burst    int
}

// ByteRate is the sustained rate and the capacity of a Bucket, in bytes.
type ByteRate struct{ PerSecond, Burst int }

// ComputeCost returns the time in which a Bucket gains byteCount bytes.
func (r ByteRate) ComputeCost(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(r.PerSecond)
}

// Bucket is a token bucket in one word: the time at which it is full again. The zero Bucket is full.
type Bucket time.Duration

// Take consumes one token if there is one.
func (b *Bucket) Take(now time.Duration, r Rate) bool {
	return b.chargeWithin(now, r.Interval, r.Interval*time.Duration(r.Burst))
}

// TakeBytes consumes byteCount tokens if there are that many.
func (b *Bucket) TakeBytes(now time.Duration, byteCount int, r ByteRate) bool {
	return b.chargeWithin(now, r.ComputeCost(byteCount), r.ComputeCost(r.Burst))
}

func (b *Bucket) chargeWithin(now, cost, maxBacklog time.Duration) bool {
	if b.GetBacklog(now)+cost > maxBacklog {
		return false
	}
	b.Charge(now, cost)
	return true
}

// Charge adds cost to the backlog, without a limit. A negative cost returns tokens.
func (b *Bucket) Charge(now, cost time.Duration) { *b = Bucket(now + b.GetBacklog(now) + cost) }

// GetBacklog returns the time until b is full, or zero if it is.
func (b *Bucket) GetBacklog(now time.Duration) time.Duration { return max(time.Duration(*b)-now, 0) }

// ComputeBackoff returns firstDelay doubled failureCount times, or 8 times if that is fewer, up to maxDelay.
func ComputeBackoff(firstDelay, maxDelay time.Duration, failureCount int) time.Duration {
	return min(firstDelay<<min(failureCount, maxDoublings), maxDelay)
}
