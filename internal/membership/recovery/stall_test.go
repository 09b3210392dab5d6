package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
)

const (
	startedAt = time.Hour
	never     = 40 * time.Minute
)

func newTestDetector() *StallDetector {
	config := &ring.Config{Members: make([]ring.Member, ring.MaxGroupSize)}
	for slot := range config.Members {
		config.Members[slot].ID[0] = byte(slot)
	}
	return NewStallDetector(config, 0, timing.NewIntervals(ring.DefaultTiming().Heartbeat))
}

// measureTimeout returns the last whole second of wait without a stall. reporters claim progress for progressDuration.
func measureTimeout(wait Wait, vacantCount int, reporters ring.Slots, progressDuration time.Duration) time.Duration {
	d := newTestDetector()
	wait.Unready, wait.HandoffStartedAt = []*ring.Config{d.config}, startedAt
	wait.ExtendTimeout = func(timeout time.Duration) time.Duration { return timeout }
	for elapsed := time.Duration(0); elapsed <= never; elapsed += time.Second {
		for slot := range reporters.All() {
			d.RecordProgress(d.config.Members[slot].ID, startedAt+min(elapsed, progressDuration))
		}
		d.Observe(startedAt+elapsed, vacantCount, vacantCount)
		if d.IsStalled(startedAt+elapsed, wait) {
			return elapsed - time.Second
		}
	}
	return never
}

func TestTimeoutOfEachPhase(t *testing.T) {
	const second = time.Second
	const own, eleven, twelve ring.Slots = 1, 0xffe, 0x1ffe
	handoff := Wait{Phase: PhaseHandoff}
	for name, test := range map[string]struct {
		wait                       Wait
		vacantCount                int
		reporters                  ring.Slots
		isConfirmed, isIdle        bool
		progressDuration, expected time.Duration
	}{
		"idle":                       {isIdle: true, vacantCount: 21, isConfirmed: true, expected: never},
		"idle without a quorum":      {isIdle: true, vacantCount: 22, expected: 5 * second},
		"confirmed loss of a quorum": {isIdle: true, vacantCount: 22, isConfirmed: true, expected: -second},
		"agreement":                  {expected: 40 * second},
		"agreement on slow disks":    {wait: Wait{SyncDelay: 5 * second}, expected: 80 * second},
		"depleted agreement":         {vacantCount: 21, expected: 10 * second},
		"half depleted agreement":    {vacantCount: 11, expected: 38 * second},
		"depleted handoff":           {wait: handoff, vacantCount: 21, expected: 40 * second},
		"that without sources":       {wait: Wait{Phase: PhaseHandoff, LacksSources: true}, vacantCount: 21, expected: 5 * second},
		"that with 16 vacancies":     {wait: Wait{Phase: PhaseHandoff, LacksSources: true}, vacantCount: 16, expected: 21 * second},
		"own takeover advances":      {wait: handoff, reporters: own, progressDuration: 100 * second, expected: 139 * second},
		"twelve others advance":      {wait: handoff, reporters: twelve, progressDuration: 100 * second, expected: 139 * second},
		"colluders claim progress":   {wait: handoff, reporters: eleven, progressDuration: never, expected: 40 * second},
		"endless progress":           {wait: handoff, reporters: twelve, progressDuration: never, expected: 30*time.Minute + 20*second},
		"merge without a quorum":     {wait: Wait{Phase: PhaseMerge}, vacantCount: 22, isConfirmed: true, expected: 50 * second},
		"promises without a quorum":  {wait: Wait{Phase: PhasePromises}, vacantCount: 22, isConfirmed: true, expected: 10 * second},
		"takeover of a second plan":  {wait: Wait{Phase: PhaseTakeover, PredecessorCount: 2}, vacantCount: 22, expected: 80 * second},
		"takeover that advances": {
			wait: Wait{Phase: PhaseTakeover, PredecessorCount: 1}, reporters: own, progressDuration: 100 * second, expected: 159 * second,
		},
	} {
		if !test.isIdle {
			test.wait.StartedAt = startedAt
		}
		test.wait.IsQuorumLossConfirmed = func() bool { return test.isConfirmed }
		require.Equal(t, test.expected, measureTimeout(test.wait, test.vacantCount, test.reporters, test.progressDuration), name)
	}
}

func TestIsolationOfOverAHeartbeatCountsAsAPartitionForAMinute(t *testing.T) {
	for isolation, expected := range map[time.Duration]bool{20 * time.Second: false, 21 * time.Second: true} {
		d, endedAt := newTestDetector(), startedAt+isolation
		d.Observe(startedAt, 22, 0)
		d.Observe(endedAt, 22, 0)
		d.Observe(endedAt, 21, 0)
		require.False(t, d.IsIsolated())
		require.Equal(t, expected, d.WasPartitioned(endedAt+59*time.Second), isolation)
		require.False(t, d.WasPartitioned(endedAt+61*time.Second), isolation)
	}
}
