//go:build linux

package promises

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const maxDatagramSize = 1 << 16

// relay is a one-to-one NAT on loopback, which partitions a network without privileges. Each process has a public
// address, which is a socket of the relay. A command gets one with its first datagram.
type relay struct {
	t       *testing.T
	host    netip.Addr
	readers sync.WaitGroup

	mutex sync.Mutex
	// sockets holds the public socket for each private address. It is nil once the relay is closed.
	sockets map[netip.AddrPort]*net.UDPConn
	// blockedPaths holds the pairs of private addresses whose datagrams are dropped.
	blockedPaths map[relayPath]bool
}

type relayPath struct{ from, to netip.AddrPort }

func startRelay(t *testing.T, host string) *relay {
	r := &relay{t: t, host: netip.MustParseAddr(host), sockets: map[netip.AddrPort]*net.UDPConn{}, blockedPaths: map[relayPath]bool{}}
	t.Cleanup(func() {
		r.mutex.Lock()
		sockets := slices.Collect(maps.Values(r.sockets))
		r.sockets = nil
		r.mutex.Unlock()
		for _, socket := range sockets {
			assert.NoError(t, socket.Close())
		}
		r.readers.Wait()
	})
	return r
}

// mapAddress returns the public address of p.
func (r *relay) mapAddress(p *process) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	socket, err := r.getSocket(p.parseListenAddress())
	require.NoError(r.t, err)
	return socket.LocalAddr().String()
}

func (p *process) parseListenAddress() netip.AddrPort {
	return netip.MustParseAddrPort(*p.getListenAddress())
}

// getSocket opens the public socket of private unless it exists. The caller holds mutex.
func (r *relay) getSocket(private netip.AddrPort) (*net.UDPConn, error) {
	if socket := r.sockets[private]; socket != nil {
		return socket, nil
	}
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.host, 0)))
	if err != nil {
		return nil, err
	}
	r.sockets[private] = socket
	r.readers.Go(func() {
		for buffer := make([]byte, maxDatagramSize); ; {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			r.forwardDatagram(relayPath{source, private}, buffer[:size])
		}
	})
	return socket, nil
}

func (r *relay) forwardDatagram(path relayPath, datagram []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sockets == nil || r.blockedPaths[path] {
		return
	}
	if socket, err := r.getSocket(path.from); assert.NoError(r.t, err) {
		_, _ = socket.WriteToUDPAddrPort(datagram, path.to) // An error is a lost datagram.
	}
}

// blockPaths drops the datagrams from each of senders to each of receivers, until unblockPaths.
func (r *relay) blockPaths(senders, receivers []*process) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			r.blockedPaths[relayPath{from.parseListenAddress(), to.parseListenAddress()}] = true
		}
	}
}

// unblockPaths restores every path from and to processes.
func (r *relay) unblockPaths(processes ...*process) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.blockedPaths, func(path relayPath, _ bool) bool {
		return slices.ContainsFunc(processes, func(p *process) bool { return path.from == p.parseListenAddress() || path.to == p.parseListenAddress() })
	})
}
