package localnet

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// getDetachedAttributes keeps the signals of the console away from a process.
func getDetachedAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP | windows.DETACHED_PROCESS}
}
