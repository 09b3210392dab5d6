// Package record defines owner-signed records and their total order.
//
// docs/records.md gives the public format. The other entries of a store have these keys, with bits counted from the highest:
//
//	promise, fence   the key of the name with bit 30, or bit 31, flipped; identity.Proof replaces the signature
//	control record   SHA-256(owner ‖ 0xfe ‖ name), or 0xfd for an account, with those bits and bytes 4 to 19 cleared
//	item             the control key with the ItemID in those bytes
//
// No range has a prefix of more than 24 bits, so the keys of one name or collection are in one group.
package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

// Limits of the record format.
const (
	MaxValueSize = 4096
	MaxNameSize  = 255
	// MaxExpiresAt is the last second of the year 9999.
	MaxExpiresAt = 253402300799
	// RevocationSequence is the sequence of every revocation, and of no other record.
	RevocationSequence uint64 = math.MaxUint64
)

const (
	formatVersion   = 1
	signatureDomain = "pollen record v1\x00"
	// blobMarker never occurs in UTF-8, so no name maps to the key of a blob. The bytes 0xf8 to
	// 0xfe have the same property.
	blobMarker   = 0xff
	ballotPrefix = ".pollen/ballot/"
)

// Errors of Verify and Sign.
var (
	ErrInvalid       = errors.New("invalid record")
	ErrValueTooLarge = errors.New("value too large")
)

// Kind selects the rules for the other fields of a record. The signature covers it.
type Kind uint8

// The record kinds.
const (
	KindValue Kind = iota
	KindTombstone
	// KindBlob is addressed by the hash of its value and its expiry. It has no name, and sequence 1.
	KindBlob
	// KindRevocation is the final version of a name, and must never be forgotten. It has no value and
	// no expiry, so an owner and a thief of the key sign the same one.
	KindRevocation
	// KindInbox is the control record of an inbox. It and the next two kinds have the inbox's Owner and Name.
	KindInbox
	// KindEntry holds an Envelope.
	KindEntry
	// KindAcknowledgement replaces the entry whose ItemID it holds.
	KindAcknowledgement
)

// Record is one signed version of a key, or the promise of one. It is immutable once signed or decoded.
type Record struct {
	Kind     Kind
	Role     Role
	Owner    identity.ID
	Name     string
	Sequence uint64
	// ExpiresAt is in Unix seconds. Zero means never.
	ExpiresAt uint64
	// ValueHash is set by Sign and by decoding.
	ValueHash [sha256.Size]byte
	// Pruned marks an expired record whose Value was dropped. The signature does not cover it.
	Pruned    bool
	Value     []byte
	Signature identity.Signature
	// SignaturePoint is set in a promise. With Signature, it is an identity.Proof of the owner's signature.
	SignaturePoint [32]byte
	// Certificate is set exactly if Owner is an account.
	Certificate *Certificate
}

// Version orders the records of one key. The zero Version stands for an absent key.
type Version struct {
	Sequence uint64
	// Hash is the first half of the record hash. A blob has one version, so with an expiry it holds that instead.
	Hash [16]byte
}

// Compare returns -1, 0 or 1 if v is older than, equal to or newer than other.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Sequence, other.Sequence), bytes.Compare(v.Hash[:], other.Hash[:]))
}

// IsRevocation reports whether v is the version of a revocation.
func (v Version) IsRevocation() bool { return v.Sequence == RevocationSequence }

// GetBlobExpiry returns the expiry of the blob that has version v, and zero for any other record. A record hash would need
// 90 leading zero bits to pass for one.
func (v Version) GetBlobExpiry() uint64 {
	expiresAt := binary.BigEndian.Uint64(v.Hash[8:])
	if v.Sequence != 1 || binary.BigEndian.Uint64(v.Hash[:]) != 0 || expiresAt > MaxExpiresAt {
		return 0
	}
	return expiresAt
}

// Code implements wire.Value.
func (v *Version) Code(c *wire.Codec) {
	wire.Uint(c, &v.Sequence)
	if v.Sequence != 0 {
		c.Fixed(v.Hash[:])
	}
}

// DeriveKey returns the key of a named record.
func DeriveKey(owner identity.ID, name string) keyspace.Key {
	if IsAccount(owner) {
		return deriveAccountKey(owner, name)
	}
	return sha256.Sum256(append(append(make([]byte, 0, 128), owner[:]...), name...))
}

// DeriveBlobKey returns the key of a blob. expiresAt is zero if it never expires.
func DeriveBlobKey(owner identity.ID, valueHash [sha256.Size]byte, expiresAt uint64) keyspace.Key {
	address := append(append(owner[:], blobMarker), valueHash[:]...)
	if expiresAt != 0 {
		address = binary.BigEndian.AppendUint64(address, expiresAt)
	}
	return sha256.Sum256(address)
}

// ValidateName checks that name is 1 to MaxNameSize bytes of UTF-8.
func ValidateName(name string) error {
	if len(name) == 0 || len(name) > MaxNameSize {
		return fmt.Errorf("%w: name is %d bytes, expected 1 to %d", ErrInvalid, len(name), MaxNameSize)
	}
	if !utf8.ValidString(name) {
		return fmt.Errorf("%w: name %q is not UTF-8", ErrInvalid, name)
	}
	return nil
}

// Prepare sets ValueHash of a draft, and checks its fields. It sets Owner to signer, unless another key signs such records.
func (r *Record) Prepare(signer identity.ID) error {
	if !r.IsInInbox() && r.Certificate == nil {
		r.Owner = signer
	}
	if e := r.Certificate; e != nil && e.Generation == r.GetGeneration() {
		r.Certificate = &Certificate{Root: e.Root, Device: e.Device, Signature: e.Signature}
	}
	r.ValueHash = sha256.Sum256(r.Value)
	return r.validateFields()
}

// GetSigner returns the key that signs the header of r.
func (r *Record) GetSigner() identity.ID {
	_, state := SplitInboxSequence(r.Sequence)
	if r.Kind == KindEntry && state == StateAppended {
		return r.DecodeEnvelope().Sender
	}
	if r.Certificate != nil {
		return r.Certificate.Device
	}
	return r.Owner
}

// Sign returns draft with Owner, ValueHash and Signature set.
func Sign(draft Record, networkID [32]byte, key *identity.Key) (*Record, error) {
	if err := draft.Prepare(key.ID()); err != nil {
		return nil, err
	}
	draft.Signature = key.Sign(draft.buildSignedMessage(networkID))
	return &draft, nil
}

// Verify checks the fields and the owner's signature. It refuses a promise.
func (r *Record) Verify(networkID [32]byte) error {
	if r.Role != RoleRecord {
		return fmt.Errorf("%w: it is a promise with role %d", ErrInvalid, r.Role)
	}
	if err := r.validateFields(); err != nil {
		return err
	}
	var batch identity.Batch
	r.addSignature(&batch, networkID)
	if !batch.Verify() {
		return fmt.Errorf("%w: signature does not match owner %s in this network", ErrInvalid, r.Owner)
	}
	return nil
}

// VerifyAll is like Verify for each of records, but faster. It also accepts valid promises.
func VerifyAll(records []*Record, networkID [32]byte) error {
	var batch identity.Batch
	for _, r := range records {
		if err := r.validateFields(); err != nil {
			return err
		}
		r.addSignature(&batch, networkID)
	}
	if !batch.Verify() {
		return fmt.Errorf("%w: the signature of one of %d records does not match its owner in this network", ErrInvalid, len(records))
	}
	return nil
}

func (r *Record) validateFields() error {
	switch {
	case len(r.Value) > MaxValueSize:
		return fmt.Errorf("%w: value is %d bytes, limit is %d", ErrValueTooLarge, len(r.Value), MaxValueSize)
	case r.Kind > KindAcknowledgement:
		return fmt.Errorf("%w: unknown kind %d", ErrInvalid, r.Kind)
	case r.Sequence == 0:
		return fmt.Errorf("%w: sequence is 0, minimum is 1", ErrInvalid)
	case (r.Kind == KindRevocation) != (r.Sequence == RevocationSequence):
		return fmt.Errorf("%w: a revocation, and no other kind, has sequence %d", ErrInvalid, RevocationSequence)
	case r.ExpiresAt > MaxExpiresAt:
		return fmt.Errorf("%w: expiry is %d, limit is %d", ErrInvalid, r.ExpiresAt, uint64(MaxExpiresAt))
	case r.Pruned && (r.ExpiresAt == 0 || len(r.Value) > 0):
		return fmt.Errorf("%w: a pruned record needs an expiry and no value", ErrInvalid)
	case r.Role != RoleRecord && (r.Role >= RoleCount || r.IsFinal() || r.Pruned || len(r.Value) > 0):
		return fmt.Errorf("%w: a promise needs role 1 or 2, a kind that is not final, and no value", ErrInvalid)
	// The hash in the promise of a tombstone is that of the empty value.
	case !r.Pruned && (r.Role == RoleRecord || r.IsDeletion()) && r.ValueHash != sha256.Sum256(r.Value):
		return fmt.Errorf("%w: value does not match its hash", ErrInvalid)
	case r.IsDeletion() && (len(r.Value) > 0 || r.ExpiresAt != 0):
		return fmt.Errorf("%w: a revocation or a tombstone has no value and no expiry", ErrInvalid)
	case r.IsObsoleteBallot():
		return fmt.Errorf("%w: expiry 1 is reserved for names that start with %q", ErrInvalid, ballotPrefix)
	case r.Certificate != nil || IsAccount(r.Owner):
		return r.validateAccountFields()
	case r.IsInInbox():
		return r.validateInboxFields()
	case r.Kind != KindBlob:
		return ValidateName(r.Name)
	case r.Name != "" || r.Sequence != 1:
		return fmt.Errorf("%w: a blob has no name, and sequence 1", ErrInvalid)
	}
	return nil
}

func (r *Record) appendHeader(buffer []byte) []byte {
	buffer = append(append(buffer, formatVersion, byte(r.Kind)), r.Owner[:]...)
	if r.Certificate != nil {
		buffer = append(buffer, r.Certificate.Device[:]...)
	}
	buffer = binary.BigEndian.AppendUint64(buffer, r.Sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, r.ExpiresAt)
	return append(append(buffer, r.ValueHash[:]...), r.Name...)
}

func (r *Record) buildSignedMessage(networkID [32]byte) []byte {
	return r.appendHeader(append(append(make([]byte, 0, 256), signatureDomain...), networkID[:]...))
}

// Key returns the position of r on the ring.
func (r *Record) Key() keyspace.Key { return r.Role.DeriveKey(r.NameKey()) }

// NameKey returns the key of r, or of the record that it promises.
func (r *Record) NameKey() keyspace.Key {
	if r.Kind == KindBlob {
		return DeriveBlobKey(r.Owner, r.ValueHash, r.ExpiresAt)
	}
	if r.IsInInbox() {
		return r.deriveInboxItemKey()
	}
	return DeriveKey(r.Owner, r.Name)
}

// Hash returns the SHA-256 of the signed header. Pruning does not change it.
func (r *Record) Hash() [sha256.Size]byte { return sha256.Sum256(r.appendHeader(make([]byte, 0, 256))) }

// Version returns the version of r.
func (r *Record) Version() Version {
	if r.Kind == KindBlob && r.ExpiresAt != 0 {
		version := Version{Sequence: r.Sequence}
		binary.BigEndian.PutUint64(version.Hash[8:], r.ExpiresAt)
		return version
	}
	hash := r.Hash()
	return Version{r.Sequence, [16]byte(hash[:16])}
}

// IsFinal reports whether no other version can replace r.
func (r *Record) IsFinal() bool { return r.Kind == KindBlob || r.Kind == KindRevocation }

// IsDeletion reports whether r is a tombstone or a revocation.
func (r *Record) IsDeletion() bool { return r.Kind == KindTombstone || r.Kind == KindRevocation }

// IsObsoleteBallot reports whether r has the form of the always expired records by which releases up to fa62737 ordered
// writes. Stores drop those.
func (r *Record) IsObsoleteBallot() bool {
	return r.ExpiresAt == 1 && strings.HasPrefix(r.Name, ballotPrefix)
}

// Prune returns a copy of r without its value.
func (r *Record) Prune() *Record {
	pruned := *r
	pruned.Pruned, pruned.Value = true, nil
	return &pruned
}

// Code implements wire.Value.
func (r *Record) Code(c *wire.Codec) {
	c.Version(formatVersion, "unsupported record format version")
	wire.Uint(c, &r.Kind)
	r.Owner.Code(c)
	if IsAccount(r.Owner) {
		wire.Optional(c, &r.Certificate)
	}
	c.String(&r.Name, MaxNameSize)
	wire.Uint(c, &r.Sequence)
	if r.hasEarlierCertificate() {
		wire.Uint(c, &r.Certificate.Generation)
	}
	wire.Uint(c, &r.ExpiresAt)
	r.Signature.Code(c)
	isPromise, isFence := r.Role == RolePromise, r.Role == RoleFence
	c.Flags(&r.Pruned, &isPromise, &isFence)
	c.Require(!isPromise || !isFence, "record is both a promise and a fence")
	if c.IsDecoding() && isPromise {
		r.Role = RolePromise
	} else if c.IsDecoding() && isFence {
		r.Role = RoleFence
	}
	if r.Role != RoleRecord {
		c.Fixed(r.SignaturePoint[:])
	}
	if r.Pruned || r.Role != RoleRecord {
		c.Fixed(r.ValueHash[:])
		return
	}
	c.Bytes(&r.Value, MaxValueSize)
	if c.IsDecoding() {
		r.ValueHash = sha256.Sum256(r.Value)
	}
}
