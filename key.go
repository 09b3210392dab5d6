package pollen

import (
	"fmt"
	"io"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/record"
)

// Owner is the Ed25519 public key that owns a record. Its text form is 52 base32 characters, in
// either case.
type Owner [32]byte

// ParseOwner parses the text form of an Owner.
func ParseOwner(text string) (Owner, error) {
	id, err := identity.ParseID(text)
	return Owner(id), err
}

func (o Owner) String() string { return identity.ID(o).String() }

// MarshalText implements encoding.TextMarshaler.
func (o Owner) MarshalText() ([]byte, error) { return identity.ID(o).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Owner) UnmarshalText(text []byte) error { return (*identity.ID)(o).UnmarshalText(text) }

// Key is the secret key of an Owner. It is opaque. Several devices may use one key at a time.
type Key identity.Key

// GenerateKey returns a new random key.
func GenerateKey() *Key { return (*Key)(keyfile.Generate()) }

// NewKeyFromSeed returns the key of an Ed25519 seed (RFC 8032).
func NewKeyFromSeed(seed [32]byte) *Key { return (*Key)(identity.NewKey(seed)) }

// LoadKey reads a key that [Key.Save] or "pollen keygen" wrote.
func LoadKey(path string) (*Key, error) {
	key, err := keyfile.Load(path)
	return (*Key)(key), err
}

// Save writes k to a new file with mode 0600. If path exists, the error matches fs.ErrExist.
func (k *Key) Save(path string) error { return keyfile.Save(path, (*identity.Key)(k)) }

// Owner returns the public key.
func (k *Key) Owner() Owner { return Owner((*identity.Key)(k).ID()) }

// Seed returns the secret Ed25519 seed, for storage in a keychain.
func (k *Key) Seed() [32]byte { return (*identity.Key)(k).Seed() }

// String names the owner and omits the secret, so that a key is safe to log.
func (k *Key) String() string { return "key of " + k.Owner().String() }

// Format prints the result of [Key.String] for every verb, including %#v and %x. A Key value is covered too.
func (k Key) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, k.String()) }

// Sign returns draft with Owner, ValueHash and Signature set, without using the network. Any
// client can then publish it. See [Client.GetNextSequence] for the sequence number.
func (k *Key) Sign(network *Network, draft Record) (*Record, error) {
	draft.ValueHash = Hash{} // An earlier hash would mark an empty value as dropped.
	signed, err := record.Sign(*draft.toInternal(), network.getRawID(), (*identity.Key)(k))
	return newRecord(signed), err
}
