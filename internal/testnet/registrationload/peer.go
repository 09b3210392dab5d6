package registrationload

import (
	"bytes"
	"math"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/registration"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	relayedShare   = 0.75
	relaysPerShard = 64
	// Round trips are log-normal, with a p99 of 350 ms.
	medianRoundTripTime = 80 * time.Millisecond
	roundTripSigma      = 0.634
	// endpointIdleTimeout exceeds the timeout of every call.
	endpointIdleTimeout = 6 * time.Second
	// hashInterval gives proof of work a quarter of a shard's time. Real peers each have a processor,
	// so they would return faster after an outage.
	hashInterval   = 500 * time.Nanosecond
	maxPuzzleDelay = 2 * time.Second
	// maxRelayHeaderSize covers the header of a frame and the ID of the target that follows it.
	maxRelayHeaderSize = 12 + packet.IDSize
)

var relayOptions = transport.Options{UploadLimit: 10 << 20, MaxLinks: 1 << 16}

// peer is the env.Env of the product's registration and transport.
// An endpoint takes over 10 kB, so a peer has one only while it is in use.
type peer struct {
	*virtual.Host
	shard         *shard
	key           *identity.Key
	address       netip.AddrPort
	roundTripTime time.Duration
	// relay is nil for a reachable peer.
	relay               *peer
	isRelay, hasCrashed bool
	groups              []*group

	// mux takes 2 kB, and is nil in a peer that registers with no process.
	mux      *rpc.Mux
	endpoint *transport.Endpoint
	usedAt   time.Duration
	// supervisors are those with which the peer registers.
	supervisors ring.Shard
	// supervisorKeys outlast the endpoints.
	supervisorKeys []supervisorKeys
}

type supervisorKeys struct {
	packet.Keys
	index int
}

func (s *shard) addPeer() *peer {
	random := s.host.Random()
	p := &peer{
		Host: s.host, shard: s, key: identity.GenerateKey(random), address: s.addPort(virtual.MakeAddress(s.nextIndex).Addr()),
		roundTripTime: time.Duration(float64(medianRoundTripTime) * math.Exp(roundTripSigma*random.NormFloat64())),
	}
	s.nextIndex += s.stride
	s.peersByAddress[p.address] = p
	return p
}

func (s *shard) addRelays() {
	for range relaysPerShard {
		relay := s.addPeer()
		relay.isRelay, s.relays = true, append(s.relays, relay)
	}
}

// joinPeer returns a new peer that has not started to register.
func (s *shard) joinPeer() *peer {
	p := s.addPeer()
	p.supervisors = s.network.SelectShard(admission.GetShardKey(p.address.Addr()))
	if p.registersWithProcess() {
		s.registeringCount++
	}
	if p.Random().Float64() < relayedShare {
		p.relay = s.relays[p.Random().IntN(len(s.relays))]
		if p.registersWithProcess() {
			p.connectToRelay(p.relay, func() {})
		}
	}
	return p
}

func (p *peer) registersWithProcess() bool { return len(p.shard.remotes) == 0 || p.supervisors.Has(0) }

func (p *peer) handleRequest(request *rpc.Request) {
	switch m := request.Message.(type) {
	case *message.Assignment:
		if !p.isRelay {
			p.shard.acceptAssignment(m)
		}
		request.Reply(&message.Ack{})
	case *message.VoteProbe:
		request.Reply(&message.VoteProbeReply{
			CanRead: true, CanWrite: true, UnixMilliseconds: uint64(max(0, time.Now().UnixMilli())),
			UsesOtherSupervisors: !p.supervisors.Has(p.shard.network.FindSupervisor(request.From)),
		})
	default:
		if p.mux != nil {
			p.mux.Dispatch(request)
		}
	}
}

// scheduleRegistration does nothing in a peer whose supervisors are all emulated.
func (p *peer) scheduleRegistration(delay time.Duration) {
	if !p.registersWithProcess() {
		return
	}
	p.After(delay, func() {
		p.mux = new(rpc.Mux)
		registration.New(p, lazyTransport{peer: p}, p.mux, p.shard.network, registration.Options{
			Contact: func() (ring.Contact, bool) { return p.getContact(), true }, Proofs: p.listProofs,
		})
	})
}

func (p *peer) crash() {
	p.hasCrashed = true
	if p.registersWithProcess() {
		p.shard.registeringCount--
	}
	delete(p.shard.peersByAddress, p.address)
}

// replacePeer crashes a random peer, and starts a new one.
func (s *shard) replacePeer() {
	index := s.host.Random().IntN(len(s.online))
	s.online[index].crash()
	s.online[index] = s.joinPeer()
	s.online[index].scheduleRegistration(0)
}

// connectToRelay pings relay twice, which verifies the address of p. No NAT is emulated, so no keepalive is needed.
func (p *peer) connectToRelay(relay *peer, onDone func()) {
	ping := func(onReply func()) {
		p.openEndpoint().Call(relay.getContact(), &message.Ping{}, rpc.CallOptions{Timeout: time.Second}, func(message.Message, error) { onReply() })
	}
	ping(func() { ping(onDone) })
}

// getContact repeats one relay, which gives the contact its usual size.
func (p *peer) getContact() ring.Contact {
	if p.relay == nil {
		return ring.Contact{ID: p.key.ID(), Address: p.address}
	}
	return ring.Contact{ID: p.key.ID(), Relays: slices.Repeat([]ring.Contact{p.relay.getContact()}, ring.MaxRelays)}
}

func (p *peer) listProofs() (proofs []*ring.Proof) {
	for _, g := range p.groups {
		proofs = append(proofs, g.proof)
	}
	return proofs
}

// After implements env.Env.
func (p *peer) After(delay time.Duration, callback func()) env.Cancel {
	return p.Host.After(delay, func() {
		if !p.hasCrashed {
			callback()
		}
	})
}

// Send implements env.Env.
func (p *peer) Send(to netip.AddrPort, datagram []byte) {
	p.shard.send(virtual.Packet{From: p.address, To: to, Payload: bytes.Clone(datagram)}, p.roundTripTime)
}

func (p *peer) openEndpoint() *transport.Endpoint {
	p.usedAt = p.Now()
	if p.endpoint == nil {
		options := relayOptions
		if !p.isRelay {
			options = transport.Options{}
			p.After(endpointIdleTimeout, p.closeIdleEndpoint)
		}
		options.DeriveKeys = p.deriveKeys
		p.endpoint = transport.New(p, p.key, p.shard.network.ID, options)
		p.endpoint.SetHandler(p.handleRequest)
	}
	return p.endpoint
}

func (p *peer) deriveKeys(id identity.ID) (packet.Keys, error) {
	index := p.shard.network.FindSupervisor(id)
	for _, cached := range p.supervisorKeys {
		if cached.index == index {
			return cached.Keys, nil
		}
	}
	keys, err := packet.NewKeyDeriver(p.key, p.shard.network.ID).DeriveKeys(id)
	if index >= 0 && err == nil {
		p.supervisorKeys = append(p.supervisorKeys, supervisorKeys{keys, index})
	}
	return keys, err
}

// receiveDatagram handles one datagram. A real monitor can relay to the members of its group, because it
// gets their heartbeats. Those are too many to emulate, so a member contacts it only when that is needed.
func (p *peer) receiveDatagram(from netip.AddrPort, datagram []byte) {
	receive := func() { p.openEndpoint().Receive(from, datagram) }
	if member := p.findRelayTarget(from, datagram); member != nil {
		member.connectToRelay(p, receive)
	} else {
		receive()
	}
}

// findRelayTarget returns the running member of a group of p to which a supervisor asks it to relay datagram, or nil.
func (p *peer) findRelayTarget(from netip.AddrPort, datagram []byte) *peer {
	if p.relay != nil || len(p.groups) == 0 || !p.shard.network.IsSupervisorAddress(from) {
		return nil
	}
	supervisors := p.shard.network.ListSupervisors()
	supervisor := supervisors[slices.IndexFunc(supervisors, func(contact ring.Contact) bool { return contact.Address == from })]
	if header, _ := packet.ParseHeader(datagram); header.Form != packet.FormLong && header.Form != packet.FormShort {
		return nil
	}
	keys, _ := p.deriveKeys(supervisor.ID)       // Its key is valid.
	plaintext, _ := packet.Open(&keys, datagram) // The result of a failure is empty.
	for _, g := range p.groups {
		for slot := range (g.proof.Config().AllSlots() &^ g.proof.Config().Reachable()).All() {
			if id := g.proof.Config().Members[slot].ID; bytes.Contains(plaintext[:min(len(plaintext), maxRelayHeaderSize)], id[:]) && !g.members[slot].hasCrashed {
				return g.members[slot]
			}
		}
	}
	return nil
}

func (p *peer) closeIdleEndpoint() {
	if remaining := p.usedAt + endpointIdleTimeout - p.Now(); remaining > 0 {
		p.After(remaining, p.closeIdleEndpoint)
	} else {
		p.endpoint = nil
	}
}

// lazyTransport implements the two methods of rpc.Transport that a registration and the time polls use.
type lazyTransport struct {
	rpc.Transport
	peer *peer
}

// Send implements rpc.Transport.
func (t lazyTransport) Send(to ring.Contact, m message.Message) { t.peer.openEndpoint().Send(to, m) }

// Call implements rpc.Transport. It holds each puzzle back until the shard has the time to solve it.
func (t lazyTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	p := t.peer
	if p.shard.isEmulated(to) {
		// The puzzle tells the peer its shard. The session then waits for ever.
		if _, isPuzzleRequest := m.(*message.PuzzleRequest); isPuzzleRequest {
			return p.After(0, func() { onReply(&message.PuzzleReply{Puzzle: admission.Puzzle{Work: 1}, Source: p.address}, nil) })
		}
		return func() {}
	}
	return p.openEndpoint().Call(to, m, options, func(reply message.Message, err error) {
		var delay time.Duration
		if puzzleReply, isPuzzle := reply.(*message.PuzzleReply); isPuzzle {
			delay = p.shard.hashing.GetBacklog(p.Now())
			if delay > maxPuzzleDelay {
				delay, err = 0, rpc.ErrOverloaded
			} else {
				p.shard.hashing.Charge(p.Now(), time.Duration(puzzleReply.Puzzle.Work)*hashInterval)
			}
		}
		p.After(delay, func() { onReply(reply, err) })
	})
}
