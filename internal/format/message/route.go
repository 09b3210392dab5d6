package message

import (
	"crypto/sha256"
	"encoding/binary"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[RouteRequest](24, "route_request", PriorityNormal)
	register[RouteReply](25, "route_reply", PriorityNormal)
	register[RouteOffer](31, "route_offer", PriorityMembership)
}

const (
	// maxRouteSize limits the encoding of the proof in a RouteReply, in bytes.
	maxRouteSize    = 96 << 10
	fingerprintSize = 2
)

// RouteRequest asks any peer, or the supervisor, for the route to a key or one closer to it.
type RouteRequest struct {
	// Target holds the first ring.MaxDepth bits of the key.
	Target keyspace.Prefix
	// Exact, if set, asks for that configuration, even if the receiver knows a newer one.
	Exact *ring.Ref
	// Held is the requester's route to Target, or nil.
	Held *ring.Ref
	// Fingerprints holds a short hash, under Salt, of each member of Held.
	Fingerprints []byte
	Salt         uint16
}

// SetHeld describes the requester's route, so that the reply can omit the members that it has.
// After a fingerprint collision the proof fails verification, and another salt resolves that.
func (m *RouteRequest) SetHeld(held *ring.Config, salt uint16) {
	m.Held, m.Salt, m.Fingerprints = &held.Ref, salt, nil
	for _, member := range held.Members {
		fingerprint := m.computeFingerprint(member)
		m.Fingerprints = append(m.Fingerprints, fingerprint[:]...)
	}
}

func (m *RouteRequest) computeFingerprint(member ring.Member) [fingerprintSize]byte {
	hash := sha256.Sum256(wire.Append(binary.BigEndian.AppendUint16(make([]byte, 0, 64), m.Salt), &member))
	return [fingerprintSize]byte(hash[:])
}

// BuildReply returns the reply that carries proof, which may be nil.
func (m *RouteRequest) BuildReply(proof *ring.Proof) *RouteReply {
	if proof == nil {
		return &RouteReply{}
	}
	known := make([]ring.Member, min(proof.Base.Size(), len(m.Fingerprints)/fingerprintSize))
	for slot := range known {
		member := proof.Base.Members[slot]
		known[slot] = member
		if m.computeFingerprint(member) != [fingerprintSize]byte(m.Fingerprints[slot*fingerprintSize:]) {
			// Any other member puts this one into the delta.
			known[slot].ID[0]++
		}
	}
	return &RouteReply{Delta: wire.Encode(wire.Func(func(c *wire.Codec) { proof.CodeDelta(c, known) }))}
}

// Code implements wire.Value.
func (m *RouteRequest) Code(c *wire.Codec) {
	m.Target.Code(c)
	wire.Optional(c, &m.Exact)
	wire.Optional(c, &m.Held)
	if m.Held != nil {
		c.Bytes(&m.Fingerprints, fingerprintSize*ring.MaxGroupSize)
		wire.Uint(c, &m.Salt)
	}
}

// RouteReply answers RouteRequest.
type RouteReply struct {
	// Delta is a proof without the members that the requester holds. It is empty if the sender
	// knows nothing better than the held route.
	Delta []byte
	// Hints belong to that proof, or else to the held route.
	Hints ring.Hints
}

// DecodeProof returns the unverified proof in m. held is the argument of SetHeld, or nil.
func (m *RouteReply) DecodeProof(held *ring.Config) (*ring.Proof, error) {
	var known []ring.Member
	if held != nil {
		known = held.Members
	}
	proof := new(ring.Proof)
	return proof, wire.Decode(m.Delta, wire.Func(func(c *wire.Codec) { proof.CodeDelta(c, known) }))
}

// Code implements wire.Value.
func (m *RouteReply) Code(c *wire.Codec) {
	c.Bytes(&m.Delta, maxRouteSize)
	if c.IsDecoding() && c.HasMore() || !m.Hints.IsEmpty() {
		m.Hints.Code(c)
	}
}

// RouteOffer is a one-way message that names a route which the receiver can fetch from the sender.
type RouteOffer struct {
	Ref ring.Ref
}

// Code implements wire.Value.
func (m *RouteOffer) Code(c *wire.Codec) { m.Ref.Code(c) }
