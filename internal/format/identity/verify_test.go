package identity_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
)

// newBatch returns a batch of count valid signatures, which no other label shares.
func newBatch(label string, count int) *identity.Batch {
	batch := &identity.Batch{}
	for index := range count {
		key, message := identity.NewKey(identity.Seed{byte(index)}), fmt.Append(nil, label, count)
		batch.Add(key.ID(), message, key.Sign(message))
	}
	return batch
}

func TestBatchOfRecurringSignersRejectsInvalidKeyAndSignature(t *testing.T) {
	key, message := identity.NewKey(identity.Seed{1}), []byte("recurring")
	// The third signer is not a point of the curve.
	for index, signer := range []identity.ID{key.ID(), identity.NewKey(identity.Seed{2}).ID(), {2}} {
		batch := newBatch(fmt.Sprint("recurring", index), 43)
		batch.HasRecurringSigners = true
		batch.Add(signer, message, key.Sign(message))
		require.Equal(t, index == 0, batch.Verify())
	}
}

func TestSignaturesMatchTheStandardLibrary(t *testing.T) {
	seed, message := identity.Seed{1}, []byte("message")
	signature := identity.NewKey(seed).Sign(message)
	require.Equal(t, ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), message), signature[:])
}

func TestOneInvalidSignatureFailsTheBatch(t *testing.T) {
	key, message := identity.NewKey(identity.Seed{1}), []byte("signed")
	for _, count := range []int{0, 1, 2, 43, 200} {
		require.True(t, newBatch("valid", count).Verify())
		for _, signature := range []identity.Signature{key.Sign([]byte("other")), {2}, {63: 0xff}} {
			batch := newBatch("invalid", count)
			batch.Add(key.ID(), message, signature)
			require.False(t, batch.Verify())
			require.False(t, key.ID().Verify(message, signature), "a failed batch must not fill the cache")
		}
	}
}

// With a key and an R of small order, crypto/ed25519 accepts only some of these messages, and a
// batch without the cofactor would accept them at random.
func TestSmallOrderSignatureIsValidAloneAndInABatch(t *testing.T) {
	point, err := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	require.NoError(t, err)
	var signature identity.Signature
	copy(signature[:], point)
	for index := range 16 {
		require.True(t, identity.ID(point).Verify(fmt.Append(nil, "alone", index), signature))
		batch := newBatch(fmt.Sprint("small order", index), 4)
		batch.HasRecurringSigners = index%2 == 0
		batch.Add(identity.ID(point), fmt.Append(nil, "batch", index), signature)
		require.True(t, batch.Verify())
	}
}
