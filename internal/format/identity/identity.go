// Package identity holds the Ed25519 keys of owners, peers and the supervisor.
package identity

import (
	"encoding/base32"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"pollen.example/pollen/internal/format/wire"
)

// ID is an Ed25519 public key. Its text form is 52 base32 characters, in either case.
type ID [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Seed is the secret from which a Key is derived.
type Seed [ed25519.SeedSize]byte

// Key is a private signing key.
type Key struct {
	private ed25519.PrivateKey
}

var textEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// NewKey derives the key of seed.
func NewKey(seed Seed) *Key { return &Key{ed25519.NewKeyFromSeed(seed[:])} }

// GenerateKey returns a key from random, which must be cryptographically strong outside tests.
func GenerateKey(random *rand.Rand) *Key {
	var seed Seed
	for index := range seed {
		seed[index] = byte(random.Uint32())
	}
	return NewKey(seed)
}

// ID returns the public key.
func (k *Key) ID() ID { return ID(k.private[ed25519.SeedSize:]) }

// Seed returns the secret seed.
func (k *Key) Seed() Seed { return Seed(k.private.Seed()) }

// Sign signs message. The message must start with a domain string that names its format.
func (k *Key) Sign(message []byte) Signature { return Signature(ed25519.Sign(k.private, message)) }

// ParseID parses the text form of an ID.
func ParseID(text string) (ID, error) {
	lowercase := strings.ToLower(text)
	data, err := textEncoding.DecodeString(lowercase)
	if err != nil || len(data) != len(ID{}) || ID(data).String() != lowercase {
		return ID{}, fmt.Errorf("id %.80q is not 52 base32 characters (a-z, 2-7)", text)
	}
	return ID(data), nil
}

func (id ID) String() string { return textEncoding.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Code implements wire.Value.
func (id *ID) Code(c *wire.Codec) { c.Fixed(id[:]) }

// Code implements wire.Value.
func (s *Signature) Code(c *wire.Codec) { c.Fixed(s[:]) }
