package eventloop

import (
	"bytes"
	"strconv"
	"sync"
	"unsafe"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/unix"
)

// ticksPerSecond is USER_HZ, the unit of /proc/stat on every architecture that Go supports.
const ticksPerSecond = 100

// statFile is /proc/stat, which stays open and is read by raw system calls. Ordinary ones wake the runtime's monitor
// thread, and cpu.Times cost a peer over 1% of its processor time. See journal/write-cost.md.
var statFile struct {
	sync.Mutex
	isOpen     bool
	descriptor int
	buffer     []byte
}

// readAllowedCores returns the idle, waiting and nice times of the cores on which this process may run, or none after an error.
func readAllowedCores() []cpu.TimesStat {
	statFile.Lock()
	defer statFile.Unlock()
	if !statFile.isOpen {
		descriptor, err := unix.Open("/proc/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil
		}
		statFile.isOpen, statFile.descriptor, statFile.buffer = true, descriptor, make([]byte, 1024)
	}
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // It fails only with over 1,024 cores.
	for {
		descriptor, buffer := uintptr(statFile.descriptor), statFile.buffer
		vector := unix.Iovec{Base: &buffer[0]}
		vector.SetLen(len(buffer))
		size, _, errno := unix.RawSyscall6(unix.SYS_PREADV, descriptor, uintptr(unsafe.Pointer(&vector)), 1, 0, 0, 0)
		if errno != 0 {
			return nil
		}
		// The lines of the cores precede that of the interrupts.
		if text, _, isComplete := bytes.Cut(buffer[:size], []byte("\nintr")); isComplete || int(size) < len(buffer) {
			return parseCoreTimes(text, &allowed)
		}
		statFile.buffer = make([]byte, 2*len(buffer))
	}
}

// parseCoreTimes reads the lines "cpuN user nice system idle iowait ..." of the allowed cores.
func parseCoreTimes(text []byte, allowed *unix.CPUSet) (cores []cpu.TimesStat) {
	for line := range bytes.Lines(text) {
		name, rest, _ := bytes.Cut(line, []byte(" "))
		index, err := strconv.Atoi(string(bytes.TrimPrefix(name, []byte("cpu"))))
		if err != nil || !allowed.IsSet(index) {
			continue
		}
		var seconds [5]float64
		for column, field := range bytes.Fields(rest) {
			if column < len(seconds) {
				tickCount, _ := strconv.ParseUint(string(field), 10, 64) // The kernel writes only numbers.
				seconds[column] = float64(tickCount) / ticksPerSecond
			}
		}
		cores = append(cores, cpu.TimesStat{Nice: seconds[1], Idle: seconds[3], Iowait: seconds[4]})
	}
	return cores
}

// outranksNiceJobs reports whether the priority of this process is not lowered itself.
func outranksNiceJobs() bool {
	const defaultPriority = 20 // The system call returns 20 minus the nice value.
	priority, _, errno := unix.RawSyscall(unix.SYS_GETPRIORITY, unix.PRIO_PROCESS, 0, 0)
	return errno == 0 && priority >= defaultPriority
}
