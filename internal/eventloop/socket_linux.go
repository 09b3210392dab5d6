package eventloop

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket makes its non-blocking system calls without telling the Go scheduler. An ordinary
// call wakes the runtime's monitor thread, which costs a mostly idle process several context
// switches for each datagram; journal/wake-ups.md has the figures.
type rawSocket struct {
	*net.UDPConn
	raw    syscall.RawConn
	isIPv4 bool
}

// NewSocket returns connection as a Socket.
func NewSocket(connection *net.UDPConn) (Socket, error) {
	raw, err := connection.SyscallConn()
	isIPv4 := connection.LocalAddr().(*net.UDPAddr).IP.To4() != nil
	return &rawSocket{connection, raw, isIPv4}, err
}

// socketAddress is a sockaddr_in or a sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

// Offsets in a socketAddress.
const (
	portOffset = 2
	ipv4Offset = 4
	ipv6Offset = 8
)

// ReadFromUDPAddrPort implements Socket.
func (s *rawSocket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	var from socketAddress
	var size uintptr
	var errno syscall.Errno
	err := s.raw.Read(func(descriptor uintptr) bool {
		addressSize := uint32(len(from))
		size, _, errno = unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
			0, uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&addressSize)))
		return errno != unix.EAGAIN
	})
	if err = combineErrors(err, errno); err != nil {
		return 0, netip.AddrPort{}, err
	}
	address := netip.AddrFrom16([16]byte(from[ipv6Offset:]))
	if s.isIPv4 {
		address = netip.AddrFrom4([4]byte(from[ipv4Offset:]))
	}
	return int(size), netip.AddrPortFrom(address, binary.BigEndian.Uint16(from[portOffset:])), nil
}

// WriteToUDPAddrPort implements Socket. A full send buffer is an error, not a wait.
func (s *rawSocket) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	var address socketAddress
	binary.BigEndian.PutUint16(address[portOffset:], to.Port())
	if ip := to.Addr().Unmap(); s.isIPv4 && ip.Is4() {
		binary.NativeEndian.PutUint16(address[:], unix.AF_INET)
		*(*[4]byte)(address[ipv4Offset:]) = ip.As4()
	} else {
		binary.NativeEndian.PutUint16(address[:], unix.AF_INET6)
		*(*[16]byte)(address[ipv6Offset:]) = ip.As16()
	}
	var errno syscall.Errno
	err := s.raw.Control(func(descriptor uintptr) {
		_, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)),
			0, uintptr(unsafe.Pointer(&address)), uintptr(len(address)))
	})
	return len(datagram), combineErrors(err, errno)
}

func combineErrors(err error, errno syscall.Errno) error {
	if err == nil && errno != 0 {
		return errno
	}
	return err
}
