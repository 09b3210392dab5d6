package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestChildSharesTheNetworkClockAfterAHostClockStep(t *testing.T) {
	runner := newNetworkClock(newClockOrigin(time.Now().Add(-time.Minute)))
	// After a step of the host's clock, the wall time of the origin appears shifted by that step.
	runner.origin.WallTime = runner.origin.WallTime.Add(time.Hour)
	child := newNetworkClock(runner.origin)
	assert.WithinDuration(t, runner.localOrigin, child.localOrigin, time.Second)
	assert.WithinDuration(t, runner.getWallTime(), child.getWallTime(), time.Minute)
}
