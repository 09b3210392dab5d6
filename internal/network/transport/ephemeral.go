package transport

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const ephemeralKeyDomain = "pollen ephemeral key v1"

func drawSecret(e env.Env) (secret []byte) {
	for len(secret) < sha256.Size {
		secret = binary.LittleEndian.AppendUint64(secret, e.Random().Uint64())
	}
	return secret
}

// ephemeralTransport sends under the ephemeral key. Its Self is still the ID of the peer.
type ephemeralTransport struct {
	rpc.Transport
	socket *socketState
}

// WrapWithEphemeralKey returns a transport whose messages and vote keys use the ephemeral key.
// Its calls pass through decorated, which is t or a decorator of t.
func (t *Endpoint) WrapWithEphemeralKey(decorated rpc.Transport) rpc.Transport {
	return ephemeralTransport{decorated, t.socketState}
}

func (e ephemeralTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	options.UsesEphemeralKey = true
	return e.Transport.Call(to, m, options, onReply)
}

func (e ephemeralTransport) Send(to ring.Contact, m message.Message) {
	e.socket.openEphemeral().Send(to, m)
}

func (e ephemeralTransport) DeriveVoteKey(id identity.ID) ([32]byte, bool) {
	return e.socket.openEphemeral().DeriveVoteKey(id)
}

// openEphemeral returns the Endpoint of the ephemeral key, which it derives if necessary.
func (s *socketState) openEphemeral() *Endpoint {
	if s.ephemeral == nil {
		seed, err := hkdf.Key(sha256.New, s.secret, nil, ephemeralKeyDomain, len(identity.Seed{}))
		if err != nil {
			panic(err) // The key size is constant.
		}
		key := identity.NewKey(identity.Seed(seed))
		s.ephemeral = s.newEndpoint(key, packet.NewKeyDeriver(key, s.networkID).DeriveKeys)
	}
	return s.ephemeral
}

// isLocalID reports whether id belongs to either key of the local process.
func (s *socketState) isLocalID(id identity.ID) bool {
	return id == s.primary.self || s.ephemeral != nil && id == s.ephemeral.self
}

// findEphemeralLink returns the cached link from the ephemeral key to id, or nil.
func (s *socketState) findEphemeralLink(id identity.ID) *link {
	if s.ephemeral == nil {
		return nil
	}
	return s.ephemeral.links.find(id)
}

// selectEndpoint returns the receiver of a direct datagram, which no header names. The ephemeral
// key gets datagrams only from peers to which it has a link.
func (s *socketState) selectEndpoint(datagram []byte) *Endpoint {
	if s.ephemeral == nil {
		return s.primary
	}
	var peer *link
	switch h, _ := packet.ParseHeader(datagram); h.Form {
	case packet.FormResponse:
		if c := s.calls[h.Exchange]; c != nil {
			peer = c.peer
		}
	case packet.FormShort, packet.FormReset:
		peer = s.ephemeral.links.byLinkID[h.LinkID]
	case packet.FormLong:
		if candidate, found := s.ephemeral.links.byID.Peek(h.Sender); found {
			if _, err := packet.Open(&candidate.keys, datagram); err == nil {
				peer = candidate
			}
		}
	default:
	}
	if peer == nil {
		return s.primary
	}
	return peer.endpoint
}

// mergeEphemeralLink adds what the ephemeral key has learned about peer to the view of the primary key.
func mergeEphemeralLink(view *rpc.Link, peer *link) {
	switch {
	case peer.lastReceived > view.LastReceived:
		view.RTT, view.LastReceived, view.FailureCount = cmp.Or(peer.rtt.smoothed, view.RTT), peer.lastReceived, peer.failureCount
	case peer.lastSent > view.LastReceived:
		view.FailureCount = max(view.FailureCount, peer.failureCount)
	}
	view.RTT = cmp.Or(view.RTT, peer.rtt.smoothed)
}
