package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWakeTimerFollowsItsLastSetting(t *testing.T) {
	for name, wakeTimer := range map[string]WakeTimer{"default": NewWakeTimer(), "runtime": newRuntimeWakeTimer()} {
		t.Run(name, func(t *testing.T) {
			for _, delay := range []time.Duration{-time.Second, 0, 20 * time.Millisecond} {
				wakeTimer.Set(time.Hour)
				startedAt := time.Now()
				wakeTimer.Set(delay)
				require.True(t, wakeTimer.Wait())
				require.GreaterOrEqual(t, time.Since(startedAt), delay)
			}
			time.AfterFunc(10*time.Millisecond, wakeTimer.Close)
			require.False(t, wakeTimer.Wait())
			wakeTimer.Set(time.Hour)
			wakeTimer.Close()
		})
	}
}
