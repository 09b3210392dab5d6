package eventloop

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelWakeTimer is a WakeTimer on a timerfd, whose expiry costs one wake-up. A timer of the Go runtime
// costs up to four: the poller rounds its timeout down to milliseconds and then sleeps again, and
// the monitor thread wakes too. journal/wake-ups.md has the figures.
type kernelWakeTimer struct {
	file *os.File
	raw  syscall.RawConn
	// setting is the argument of apply, which is bound once so that Set does not allocate.
	setting unix.ItimerSpec
	apply   func(descriptor uintptr)
}

// NewWakeTimer returns a WakeTimer that is not set.
func NewWakeTimer() WakeTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeWakeTimer()
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	a := &kernelWakeTimer{file: file, raw: raw}
	a.apply = func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&a.setting)), 0, 0, 0)
	}
	return a
}

func (a *kernelWakeTimer) Set(delay time.Duration) {
	// The kernel takes zero as a request to disarm the timer.
	a.setting.Value = unix.NsecToTimespec(int64(max(delay, 1)))
	_ = a.raw.Control(a.apply) // It fails only after Close.
}

func (a *kernelWakeTimer) Wait() (isOpen bool) { return a.raw.Read(consumeExpiry) == nil }

func consumeExpiry(descriptor uintptr) (hasExpired bool) {
	var expiryCount uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
	return errno == 0
}

func (a *kernelWakeTimer) Close() { _ = a.file.Close() }
