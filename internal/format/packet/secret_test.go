package packet

import (
	"crypto/ecdh"
	"crypto/sha256"
	"crypto/sha512"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
)

func computeStandardSecret(seed identity.Seed, peer identity.ID) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(peer[:])
	if err != nil {
		return nil, err
	}
	digest := sha512.Sum512(seed[:])
	secret, _ := ecdh.X25519().NewPrivateKey(digest[:keySize])
	public, _ := ecdh.X25519().NewPublicKey(point.BytesMontgomery())
	return secret.ECDH(public)
}

// Half of the random IDs are not on the curve, and most others have a torsion component. IDs 0 and 1 have low order.
func TestSharedSecretEqualsX25519(t *testing.T) {
	peers := []identity.ID{{0}, {1}, {0: 1, 31: 0x80}}
	for index := range 2000 {
		peers = append(peers, sha256.Sum256([]byte{byte(index), byte(index >> 8)}))
	}
	for _, peer := range peers {
		seed := identity.Seed(sha256.Sum256(peer[:]))
		expected, expectedErr := computeStandardSecret(seed, peer)
		actual, err := NewKeyDeriver(identity.NewKey(seed), [32]byte{}).computeSharedSecret(peer)
		require.Equal(t, expectedErr == nil, err == nil, "peer %s", peer)
		require.Equal(t, expected, actual, "peer %s", peer)
	}
}
