package registrationload

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	stepInterval = 2 * time.Millisecond
	// maxStep keeps a shard that lags from timing out calls whose replies wait in its queue.
	maxStep            = 20 * time.Millisecond
	maxQueuedDatagrams = 1 << 16
	socketBufferSize   = 4 << 20
	maxDatagramSize    = 2048
	lossShare          = 0.005
)

// shard runs a part of the peers and groups on one goroutine. Its virtual clock follows real time.
// Datagrams between its peers stay in memory, and those of the supervisors cross a real socket.
type shard struct {
	network *ring.Network
	socket  *net.UDPConn
	// The peers of a shard have every stride-th address, starting at nextIndex.
	nextIndex, stride int

	// mutex guards the fields below while the shard runs.
	mutex          sync.Mutex
	clock          *virtual.Network
	host           *virtual.Host
	peersByAddress map[netip.AddrPort]*peer
	online         []*peer
	relays         []*peer
	groups         map[uint64]*group
	traffic        traffic
	// registeringCount is the number of online peers that register with a process.
	registeringCount int
	hashing          ratelimit.Bucket
	// remotes are the emulated supervisors of this shard, and lostSupervisor is the one of the network that is down.
	remotes        []*remoteSupervisor
	lostSupervisor identity.ID
}

// traffic is what a shard has measured since it was last read.
type traffic struct {
	supervisors        [ring.MaxSupervisors]supervisorTraffic
	maxLag, maxListGap time.Duration
}

// supervisorTraffic counts the payloads between one supervisor and the peers.
type supervisorTraffic struct {
	datagramCount, uploadBytes, downloadBytes int
}

// isEmulated reports whether supervisor is no process.
func (s *shard) isEmulated(supervisor ring.Contact) bool {
	return len(s.remotes) > 0 && supervisor.ID != s.network.Supervisor.ID
}

// findTraffic returns the counters of the supervisor at address, or nil if none is there.
func (s *shard) findTraffic(address netip.AddrPort) *supervisorTraffic {
	for index := range s.network.CountSupervisors() {
		if s.network.GetSupervisor(index).Address == address {
			return &s.traffic.supervisors[index]
		}
	}
	return nil
}

func newShard(network *ring.Network, seed uint64, index, count int) (*shard, error) {
	// Only a wildcard socket receives for many loopback addresses. It sends to the supervisors alone.
	socket, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, err
	}
	if err := ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	_ = socket.SetReadBuffer(socketBufferSize) // A smaller buffer only loses datagrams.
	s := &shard{
		network: network, socket: socket, nextIndex: index, stride: count, clock: virtual.New(seed<<16 + uint64(index)),
		peersByAddress: map[netip.AddrPort]*peer{}, groups: map[uint64]*group{},
	}
	s.host = s.clock.AddHost("peers", netip.AddrPort{})
	return s, nil
}

// run serves the shard until ctx ends.
func (s *shard) run(ctx context.Context) {
	arrivals := make(chan virtual.Packet, maxQueuedDatagrams)
	go s.readSocket(arrivals)
	for origin := time.Now().Add(-s.clock.Now()); ctx.Err() == nil; time.Sleep(stepInterval) {
		s.mutex.Lock()
		for range len(arrivals) {
			s.deliver(<-arrivals)
		}
		lag := time.Since(origin) - s.clock.Now()
		s.traffic.maxLag = max(s.traffic.maxLag, lag)
		s.clock.RunFor(min(lag, maxStep))
		s.mutex.Unlock()
	}
}

func (s *shard) readSocket(arrivals chan<- virtual.Packet) {
	buffer, control := make([]byte, maxDatagramSize), ipv4.NewControlMessage(ipv4.FlagDst)
	for {
		size, controlSize, _, from, err := s.socket.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var parsed ipv4.ControlMessage
		if err == nil && s.network.IsSupervisorAddress(from) && parsed.Parse(control[:controlSize]) == nil && len(arrivals) < cap(arrivals) {
			destination, _ := netip.AddrFromSlice(parsed.Dst.To4())
			arrivals <- virtual.Packet{From: from, To: s.addPort(destination), Payload: bytes.Clone(buffer[:size])}
		}
	}
}

func (s *shard) addPort(ip netip.Addr) netip.AddrPort {
	return netip.AddrPortFrom(ip, s.socket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
}

func (s *shard) deliver(packet virtual.Packet) {
	if counters := s.findTraffic(packet.From); counters != nil {
		counters.datagramCount++
		counters.uploadBytes += len(packet.Payload)
		if s.host.Random().Float64() < lossShare {
			return
		}
	}
	if p := s.peersByAddress[packet.To]; p != nil {
		p.receiveDatagram(packet.From, packet.Payload)
	}
}

// send delays a datagram for a supervisor by the whole round trip.
func (s *shard) send(packet virtual.Packet, roundTripTime time.Duration) {
	if counters := s.findTraffic(packet.To); counters == nil {
		s.clock.After(0, func() { s.deliver(packet) })
	} else if s.host.Random().Float64() >= lossShare {
		s.clock.After(roundTripTime, func() {
			counters.datagramCount++
			counters.downloadBytes += len(packet.Payload)
			source := ipv4.ControlMessage{Src: packet.From.Addr().AsSlice()}
			_, _, _ = s.socket.WriteMsgUDPAddrPort(packet.Payload, source.Marshal(), packet.To) // An error is a lost datagram.
		})
	}
}
