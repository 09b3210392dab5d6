package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"

	"pollen.example/pollen"
)

// secret is a symmetric key. The encryption has no forward secrecy, which a real messenger would add.
// The errors that this file ignores occur only for other key sizes and types.
type secret [32]byte

func generateSecret() (s secret) {
	_, _ = rand.Read(s[:])
	return s
}

func (s secret) derive(purpose string) secret {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(purpose))
	return secret(mac.Sum(nil))
}

func (s secret) getCipher() cipher.AEAD {
	key := s.derive("cipher")
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (s secret) encrypt(value any) []byte {
	plaintext, _ := json.Marshal(value)
	return s.getCipher().Seal(nil, nil, plaintext, nil)
}

func (s secret) decrypt(ciphertext []byte, value any) error {
	plaintext, err := s.getCipher().Open(nil, nil, ciphertext, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(plaintext, value)
}

func (s secret) getPrivateKey() hpke.PrivateKey {
	seed := s.derive("messages")
	key, _ := hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(seed[:])
	return key
}

// seal binds the ciphertext to sender, so that nobody can append a copy as their own.
func seal(publicKey []byte, sender pollen.Owner, m message) ([]byte, error) {
	recipient, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	plaintext, _ := json.Marshal(m)
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), sender[:], plaintext)
}

func (s secret) open(entry pollen.Entry, m *message) error {
	plaintext, err := hpke.Open(s.getPrivateKey(), hpke.HKDFSHA256(), hpke.AES256GCM(), entry.Sender[:], entry.Value)
	if err != nil {
		return err
	}
	return json.Unmarshal(plaintext, m)
}
