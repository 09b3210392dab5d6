package env

import "time"

// Rate is the time in which a Bucket gains one token, and its capacity.
type Rate struct {
	Interval time.Duration
	Burst    int
}

// Bucket is a rate limiter in one word: the time at which it is full again.
type Bucket time.Duration

// Take consumes one token if there is one.
func (b *Bucket) Take(now time.Duration, r Rate) bool {
	fullAt := max(time.Duration(*b), now) + r.Interval
	if fullAt-now > r.Interval*time.Duration(r.Burst) {
		return false
	}
	*b = Bucket(fullAt)
	return true
}
