//go:build unix

package localnet

import "syscall"

// getDetachedAttributes keeps the signals of the terminal away from a process.
func getDetachedAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }
