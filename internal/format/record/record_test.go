package record_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

var (
	networkID = [32]byte{7}
	owner     = identity.NewKey(identity.Seed{1})
)

func signRecord(t testing.TB, draft record.Record) *record.Record {
	t.Helper()
	signed, err := record.Sign(draft, networkID, owner)
	require.NoError(t, err)
	return signed
}

func TestVerifyRejectsEveryChangedByte(t *testing.T) {
	signed := signRecord(t, record.Record{Name: "presence", Sequence: 3, ExpiresAt: 99, Value: []byte("online")})
	require.NoError(t, signed.Verify(networkID))
	require.ErrorIs(t, signed.Verify([32]byte{8}), record.ErrInvalid)
	for index := range wire.Encode(signed) {
		data := wire.Encode(signed)
		data[index] ^= 1
		var changed record.Record
		require.True(t, wire.Decode(data, &changed) != nil || changed.Verify(networkID) != nil, "byte %d", index)
	}
}

func TestPrunedRecordKeepsItsVersion(t *testing.T) {
	signed := signRecord(t, record.Record{Name: "a", Sequence: 1, ExpiresAt: 99, Value: []byte("value")})
	var pruned record.Record
	require.NoError(t, wire.Decode(wire.Encode(signed.Prune()), &pruned))
	require.NoError(t, pruned.Verify(networkID))
	require.Equal(t, signed.Version(), pruned.Version())

	permanent := signRecord(t, record.Record{Name: "a", Sequence: 1, Value: []byte("value")})
	require.ErrorIs(t, permanent.Prune().Verify(networkID), record.ErrInvalid)
}

func TestVersionsAreTotallyOrdered(t *testing.T) {
	first := signRecord(t, record.Record{Name: "a", Sequence: 1, Value: []byte("x")}).Version()
	conflicting := signRecord(t, record.Record{Name: "a", Sequence: 1, Value: []byte("y")}).Version()
	second := signRecord(t, record.Record{Name: "a", Sequence: 2}).Version()
	require.NotZero(t, first.Compare(conflicting))
	require.Equal(t, 1, second.Compare(first))
	require.Equal(t, 1, second.Compare(conflicting))
	require.Equal(t, -1, record.Version{}.Compare(first))
}

func TestSignNamesTheViolatedLimit(t *testing.T) {
	for expected, draft := range map[string]record.Record{
		"value is 4097 bytes, limit is 4096": {Name: "a", Sequence: 1, Value: make([]byte, 4097)},
		"name is 0 bytes":                    {Sequence: 1},
		"is not UTF-8":                       {Name: "\xff", Sequence: 1},
		"sequence is 0":                      {Name: "a"},
		"a tombstone has no value":           {Kind: record.KindTombstone, Name: "a", Sequence: 1, Value: []byte("x")},
		"a revocation or a tombstone has":    {Kind: record.KindRevocation, Name: "a", Sequence: record.RevocationSequence, ExpiresAt: 1},
		"a revocation, and no other kind":    {Kind: record.KindRevocation, Name: "a", Sequence: 1},
		"has sequence 18446744073709551615":  {Name: "a", Sequence: record.RevocationSequence},
		"unknown kind 7":                     {Kind: 7, Name: "a", Sequence: 1},
		"a blob has no name":                 {Kind: record.KindBlob, Name: "a", Sequence: 1},
	} {
		_, err := record.Sign(draft, networkID, owner)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	signed := signRecord(f, record.Record{Name: "a", Sequence: 1, Value: []byte("value")})
	f.Add(wire.Encode(signed))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded record.Record
		if wire.Decode(data, &decoded) == nil && decoded.Owner == owner.ID() && decoded.Verify(networkID) == nil {
			require.Equal(t, signed.Hash(), decoded.Hash())
		}
	})
}

func TestVerifyAllChecksFieldsAndSignatures(t *testing.T) {
	var records []*record.Record
	for sequence := range uint64(4) {
		records = append(records, signRecord(t, record.Record{Name: "batch", Sequence: sequence + 1}))
	}
	forged, altered := *records[0], *records[0]
	forged.Sequence, altered.Value = 9, []byte("other")
	require.ErrorIs(t, record.VerifyAll(append(records, &forged), networkID), record.ErrInvalid)
	require.ErrorIs(t, record.VerifyAll(append(records, &altered), networkID), record.ErrInvalid)
	require.NoError(t, record.VerifyAll(records, networkID))
}
