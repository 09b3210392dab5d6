package process

import (
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/mem"

	"pollen.example/pollen/internal/host/eventloop"
	"pollen.example/pollen/internal/testnet/driver"
)

// cpuMeter sums the CPU time of the runner and of its children.
//
// It does not use the busy times of /proc/stat. The kernel samples those at its timer tick, which can
// have the period of deliveryTick, and then always or never finds the peers at work.
type cpuMeter struct {
	mutex sync.Mutex
	// runningTimes holds the last reading of each child, by process ID.
	runningTimes map[int]time.Duration
	exitedTime   time.Duration
	// previous belongs to the thread of the driver.
	previous cpuReading
}

// cpuReading holds cumulative times. used and idle are sums over the cores.
type cpuReading struct{ at, used, idle time.Duration }

func newCPUMeter() *cpuMeter {
	m := &cpuMeter{runningTimes: map[int]time.Duration{os.Getpid(): 0}}
	m.previous = m.read()
	return m
}

func (m *cpuMeter) addChild(processID int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.runningTimes[processID] = 0
}

func (m *cpuMeter) recordExit(state *os.ProcessState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.runningTimes, state.Pid())
	m.exitedTime += state.UserTime() + state.SystemTime()
}

func (m *cpuMeter) read() cpuReading {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	idleTime, _ := eventloop.ReadIdleTime()
	reading := cpuReading{at: readHostClock(), used: m.exitedTime, idle: idleTime * time.Duration(runtime.NumCPU())}
	for processID, earlier := range m.runningTimes {
		// The clock reads zero from the end of a child until recordExit.
		m.runningTimes[processID] = max(earlier, readCPUTime(processID))
		reading.used += m.runningTimes[processID]
	}
	return reading
}

// MeasureMachines implements driver.MachineMeter, for the cores on which the runner may run.
func (b *Backend) MeasureMachines() []driver.MachineUsage {
	previous, current := b.meter.previous, b.meter.read()
	b.meter.previous = current
	capacity := float64(max(1, current.at-previous.at)) * float64(runtime.NumCPU())
	usage := driver.MachineUsage{
		CPUShare:  float64(current.used-previous.used) / capacity,
		BusyShare: max(0, 1-float64(current.idle-previous.idle)/capacity),
	}
	if memory, err := mem.VirtualMemory(); err == nil {
		usage.MemoryBytes = memory.Total - memory.Available
	}
	return []driver.MachineUsage{usage}
}
