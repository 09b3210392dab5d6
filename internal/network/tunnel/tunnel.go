// Package tunnel carries the transport's datagrams over TCP where UDP is blocked. A blocked
// process keeps streams to a few reachable peers, its gateways, which exchange its datagrams with
// their destinations over UDP. To the layers above, that is one more NAT.
//
// A process that sends without receiving dials the destinations of its own unanswered requests, and the
// first few to connect become its gateways. A UDP datagram ends the fallback. A gateway can drop or
// delay the datagrams of its share of the destinations, but cannot read or alter them. The supervisor
// is always dialled directly, because a gateway would hide the address on which admission depends.
// Other destinations know a client by a local alias in 100::/8, which never reaches a socket.
//
// The gateways also serve a process that has only IPv6 in a network with IPv4, and carry the datagrams
// to new destinations while a process behind NAT is near its limit of 500 mappings.
//
// A frame on a stream is a 2-byte length, followed by a datagram or by one of these envelopes:
//
//	0x28, 0x29  probe, echo        no fields; over UDP or on a stream
//	0x2a        addressed          destination or source address, datagram; on a stream
//	0x2b, 0x2c  outbound, inbound  circuit ID, datagram; over UDP between gateway and destination
package tunnel

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
)

// streamOverheadBytes is what a frame costs beyond a UDP datagram: the longer TCP header, the
// length prefix and one acknowledgement.
const streamOverheadBytes = 24 + 2 + 52

// Role selects the parts of the protocol that a process runs.
type Role uint8

// The roles.
const (
	// RoleClient falls back to streams, and accepts none.
	RoleClient Role = iota
	// RolePeer also accepts streams and acts as a gateway.
	RolePeer
	// RoleSupervisor accepts streams, but no datagram through a gateway: admission depends on the
	// source address, which a gateway hides.
	RoleSupervisor
)

// Endpoint is the transport above a Tunnel.
type Endpoint interface {
	overload.Signal
	// Receive handles one datagram.
	Receive(from netip.AddrPort, datagram []byte)
	// QueueDatagram passes datagram to Tunnel.Send within the upload share of requester, or drops it.
	QueueDatagram(to netip.AddrPort, datagram []byte, requester netip.AddrPort)
	// IsChosenDestination reports whether the local process calls address by its own choice.
	IsChosenDestination(address netip.AddrPort) bool
	// ServeIPv6Address sets the answer to RequestIPv6Address, which asks a chosen destination. onAnswer needs an authentic reply.
	ServeIPv6Address(getAddress func() netip.AddrPort)
	RequestIPv6Address(destination netip.AddrPort, onAnswer func(netip.AddrPort))
	// ChargeOverhead counts byteCount bytes against the upload limit.
	ChargeOverhead(byteCount int)
	// SetLowMTUCondition makes both ends leave space for an envelope while isLowMTU returns true.
	SetLowMTUCondition(isLowMTU func() bool)
}

// Options configure a Tunnel.
type Options struct {
	Env     env.Env
	Network *ring.Network
	// Streams may be nil, which leaves only UDP.
	Streams env.Streams
	Role    Role
	// NeedsMapping, if set, reports whether the packets to a destination count against maxMappings.
	NeedsMapping func(destination netip.Addr) bool
	// GetIPv6Address, if set, returns the IPv6 address at which the peer accepts streams, or zero.
	GetIPv6Address func() netip.AddrPort
}

// Tunnel is the env.Env of a transport. Its Send selects UDP or a stream.
type Tunnel struct {
	env.Env

	options  Options
	endpoint Endpoint
	aliases  *aliasTable
	server   *server
	mappings mappingTable
	// client is nil if the process never falls back to streams.
	client *client
}

// New returns a Tunnel. Attach must follow before the first datagram.
func New(options Options) *Tunnel {
	t := &Tunnel{Env: options.Env, options: options, aliases: newAliasTable(options.Env)}
	t.server, t.mappings = newServer(t), mappingTable{usedAt: map[flow]time.Duration{}, sourceCounts: map[netip.Prefix]int{}}
	if options.Streams != nil && options.Role != RoleSupervisor {
		t.client = newClient(t)
	}
	return t
}

// Attach sets the transport, and starts to accept streams.
func (t *Tunnel) Attach(endpoint Endpoint) {
	t.endpoint = endpoint
	endpoint.SetLowMTUCondition(t.isForwardedOverIPv6)
	endpoint.ServeIPv6Address(t.options.GetIPv6Address)
	if t.options.Streams != nil && t.options.Role != RoleClient {
		t.options.Streams.Listen(t.server.accept)
	}
}

// IsActive reports whether UDP is considered blocked, so that datagrams leave on streams.
func (t *Tunnel) IsActive() bool { return t.client != nil && t.client.isActive() }

// Send implements env.Env.
func (t *Tunnel) Send(to netip.AddrPort, datagram []byte) {
	switch incoming := t.server.byRemote[to]; {
	case incoming != nil:
		t.writeFrame(incoming.stream, datagram)
	case packet.IsAlias(to):
		if circuit, found := t.aliases.resolve(to); found {
			t.sendUDP(circuit.gateway, (&envelope{kind: packet.FormInbound, circuit: circuit.id, datagram: datagram}).encode())
		}
	case t.client != nil:
		t.client.send(to, datagram)
	default:
		t.sendUDP(to, datagram)
	}
}

// Receive handles one datagram from the UDP socket.
func (t *Tunnel) Receive(from netip.AddrPort, datagram []byte) {
	p, isEnvelope := parseEnvelope(datagram)
	// A malformed datagram gets no answer, and so needs no mapping.
	if _, isValid := packet.ParseHeader(datagram); (isValid || isEnvelope) && t.tryMapping(flow{remote: from}, maxUDPMappings) == mappingTableFull {
		t.mappings.refusedCallerAt = t.Now()
	}
	if t.client != nil && t.IsCommonFamily(from) {
		t.client.confirmUDP(from)
	}
	switch {
	case !isEnvelope:
		t.endpoint.Receive(from, datagram)
	case p.kind == packet.FormProbe:
		t.endpoint.QueueDatagram(from, []byte{byte(packet.FormEcho)}, from)
	case p.kind == packet.FormOutbound && t.options.Role == RolePeer:
		t.endpoint.Receive(t.aliases.add(circuit{from, p.circuit}), p.datagram)
	case p.kind == packet.FormInbound:
		t.server.forwardInbound(from, &p)
	}
}

func (t *Tunnel) writeFrame(stream env.Stream, frame []byte) {
	t.endpoint.ChargeOverhead(streamOverheadBytes)
	stream.Write(frame)
}
