// Package secret encrypts values, which are public in a Pollen network. A [Secret] encrypts for all who hold it, such as a user's
// devices or contacts, and [Seal] for the holder of one [PublicKey], such as the owner of an inbox. Neither has forward secrecy.
//
// Each key is the HMAC-SHA-256 of a label under the Secret. That of [Secret.Derive] is "derive/" and the purpose. Encrypt is AES-256-GCM
// under the key of "cipher", after a random nonce of 12 bytes. Seal is HPKE (RFC 9180) with X25519, HKDF-SHA-256, AES-256-GCM and the
// sender's id as info, for the key pair that DeriveKeyPair gives for the key of "seal".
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
	"io"
	"log/slog"

	"pollen.example/pollen"
)

// The bytes that encryption adds to a value.
const (
	EncryptOverhead = 28
	SealOverhead    = 48
)

// redacted stands for a Secret in output.
const redacted = "secret"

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
func (s Secret) Derive(purpose string) Secret { return s.deriveKey("derive/" + purpose) }

// Format omits the key for every verb. JSON has the key, and fmt does not call Format for an unexported field.
func (Secret) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, redacted) }

// LogValue omits the key for every handler of log/slog.
func (Secret) LogValue() slog.Value { return slog.StringValue(redacted) }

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

func (s Secret) deriveKey(label string) [32]byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(label))
	return [32]byte(mac.Sum(nil))
}

func (s Secret) newCipher() cipher.AEAD {
	key := s.deriveKey("cipher")
	block, _ := aes.NewCipher(key[:])              // It fails only for another key size.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It fails only for another cipher.
	return aead
}

func (s Secret) derivePrivateKey() hpke.PrivateKey {
	seed := s.deriveKey("seal")
	key, _ := hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(seed[:]) // Every seed gives an X25519 key.
	return key
}

func wrapInvalid(operation string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", pollen.ErrInvalid, operation, err)
}
