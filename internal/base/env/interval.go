package env

import "time"

// TryStartInterval reports whether interval has passed since *startedAt, and if so sets *startedAt to now.
func TryStartInterval(e Env, startedAt *time.Duration, interval time.Duration) bool {
	if IsRecent(*startedAt, e.Now(), interval) {
		return false
	}
	*startedAt = e.Now()
	return true
}
