package tunnel

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	maxPeerStreams       = 128
	maxSupervisorStreams = 8192
	// evictionIdleTime is the idle time after which a stream gives way to a new one at the limit.
	evictionIdleTime = 10 * time.Second
	// maxSourceStreams limits the streams from one IPv4 address or IPv6 /56, once half of all streams
	// are in use. Until then, the many peers behind a carrier-grade NAT can all connect.
	maxSourceStreams = 16
	// idleTimeout closes a stream on which the dialling end has sent nothing.
	idleTimeout = time.Minute
)

// circuitRate limits what a gateway forwards for one client in one direction.
var circuitRate = ratelimit.ByteRate{PerSecond: 64 << 10, Burst: 256 << 10}

// server accepts the streams of blocked processes, and is their gateway.
type server struct {
	*Tunnel
	byRemote     map[netip.AddrPort]*incomingStream
	byCircuit    map[circuitID]*incomingStream
	sourceCounts map[netip.Prefix]int
}

// incomingStream is the stream of one blocked process. It implements env.StreamHandler.
type incomingStream struct {
	*server
	stream            env.Stream
	remote            netip.AddrPort
	circuit           circuitID
	idle              idleTimer
	outbound, inbound ratelimit.Bucket
}

func newServer(t *Tunnel) *server {
	return &server{
		Tunnel: t, byRemote: map[netip.AddrPort]*incomingStream{}, byCircuit: map[circuitID]*incomingStream{},
		sourceCounts: map[netip.Prefix]int{},
	}
}

func (s *server) accept(remote netip.AddrPort, stream env.Stream) env.StreamHandler {
	maxStreams, id := maxPeerStreams, circuitID(s.Random().Uint32())
	if s.options.Role == RoleSupervisor {
		maxStreams = maxSupervisorStreams
	}
	isDuplicate := s.byRemote[remote] != nil || s.byCircuit[id] != nil
	isOverShare := s.sourceCounts[ratelimit.GetSource(remote)] >= maxSourceStreams && 2*len(s.byRemote) >= maxStreams
	if isDuplicate || isOverShare || len(s.byRemote) >= maxStreams && !s.evictStream(ratelimit.GetSource(remote)) {
		return nil
	}
	incoming := &incomingStream{server: s, stream: stream, remote: remote, circuit: id}
	// The longer timeout lets the client close first, so that none of its frames is lost.
	incoming.idle.start(s.Env, 2*idleTimeout, incoming.HandleClose)
	s.byRemote[remote], s.byCircuit[id] = incoming, incoming
	s.sourceCounts[ratelimit.GetSource(remote)]++
	return incoming
}

// evictStream makes room for a stream of source. It closes the least recently used stream if that has been idle for long
// enough, or else that of the largest source, if it would still have no fewer streams than source.
func (s *server) evictStream(source netip.Prefix) bool {
	streams := slices.Collect(maps.Values(s.byRemote))
	compareUse := func(a, b *incomingStream) int {
		return cmp.Or(cmp.Compare(a.idle.usedAt, b.idle.usedAt), a.remote.Compare(b.remote))
	}
	countStreams := func(i *incomingStream) int { return s.sourceCounts[ratelimit.GetSource(i.remote)] }
	evicted := slices.MinFunc(streams, compareUse)
	if s.Now()-evicted.idle.usedAt < evictionIdleTime {
		evicted = slices.MinFunc(streams, func(a, b *incomingStream) int { return cmp.Or(countStreams(b)-countStreams(a), compareUse(a, b)) })
		if s.sourceCounts[source]+1 >= countStreams(evicted) {
			return false
		}
	}
	evicted.HandleClose()
	return true
}

// forwardInbound passes a datagram from a destination to the client of its circuit.
func (s *server) forwardInbound(from netip.AddrPort, p *envelope) {
	if incoming := s.byCircuit[p.circuit]; incoming != nil {
		incoming.queueEnvelope(&incoming.inbound, incoming.remote, &envelope{kind: packet.FormAddressed, address: from, datagram: p.datagram})
	}
}

func (i *incomingStream) queueEnvelope(budget *ratelimit.Bucket, to netip.AddrPort, p *envelope) {
	if budget.TakeBytes(i.Now(), len(p.datagram)+streamOverheadBytes, circuitRate) {
		i.endpoint.QueueDatagram(to, p.encode(), i.remote)
	}
}

func (i *incomingStream) HandleOpen() {}

func (i *incomingStream) HandleFrame(frame []byte) {
	i.idle.usedAt = i.Now()
	switch p, isEnvelope := parseEnvelope(frame); {
	case !isEnvelope:
		i.endpoint.Receive(i.remote, frame)
	case p.kind == packet.FormProbe:
		i.queueEnvelope(&i.inbound, i.remote, &envelope{kind: packet.FormEcho})
	case p.kind == packet.FormAddressed && i.options.Role == RolePeer && rpc.IsInScope(i.remote.Addr(), p.address.Addr()):
		i.queueEnvelope(&i.outbound, p.address, &envelope{kind: packet.FormOutbound, circuit: i.circuit, datagram: p.datagram})
	}
}

func (i *incomingStream) HandleClose() {
	i.stream.Close()
	i.idle.cancel()
	delete(i.byRemote, i.remote)
	delete(i.byCircuit, i.circuit)
	source := ratelimit.GetSource(i.remote)
	i.sourceCounts[source]--
	if i.sourceCounts[source] == 0 {
		delete(i.sourceCounts, source)
	}
}
