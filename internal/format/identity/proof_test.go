package identity_test

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
)

// smallOrderEncodings are the 8 canonical and the 6 other encodings of the points of small order.
var smallOrderEncodings = []string{
	"0100000000000000000000000000000000000000000000000000000000000000",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0000000000000000000000000000000000000000000000000000000000000080",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
	"0100000000000000000000000000000000000000000000000000000000000080",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
}

func deriveScalar(parts ...[]byte) *edwards25519.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
	return scalar
}

// encodePoint returns scalar·B plus the point of torsionEncoding. For a zero scalar it keeps that encoding.
func encodePoint(t *testing.T, scalar *edwards25519.Scalar, torsionEncoding string) []byte {
	encoding, err := hex.DecodeString(torsionEncoding)
	require.NoError(t, err)
	if scalar.Equal(edwards25519.NewScalar()) == 1 {
		return encoding
	}
	torsion, err := new(edwards25519.Point).SetBytes(encoding)
	require.NoError(t, err)
	return torsion.Add(torsion, new(edwards25519.Point).ScalarBaseMult(scalar)).Bytes()
}

// isProvable reports whether signature gives a proof that verifies. batchSize other signatures share its batch.
func isProvable(signer identity.ID, message []byte, signature identity.Signature, batchSize int) bool {
	proof, err := signer.ProveSignature(message, signature, 1, uint64(batchSize))
	batch := newBatch(string(message)+string(signature[:]), batchSize)
	batch.AddProof(signer, message, 1, proof)
	return err == nil && batch.Verify()
}

func TestProofVerifiesExactlyIfTheSignatureDoesWithTorsionInKeyAndPoint(t *testing.T) {
	zero, one := edwards25519.NewScalar(), deriveScalar([]byte("offset"))
	for index, scalars := range [][2]*edwards25519.Scalar{
		{deriveScalar([]byte("key")), deriveScalar([]byte("nonce"))},
		{deriveScalar([]byte("key")), zero}, {zero, deriveScalar([]byte("nonce"))}, {zero, zero},
	} {
		for keyIndex, keyTorsion := range smallOrderEncodings {
			for pointIndex, pointTorsion := range smallOrderEncodings {
				message := fmt.Append(nil, index, keyIndex, pointIndex)
				signer, point := identity.ID(encodePoint(t, scalars[0], keyTorsion)), encodePoint(t, scalars[1], pointTorsion)
				secret := deriveScalar(point, signer[:], message)
				secret.MultiplyAdd(secret, scalars[0], scalars[1])
				valid := identity.Signature(slices.Concat(point, secret.Bytes()))
				invalid := identity.Signature(slices.Concat(point, secret.Add(secret, one).Bytes()))
				batchSize := 2 * ((index + keyIndex + pointIndex) % 2)
				require.True(t, signer.Verify(message, valid), "case %s", message)
				require.True(t, isProvable(signer, message, valid, batchSize), "case %s", message)
				require.False(t, signer.Verify(message, invalid), "case %s", message)
				require.False(t, isProvable(signer, message, invalid, batchSize), "case %s", message)
			}
		}
	}
}

func TestMalformedSignatureOrSignerHasNoProof(t *testing.T) {
	key, message := identity.NewKey(identity.Seed{1}), []byte("message")
	signature, notAPoint := key.Sign(message), [32]byte{2}
	unreduced := signature
	unreduced[63] |= 0x80
	require.False(t, isProvable(key.ID(), message, unreduced, 0))
	require.False(t, isProvable(key.ID(), message, identity.Signature(slices.Concat(notAPoint[:], signature[32:])), 0))
	require.False(t, isProvable(notAPoint, message, signature, 0))

	// The zero ID has small order, so a failed derivation must not leave it as the key of the proof.
	var batch identity.Batch
	batch.AddProof(key.ID(), message, 1, identity.Proof{Point: notAPoint})
	require.False(t, batch.Verify())
}

func TestProofsOfOneSignatureShareNoNonce(t *testing.T) {
	key, message := identity.NewKey(identity.Seed{1}), []byte("message")
	signature, commitments := key.Sign(message), map[[32]byte]bool{}
	for index := range 8 {
		proof, err := key.ID().ProveSignature(fmt.Append(message, index/4), signature, byte(index%2), uint64(index/2%2))
		require.NoError(t, err)
		require.False(t, bytes.Contains(proof.Signature[:], signature[32:]))
		commitments[[32]byte(proof.Signature[:32])] = true
	}
	require.Len(t, commitments, 8)
}

func TestProofChangesNoVerdictOnALaterSignature(t *testing.T) {
	key, nonce := deriveScalar([]byte("key")), deriveScalar([]byte("nonce"))
	for index, torsion := range smallOrderEncodings {
		message := fmt.Append(nil, t.Name(), index)
		signer, point := identity.ID(encodePoint(t, key, smallOrderEncodings[0])), encodePoint(t, nonce, torsion)
		secret := deriveScalar(point, signer[:], message)
		valid := identity.Signature(slices.Concat(point, secret.MultiplyAdd(secret, key, nonce).Bytes()))
		negated := identity.Signature(slices.Concat(point, new(edwards25519.Scalar).Negate(secret).Bytes()))
		unreduced := valid
		unreduced[63] |= 0x80
		for batchSize, signature := range []identity.Signature{negated, unreduced, valid} {
			require.True(t, isProvable(signer, message, valid, batchSize))
			require.False(t, signer.Verify(append(message, 0), valid), "torsion %s", torsion)
			require.Equal(t, signature == valid, signer.Verify(message, signature), "torsion %s", torsion)
		}
	}
}

func BenchmarkVerifyProofAndSignature(b *testing.B) {
	key := identity.NewKey(identity.Seed{1})
	for index := 0; b.Loop(); index++ {
		b.StopTimer()
		message := fmt.Append(nil, index)
		signature := key.Sign(message)
		proof, err := key.ID().ProveSignature(message, signature, 1, 0)
		require.NoError(b, err)
		b.StartTimer()
		var batch identity.Batch
		batch.AddProof(key.ID(), message, 1, proof)
		require.True(b, batch.Verify() && key.ID().Verify(message, signature))
	}
}
