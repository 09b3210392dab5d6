package env

import "time"

// PauseDetector measures the time between two runs of a periodic task, which is long if the process was paused.
type PauseDetector struct {
	markedAt         time.Duration
	markedAtWallTime time.Time
}

// Mark records that the process runs.
func (d *PauseDetector) Mark(e Env) { d.markedAt, d.markedAtWallTime = e.Now(), e.WallTime().Round(0) }

// MeasureGap returns the time since Mark, or zero before the first. It uses both clocks, because the monotonic one may stop in a suspend.
func (d *PauseDetector) MeasureGap(e Env) time.Duration {
	if d.markedAtWallTime.IsZero() {
		return 0
	}
	return max(e.Now()-d.markedAt, e.WallTime().Round(0).Sub(d.markedAtWallTime))
}
