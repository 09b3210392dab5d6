package eventloop

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"pollen.example/pollen/internal/base/lru"
)

const (
	// A socket remembers the source address for at most maxSourceCount remote peers. Above minSourceCount, it forgets
	// those that have been silent for maxSourceIdleTime, which exceeds the timeout of a NAT mapping.
	minSourceCount, maxSourceCount = 256, 8192
	maxSourceIdleTime              = 10 * time.Minute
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
	// arrivedAt is that of the datagram that was read last.
	arrivedAt time.Time

	// sources holds the local address to which each remote peer has sent. Its NAT drops a reply from
	// any other address of a multihomed host.
	sources     *lru.Cache[netip.AddrPort, sourceEntry]
	sourceMutex sync.Mutex
	// rotation is the latest result of isRotatedOut.
	rotation rotationCheck
}

// sourceEntry is the local address of one remote peer.
type sourceEntry struct {
	address netip.Addr
	// isDefault, which is valid once isChecked is set, says that the kernel chose address by itself at the first exchange. It
	// then keeps choosing, so that the source follows a new default route, but not a rotation of addresses.
	isChecked, isDefault bool
	// usedAt is the Unix time, in seconds, of the latest datagram from the peer, or else of the first to it.
	usedAt int64
}

// socketCall is one recvmsg or sendmsg.
type socketCall struct {
	buffer  []byte
	address socketAddress
	size    uintptr
	errno   syscall.Errno
	// control holds controlSize bytes of control messages. Its type aligns them.
	control     [16]uint64
	controlSize int
}

func (c *socketCall) getControl() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&c.control)), c.controlSize)
}

func (c *socketCall) invoke(number, descriptor uintptr) {
	vector := unix.Iovec{Base: unsafe.SliceData(c.buffer)}
	vector.SetLen(len(c.buffer))
	header := unix.Msghdr{Name: &c.address[0], Namelen: uint32(len(c.address)), Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&c.control))}
	header.SetControllen(c.controlSize)
	c.size, _, c.errno = unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&header)), 0)
	c.controlSize = int(header.Controllen)
}

func (c *socketCall) receive(descriptor uintptr) (isDone bool) {
	c.controlSize = int(unsafe.Sizeof(c.control))
	c.invoke(unix.SYS_RECVMSG, descriptor)
	return c.errno != unix.EAGAIN
}

func (c *socketCall) send(descriptor uintptr) {
	c.invoke(unix.SYS_SENDMSG, descriptor)
	if c.errno != 0 && c.controlSize > 0 {
		// The host may have lost the source address.
		c.controlSize = 0
		c.invoke(unix.SYS_SENDMSG, descriptor)
	}
}

// parseControl returns the arrival time and the destination of a received datagram, or zero values.
func (c *socketCall) parseControl() (arrivedAt time.Time, destination netip.Addr) {
	for rest := c.getControl(); len(rest) >= unix.CmsgLen(0); {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(rest)
		switch value := unsafe.Pointer(unsafe.SliceData(data)); {
		case err != nil:
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMP:
			arrivedAt = time.Unix((*unix.Timeval)(value).Unix())
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			destination = netip.AddrFrom4((*unix.Inet4Pktinfo)(value).Spec_dst)
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			destination = netip.AddrFrom16((*unix.Inet6Pktinfo)(value).Addr).Unmap()
		}
		rest = remainder
	}
	return arrivedAt, destination
}

func (c *socketCall) setSource(source netip.Addr) {
	var control []byte
	if source.Is4() {
		control = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	} else {
		control = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
	}
	c.controlSize = len(control)
	copy(c.getControl(), control)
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
	bound := connection.LocalAddr().(*net.UDPAddr).IP
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &rawSocket{UDPConn: connection, raw: raw, isIPv4: bound.To4() != nil, sources: lru.New[netip.AddrPort, sourceEntry](maxSourceCount)}
	err = raw.Control(func(descriptor uintptr) {
		// Without these options the receive delay is zero, and the kernel chooses the source address.
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
		if bound.IsUnspecified() && s.isIPv4 {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		} else if bound.IsUnspecified() {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
		}
	})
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
	remote := netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(from[portOffset:]))
	var local netip.Addr
	s.arrivedAt, local = s.read.parseControl()
	if local.IsValid() {
		s.sourceMutex.Lock()
		entry, isKnown := s.sources.Peek(remote)
		if entry.address != local {
			// A stranger's datagram must stay cheap, so its check waits for the reply.
			entry = sourceEntry{address: local, isChecked: isKnown, isDefault: isKnown && findDefaultSource(remote) == local}
		}
		s.storeSource(remote, entry, isKnown)
		s.sourceMutex.Unlock()
	}
	return size, remote, nil
}

// GetReceiveDelay returns the time since the kernel received the datagram that was read last.
func (s *rawSocket) GetReceiveDelay() time.Duration {
	if s.arrivedAt.IsZero() {
		return 0
	}
	return max(time.Since(s.arrivedAt), 0)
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
	s.write.buffer, s.write.address, s.write.controlSize = datagram, address, 0
	if source, isFixed := s.findFixedSource(to); isFixed {
		s.write.setSource(source)
	}
	return s.write.getResult(s.raw.Control(s.send))
}

// findFixedSource returns the source address for to, unless the kernel may choose it.
func (s *rawSocket) findFixedSource(to netip.AddrPort) (source netip.Addr, isFixed bool) {
	s.sourceMutex.Lock()
	defer s.sourceMutex.Unlock()
	entry, isKnown := s.sources.Peek(to)
	if !isKnown {
		// The entry makes the peer known, so that its reply is checked at once.
		s.storeSource(to, sourceEntry{isChecked: true, isDefault: true}, false)
	} else if !entry.isChecked {
		entry.isChecked, entry.isDefault = true, findDefaultSource(to) == entry.address
		s.sources.Add(to, entry)
	}
	return entry.address, isKnown && (!entry.isDefault || s.rotation.isRotatedOut(entry.address, to))
}

// storeSource marks entry as used now. The caller holds sourceMutex.
func (s *rawSocket) storeSource(remote netip.AddrPort, entry sourceEntry, isKnown bool) {
	entry.usedAt = time.Now().Unix()
	s.sources.Add(remote, entry)
	if !isKnown {
		lru.RemoveIdle(s.sources, minSourceCount, func(oldest sourceEntry) bool {
			return entry.usedAt-oldest.usedAt > int64(maxSourceIdleTime/time.Second)
		})
	}
}

// rotationCheck caches, for a second, whether the kernel prefers another address of the same interface.
type rotationCheck struct {
	checkedAt time.Time
	results   map[netip.Addr]bool
}

// isRotatedOut reports whether source has only been deprecated (RFC 8981). It still works then, and is the only one that
// the firewall of remote lets in. An address of another interface shows a new route instead, such as that of a VPN.
func (c *rotationCheck) isRotatedOut(source netip.Addr, remote netip.AddrPort) bool {
	if !source.IsValid() {
		return false
	}
	if now := time.Now(); now.Sub(c.checkedAt) > time.Second {
		c.checkedAt, c.results = now, map[netip.Addr]bool{}
	}
	isRotated, isKnown := c.results[source]
	if !isKnown {
		preferred := findDefaultSource(remote)
		isRotated = preferred != source && shareInterface(source, preferred)
		c.results[source] = isRotated
	}
	return isRotated
}

// shareInterface reports whether one network interface has both addresses.
func shareInterface(first, second netip.Addr) bool {
	interfaces, _ := net.Interfaces() // Without the list, the kernel chooses.
	for _, candidate := range interfaces {
		networks, _ := candidate.Addrs()
		matchCount := 0
		for _, network := range networks {
			if prefix, err := netip.ParsePrefix(network.String()); err == nil && (prefix.Addr() == first || prefix.Addr() == second) {
				matchCount++
			}
		}
		if matchCount == 2 {
			return true
		}
	}
	return false
}

// findDefaultSource returns the source address of the kernel's route to remote, or zero. It sends nothing.
func findDefaultSource(remote netip.AddrPort) netip.Addr {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(remote))
	if err != nil {
		return netip.Addr{}
	}
	defer connection.Close()
	return connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}
