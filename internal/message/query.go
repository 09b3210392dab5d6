package message

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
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
	// CopyWithHeader returns the same query for other members. The copy requests no value.
	CopyWithHeader(header QueryHeader) Query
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
	// ShedLevel, up to MaxShedLevel, orders the reads under overload: members drop the highest
	// levels first. A forwarded query omits it.
	ShedLevel uint8
	// Client is set by a forwarder to the sender of the original query, and is otherwise zero.
	Client identity.ID
	// Nonce is random for each operation. A direct query omits it, because the transport binds
	// the reply to the request.
	Nonce [8]byte
}

// Header implements Query.
func (h *QueryHeader) Header() QueryHeader { return *h }

// IsForwarded reports whether the query comes from a forwarder.
func (h *QueryHeader) IsForwarded() bool { return h.Client != identity.ID{} }

// code codes h and three flags of the enclosing query.
func (h *QueryHeader) code(c *wire.Codec, first, second, third *bool) {
	forwards, forwarded := h.Forward != 0, h.IsForwarded()
	c.Flags(first, &forwards, &forwarded, second, third)
	c.Require(!forwards || !forwarded, "query is forwarded twice")
	h.Ref.Code(c)
	if forwards {
		wire.Uint(c, &h.Forward)
		wire.Uint(c, &h.VoteCount)
	}
	if forwarded {
		h.Client.Code(c)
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

// Read asks members which version of Key they hold.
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
}

// CopyWithHeader implements Query.
func (m *Read) CopyWithHeader(header QueryHeader) Query {
	return &Read{QueryHeader: header, Key: m.Key, Deadline: m.Deadline}
}

// Digest implements Query.
func (m *Read) Digest() ring.Hash {
	return sha256.Sum256(binary.AppendUvarint(append([]byte(readDomain), m.Key[:]...), m.Deadline))
}

// Code implements wire.Value.
func (m *Read) Code(c *wire.Codec) {
	hasDeadline := m.Deadline != 0
	m.code(c, &m.NeedsValue, &hasDeadline, &m.IsFallback)
	m.Key.Code(c)
	if m.NeedsValue {
		m.Known.Code(c)
	}
	if hasDeadline {
		wire.Uint(c, &m.Deadline)
	}
}

// Write asks members to store records of one range.
type Write struct {
	QueryHeader
	Records []*record.Record
	// Work is the solution that CountWorkBits rates. It is zero until members demand work.
	Work uint64
	// RequiresLive asks for VotePaused if a new record has expired by the member's clock. It is advisory:
	// Digest does not cover it, and older builds ignore it.
	RequiresLive bool
}

// CopyWithHeader implements Query.
func (m *Write) CopyWithHeader(header QueryHeader) Query {
	return &Write{QueryHeader: header, Records: m.Records, Work: m.Work, RequiresLive: m.RequiresLive}
}

// Digest implements Query. It covers everything that decides whether a record is valid, so a
// forwarder cannot obtain a vote on an altered copy.
func (m *Write) Digest() ring.Hash {
	buffer := []byte(writeDomain)
	for _, r := range m.Records {
		hash := r.Hash()
		buffer = wire.Append(append(append(buffer, hash[:]...), r.Signature[:]...), wire.Func(func(c *wire.Codec) { c.Flags(&r.Pruned) }))
	}
	return sha256.Sum256(buffer)
}

// FindSuperseded returns the index of the record that members refuse if they hold stored, or -1.
func (m *Write) FindSuperseded(stored *record.Record) int {
	key, version := stored.Key(), stored.Version()
	return slices.IndexFunc(m.Records, func(r *record.Record) bool {
		return r.Sequence <= stored.Sequence && r.Key() == key && r.Version() != version
	})
}

// Code implements wire.Value.
func (m *Write) Code(c *wire.Codec) {
	hasWork := m.Work != 0
	m.code(c, &hasWork, &m.RequiresLive, new(bool))
	if hasWork {
		wire.Uint(c, &m.Work)
	}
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
