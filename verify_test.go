package pollen_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func TestVerifyRefusesAnOwnerForWhichAnyoneCanSign(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	// The zero owner is a point of order 4, and the zero signature is valid for it.
	forged := pollen.Record{Name: "presence", Sequence: 1, ValueHash: sha256.Sum256(nil)}
	require.ErrorIs(t, forged.Verify(pollentest.New(t, pollentest.Options{PeerCount: 1}).Network), pollen.ErrInvalid)
}
