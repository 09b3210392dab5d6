package pollen

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// Address names a record. Its text form is OWNER/NAME.
type Address struct {
	Owner Owner
	// Name is 1 to MaxNameSize bytes of UTF-8, compared byte for byte. It may contain "/".
	Name string
}

// ParseAddress parses the text form of an Address.
func ParseAddress(text string) (Address, error) {
	ownerText, name, found := strings.Cut(text, "/")
	if !found {
		return Address{}, fmt.Errorf("%w: address %.80q is not OWNER/NAME", ErrInvalid, text)
	}
	owner, err := ParseOwner(ownerText)
	if err != nil {
		return Address{}, fmt.Errorf("%w: owner %w", ErrInvalid, err)
	}
	return Address{owner, name}, record.ValidateName(name)
}

func (a Address) String() string { return a.Owner.String() + "/" + a.Name }

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}

func (a Address) deriveKey() keyspace.Key { return record.DeriveKey(identity.ID(a.Owner), a.Name) }

// BlobAddress names a blob or a large value. Its text form is OWNER/HASH, or OWNER/HASH@UNIX_SECONDS with an expiry.
type BlobAddress struct {
	Owner     Owner
	ValueHash Hash
	// ExpiresAt is the zero time for a blob that never expires.
	ExpiresAt time.Time
}

// ParseBlobAddress parses the text form of a BlobAddress.
func ParseBlobAddress(text string) (BlobAddress, error) {
	address, err := ParseAddress(text)
	if err != nil {
		return BlobAddress{}, err
	}
	hashText, expiryText, hasExpiry := strings.Cut(address.Name, "@")
	var expiresAt uint64
	if hasExpiry {
		expiresAt, err = strconv.ParseUint(expiryText, 10, 64)
		if err != nil || expiresAt == 0 || expiresAt > record.MaxExpiresAt {
			return BlobAddress{}, fmt.Errorf("%w: expiry %.40q is not Unix seconds from 1 to %d", ErrInvalid, expiryText, uint64(record.MaxExpiresAt))
		}
	}
	valueHash, err := ParseHash(hashText)
	return BlobAddress{address.Owner, valueHash, decodeExpiry(expiresAt)}, err
}

// BlobReceipt identifies a saved blob or large value.
type BlobReceipt struct {
	Address   BlobAddress `json:"address"`
	Owner     Owner       `json:"owner"`
	ValueHash Hash        `json:"value_hash"`
}

// Receipt returns a with its parts, in the JSON form of the HTTP API and the command line.
func (a BlobAddress) Receipt() BlobReceipt { return BlobReceipt{a, a.Owner, a.ValueHash} }

func (a BlobAddress) String() string {
	if a.ExpiresAt.IsZero() {
		return fmt.Sprintf("%s/%s", a.Owner, a.ValueHash)
	}
	return fmt.Sprintf("%s/%s@%d", a.Owner, a.ValueHash, encodeExpiry(a.ExpiresAt))
}

// MarshalText implements encoding.TextMarshaler.
func (a BlobAddress) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *BlobAddress) UnmarshalText(text []byte) (err error) {
	*a, err = ParseBlobAddress(string(text))
	return err
}

// Hash is a SHA-256 digest. Its text form is 64 hexadecimal digits.
type Hash [32]byte

// ParseHash parses the text form of a Hash.
func ParseHash(text string) (Hash, error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(Hash{}) {
		return Hash{}, fmt.Errorf("%w: hash %.80q is not 64 hexadecimal digits", ErrInvalid, text)
	}
	return Hash(data), nil
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}
