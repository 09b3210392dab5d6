// Package keyfile stores a secret key as one line of text: "pollen-key-v1:ID:SEED". ID is the
// public key, which also serves as a checksum, and SEED is 64 hexadecimal digits.
package keyfile

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/identity"
)

const formatPrefix = "pollen-key-v1:"

// Generate returns a new random key.
func Generate() *identity.Key {
	var seed identity.Seed
	_, _ = rand.Read(seed[:]) // It never returns an error.
	return identity.NewKey(seed)
}

// Format returns the content of the file of key.
func Format(key *identity.Key) []byte {
	return fmt.Appendf(nil, "%s%s:%x\n", formatPrefix, key.ID(), key.Seed())
}

// Parse is the inverse of Format. Its errors never quote data, which is secret.
func Parse(data []byte) (*identity.Key, error) {
	text, err := fileio.DecodeText(data)
	if err != nil {
		return nil, err
	}
	if len(text) == 0 {
		return nil, errors.New("not a Pollen key: the file is empty; restore it from a backup, or delete it if it never held a key")
	}
	fields, hasPrefix := strings.CutPrefix(strings.ToLower(strings.TrimSpace(string(text))), formatPrefix)
	id, seedText, _ := strings.Cut(fields, ":")
	seed, err := hex.DecodeString(seedText)
	if !hasPrefix || err != nil || len(seed) != len(identity.Seed{}) {
		return nil, fmt.Errorf("not a Pollen key: expected the single line %sID:SEED", formatPrefix)
	}
	key := identity.NewKey(identity.Seed(seed))
	if key.ID().String() != id {
		return nil, errors.New("corrupt key: the seed does not match the id")
	}
	return key, nil
}

// Load reads the key at path.
func Load(path string) (*identity.Key, error) {
	data, err := fileio.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read key: %w", err)
	}
	key, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// Save writes key to a new file that only its owner can read. It never overwrites.
func Save(path string, key *identity.Key) error {
	if err := fileio.Create(path, Format(key), fileio.PrivateMode); err != nil {
		return fmt.Errorf("save key: %w", err)
	}
	return nil
}

// LoadOrCreate reads the key at path, or generates and saves one if the file does not exist.
func LoadOrCreate(path string) (*identity.Key, error) {
	key, err := Load(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key = Generate()
	if err := Save(path, key); err != nil {
		return nil, err
	}
	return key, nil
}
