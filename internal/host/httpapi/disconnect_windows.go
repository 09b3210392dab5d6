package httpapi

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// The code SIO_TCP_INFO of mstcpip.h, and its TCPSTATE_CLOSE_WAIT.
const (
	tcpInfoCode    = windows.IOC_INOUT | windows.IOC_VENDOR | 39
	stateCloseWait = 7
)

// isClosedByClient reads the state of the connection, because a peek would block.
func isClosedByClient(socket uintptr) bool {
	var version, size uint32
	// The state is the first field of TCP_INFO_v0.
	var info [32]uint32
	err := windows.WSAIoctl(windows.Handle(socket), tcpInfoCode, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
		(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &size, nil, 0)
	return err == nil && info[0] == stateCloseWait
}
