package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlarmFollowsItsLastSetting(t *testing.T) {
	for name, alarm := range map[string]Alarm{"default": NewAlarm(), "runtime": newRuntimeAlarm()} {
		t.Run(name, func(t *testing.T) {
			for _, delay := range []time.Duration{-time.Second, 0, 20 * time.Millisecond} {
				alarm.Set(time.Hour)
				startedAt := time.Now()
				alarm.Set(delay)
				require.True(t, alarm.Wait())
				require.GreaterOrEqual(t, time.Since(startedAt), delay)
			}
			time.AfterFunc(10*time.Millisecond, alarm.Close)
			require.False(t, alarm.Wait())
			alarm.Set(time.Hour)
			alarm.Close()
		})
	}
}
