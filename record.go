package pollen

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
)

// Limits of a record, in bytes.
const (
	MaxValueSize = record.MaxValueSize
	MaxNameSize  = record.MaxNameSize
)

// MaxExpiry is the latest expiry of a record, in Unix seconds.
const MaxExpiry = record.MaxExpiresAt

// RevocationSequence is the Sequence of every revocation, and of no other record.
const RevocationSequence = record.RevocationSequence

// Kind distinguishes values, tombstones, blobs and revocations.
type Kind uint8

// The record kinds.
const (
	// KindValue is a named value.
	KindValue = Kind(record.KindValue)
	// KindTombstone marks a deletion. It has no value and no expiry.
	KindTombstone = Kind(record.KindTombstone)
	// KindBlob is addressed by the hash of its value and its expiry. It has no name, and sequence 1.
	KindBlob = Kind(record.KindBlob)
	// KindRevocation is a tombstone that no version can replace.
	KindRevocation = Kind(record.KindRevocation)
)

var kindNames = []string{KindValue: "value", KindTombstone: "tombstone", KindBlob: "blob", KindRevocation: "revocation"}

func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Record is one signed version of a value. The versions of an address are ordered by Sequence,
// then by [Record.Hash]. Values are public: encrypt what is private.
type Record struct {
	Kind     Kind
	Owner    Owner
	Name     string
	Sequence uint64
	// ExpiresAt is rounded down to seconds. The zero time means never.
	ExpiresAt time.Time
	// Value is nil in an expired record whose value the network has dropped.
	Value []byte
	// ValueHash is the SHA-256 of the value. The signature covers it in place of Value.
	ValueHash Hash
	Signature [64]byte
	// Certificate is set exactly if Owner is an account.
	Certificate *Certificate
}

// Receipt identifies a saved version.
type Receipt struct {
	Owner    Owner  `json:"owner"`
	Name     string `json:"name"`
	Sequence uint64 `json:"sequence"`
	Hash     Hash   `json:"hash"`
}

// BlobAddress returns the address of a blob.
func (r *Record) BlobAddress() BlobAddress { return BlobAddress{r.Owner, r.ValueHash, r.ExpiresAt} }

// Address returns the address of a record that is no blob.
func (r *Record) Address() Address { return Address{r.Owner, r.Name} }

// Hash returns the digest of the signed fields, which identifies this version, as in [IfVersion].
func (r *Record) Hash() Hash { return r.toInternal().Hash() }

// Receipt returns the fields that identify this version.
func (r *Record) Receipt() Receipt { return Receipt{r.Owner, r.Name, r.Sequence, r.Hash()} }

// Verify checks the fields and the owner's signature. A Client verifies what it returns, so only
// records from other sources need it. It does not show that r is the latest version, or that its device is not revoked.
func (r *Record) Verify(network *Network) error {
	return r.toInternal().VerifyAuthorship(network.getRawID())
}

// newRecord returns a deep copy of r, or nil.
func newRecord(r *record.Record) *Record {
	if r == nil {
		return nil
	}
	return &Record{
		Kind: Kind(r.Kind), Owner: Owner(r.Owner), Name: r.Name, Sequence: r.Sequence, ExpiresAt: decodeExpiry(r.ExpiresAt),
		Value: bytes.Clone(r.Value), ValueHash: r.ValueHash, Signature: r.Signature, Certificate: newCertificate(r.Certificate),
	}
}

// toInternal returns a deep copy of r.
func (r *Record) toInternal() *record.Record {
	return &record.Record{
		Kind: record.Kind(r.Kind), Owner: identity.ID(r.Owner), Name: r.Name, Sequence: r.Sequence, ExpiresAt: encodeExpiry(r.ExpiresAt),
		Value: bytes.Clone(r.Value), ValueHash: r.ValueHash, Signature: r.Signature, Certificate: r.Certificate.toInternal(),
		Pruned: len(r.Value) == 0 && !r.ExpiresAt.IsZero() && r.ValueHash != Hash{} && r.ValueHash != sha256.Sum256(nil),
	}
}

// encodeExpiry maps a time at or before the Unix epoch to 1, because 0 means never.
func encodeExpiry(expiresAt time.Time) uint64 {
	if expiresAt.IsZero() {
		return 0
	}
	return uint64(max(expiresAt.Unix(), 1))
}

func decodeExpiry(unixSeconds uint64) time.Time {
	if unixSeconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(unixSeconds), 0).UTC()
}

// recordJSON is the JSON form of a Record. Its 64-bit integers are decimal strings, because
// JavaScript numbers have 53 bits. Decoding accepts numbers too.
type recordJSON[Integer ~string] struct {
	Kind      string  `json:"kind"`
	Owner     Owner   `json:"owner"`
	Name      string  `json:"name"`
	Sequence  Integer `json:"sequence"`
	ExpiresAt Integer `json:"expires_at"`
	Value     []byte  `json:"value"`
	ValueHash Hash    `json:"value_hash"`
	Signature []byte  `json:"signature"`

	Certificate *Certificate `json:"certificate,omitzero"`
}

// MarshalJSON implements json.Marshaler, in the format of docs/records.md.
func (r Record) MarshalJSON() ([]byte, error) {
	return json.Marshal(recordJSON[string]{
		Kind: r.Kind.String(), Owner: r.Owner, Name: r.Name,
		Sequence: strconv.FormatUint(r.Sequence, 10), ExpiresAt: strconv.FormatUint(encodeExpiry(r.ExpiresAt), 10),
		Value: append([]byte{}, r.Value...), ValueHash: r.ValueHash, Signature: r.Signature[:], Certificate: r.Certificate,
	})
}

// UnmarshalJSON implements json.Unmarshaler. It does not verify the record.
func (r *Record) UnmarshalJSON(data []byte) error {
	fields := recordJSON[json.Number]{Kind: KindValue.String(), ExpiresAt: "0"}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fields); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	kind := slices.Index(kindNames, fields.Kind)
	sequence, sequenceErr := strconv.ParseUint(string(fields.Sequence), 10, 64)
	expiresAt, expiryErr := strconv.ParseUint(string(fields.ExpiresAt), 10, 64)
	switch {
	case kind < 0:
		return fmt.Errorf("%w: kind is %.40q, expected one of %q", ErrInvalid, fields.Kind, kindNames)
	case sequenceErr != nil:
		return fmt.Errorf("%w: sequence %.40q is not an unsigned 64-bit integer", ErrInvalid, fields.Sequence)
	case expiryErr != nil || expiresAt > record.MaxExpiresAt:
		return fmt.Errorf("%w: expires_at %.40q is not seconds from 0 to %d", ErrInvalid, fields.ExpiresAt, uint64(record.MaxExpiresAt))
	case len(fields.Signature) != len(r.Signature):
		return fmt.Errorf("%w: signature is %d bytes, expected %d", ErrInvalid, len(fields.Signature), len(r.Signature))
	case fields.ValueHash == Hash{}:
		fields.ValueHash = sha256.Sum256(fields.Value)
	}
	*r = Record{
		Kind: Kind(kind), Owner: fields.Owner, Name: fields.Name, Sequence: sequence, ExpiresAt: decodeExpiry(expiresAt),
		Value: fields.Value, ValueHash: fields.ValueHash, Signature: [64]byte(fields.Signature), Certificate: fields.Certificate,
	}
	return nil
}
