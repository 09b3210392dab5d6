package ring

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/wire"
)

func TestOnlyMarkedAndEarlierResetsMayHaveForcedAGroupOpen(t *testing.T) {
	s, first, second := newResetSigner(t), identity.ID{1}, identity.ID{2}
	// Reset 1 is of a release without the mark.
	list := &ResetList{Resets: []Reset{{Number: 1, Ranges: []ResetRange{{}}}}}
	require.Equal(t, byte(1), wire.Encode(&list.Resets[0])[0], "its encoding has changed")
	var err error
	for _, loaderKey := range []identity.ID{first, first, second} {
		list, err = list.Append(s.network.ID, s.rootKey, loaderKey, []ResetRange{{}}, time.Unix(0, 0))
		require.NoError(t, err)
	}
	list, err = list.AppendForcedOpen(s.network.ID, s.rootKey, first)
	require.NoError(t, err)

	decoded := new(ResetList)
	require.NoError(t, wire.Decode(wire.Encode(list), decoded))
	require.NoError(t, decoded.Verify(&s.network))
	for number, expected := range []bool{false, true, false, true, false, false} {
		require.Equal(t, expected, decoded.IsForcedOpen(uint32(number)), "reset %d", number)
	}
	require.EqualValues(t, 4, decoded.FindLatest(mustParsePrefix(t, "*")).Number, "the mark invalidates no group")
}
