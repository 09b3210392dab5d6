package overload

import "time"

// Class is a kind of traffic with its own share of the upload.
type Class uint8

// The classes. A handler admits ClassRead or ClassWrite, and the transport assigns the others.
const (
	// ClassRead is the work for other peers' reads and route searches. It is refused first.
	ClassRead Class = iota
	// ClassWrite is the work for other peers' writes.
	ClassWrite
	// ClassOwn is the local peer's lookups.
	ClassOwn
	// ClassMembership is failure detection, agreement and registration.
	ClassMembership
	// ClassHandoff is the state transfer for which writes wait.
	ClassHandoff
	// ClassBulk is the copy of a range.
	ClassBulk
)

// MaxLevel is the highest Work.Level.
const MaxLevel = 127

const (
	// maxReadDelay is the longest wait of an admitted read for the processor or the uplink.
	maxReadDelay = 400 * time.Millisecond
	// MaxQueueDelay is that limit for all other work. It bounds every queue.
	MaxQueueDelay = time.Second
)

// Work describes what a request would cost.
type Work struct {
	Class Class
	// Bytes is about the upload that the request causes, including the calls on its behalf.
	Bytes int
	// Level, up to MaxLevel, orders the work of one class: the highest level is refused first. An
	// operation that needs a quorum gives all members one random level. They then refuse the same
	// operations, and the others keep their quorums.
	Level uint8
}

// GetDelayLimit returns the wait for the processor or the uplink above which w is refused. A source
// that exceeds its budget has a lower limit than any level, so it cannot displace other sources.
func (w Work) GetDelayLimit(isWithinBudget bool) time.Duration {
	limit := MaxQueueDelay
	if w.Class == ClassRead {
		limit = maxReadDelay
	}
	if !isWithinBudget {
		return limit / 4
	}
	return limit - limit*2/3*time.Duration(min(w.Level, MaxLevel))/MaxLevel
}
