package voter

import (
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A key is hot for hotDuration after its reads exceed one per hotReadInterval by hotReadBurst.
	hotReadInterval = 15 * time.Millisecond
	hotReadBurst    = 32
	hotDuration     = time.Second
	// Reads of a hot key are shed while the upload queue holds more than minShedDelay.
	minShedDelay = 50 * time.Millisecond
	// Shed reads get one KeyHot reply per hintInterval, with a burst of hintBurst: 26 kB/s.
	hintInterval = 2500 * time.Microsecond
	hintBurst    = 100
)

// leakyBucket is a rate limiter in one word: the time at which it is empty.
type leakyBucket time.Duration

// add counts one event that drains in interval, unless the bucket holds burst events. It reports
// whether there was room.
func (b *leakyBucket) add(now, interval time.Duration, burst int) bool {
	emptyAt := max(time.Duration(*b), now) + interval
	if emptyAt-now > interval*time.Duration(burst) {
		return false
	}
	*b = leakyBucket(emptyAt)
	return true
}

// readMeter finds hot keys without state per key.
type readMeter struct {
	// Keys with the same last byte share a bucket. hotUntil is when they are cold again.
	keys [256]struct {
		reads    leakyBucket
		hotUntil time.Duration
	}
	hints leakyBucket
}

// countRead records a read of key, and reports whether key is hot.
func (m *readMeter) countRead(key keyspace.Key, now time.Duration) bool {
	state := &m.keys[key[len(key)-1]]
	if !state.reads.add(now, hotReadInterval, hotReadBurst) {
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
	if v.reads.hints.add(now, hintInterval, hintBurst) {
		request.Reply(&message.KeyHot{})
	}
	return true
}
