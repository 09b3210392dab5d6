package tunnel

import (
	"time"

	"pollen.example/pollen/internal/message"
)

const (
	// maxControlSize is above the size of a query or a vote.
	maxControlSize = 256
	// minBulkSize is below the size of a full fragment.
	minBulkSize = 1000
)

// byteRate is the sustained rate and the burst of a byteBucket, in bytes.
type byteRate struct{ perSecond, burst int }

func (r byteRate) getDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(r.perSecond)
}

var (
	// circuitRate limits what a gateway forwards for one client in one direction.
	circuitRate = byteRate{64 << 10, 256 << 10}
	// interactiveRate is the part of that for which large datagrams keep normal priority.
	interactiveRate = byteRate{2 << 10, 24 << 10}
)

// meter limits one direction of a circuit. A gateway cannot read the datagrams, so it recognizes
// state transfer by size and volume, and lets it yield to lookups.
type meter struct{ total, interactive byteBucket }

func (m *meter) admit(now time.Duration, byteCount int) (priority message.Priority, isAdmitted bool) {
	if !m.total.take(now, byteCount+streamOverheadBytes, circuitRate) {
		return 0, false
	}
	if byteCount >= minBulkSize && !m.interactive.take(now, byteCount, interactiveRate) {
		return message.PriorityBulk, true
	}
	if byteCount <= maxControlSize {
		return message.PriorityControl, true
	}
	return message.PriorityNormal, true
}

// byteBucket is a token bucket in one word: the time at which it is full again.
type byteBucket time.Duration

// take consumes byteCount tokens, if the bucket holds them.
func (b *byteBucket) take(now time.Duration, byteCount int, rate byteRate) bool {
	fullAt := max(time.Duration(*b), now) + rate.getDuration(byteCount)
	if fullAt-now > rate.getDuration(rate.burst) {
		return false
	}
	*b = byteBucket(fullAt)
	return true
}
