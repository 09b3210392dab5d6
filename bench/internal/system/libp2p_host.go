package system

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/multiformats/go-multiaddr"

	"pollen.example/pollen/bench/internal/memnet"
)

var errDNSDisabled = errors.New("DNS is disabled in the benchmark")

// newHost returns a host whose only transport is QUIC on socket. Port mapping, mDNS, AutoNAT v2
// and hole punching are off unless an option enables them.
func (t libp2pTuning) newHost(socket *memnet.Socket) (host.Host, error) {
	address := socket.LocalAddr().(*net.UDPAddr)
	options := []libp2p.Option{
		libp2p.Transport(libp2pquic.NewTransport),
		libp2p.ListenAddrStrings(fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", address.IP, address.Port)),
		libp2p.QUICReuse(quicreuse.NewConnManager,
			quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return fixedSourceIP(address.IP), nil }),
			quicreuse.OverrideListenUDP(func(_ string, requested *net.UDPAddr) (net.PacketConn, error) {
				if requested.String() != address.String() {
					return nil, fmt.Errorf("listen address is %s, expected %s", requested, address)
				}
				return socket, nil
			})),
		libp2p.DisableRelay(), libp2p.ForceReachabilityPublic(), libp2p.MultiaddrResolver(disabledResolver{}),
		// Accounting and limits would only cost the library CPU time and repeated handshakes here.
		libp2p.DisableMetrics(), libp2p.ResourceManager(&network.NullResourceManager{}),
		libp2p.ConnectionManager(connmgr.NullConnMgr{}),
	}
	if t.dialTimeout > 0 {
		options = append(options, libp2p.SwarmOpts(swarm.WithDialTimeout(t.dialTimeout), swarm.WithDialTimeoutLocal(t.dialTimeout)))
	}
	h, err := libp2p.New(options...)
	if err != nil || t.requestTimeout == 0 {
		return h, err
	}
	return timeoutHost{h, t.requestTimeout}, nil
}

type fixedSourceIP net.IP

func (ip fixedSourceIP) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return net.IP(ip), nil
}

type disabledResolver struct{}

func (disabledResolver) ResolveDNSAddr(context.Context, peer.ID, multiaddr.Multiaddr, int, int) ([]multiaddr.Multiaddr, error) {
	return nil, errDNSDisabled
}

func (disabledResolver) ResolveDNSComponent(context.Context, multiaddr.Multiaddr, int) ([]multiaddr.Multiaddr, error) {
	return nil, errDNSDisabled
}

// timeoutHost limits the wait for a reply on outbound streams. The DHT has no option for that.
type timeoutHost struct {
	host.Host
	timeout time.Duration
}

func (h timeoutHost) NewStream(ctx context.Context, id peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	stream, err := h.Host.NewStream(ctx, id, protocols...)
	if err != nil {
		return nil, err
	}
	return timeoutStream{stream, h.timeout}, nil
}

type timeoutStream struct {
	network.Stream
	timeout time.Duration
}

func (s timeoutStream) Write(request []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return s.Stream.Write(request)
}
