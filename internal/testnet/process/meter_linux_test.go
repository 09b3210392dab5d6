package process

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/host/eventloop"

	"pollen.example/pollen/internal/testnet/driver"
)

func TestMeterCountsRunningAndKilledChildren(t *testing.T) {
	f := newFixture(t)
	readChildTime := func() time.Duration {
		used := f.backend.meter.read().used
		f.backend.meter.mutex.Lock()
		defer f.backend.meter.mutex.Unlock()
		return used - f.backend.meter.runningTimes[os.Getpid()]
	}
	var reportedTime time.Duration
	for range 2 {
		f.runOnDriver(func(b *Backend) {
			startPeer(b) // It kills the previous run.
			requestStatus(b)
		})
		reportedTime += f.receiveStatus().CPUTime
		assert.GreaterOrEqual(t, readChildTime(), reportedTime)
	}
	assert.Less(t, readChildTime(), 2*reportedTime+time.Second)
}

func TestMachineShareFollowsGetrusage(t *testing.T) {
	const workTime = 100 * time.Millisecond
	var meter driver.MachineMeter = New(Options{})
	meter.MeasureMachines()
	startedAt := time.Now()
	_, before := measureResources()
	after := before
	for after-before < workTime {
		_, after = measureResources()
		require.Less(t, time.Since(startedAt), time.Minute)
	}
	usage := meter.MeasureMachines()[0]
	expectedShare := (after - before).Seconds() / time.Since(startedAt).Seconds() / float64(runtime.NumCPU())
	assert.InEpsilon(t, expectedShare, usage.CPUShare, 0.5)
	assert.LessOrEqual(t, usage.BusyShare, 1.0)
	idleTime, _ := eventloop.ReadIdleTime()
	assert.Positive(t, idleTime)
}
