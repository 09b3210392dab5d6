package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childTimerSlack lets the kernel extend the sleeps of a child, but not its eventloop.WakeTimer.
const childTimerSlack = 20 * time.Millisecond

// priorityNiceDecrement gives a process about nine times the CPU share of another.
const priorityNiceDecrement = 10

// hugePageSize is the size of a transparent huge page on amd64 and arm64.
const hugePageSize = 2 << 20

func checkPlatform() error { return nil }

// mapExecutableInHugePages moves the code and the constants of this executable into huge pages of
// the page cache, if the kernel can. All children then map them with a few page table entries.
func mapExecutableInHugePages() {
	path, _ := os.Executable()
	if executable, err := os.Open(path); err == nil {
		_ = executable.Sync() // The kernel moves only clean pages.
		_ = executable.Close()
	}
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err != nil || strings.Contains(permissions, "w") || !strings.HasSuffix(line, " "+path+"\n") {
			continue
		}
		for page := (start + hugePageSize - 1) &^ (hugePageSize - 1); page+hugePageSize <= end; page += hugePageSize {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageSize, unix.MADV_COLLAPSE) // Small pages only cost CPU time.
		}
	}
}

// startProcess starts cmd so that the kernel kills it, even if it is suspended, when the runner
// dies. It gets its own process group, so that Ctrl-C reaches only the runner, which then cleans up.
//
// It inherits the batch scheduling policy, under which a woken thread does not preempt the running
// one. A peer that sends to 64 others on its core is then not interrupted 64 times. It also
// inherits childTimerSlack, without which the runtime's monitor thread polls every 70 µs.
//
// hasPriority has an effect only with the privilege to lower a nice value.
func startProcess(cmd *exec.Cmd, hasPriority bool) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if original, err := unix.SchedGetAttr(0, 0); err == nil {
		batch := *original
		batch.Policy = unix.SCHED_BATCH
		_ = unix.SchedSetAttr(0, &batch, 0) // Another policy only costs CPU time.
		if hasPriority {
			batch.Nice -= priorityNiceDecrement
			_ = unix.SchedSetAttr(0, &batch, 0) // An equal share only costs time.
		}
		defer func() { _ = unix.SchedSetAttr(0, original, 0) }()
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(childTimerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // Zero restores the default.
	return cmd.Start()
}

// signalSuspension stops or continues process. It waits for a stop, because the threads run on until each has seen the signal.
func signalSuspension(process *os.Process, isSuspended bool) error {
	if !isSuspended {
		return process.Signal(syscall.SIGCONT)
	}
	if err := process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return unix.Waitid(unix.P_PID, process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}

// failFileWrites makes every later write of this process to a regular file fail.
func failFileWrites() error { return syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{}) }

// measureResources returns the proportional set size and the CPU time of this process. A value
// that the kernel does not supply is zero.
func measureResources() (memoryBytes uint64, cpuTime time.Duration) {
	rollup, _ := os.ReadFile("/proc/self/smaps_rollup")
	_, field, _ := bytes.Cut(rollup, []byte("\nPss:"))
	var kibibytes uint64
	_, _ = fmt.Sscan(string(field), &kibibytes)
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return kibibytes * 1024, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readHostClock returns a monotonic time that is the same in all processes of this host.
func readHostClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Linux always has this clock.
	return time.Duration(now.Nano())
}

// readCPUTime returns the exact CPU time of all threads of a process, or zero if it has ended.
func readCPUTime(processID int) time.Duration {
	const schedulerClock = 2
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &used) // The ID is that of clock_getcpuclockid(3).
	return time.Duration(used.Nano())
}
