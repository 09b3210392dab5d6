package voter

import (
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A key is hot for hotDuration after its reads exceed hotReadRate.
	hotDuration = time.Second
	// Reads of a hot key are shed while the upload queue holds more than minShedDelay.
	minShedDelay = 50 * time.Millisecond
)

var (
	hotReadRate = ratelimit.Rate{Interval: 15 * time.Millisecond, Burst: 32}
	// hintRate limits the KeyHot replies to 26 kB/s. Other shed reads get no reply.
	hintRate = ratelimit.Rate{Interval: time.Second / 400, Burst: 100}
)

// readMeter finds hot keys without state per key.
type readMeter struct {
	// Keys with the same last byte share a bucket. hotUntil is when they are cold again.
	keys [256]struct {
		reads    ratelimit.Bucket
		hotUntil time.Duration
	}
	hints ratelimit.Bucket
}

// countRead records a read of key, and reports whether key is hot.
func (m *readMeter) countRead(key keyspace.Key, now time.Duration) bool {
	state := &m.keys[key[len(key)-1]]
	if !state.reads.Take(now, hotReadRate) {
		state.hotUntil = now + hotDuration
	}
	return now < state.hotUntil
}

// shedHotRead reports whether to leave read unserved, and then points its sender to the
// aggregators. A member with a free uplink serves every read, and so does one that a forwarder asks.
func (v *Voter) shedHotRead(request *rpc.Request, read *message.Read) bool {
	now := v.env.Now()
	if !v.reads.countRead(read.Key, now) || read.IsForwarded() || v.transport.GetQueueDelay() <= minShedDelay {
		return false
	}
	if v.reads.hints.Take(now, hintRate) {
		request.Reply(&message.KeyHot{})
	}
	return true
}
