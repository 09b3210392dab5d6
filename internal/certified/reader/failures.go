package reader

import (
	"time"

	"pollen.example/pollen/internal/env"
)

const (
	// Reads avoid a group without a certificate for half of the time that this has lasted, within these limits.
	// A lapse may be due to an overload, to which each failed attempt adds.
	minAvoidance = time.Second
	maxAvoidance = 16 * time.Second
	// failureMemory separates two lapses.
	failureMemory = 2 * maxAvoidance
)

// failures are those of the reads in one group since its last answer. The times are zero without any.
type failures struct {
	// firstFailedAt and failedAt are when no server had a certificate, and busyAt is when all were overloaded.
	firstFailedAt, failedAt, busyAt time.Duration
}

func (f *failures) addFailure(now time.Duration) {
	if !env.IsRecent(f.failedAt, now, failureMemory) {
		f.firstFailedAt = now
	}
	f.failedAt = now
}

func (f *failures) isAvoided(now time.Duration) bool {
	return env.IsRecent(f.failedAt, now, min(max((f.failedAt-f.firstFailedAt)/2, minAvoidance), maxAvoidance))
}

func (f *failures) hasFailedRecently(now time.Duration) bool {
	return env.IsRecent(max(f.failedAt, f.busyAt), now, failureMemory)
}
