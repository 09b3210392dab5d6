package identity

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	proofDomain = "pollen signature proof v1\x00"
	nonceDomain = "pollen signature proof nonce v1\x00"
)

// Proof shows that its maker knows a signature (R, S) of a signer A over a message M, and does not reveal S.
//
// A valid signature satisfies 8·S·B = 8·(R + h·A), with h = SHA-512(R ‖ A ‖ M). So S is the secret scalar of the public
// key R + h·A, which anyone can compute, and the proof is an ordinary Ed25519 signature under that key. This is the
// identity-based signature of Galindo and Garcia (AfricaCrypt 2009), with M as the identity.
type Proof struct {
	// Point is R, the first half of the signature.
	Point [32]byte
	// Signature is that of the key R + h·A over proofDomain ‖ context ‖ R ‖ A ‖ M.
	Signature Signature
}

// ProveSignature returns a proof of signature, which verifies exactly if signature is one of id over message. The proof
// also authenticates context. Different salts give different proofs; a salt need be neither secret nor unique.
func (id ID) ProveSignature(message []byte, signature Signature, context byte, salt uint64) (Proof, error) {
	proof := Proof{Point: [32]byte(signature[:32])}
	secret, err := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	if err != nil {
		return Proof{}, fmt.Errorf("decode the scalar of the signature: %w", err)
	}
	derivedKey, err := id.deriveProofKey(message, proof.Point)
	if err != nil {
		return Proof{}, err
	}
	// The nonce depends on every input of the challenge, because two challenges for one nonce would reveal S.
	statement := id.buildStatement(message, proof.Point, context)
	nonce := hashToScalar(fmt.Appendf(nil, "%s%016x", nonceDomain, salt), signature[32:], statement)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	response := new(edwards25519.Scalar).MultiplyAdd(hashToScalar(commitment, derivedKey[:], statement), secret, nonce)
	proof.Signature = Signature(slices.Concat(commitment, response.Bytes()))
	return proof, nil
}

// AddProof adds a result of signer.ProveSignature for message and context.
func (b *Batch) AddProof(signer ID, message []byte, context byte, proof Proof) {
	statement := signer.buildStatement(message, proof.Point, context)
	// The second hash separates this digest from those of signatures, whose input has at least 96 bytes.
	inputHash := sha256.Sum256(slices.Concat(proof.Signature[:], statement))
	digest := sha256.Sum256(inputHash[:])
	if verified.Contains(digest) {
		return
	}
	derivedKey, err := signer.deriveProofKey(message, proof.Point)
	b.hasInvalidPoint = b.hasInvalidPoint || err != nil
	if err == nil {
		proofKeys.Add(signer.hashProofKeyInput(message, proof.Point), derivedKey)
	}
	b.pending = append(b.pending, signedMessage{derivedKey, statement, proof.Signature, digest})
}

// proofKeys holds recent results of deriveProofKey, by hashProofKeyInput. A signature usually follows its proof.
var proofKeys, _ = lru.New[[sha256.Size]byte, ID](1024)

func (id ID) hashProofKeyInput(message []byte, point [32]byte) [sha256.Size]byte {
	return sha256.Sum256(append(append(append(make([]byte, 0, 512), point[:]...), id[:]...), message...))
}

// matchesProofKey reports whether R + h·A is known from a proof, and is the public key of S. Then S·B = R + h·A, so the
// signature is valid, at a third of the cost of a verification. False says nothing about it.
func (id ID) matchesProofKey(message []byte, signature Signature) bool {
	input := id.hashProofKeyInput(message, [32]byte(signature[:32]))
	derivedKey, isKnown := proofKeys.Peek(input)
	if !isKnown {
		return false
	}
	proofKeys.Remove(input)
	secret, err := scalar.NewFromCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	publicKey := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	return ID(*curve.NewCompressedEdwardsY().SetEdwardsPoint(publicKey)) == derivedKey
}

func (id ID) buildStatement(message []byte, point [32]byte, context byte) []byte {
	return slices.Concat([]byte(proofDomain), []byte{context}, point[:], id[:], message)
}

// deriveProofKey returns R + h·A. As ZIP 215 requires, it accepts every encoding of a point, and hashes the given ones.
func (id ID) deriveProofKey(message []byte, point [32]byte) (ID, error) {
	// This library's multiplication uses vector instructions, and is the main cost of a proof.
	signaturePoint, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&point))
	if err != nil {
		return ID{}, fmt.Errorf("decode the point of the signature: %w", err)
	}
	key, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&id))
	if err != nil {
		return ID{}, fmt.Errorf("decode signer %s: %w", id, err)
	}
	hash := sha512.Sum512(slices.Concat(point[:], id[:], message))
	factor, _ := scalar.NewFromBytesModOrderWide(hash[:]) // It fails only for another length.
	product := curve.NewEdwardsPoint().MultiscalarMulVartime([]*scalar.Scalar{factor}, []*curve.EdwardsPoint{key})
	return ID(*curve.NewCompressedEdwardsY().SetEdwardsPoint(product.Add(product, signaturePoint))), nil
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:]) // It fails only for another length.
	return scalar
}
