package store

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two functions available to other packages; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// callBlocking makes a system call that waits for the disk. A peer runs with GOMAXPROCS=1, and an ordinary call would stop
// its event loop until the runtime's monitor thread has woken twice. See journal/reads-beside-commits.md.
//
//go:nosplit
//go:norace
func callBlocking(trap, argument uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall6(trap, argument, 0, 0, 0, 0, 0)
	exitSyscall()
	return errno
}

func syncFile(file *os.File, name string, trap uintptr) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	errno := syscall.EINTR
	err = raw.Control(func(descriptor uintptr) {
		for errno == syscall.EINTR {
			errno = callBlocking(trap, descriptor)
		}
	})
	if err == nil && errno != 0 {
		return &os.PathError{Op: name, Path: file.Name(), Err: errno}
	}
	return err
}

// syncData makes the contents and the size of file durable, but not its timestamps. For bytes that
// replace others, that saves a commit of the file system's journal.
func syncData(file *os.File) error { return syncFile(file, "fdatasync", unix.SYS_FDATASYNC) }

// retryInterrupted runs call until no signal interrupts it.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// syncDirectory runs in each commit, so it avoids the system calls by which os.Open offers a file to the poller.
func syncDirectory(directory string) error {
	var descriptor int
	err := retryInterrupted(func() (err error) {
		descriptor, err = unix.Open(directory, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return &os.PathError{Op: "open", Path: directory, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), directory)
	return errors.Join(syncFile(file, "fsync", unix.SYS_FSYNC), file.Close())
}

// renameFile is os.Rename without its search for a directory at target, which costs as much as the rename.
func renameFile(source, target string) error {
	if err := retryInterrupted(func() error { return unix.Rename(source, target) }); err != nil {
		return &os.LinkError{Op: "rename", Old: source, New: target, Err: err}
	}
	return nil
}

// readCached fills buffer from the page cache, and reports whether that held all of it. The call cannot block, so it bypasses
// the scheduler, which would wake its monitor thread. See journal/wake-ups.md.
func readCached(file *os.File, buffer []byte, offset int64) (isComplete bool) {
	raw, err := file.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) {
		vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
		vector.SetLen(len(buffer))
		// An offset in a segment has no high half.
		size, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
		isComplete = errno == 0 && int(size) == len(buffer)
	}) == nil && isComplete
}

// disableAccessTimes keeps the first read after each write from updating the inode, for which it can wait for the
// file system's journal.
func disableAccessTimes(file *os.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_NOATIME) // Only the owner of file may, and others lose only time.
}
