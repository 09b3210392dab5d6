package record

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

// Limits of an inbox.
const (
	// MaxEntrySize limits the payload of an entry, in bytes.
	MaxEntrySize = 1024
	// MaxInboxCapacity limits the unacknowledged entries of all strangers, and those of all tickets together.
	MaxInboxCapacity = 4096
	// MaxEntryWorkBits limits InboxLimits.WorkBits.
	MaxEntryWorkBits = 24
	// OpenGenerationCount is the number of generations that accept entries. They follow the floor, which is the oldest kept
	// generation. With two, a sender whose control record is one behind still succeeds.
	OpenGenerationCount = 2
)

const (
	entryDomain  = "pollen inbox entry v1\x00"
	ticketDomain = "pollen inbox ticket v1\x00"
	workDomain   = "pollen inbox work v1\x00"
	// ticketTagSize is the number of bytes at the end of an entry's ItemID that identify its ticket.
	ticketTagSize = 4
	stateBits     = 2
)

// EntryState is the lowest part of a sequence in an inbox. The rest, with the era, is the generation.
type EntryState uint8

// The states. The control record has the sequence of its oldest kept generation, so it covers all earlier ones.
const (
	StateControl EntryState = iota
	// StateAppended is an entry that its sender has signed for a generation.
	StateAppended
	// StateCarried is an entry that the owner has moved into a later generation.
	StateCarried
	StateAcknowledged
)

// BuildInboxSequence returns the sequence of state in generation.
func BuildInboxSequence(generation uint64, state EntryState) uint64 {
	return generation<<stateBits | uint64(state)
}

// SplitInboxSequence is the inverse of BuildInboxSequence.
func SplitInboxSequence(sequence uint64) (generation uint64, state EntryState) {
	return sequence >> stateBits, EntryState(sequence % (1 << stateBits))
}

// GetInboxFloor returns the floor of r, the control record of an inbox, in a range of era. A new era closes all generations of
// the earlier ones, so no control record that a rollback has lost covers a later entry. Their entries stay until a rotation
// has carried them.
func (r *Record) GetInboxFloor(era uint16) uint64 {
	floor, _ := SplitInboxSequence(max(r.Sequence, uint64(era)<<EraShift))
	return floor
}

// IsPremature reports whether version, that of an item of the inbox with the control record r, is an append to a generation that
// is not open yet. Its holder has never acknowledged it, because an append includes its control record. Only a transfer supplies it.
func (r *Record) IsPremature(version Version) bool {
	floor := r.GetInboxFloor(version.Era())
	generation, state := SplitInboxSequence(version.Sequence)
	return state == StateAppended && generation > floor+OpenGenerationCount
}

// DeriveInboxKey returns the control key of an inbox.
func DeriveInboxKey(owner identity.ID, name string) keyspace.Key {
	return deriveControlKey(owner, inboxMarker, name)
}

// InboxLimits say which new entries the members of an inbox accept.
type InboxLimits struct {
	// StrangerCapacity limits the unacknowledged entries without a ticket, and TicketCapacity those of each ticket.
	StrangerCapacity, TicketCapacity uint16
	// WorkBits is the proof of work of an entry without a ticket.
	WorkBits uint8
}

// InboxControl is the value of a record of KindInbox.
type InboxControl struct {
	InboxLimits
	// SignedAt is in Unix seconds by the owner's clock. It only paces the retirement of generations.
	SignedAt uint64
}

// Code implements wire.Value.
func (i *InboxControl) Code(c *wire.Codec) {
	wire.Uint(c, &i.StrangerCapacity)
	wire.Uint(c, &i.TicketCapacity)
	wire.Uint(c, &i.WorkBits)
	wire.Uint(c, &i.SignedAt)
	c.Require(max(i.StrangerCapacity, i.TicketCapacity) <= MaxInboxCapacity, "capacity exceeds MaxInboxCapacity")
	c.Require(i.WorkBits <= MaxEntryWorkBits, "work exceeds MaxEntryWorkBits")
}

// Ticket is the secret that gives its holders their own capacity in one inbox.
type Ticket struct {
	Seed identity.Seed
	// Certificate is the owner's signature of the public key of Seed.
	Certificate identity.Signature
}

// IssueTicket returns the ticket of label, which is always the same.
func IssueTicket(networkID [32]byte, owner *identity.Key, inboxName, label string) *Ticket {
	inboxKey, ownerSeed := DeriveInboxKey(owner.ID(), inboxName), owner.Seed()
	seed := sha256.Sum256(slices.Concat(ownerSeed[:], []byte(ticketDomain), networkID[:], inboxKey[:], []byte(label)))
	return &Ticket{seed, owner.Sign(buildTicketMessage(networkID, inboxKey, identity.NewKey(seed).ID()))}
}

func buildTicketMessage(networkID [32]byte, inboxKey keyspace.Key, ticketKey identity.ID) []byte {
	return slices.Concat([]byte(ticketDomain), networkID[:], inboxKey[:], ticketKey[:])
}

// ticketProof shows that the sender of an entry holds a Ticket, and does not reveal it.
type ticketProof struct {
	key                    identity.ID
	certificate, signature identity.Signature
}

func (p *ticketProof) Code(c *wire.Codec) {
	p.key.Code(c)
	p.certificate.Code(c)
	p.signature.Code(c)
}

// Envelope is the value of a record of KindEntry. Its signatures cover no generation, so the owner can carry it.
type Envelope struct {
	Sender    identity.ID
	Payload   []byte
	Work      uint64
	nonce     uint64
	signature identity.Signature
	ticket    *ticketProof
}

// SignEnvelope returns the envelope of payload for the inbox at inboxKey. ticket may be nil.
func SignEnvelope(
	networkID [32]byte, inboxKey keyspace.Key, sender *identity.Key, ticket *Ticket, nonce uint64, payload []byte,
) *Envelope {
	e := &Envelope{Sender: sender.ID(), Payload: payload, nonce: nonce}
	var ticketKey *identity.Key
	if ticket != nil {
		ticketKey = identity.NewKey(ticket.Seed)
		e.ticket = &ticketProof{key: ticketKey.ID(), certificate: ticket.Certificate}
	}
	message := e.buildSignedMessage(networkID, inboxKey)
	e.signature = sender.Sign(message)
	if ticket != nil {
		e.ticket.signature = ticketKey.Sign(message)
	}
	return e
}

// Code implements wire.Value.
func (e *Envelope) Code(c *wire.Codec) {
	e.Sender.Code(c)
	wire.Uint(c, &e.nonce)
	e.signature.Code(c)
	wire.Optional(c, &e.ticket)
	wire.Uint(c, &e.Work)
	c.Bytes(&e.Payload, MaxEntrySize)
}

// hashContent covers everything but the signatures and the work.
func (e *Envelope) hashContent(inboxKey keyspace.Key) [sha256.Size]byte {
	var ticketKey identity.ID
	if e.ticket != nil {
		ticketKey = e.ticket.key
	}
	input := binary.BigEndian.AppendUint64(slices.Concat(inboxKey[:], e.Sender[:], ticketKey[:]), e.nonce)
	return sha256.Sum256(append(input, e.Payload...))
}

func (e *Envelope) buildSignedMessage(networkID [32]byte, inboxKey keyspace.Key) []byte {
	hash := e.hashContent(inboxKey)
	return slices.Concat([]byte(entryDomain), networkID[:], hash[:])
}

// DeriveID returns the ID of the entry: 96 bits of its hash, and the tag of its ticket.
func (e *Envelope) DeriveID(inboxKey keyspace.Key) (id ItemID) {
	hash := e.hashContent(inboxKey)
	copy(id[:len(id)-ticketTagSize], hash[:])
	if e.ticket != nil {
		copy(id[len(id)-ticketTagSize:], e.ticket.key[:])
		id[len(id)-1] |= 1
	}
	return id
}

// GetTicketTag returns the number that the entries of one ticket share, or zero for the entry of a stranger.
func (id ItemID) GetTicketTag() uint32 { return binary.BigEndian.Uint32(id[len(id)-ticketTagSize:]) }

// CountEntryWorkBits rates work for the entry at key with sequence.
func CountEntryWorkBits(key keyspace.Key, sequence, work uint64) uint8 {
	// The input fills one block of SHA-256.
	input := append(append(make([]byte, 0, sha256.BlockSize), workDomain...), key[itemIDOffset:][:len(ItemID{})]...)
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, sequence), work))
	return uint8(bits.LeadingZeros64(binary.BigEndian.Uint64(hash[:])))
}

// IsInInbox reports whether r is the control record of an inbox, an entry or an acknowledgement.
func (r *Record) IsInInbox() bool { return r.Kind >= KindInbox }

// DecodeEnvelope returns the value of r, an entry. The result is arbitrary unless r is valid.
func (r *Record) DecodeEnvelope() (e Envelope) {
	_ = wire.Decode(r.Value, &e) // validateInboxFields reports the error.
	return e
}

// DecodeInboxControl returns the value of r, a valid record of KindInbox.
func (r *Record) DecodeInboxControl() (control InboxControl) {
	_ = wire.Decode(r.Value, &control) // validateInboxFields reports the error.
	return control
}

func (r *Record) deriveInboxItemKey() keyspace.Key {
	var id ItemID
	inboxKey := DeriveInboxKey(r.Owner, r.Name)
	switch r.Kind {
	case KindEntry:
		envelope := r.DecodeEnvelope()
		id = envelope.DeriveID(inboxKey)
	case KindAcknowledgement:
		copy(id[:], r.Value)
	default:
	}
	return DeriveItemKey(inboxKey, id)
}

func (r *Record) validateInboxFields() error {
	var envelope Envelope
	_, state := SplitInboxSequence(r.Sequence)
	isValid := r.Role == RoleRecord && r.ExpiresAt == 0
	switch r.Kind {
	case KindInbox:
		isValid = isValid && state == StateControl && wire.Decode(r.Value, new(InboxControl)) == nil
	case KindEntry:
		isValid = isValid && (state == StateAppended || state == StateCarried) &&
			wire.Decode(r.Value, &envelope) == nil && !envelope.Sender.HasSmallOrder()
	default:
		isValid = isValid && state == StateAcknowledged && len(r.Value) == len(ItemID{}) && ItemID(r.Value) != ItemID{}
	}
	if !isValid {
		return fmt.Errorf("%w: inbox record of kind %d has a malformed value, sequence, role or expiry", ErrInvalid, r.Kind)
	}
	return ValidateName(r.Name)
}

// addEnvelopeSignatures adds the signatures within r, an entry, to batch.
func (r *Record) addEnvelopeSignatures(batch *identity.Batch, networkID [32]byte) {
	e, inboxKey := r.DecodeEnvelope(), DeriveInboxKey(r.Owner, r.Name)
	message := e.buildSignedMessage(networkID, inboxKey)
	batch.Add(e.Sender, message, e.signature)
	if e.ticket != nil {
		batch.Add(e.ticket.key, message, e.ticket.signature)
		batch.Add(r.Owner, buildTicketMessage(networkID, inboxKey, e.ticket.key), e.ticket.certificate)
	}
}
