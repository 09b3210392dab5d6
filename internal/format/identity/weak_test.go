package identity

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func TestSmallOrderAgreesWithMultiplicationByTheCofactor(t *testing.T) {
	ids := append([]ID{GenerateKey(rand.New(rand.NewPCG(1, 1))).ID()}, smallOrderCoordinates...)
	// These are the non-canonical coordinates, from the prime 2^255-19 on.
	for lowByte := 0xed; lowByte <= 0xff; lowByte++ {
		id := ID(bytes.Repeat([]byte{0xff}, len(ID{})))
		id[0] = byte(lowByte)
		ids = append(ids, id)
	}
	smallOrderIDs := map[ID]bool{}
	for _, id := range ids {
		for range 2 {
			id[len(id)-1] ^= 0x80
			point, err := new(edwards25519.Point).SetBytes(id[:])
			isExpected := err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1
			require.Equal(t, isExpected, id.HasSmallOrder(), "id %x", id)
			if isExpected {
				smallOrderIDs[id] = true
			}
		}
	}
	require.Len(t, smallOrderIDs, 14, "ZIP 215 accepts 14 encodings of the 8 points")
}
