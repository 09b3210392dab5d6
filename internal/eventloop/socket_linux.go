package eventloop

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"time"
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
	// The arguments and results are fields, and the callbacks are bound once, so that no call allocates.
	read, write socketCall
	receive     func(descriptor uintptr) bool
	send        func(descriptor uintptr)
}

// socketCall is one recvmsg or sendto.
type socketCall struct {
	buffer  []byte
	address socketAddress
	size    uintptr
	errno   syscall.Errno
	// timestamp is the control message of SO_TIMESTAMP.
	timestamp struct {
		header    unix.Cmsghdr
		arrivedAt unix.Timeval
	}
}

func (c *socketCall) receive(descriptor uintptr) (isDone bool) {
	vector := unix.Iovec{Base: unsafe.SliceData(c.buffer)}
	vector.SetLen(len(c.buffer))
	header := unix.Msghdr{Name: &c.address[0], Namelen: uint32(len(c.address)), Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&c.timestamp))}
	header.SetControllen(int(unsafe.Sizeof(c.timestamp)))
	c.timestamp.header.Type = 0
	c.size, _, c.errno = unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&header)), 0)
	return c.errno != unix.EAGAIN
}

func (c *socketCall) send(descriptor uintptr) {
	c.size, _, c.errno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)),
		0, uintptr(unsafe.Pointer(&c.address)), uintptr(len(c.address)))
}

// getResult returns the size, or else pollErr or the error of the system call.
func (c *socketCall) getResult(pollErr error) (int, error) {
	switch {
	case pollErr != nil:
		return 0, pollErr
	case c.errno != 0:
		return 0, c.errno
	}
	return int(c.size), nil
}

// NewSocket returns connection as a Socket for one read and one write at a time.
func NewSocket(connection *net.UDPConn) (Socket, error) {
	raw, err := connection.SyscallConn()
	if err == nil {
		// Without timestamps the receive delay is zero.
		err = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
		})
	}
	isIPv4 := connection.LocalAddr().(*net.UDPAddr).IP.To4() != nil
	s := &rawSocket{UDPConn: connection, raw: raw, isIPv4: isIPv4}
	s.receive, s.send = s.read.receive, s.write.send
	return s, err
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
	s.read.buffer = buffer
	size, err := s.read.getResult(s.raw.Read(s.receive))
	if err != nil {
		return 0, netip.AddrPort{}, err
	}
	from := &s.read.address
	address := netip.AddrFrom16([16]byte(from[ipv6Offset:]))
	if s.isIPv4 {
		address = netip.AddrFrom4([4]byte(from[ipv4Offset:]))
	}
	return size, netip.AddrPortFrom(address, binary.BigEndian.Uint16(from[portOffset:])), nil
}

// GetReceiveDelay returns the time since the kernel received the datagram that was read last.
func (s *rawSocket) GetReceiveDelay() time.Duration {
	if s.read.timestamp.header.Type != unix.SCM_TIMESTAMP {
		return 0
	}
	return max(time.Since(time.Unix(s.read.timestamp.arrivedAt.Unix())), 0)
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
	s.write = socketCall{buffer: datagram, address: address}
	return s.write.getResult(s.raw.Control(s.send))
}
