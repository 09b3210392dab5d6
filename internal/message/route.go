package message

import (
	"crypto/sha256"
	"encoding/binary"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

func init() {
	register[RouteRequest](24, "route_request", PriorityNormal)
	register[RouteReply](25, "route_reply", PriorityNormal)
	register[ReferralRequest](26, "referral_request", PriorityNormal)
	register[Referral](27, "referral", PriorityNormal)
	register[RouteOffer](31, "route_offer", PriorityMembership)
}

const (
	// maxRouteSize limits the encoding of the proof in a RouteReply, in bytes.
	maxRouteSize    = 96 << 10
	fingerprintSize = 2
	// MaxReferralMonitors limits the members that a Referral names.
	MaxReferralMonitors = 8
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
		if m.computeFingerprint(member) == [fingerprintSize]byte(m.Fingerprints[slot*fingerprintSize:]) {
			known[slot] = member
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

// ReferralRequest asks any peer for a few members of the closest group to Target that it knows.
type ReferralRequest struct {
	// Target holds the first ring.MaxDepth bits of the key.
	Target       keyspace.Prefix
	MonitorCount uint8
	// Held is the requester's route to Target, or nil. A receiver that knows no newer one sends an empty Referral.
	Held *ring.Ref
	// HasFailed says that the requester cannot reach the range, so the receiver's route may be obsolete.
	HasFailed bool
}

// Code implements wire.Value.
func (m *ReferralRequest) Code(c *wire.Codec) {
	m.Target.Code(c)
	wire.Uint(c, &m.MonitorCount)
	wire.Optional(c, &m.Held)
	c.Flags(&m.HasFailed)
}

// Referral answers ReferralRequest. It proves nothing, and only tells whom to ask next.
type Referral struct {
	// Monitors are members of the group of Prefix.
	Prefix   keyspace.Prefix
	Monitors []ring.Contact
	// HasRoute says that the sender itself is the peer to ask for the route to the target.
	HasRoute bool
	// IsHot says that the sender sheds the reads of a hot key, and should be spared its route too.
	IsHot bool
}

// Code implements wire.Value.
func (m *Referral) Code(c *wire.Codec) {
	c.Flags(&m.HasRoute, &m.IsHot)
	m.Prefix.Code(c)
	wire.Slice(c, &m.Monitors, MaxReferralMonitors)
}

// RouteOffer is a one-way message that names a route which the receiver can fetch from the sender.
type RouteOffer struct {
	Ref ring.Ref
}

// Code implements wire.Value.
func (m *RouteOffer) Code(c *wire.Codec) { m.Ref.Code(c) }
