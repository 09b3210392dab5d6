package bls

import (
	"math/big"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
)

var testMessage = []byte("message")

func makeSigners(count int) (keys []PublicKey, shares []Share) {
	for index := range count {
		secretKey := DeriveKey([32]byte{byte(index)})
		key, _ := secretKey.ProvePossession()
		keys, shares = append(keys, key), append(shares, secretKey.Sign(testMessage))
	}
	return keys, shares
}

func TestMultisignatureNeedsEverySignerThatIsNotAbsent(t *testing.T) {
	keys, shares := makeSigners(4)
	sum, isValid := SumKeys(keys, nil)
	require.True(t, isValid)
	signature := Aggregate(shares[:3]...)
	for range 2 { // The second pass meets the cache.
		require.True(t, Verify(sum, keys[3:], testMessage, signature))
		require.False(t, Verify(sum, nil, testMessage, signature))
		require.False(t, Verify(sum, keys[:1], testMessage, signature))
		require.False(t, Verify(sum, keys[3:], []byte("other"), signature))
	}
	require.False(t, Verify(sum, keys, testMessage, Aggregate()), "no signer")
	require.False(t, Verify(sum, keys[3:], testMessage, Aggregate(shares[0], shares[1], shares[2], Share{1})), "a share outside the curve")
}

func TestSignatureOutsideTheSubgroupIsInvalid(t *testing.T) {
	keys, shares := makeSigners(1)
	var torsion curve.G1Affine
	torsion.FromJacobian(new(curve.GeneratePointNotInG1(fp.NewElement(5))))
	require.False(t, Verify(keys[0], nil, testMessage, Aggregate(shares[0], torsion.RawBytes())))
}

func TestPossessionRejectsRogueKeys(t *testing.T) {
	victims, _ := makeSigners(1)
	attacker := DeriveKey([32]byte{9})
	key, proof := attacker.ProvePossession()
	require.True(t, VerifyPossession(key, proof))
	rogue, _ := SumKeys([]PublicKey{key}, victims)
	require.False(t, VerifyPossession(rogue, proof))
	require.False(t, VerifyPossession(key, Aggregate(attacker.Sign(key[:]))), "an ordinary signature of the key")
	identityElement, _ := SumKeys(nil, nil)
	require.False(t, VerifyPossession(identityElement, Aggregate()))
}

func TestBothLibrariesProduceTheSameEncodings(t *testing.T) {
	secretKey := DeriveKey([32]byte{7})
	encoded, err := secretKey.scalar.MarshalBinary()
	require.NoError(t, err)
	scalar := new(big.Int).SetBytes(encoded)
	key, proof := secretKey.ProvePossession()
	require.Equal(t, PublicKey(new(curve.G2Affine).ScalarMultiplicationBase(scalar).Bytes()), key)
	point, err := curve.HashToG1(key[:], []byte(possessionTag))
	require.NoError(t, err)
	require.Equal(t, Signature(point.ScalarMultiplication(&point, scalar).Bytes()), proof)
}
