package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWritesPauseOnlyIfTheyAreFrequentDuringAnOverloadFromManySources(t *testing.T) {
	const tickCount, tick = 1000, 10 * time.Millisecond
	for name, test := range map[string]struct {
		readDelay                  time.Duration
		sourceCount, ticksPerWrite int
		isPaused                   bool
	}{
		"overload and frequent writes": {time.Second, 251, 5, true},
		"no overload":                  {0, 251, 5, false},
		"rare writes":                  {time.Second, 251, 50, false},
		"few sources":                  {time.Second, 11, 5, false},
	} {
		gate, now := new(Gate), testTime
		for index := range tickCount {
			now += tick
			source := Source(index % test.sourceCount)
			if gate.Admit(now, source, Work{Class: ClassRead}, test.readDelay, 0); index%test.ticksPerWrite == 0 {
				gate.Admit(now, source, Work{Class: ClassWrite}, 0, 0)
			}
		}
		assert.Equal(t, test.isPaused, !gate.Admit(now, 255, Work{Class: ClassWrite}, 0, 0), name)
		assert.True(t, gate.Admit(now+pauseDuration, 255, Work{Class: ClassWrite}, 0, 0), name)
	}
}
