package process

import (
	"net/netip"
	"sync/atomic"

	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/adversary"
)

// colluderSocket offers each incoming datagram to a colluder before its daemon reads it.
type colluderSocket struct {
	*emulatedSocket
	colluder *adversary.Colluder
	// daemon is nil until the daemon has started.
	daemon atomic.Pointer[daemon.Daemon]
}

// ReadFromUDPAddrPort implements eventloop.Socket.
func (s *colluderSocket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	for {
		size, from, err := s.emulatedSocket.ReadFromUDPAddrPort(buffer)
		isTaken := false
		if running := s.daemon.Load(); running != nil && err == nil {
			running.Do(func(*node.Node) { isTaken = s.colluder.InterceptDatagram(from, buffer[:size]) })
		}
		if !isTaken {
			return size, from, err
		}
	}
}
