package tunnel

import (
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
)

const (
	// maxControlSize is above the size of a query or a vote.
	maxControlSize = 256
	// minBulkSize is below the size of a full fragment.
	minBulkSize = 1000
)

var (
	// circuitRate limits what a gateway forwards for one client in one direction.
	circuitRate = ratelimit.ByteRate{PerSecond: 64 << 10, Burst: 256 << 10}
	// interactiveRate is the part of that for which large datagrams keep normal priority.
	interactiveRate = ratelimit.ByteRate{PerSecond: 2 << 10, Burst: 24 << 10}
)

// meter limits one direction of a circuit. A gateway cannot read the datagrams, so it recognizes
// state transfer by size and volume, and lets it yield to lookups.
type meter struct{ total, interactive ratelimit.Bucket }

func (m *meter) admit(now time.Duration, byteCount int) (priority message.Priority, isAdmitted bool) {
	if !m.total.TakeBytes(now, byteCount+streamOverheadBytes, circuitRate) {
		return 0, false
	}
	if byteCount >= minBulkSize && !m.interactive.TakeBytes(now, byteCount, interactiveRate) {
		return message.PriorityBulk, true
	}
	if byteCount <= maxControlSize {
		return message.PriorityControl, true
	}
	return message.PriorityNormal, true
}
