package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

func checkPlatform() error { return nil }

// bindToParent makes the kernel kill the child, even a suspended one, when the runner dies. The
// child gets its own process group, so that Ctrl-C reaches only the runner, which then cleans up.
func bindToParent(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func signalSuspension(process *os.Process, isSuspended bool) error {
	if isSuspended {
		return process.Signal(syscall.SIGSTOP)
	}
	return process.Signal(syscall.SIGCONT)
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
