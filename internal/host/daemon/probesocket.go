package daemon

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"

	"pollen.example/pollen/internal/control/coordinator"
)

// probeSocket implements coordinator.ProbeSocket. An error counts as packet loss.
type probeSocket struct {
	connection *net.UDPConn
	cancel     context.CancelFunc
}

func (s probeSocket) Send(to netip.AddrPort, datagram []byte) {
	_, _ = s.connection.WriteToUDPAddrPort(datagram, to)
}

func (s probeSocket) Close() { s.cancel() }

// newProbeSocketOpener returns nil unless h has bound its own socket, whose IP address the probe sockets share. They close with h.
func (h *host) newProbeSocketOpener() coordinator.OpenProbeSocket {
	if !h.address.IsValid() {
		return nil
	}
	lifetime, cancelAll := context.WithCancel(context.Background())
	h.addRelease(func() error {
		cancelAll()
		return nil
	})
	return func(receive func(netip.AddrPort, []byte)) (coordinator.ProbeSocket, error) {
		connection, _, err := listenUDP(netip.AddrPortFrom(h.address.Addr(), 0).String())
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(lifetime)
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		go h.readProbeReplies(connection, receive)
		return probeSocket{connection, cancel}, nil
	}
}

// readProbeReplies skips other errors than the close, because Windows reports ICMP messages through the next read.
func (h *host) readProbeReplies(connection *net.UDPConn, receive func(netip.AddrPort, []byte)) {
	buffer := make([]byte, math.MaxUint16)
	for {
		size, from, err := connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			_ = h.loop.Do(func() { receive(netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), buffer[:size]) })
		}
	}
}
