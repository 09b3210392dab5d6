package message

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[Read](16, "read", PriorityControl)
	register[Write](17, "write", PriorityNormal)
	register[VoteReply](18, "vote_reply", PriorityControl)
	register[RecordVoteReply](19, "record_vote_reply", PriorityNormal)
	register[VoteBatch](20, "vote_batch", PriorityControl)
}

// Limits of a Write.
const (
	// MaxBatchRecords and MaxBatchSize limit the records and their values, in bytes.
	MaxBatchRecords = 64
	MaxBatchSize    = 16 << 10
	// MaxWorkBits is the highest proof of work that a member demands and a client attempts.
	MaxWorkBits = 24
)

const (
	readDomain  = "pollen read v1\x00"
	writeDomain = "pollen write v1\x00"
	workDomain  = "pollen write work v1\x00"
)

// Query is a request for votes: a Read or a Write. The receiver answers with its own VoteReply or
// RecordVoteReply, and then with VoteBatch replies if it was asked to forward.
type Query interface {
	Message
	// Header returns the addressing of the query.
	Header() QueryHeader
	// Digest identifies what the members vote on. It does not cover the header.
	Digest() ring.Hash
}

// AllOtherSlots in QueryHeader.Forward names all members but the receiver, whatever their number.
const AllOtherSlots = ^ring.Slots(0)

// MaxShedLevel is the highest QueryHeader.ShedLevel.
const MaxShedLevel = 127

// QueryHeader names the configuration and the path of a Query.
type QueryHeader struct {
	// Ref is the configuration in which the client asks for votes.
	Ref ring.Ref
	// Forward holds the slots of Ref to which the receiver passes the query.
	Forward ring.Slots
	// VoteCount, if positive, lets the receiver choose among Forward until it has that many equal
	// votes, or a quorum with its own.
	VoteCount uint8
	// MayDecline lets an overloaded leader of a Write leave it to another one. A Read omits it.
	MayDecline bool
	// ShedLevel, up to MaxShedLevel, orders the reads under overload: members drop the highest
	// levels first. A forwarded query omits it.
	ShedLevel uint8
	// Client is set by a forwarder to the sender of the original query, and is otherwise zero. The leader of a
	// write sets Forward too, to make the receiver its helper.
	Client identity.ID
	// Leader is set by a helper to the sender of its share, and is otherwise zero.
	Leader identity.ID
	// Nonce is random for each operation. A direct query omits it, because the transport binds
	// the reply to the request.
	Nonce [8]byte
}

// Header implements Query.
func (h *QueryHeader) Header() QueryHeader { return *h }

// IsForwarded reports whether the query comes from a forwarder.
func (h *QueryHeader) IsForwarded() bool { return h.Client != identity.ID{} }

// code codes h and the flags of the enclosing query.
func (h *QueryHeader) code(c *wire.Codec, flags ...*bool) {
	forwards, forwarded, hasLeader := h.Forward != 0, h.IsForwarded(), h.Leader != identity.ID{}
	c.Flags(append([]*bool{&forwards, &forwarded, &hasLeader}, flags...)...)
	h.Ref.Code(c)
	if hasLeader {
		h.Leader.Code(c)
		c.Require(h.Leader != identity.ID{}, "query has a zero Leader")
	}
	if forwards {
		wire.Uint(c, &h.Forward)
		wire.Uint(c, &h.VoteCount)
	}
	if forwarded {
		h.Client.Code(c)
		c.Require(h.VoteCount == 0, "forwarded query has a VoteCount")
	} else {
		wire.Uint(c, &h.ShedLevel)
		c.Require(h.ShedLevel <= MaxShedLevel, "shed level exceeds MaxShedLevel")
	}
	if forwards || forwarded {
		c.Fixed(h.Nonce[:])
	}
}

// DeadlineNow as Read.Deadline makes each member vote with its own time as the Deadline.
const DeadlineNow = record.MaxExpiresAt + 1

// Read asks one member which version of Key it holds. It is never forwarded; see SharedRead.
type Read struct {
	QueryHeader
	Key keyspace.Key
	// NeedsValue asks the receiver for its record if that is newer than Known.
	NeedsValue bool
	Known      record.Version
	// Deadline, unless it is zero, asks members whether their clocks have reached that Unix second.
	Deadline uint64
	// IsFallback says that aggregators have failed the sender, so only congestion may shed the read.
	IsFallback bool
	// IncludesPromises asks for the highest of the record, the promise and the fence of the name at Key.
	IncludesPromises bool
}

// Digest implements Query.
func (m *Read) Digest() ring.Hash {
	buffer := binary.AppendUvarint(append([]byte(readDomain), m.Key[:]...), m.Deadline)
	if m.IncludesPromises {
		buffer = append(buffer, 1)
	}
	return sha256.Sum256(buffer)
}

// Code implements wire.Value.
func (m *Read) Code(c *wire.Codec) {
	hasDeadline := m.Deadline != 0
	m.code(c, &m.NeedsValue, &hasDeadline, &m.IsFallback, &m.IncludesPromises)
	c.Require(m.Forward == 0 && !m.IsForwarded(), "read is forwarded")
	m.Key.Code(c)
	if m.NeedsValue {
		m.Known.Code(c)
	}
	if hasDeadline {
		wire.Uint(c, &m.Deadline)
	}
}

// Write asks members to store records or promises of one range, and how these stand among the other writes of their
// names. A Write of promises is called a prepare.
type Write struct {
	QueryHeader
	Records []*record.Record
	WriteTerms
	// Work is the solution that CountWorkBits rates. It is zero until members demand work.
	Work uint64
}

// WriteTerms select what a member reports about a Write.
type WriteTerms struct {
	// AllowsNewer says that only a higher fence contests a record or a promise, and a revocation a promise.
	AllowsNewer bool
	// RejectsTie says that, despite AllowsNewer, another record with the same sequence contests a promise.
	RejectsTie bool
	// NeedsTime makes each member that acknowledges give its time as the Deadline of its vote.
	NeedsTime bool
	// OmitsValues says that the records are pruned. A member that holds all of them votes as if they were complete.
	OmitsValues bool
	// Yields makes a member store no fence above a write that the sender has not seen: one that is newer than Seen.
	Yields bool
	Seen   record.Version
	// Base is the record that the sender of a fence holds. A member that accepts the fence attaches a newer one.
	Base record.Version
	// FenceProof is the signature in the fence of a conditional record, or zero. Another fence of that version contests it.
	FenceProof identity.Signature
}

// Code implements wire.Value.
func (t *WriteTerms) Code(c *wire.Codec) {
	hasFenceProof := t.FenceProof != identity.Signature{}
	c.Flags(&t.AllowsNewer, &t.NeedsTime, &t.Yields, &hasFenceProof, &t.OmitsValues, &t.RejectsTie)
	t.Seen.Code(c)
	t.Base.Code(c)
	if hasFenceProof {
		t.FenceProof.Code(c)
		c.Require(t.FenceProof != identity.Signature{}, "proof of the fence is zero")
	}
}

// CopyWithHeader returns the same write for other members.
func (m *Write) CopyWithHeader(header QueryHeader) Query {
	return &Write{QueryHeader: header, Records: m.Records, WriteTerms: m.WriteTerms, Work: m.Work}
}

// Digest implements Query. It covers the terms, and everything that decides whether a record is valid, so a
// forwarder cannot obtain a vote on an altered copy.
func (m *Write) Digest() ring.Hash {
	const typicalHeaderSize = 256
	buffer := wire.Append(append(make([]byte, 0, typicalHeaderSize*(1+len(m.Records))), writeDomain...), &m.WriteTerms)
	var header record.Record
	for _, r := range m.Records {
		// The hash stands for the value.
		hash := r.Hash()
		header = *r
		header.Value = nil
		buffer = wire.Append(append(buffer, hash[:]...), &header)
	}
	return sha256.Sum256(buffer)
}

// FindContested returns the index of the record or promise that the entry conflicting contests, or -1. It is what a member
// attaches to StandingContested, and need not be verified yet.
func (m *Write) FindContested(conflicting *record.Record) int {
	key, version := conflicting.NameKey(), conflicting.Version()
	return slices.IndexFunc(m.Records, func(own *record.Record) bool {
		switch {
		case own.IsFinal() || own.Owner != conflicting.Owner || own.NameKey() != key:
			return false
		case own.Role == record.RoleFence:
			isHigher := conflicting.Role != record.RolePromise && conflicting.Sequence >= own.Sequence
			return (isHigher || m.Yields && version.Compare(m.Seen) > 0) && conflicting.Signature != own.Signature
		case conflicting.Role == record.RoleFence && version == own.Version() && m.FenceProof != identity.Signature{}:
			return conflicting.Signature != m.FenceProof
		case m.RejectsTie && conflicting.Sequence == own.Sequence && version != own.Version():
			return true
		case m.AllowsNewer:
			return conflicting.Role == record.RoleFence && version.Compare(own.Version()) > 0 ||
				own.Role == record.RolePromise && version.IsRevocation()
		}
		return conflicting.Sequence >= own.Sequence && version != own.Version()
	})
}

// IsNewerBase reports whether m is a fence, and r, which need not be verified yet, a record between Base and that fence.
// A pruned one does not count: it gives a condition no value, and anyone can prune a record that has not expired.
func (m *Write) IsNewerBase(r *record.Record) bool {
	own := m.Records[0]
	return own.Role == record.RoleFence && r.Role == record.RoleRecord && !r.Pruned && r.Key() == own.NameKey() &&
		r.Sequence < own.Sequence && r.Version().Compare(m.Base) > 0
}

// Code implements wire.Value.
func (m *Write) Code(c *wire.Codec) {
	hasWork := m.Work != 0
	m.code(c, &hasWork, &m.MayDecline)
	if hasWork {
		wire.Uint(c, &m.Work)
	}
	m.WriteTerms.Code(c)
	wire.SliceFunc(c, &m.Records, MaxBatchRecords, wire.Ref[record.Record])
	c.Require(len(m.Records) > 0 && CountValueBytes(m.Records) <= MaxBatchSize, "write is empty or too large")
}

// CountValueBytes returns the total size of the values of records.
func CountValueBytes(records []*record.Record) (byteCount int) {
	for _, r := range records {
		byteCount += len(r.Value)
	}
	return byteCount
}

// DeriveWorkChallenge binds a proof of work to a configuration and the digest of a Write.
func DeriveWorkChallenge(ref ring.Ref, digest ring.Hash) ring.Hash {
	return sha256.Sum256(wire.Append(append([]byte(workDomain), digest[:]...), &ref))
}

// CountWorkBits returns the number of leading zero bits in the hash of challenge and work.
func CountWorkBits(challenge ring.Hash, work uint64) uint8 {
	var input [len(challenge) + 8]byte
	binary.BigEndian.PutUint64(input[copy(input[:], challenge[:]):], work)
	hash := sha256.Sum256(input[:])
	return uint8(bits.LeadingZeros64(binary.BigEndian.Uint64(hash[:])))
}
