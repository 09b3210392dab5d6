// Package bls composes BLS12-381 multisignatures with proofs of possession, in the variant of
// draft-irtf-cfrg-bls-signature with 48-byte signatures. CIRCL signs, because it runs in constant
// time, and gnark-crypto verifies, because it is twice as fast.
package bls

import (
	"crypto/sha256"

	"github.com/cloudflare/circl/ecc/bls12381"      //nolint:staticcheck // Deprecated because it is not post-quantum. Nor is Ed25519.
	circlbls "github.com/cloudflare/circl/sign/bls" //nolint:staticcheck // As above.

	"pollen.example/pollen/internal/wire"
)

// The domain separation tags of the draft's proof-of-possession ciphersuite.
const (
	signatureTag  = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionTag = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	keySalt       = "BLS-SIG-KEYGEN-SALT-"
)

type (
	// PublicKey is a compressed point of G2: one signer's key, or a sum of keys.
	PublicKey [bls12381.G2SizeCompressed]byte
	// Signature is a compressed point of G1.
	Signature [bls12381.G1SizeCompressed]byte
	// Share is one signer's signature. It is not compressed, so adding it takes no square root.
	Share [bls12381.G1Size]byte
)

// Code implements wire.Value.
func (k *PublicKey) Code(c *wire.Codec) { c.Fixed(k[:]) }

// Code implements wire.Value.
func (s *Signature) Code(c *wire.Codec) { c.Fixed(s[:]) }

// Code implements wire.Value.
func (s *Share) Code(c *wire.Codec) { c.Fixed(s[:]) }

// SecretKey is a signing key.
type SecretKey struct{ scalar bls12381.Scalar }

// DeriveKey returns the key of a secret seed.
func DeriveKey(seed [32]byte) *SecretKey {
	salt := sha256.Sum256([]byte(keySalt))
	// KeyGen fails only for a shorter seed, and MarshalBinary never does.
	generated, _ := circlbls.KeyGen[circlbls.KeyG2SigG1](seed[:], salt[:], []byte("pollen certified reads v1"))
	encoded, _ := generated.MarshalBinary()
	key := new(SecretKey)
	key.scalar.SetBytes(encoded)
	return key
}

// ProvePossession returns the public key and the proof that VerifyPossession accepts.
func (k *SecretKey) ProvePossession() (PublicKey, Signature) {
	var point bls12381.G2
	point.ScalarMult(&k.scalar, bls12381.G2Generator())
	publicKey := point.BytesCompressed()
	return PublicKey(publicKey), Signature(k.signPoint(publicKey, possessionTag).BytesCompressed())
}

// Sign signs message, which must start with a domain string that names its format.
func (k *SecretKey) Sign(message []byte) Share {
	return Share(k.signPoint(message, signatureTag).Bytes())
}

func (k *SecretKey) signPoint(message []byte, tag string) *bls12381.G1 {
	point := new(bls12381.G1)
	point.Hash(message, []byte(tag))
	point.ScalarMult(&k.scalar, point)
	return point
}
