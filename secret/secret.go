// Package secret encrypts values, which are public in a Pollen network. A [Secret] encrypts for all who hold it, such as a user's
// devices or contacts, and [Seal] for the holder of one [PublicKey], such as the owner of an inbox. Neither has forward secrecy.
//
// [Secret.Derive] is HMAC-SHA-256 of the purpose. Encrypt is AES-256-GCM under Derive("cipher"), after a random nonce of 12 bytes.
// Seal is HPKE (RFC 9180) with X25519, HKDF-SHA-256 and AES-256-GCM, for the key pair that DeriveKeyPair gives for Derive("seal").
package secret

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"pollen.example/pollen"
)

// The bytes that encryption adds to a value.
const (
	EncryptOverhead = 28
	SealOverhead    = 48
)

// Secret is a symmetric key.
type Secret [32]byte

// PublicKey is what [Seal] needs to encrypt for the holder of a Secret.
type PublicKey []byte

// Generate returns a new random Secret.
func Generate() (s Secret) {
	_, _ = rand.Read(s[:]) // It never returns an error.
	return s
}

// Derive returns an independent Secret for purpose, which reveals nothing about s. It can be the seed of a [pollen.Key].
func (s Secret) Derive(purpose string) Secret {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(purpose))
	return Secret(mac.Sum(nil))
}

// String omits the key, so that a Secret is safe to log.
func (Secret) String() string { return "secret" }

// Encrypt returns the authenticated ciphertext of plaintext.
func (s Secret) Encrypt(plaintext []byte) []byte { return s.newCipher().Seal(nil, nil, plaintext, nil) }

// Decrypt reverses [Secret.Encrypt]. It fails with pollen.ErrInvalid for another Secret or an altered ciphertext.
func (s Secret) Decrypt(ciphertext []byte) ([]byte, error) {
	plaintext, err := s.newCipher().Open(nil, nil, ciphertext, nil)
	return plaintext, wrapInvalid("decrypt value", err)
}

// EncryptJSON encrypts the JSON encoding of value.
func (s Secret) EncryptJSON(value any) ([]byte, error) {
	plaintext, err := json.Marshal(value)
	if err != nil {
		return nil, wrapInvalid("encode value", err)
	}
	return s.Encrypt(plaintext), nil
}

// DecryptJSON reverses [Secret.EncryptJSON], like json.Unmarshal.
func (s Secret) DecryptJSON(ciphertext []byte, value any) error {
	plaintext, err := s.Decrypt(ciphertext)
	if err != nil {
		return err
	}
	return wrapInvalid("decode value", json.Unmarshal(plaintext, value))
}

// PublicKey returns the key with which anyone can seal entries that only s opens.
func (s Secret) PublicKey() PublicKey { return s.derivePrivateKey().PublicKey().Bytes() }

// Seal returns the value of an entry that sender appends for recipient. Nobody else can append a copy as their own.
func Seal(recipient PublicKey, sender pollen.Owner, plaintext []byte) ([]byte, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(recipient)
	if err != nil {
		return nil, wrapInvalid("parse public key", err)
	}
	sealed, err := hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), sender[:], plaintext)
	return sealed, wrapInvalid("seal value", err)
}

// Open returns the plaintext of entry. It fails with pollen.ErrInvalid unless its sender has sealed it for s.
func (s Secret) Open(entry pollen.Entry) ([]byte, error) {
	plaintext, err := hpke.Open(s.derivePrivateKey(), hpke.HKDFSHA256(), hpke.AES256GCM(), entry.Sender[:], entry.Value)
	return plaintext, wrapInvalid("open entry "+entry.ID.String(), err)
}

func (s Secret) newCipher() cipher.AEAD {
	key := s.Derive("cipher")
	block, _ := aes.NewCipher(key[:])              // It fails only for another key size.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It fails only for another cipher.
	return aead
}

func (s Secret) derivePrivateKey() hpke.PrivateKey {
	seed := s.Derive("seal")
	key, _ := hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(seed[:]) // Every seed gives an X25519 key.
	return key
}

func wrapInvalid(operation string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", pollen.ErrInvalid, operation, err)
}
