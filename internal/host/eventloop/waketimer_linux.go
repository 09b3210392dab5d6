package eventloop

import (
	"math"
	"os"
	"sync/atomic"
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
	consume func(descriptor uintptr) bool
	// deadline is the time from origin to the expiry, or zero.
	origin   time.Time
	deadline atomic.Int64
}

// NewWakeTimer returns a WakeTimer that is not set.
func NewWakeTimer() WakeTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeWakeTimer()
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	a := &kernelWakeTimer{file: file, raw: raw, origin: time.Now()}
	a.consume = a.consumeExpiry
	a.apply = func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&a.setting)), 0, 0, 0)
	}
	return a
}

func (a *kernelWakeTimer) Set(delay time.Duration) {
	// The kernel takes zero as a request to disarm the timer.
	delay = min(max(delay, 1), math.MaxInt64/2)
	a.deadline.Store(int64(time.Since(a.origin) + delay))
	a.setting.Value = unix.NsecToTimespec(int64(delay))
	_ = a.raw.Control(a.apply) // It fails only after Close.
}

func (a *kernelWakeTimer) Wait() (isOpen bool) { return a.raw.Read(a.consume) == nil }

// consumeExpiry asks the clock, which saves two reads of the descriptor for each expiry. The poller
// is edge-triggered, so it reports the next expiry all the same.
func (a *kernelWakeTimer) consumeExpiry(uintptr) (hasExpired bool) {
	deadline := a.deadline.Load()
	return deadline != 0 && deadline <= int64(time.Since(a.origin)) && a.deadline.CompareAndSwap(deadline, 0)
}

func (a *kernelWakeTimer) Close() { _ = a.file.Close() }
