package tunnel

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

const oneWayDelay = 40 * time.Millisecond

// testNetwork has a supervisor and no loss. Its addresses exist only on virtual time.
type testNetwork struct {
	*virtual.Network
	parameters  ring.Network
	makeAddress func(index int) netip.AddrPort
	processes   map[netip.AddrPort]*testProcess
	supervisor  *testProcess
	dialCount   int
	// getStreamDelay returns the one-way delay of streams.
	getStreamDelay func() time.Duration
}

// testProcess is a transport on a Tunnel. It implements env.Streams.
type testProcess struct {
	*Tunnel
	network   *testNetwork
	host      *virtual.Host
	transport *transport.Endpoint
	accept    func(netip.AddrPort, env.Stream) env.StreamHandler

	isUDPBlocked bool
	// destinations are the addresses to which the process has sent UDP.
	destinations map[netip.AddrPort]bool
}

func makeIPv6Address(index int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("[2001:db8:%x::1]:4000", index))
}

func newTestNetwork(t *testing.T, makeAddress func(int) netip.AddrPort) *testNetwork {
	n := &testNetwork{Network: virtual.New(testseed.Get(t, 1)), makeAddress: makeAddress, processes: map[netip.AddrPort]*testProcess{}}
	n.SetLink(func(_ *virtual.Host, sent virtual.Packet) {
		if packet.IsAlias(sent.To) {
			panic("an alias reached the socket")
		}
		sender, receiver := n.processes[sent.From], n.processes[sent.To]
		sender.destinations[sent.To] = true
		if receiver != nil && !receiver.isUDPBlocked && !sender.isUDPBlocked && isIPv4(sent.From) == isIPv4(sent.To) {
			n.Deliver(oneWayDelay, sent)
		}
	})
	n.getStreamDelay = func() time.Duration { return oneWayDelay }
	n.supervisor = n.addProcess(RoleSupervisor)
	n.parameters.Supervisor = n.supervisor.getContact()
	return n
}

func (n *testNetwork) addProcess(role Role) *testProcess {
	index := len(n.processes)
	p := &testProcess{network: n, host: n.AddHost(fmt.Sprint(index), n.makeAddress(index)), destinations: map[netip.AddrPort]bool{}}
	p.Tunnel = New(Options{Env: p.host, Network: &n.parameters, Streams: p, Role: role})
	p.transport = transport.New(p.Tunnel, identity.NewKey(identity.Seed{byte(index), byte(index >> 8)}), [32]byte{}, transport.Options{})
	p.Attach(p.transport)
	p.host.SetReceiver(p.Receive)
	n.processes[p.host.Address()] = p
	return p
}

func (n *testNetwork) addPeers(count int) (peers []*testProcess) {
	for range count {
		peers = append(peers, n.addProcess(RolePeer))
	}
	return peers
}

func (n *testNetwork) addBlockedClient() *testProcess {
	p := n.addProcess(RoleClient)
	p.isUDPBlocked = true
	return p
}

func (p *testProcess) getContact() ring.Contact {
	return ring.Contact{ID: p.transport.Self(), Address: p.host.Address()}
}

// ping calls all targets at once, and returns the source addresses seen by those that answer.
func (p *testProcess) ping(targets ...*testProcess) (observed []netip.AddrPort) {
	pendingCount := len(targets)
	for _, target := range targets {
		rpc.Call(p.transport, target.getContact(), &message.Ping{}, rpc.CallOptions{Timeout: 10 * time.Second}, func(pong *message.Pong, err error) {
			pendingCount--
			if err == nil {
				observed = append(observed, pong.Observed)
			}
		})
	}
	p.network.RunUntil(time.Minute, func() bool { return pendingCount == 0 })
	return observed
}

func (p *testProcess) listGateways() (gateways []*testProcess) {
	for _, s := range p.client.pool.streams {
		if s.isGateway() {
			gateways = append(gateways, p.network.processes[s.remote])
		}
	}
	return gateways
}

func (p *testProcess) Listen(accept func(netip.AddrPort, env.Stream) env.StreamHandler) {
	p.accept = accept
}

func (p *testProcess) Dial(address netip.AddrPort, handler env.StreamHandler) env.Stream {
	p.network.dialCount++
	source := netip.AddrPortFrom(p.host.Address().Addr(), uint16(10000+p.network.dialCount))
	dialer := &testStream{network: p.network, host: p.host, handler: handler}
	if listener := p.network.processes[address]; listener != nil && listener.accept != nil && isIPv4(address) == isIPv4(source) {
		listener.host.After(p.network.getStreamDelay(), func() {
			dialer.other = &testStream{network: p.network, host: listener.host, other: dialer}
			dialer.other.notifyOther(env.StreamHandler.HandleOpen)
			dialer.other.handler = listener.accept(source, dialer.other)
			if dialer.other.handler == nil {
				dialer.other.Close()
			}
		})
	}
	return dialer
}

type testStream struct {
	network  *testNetwork
	host     *virtual.Host
	handler  env.StreamHandler
	other    *testStream
	isClosed bool
}

func (s *testStream) Write(frame []byte) {
	frame = bytes.Clone(frame)
	s.notifyOther(func(handler env.StreamHandler) { handler.HandleFrame(frame) })
}

func (s *testStream) Close() {
	s.notifyOther(env.StreamHandler.HandleClose)
	s.isClosed = true
}

func (s *testStream) notifyOther(notify func(env.StreamHandler)) {
	if other := s.other; other != nil && !s.isClosed {
		other.host.After(s.network.getStreamDelay(), func() {
			if !other.isClosed {
				notify(other.handler)
			}
		})
	}
}
