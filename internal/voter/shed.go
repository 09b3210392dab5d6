package voter

import (
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A key is hot while its reads exceed one per hotReadInterval by more than hotReadBurst.
	hotReadInterval = 10 * time.Millisecond
	hotReadBurst    = 50
	// Reads of a hot key are shed while the upload queue holds more than minShedDelay. Above
	// maxHintDelay they get no reply either, because even those would fill the uplink.
	minShedDelay = 50 * time.Millisecond
	maxHintDelay = 150 * time.Millisecond
)

// readMeter holds leaky buckets of recent reads, each as the time at which it is empty. Keys with
// the same last byte share a bucket.
type readMeter [256]time.Duration

// countRead records a read of key, and reports whether key is hot.
func (m *readMeter) countRead(key keyspace.Key, now time.Duration) bool {
	emptyAt := &m[key[len(key)-1]]
	backlog := max(*emptyAt-now, 0) + hotReadInterval
	*emptyAt = now + min(backlog, 2*hotReadBurst*hotReadInterval)
	return backlog > hotReadBurst*hotReadInterval
}

// shedHotRead reports whether to leave a read of key unserved, and then points its sender to the
// aggregators. A member with a free uplink serves every read.
func (v *Voter) shedHotRead(request *rpc.Request, key keyspace.Key) bool {
	if !v.reads.countRead(key, v.env.Now()) {
		return false
	}
	delay := v.transport.GetQueueDelay()
	if delay > minShedDelay && delay <= maxHintDelay {
		request.Reply(&message.KeyHot{})
	}
	return delay > minShedDelay
}
