package message

import (
	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/wire"
)

func init() {
	register[CertifiedRead](192, "certified_read", PriorityControl)
	register[CertifiedReply](193, "certified_reply", PriorityNormal)
	register[ClockRequest](194, "clock_request", PriorityControl)
	register[ClockReply](195, "clock_reply", PriorityControl)
	register[OriginRequest](196, "origin_request", PriorityMembership)
	register[OriginReply](197, "origin_reply", PriorityMembership)
	register[CachedRead](198, "cached_read", PriorityControl)
	register[TokenRequest](199, "token_request", PriorityControl)
	register[AddressToken](204, "address_token", PriorityControl)
}

// CertifiedRead asks one peer for a record and the proof that it is fresh. The reply is a
// CertifiedReply, a KeyHot that names caches, Busy, or Ack if the peer has no certificate.
type CertifiedRead struct {
	Key keyspace.Key
	// Known and KnownHeader are what the reader holds already.
	Known       record.Version
	KnownHeader *certificate.HeaderTag
	// KnownKeys are the slots of KnownHeader whose keys the reader holds.
	KnownKeys ring.Slots
	// Token, if set, replaces the padding of a first request.
	Token *AddressToken
	// IsFromCache asks the server not to refer the sender to other caches.
	IsFromCache bool
	// HasTriedCache says that a cache has failed the sender, or is late.
	HasTriedCache bool
}

// Code implements wire.Value.
func (m *CertifiedRead) Code(c *wire.Codec) {
	m.Key.Code(c)
	m.Known.Code(c)
	wire.Optional(c, &m.KnownHeader)
	wire.Uint(c, &m.KnownKeys)
	wire.Optional(c, &m.Token)
	c.Flags(&m.IsFromCache, &m.HasTriedCache)
}

// CachedRead is a CertifiedRead for a peer outside the key's group, which a KeyHot has named.
type CachedRead struct {
	Read CertifiedRead
	// Tier is that in which the receiver acts. Only a cache of TierRoot may name others.
	Tier Tier
}

// Code implements wire.Value.
func (m *CachedRead) Code(c *wire.Codec) {
	m.Read.Code(c)
	m.Tier.code(c)
}

// TokenRequest asks the supervisor for an AddressToken. The reply is Ack if it refuses.
type TokenRequest struct {
	Origin timebound.OriginID
}

// Code implements wire.Value.
func (m *TokenRequest) Code(c *wire.Codec) { m.Origin.Code(c) }

// AddressToken is the supervisor's statement that a peer has received datagrams at an IP address after Origin.
type AddressToken struct {
	Origin    timebound.OriginID
	Signature identity.Signature
}

// Code implements wire.Value.
func (m *AddressToken) Code(c *wire.Codec) {
	m.Origin.Code(c)
	m.Signature.Code(c)
}

// CertifiedReply answers CertifiedRead.
type CertifiedReply struct {
	// Record is at least as new as the version in Path. It is nil unless it is newer than CertifiedRead.Known.
	Record      *record.Record
	Path        store.Proof
	Certificate certificate.Certificate
	// Chain is nil if it ends in CertifiedRead.KnownHeader. Certificate then lacks CertifiedRead.KnownKeys.
	Chain *certificate.Chain
}

// OmitKnownSigners removes what read says of the signers, if it names header, the last one of m.Chain.
func (m *CertifiedReply) OmitKnownSigners(read *CertifiedRead, header certificate.HeaderTag) {
	if read.KnownHeader != nil && *read.KnownHeader == header {
		m.Chain, m.Certificate.Signature.Absent = nil, m.Certificate.Signature.Absent.OmitKeys(read.KnownKeys)
	}
}

// Code implements wire.Value.
func (m *CertifiedReply) Code(c *wire.Codec) {
	wire.Optional(c, &m.Record)
	m.Path.Code(c)
	m.Certificate.Code(c)
	wire.Optional(c, &m.Chain)
}

// ClockRequest asks a peer for its time bounds. The reply is a ClockReply.
type ClockRequest struct {
	Nonce timebound.Nonce
}

// Code implements wire.Value.
func (m *ClockRequest) Code(c *wire.Codec) { m.Nonce.Code(c) }

// ClockReply answers ClockRequest.
type ClockReply struct {
	Nonce   timebound.Nonce
	Reading timebound.Reading
	// WallTime is the peer's own wall clock, in Unix seconds.
	WallTime uint32
}

// Code implements wire.Value.
func (m *ClockReply) Code(c *wire.Codec) {
	m.Nonce.Code(c)
	m.Reading.Code(c)
	wire.Uint(c, &m.WallTime)
}

// OriginRequest gives the supervisor a nonce for its next origin. The reply is an OriginReply.
type OriginRequest struct {
	Nonce timebound.Nonce
	// Previous is the nonce that the sender believes to be the supervisor's latest of it. Build 770dcd6 sends none.
	Previous *timebound.Nonce
}

// Code implements wire.Value.
func (m *OriginRequest) Code(c *wire.Codec) {
	if m.Nonce.Code(c); c.HasMore() {
		wire.Optional(c, &m.Previous)
	}
}

// OriginReply answers OriginRequest.
type OriginReply struct {
	Reports []timebound.Report
	// ExpectedPrevious is set if the supervisor has ignored the nonce, because the request has another Previous.
	ExpectedPrevious *timebound.Nonce
}

// Code implements wire.Value.
func (m *OriginReply) Code(c *wire.Codec) {
	if wire.Slice(c, &m.Reports, timebound.MaxOrigins); c.HasMore() {
		wire.Optional(c, &m.ExpectedPrevious)
	}
}
