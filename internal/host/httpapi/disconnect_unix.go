//go:build !windows

package httpapi

import (
	"errors"

	"golang.org/x/sys/unix"
)

// isClosedByClient does not block, because Go's sockets are non-blocking.
func isClosedByClient(socket uintptr) bool {
	size, _, err := unix.Recvfrom(int(socket), make([]byte, 1), unix.MSG_PEEK)
	return err == nil && size == 0 || errors.Is(err, unix.ECONNRESET)
}
