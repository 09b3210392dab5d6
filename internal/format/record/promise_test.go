package record_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

const promiseVectorsPath = "testdata/promise_vectors.json"

var (
	updatesVectors = flag.Bool("update", false, "rewrite "+promiseVectorsPath)
	promiseRoles   = []record.Role{record.RolePromise, record.RoleFence}
	namedDrafts    = []record.Record{
		{Name: "presence", Sequence: 7, ExpiresAt: 1800000000, Value: []byte("online")},
		{Name: "empty", Sequence: 1},
		{Kind: record.KindTombstone, Name: "presence", Sequence: 8},
	}
)

func buildPromise(t testing.TB, signed *record.Record, role record.Role) *record.Record {
	t.Helper()
	promise, err := signed.BuildPromise(networkID, role, 5)
	require.NoError(t, err)
	return promise
}

func verifyAnyRole(r *record.Record) error { return record.VerifyAll([]*record.Record{r}, networkID) }

func TestPromiseHasTheVersionOfItsRecordAndAnotherKeyInItsRange(t *testing.T) {
	require.LessOrEqual(t, ring.MaxDepth, record.SharedKeyBits)
	signed := signRecord(t, namedDrafts[0])
	promise, fence := buildPromise(t, signed, record.RolePromise), buildPromise(t, signed, record.RoleFence)
	require.NoError(t, record.VerifyAll([]*record.Record{signed, promise, fence}, networkID))
	require.NotEqual(t, promise.Key(), fence.Key())
	for _, r := range []*record.Record{promise, fence} {
		require.Equal(t, signed.Version(), r.Version())
		require.Equal(t, signed.Key(), r.NameKey())
		require.NotEqual(t, signed.Key(), r.Key())
		require.Equal(t, signed.Key().Prefix(record.SharedKeyBits), r.Key().Prefix(record.SharedKeyBits))
		require.ErrorIs(t, record.VerifyAll([]*record.Record{r}, [32]byte{8}), record.ErrInvalid)
	}
}

func TestPromiseNeverPassesAsARecordOrAsTheOtherRole(t *testing.T) {
	for _, draft := range namedDrafts {
		signed := signRecord(t, draft)
		for _, role := range promiseRoles {
			promise := buildPromise(t, signed, role)
			require.ErrorIs(t, promise.Verify(networkID), record.ErrInvalid)
			require.ErrorIs(t, promise.VerifyForKey(networkID, promise.Key()), record.ErrInvalid)
			require.ErrorIs(t, promise.VerifyForKey(networkID, signed.Key()), record.ErrInvalid)

			relabeled := *promise
			relabeled.Role = record.RolePromise + record.RoleFence - role
			require.ErrorIs(t, verifyAnyRole(&relabeled), record.ErrInvalid)
			relabeled.Role, relabeled.Value = record.RoleRecord, signed.Value
			require.ErrorIs(t, verifyAnyRole(&relabeled), record.ErrInvalid)
			relabeled.Signature = [64]byte(slices.Concat(promise.SignaturePoint[:], promise.Signature[32:]))
			require.ErrorIs(t, verifyAnyRole(&relabeled), record.ErrInvalid)
		}
	}
}

func TestPromiseRejectsEveryChangedBit(t *testing.T) {
	encoded := wire.Encode(buildPromise(t, signRecord(t, namedDrafts[0]), record.RolePromise))
	for index := range 8 * len(encoded) {
		data := slices.Clone(encoded)
		data[index/8] ^= 1 << (index % 8)
		var changed record.Record
		require.True(t, wire.Decode(data, &changed) != nil || verifyAnyRole(&changed) != nil, "bit %d", index)
	}
}

func TestOnlyAValidRecordThatIsNotFinalHasAPromise(t *testing.T) {
	signed := signRecord(t, namedDrafts[0])
	altered, forged := *signed, *signed
	altered.Value = []byte("offline")
	for _, r := range []*record.Record{
		signRecord(t, record.Record{Kind: record.KindRevocation, Name: "a", Sequence: record.RevocationSequence}),
		signRecord(t, record.Record{Kind: record.KindBlob, Sequence: 1}),
		buildPromise(t, signed, record.RolePromise), &altered,
	} {
		_, err := r.BuildPromise(networkID, record.RoleFence, 0)
		require.ErrorIs(t, err, record.ErrInvalid)
	}
	forged.Sequence++
	require.ErrorIs(t, verifyAnyRole(buildPromise(t, &forged, record.RolePromise)), record.ErrInvalid)
	require.NoError(t, verifyAnyRole(buildPromise(t, signed.Prune(), record.RolePromise)))
}

// promiseVector has hexadecimal fields. Record and Promise are wire encodings, and the salt is 5.
type promiseVector struct{ NetworkID, Record, Promise, Key, SignaturePoint, Signature string }

func TestPromisesMatchTheirVectors(t *testing.T) {
	var vectors []promiseVector
	for _, draft := range namedDrafts {
		for _, role := range promiseRoles {
			signed := signRecord(t, draft)
			promise, decoded := buildPromise(t, signed, role), new(record.Record)
			require.NoError(t, wire.Decode(wire.Encode(promise), decoded))
			require.Equal(t, promise, decoded)
			vectors = append(vectors, promiseVector{
				hex.EncodeToString(networkID[:]), hex.EncodeToString(wire.Encode(signed)),
				hex.EncodeToString(wire.Encode(promise)), promise.Key().String(),
				hex.EncodeToString(promise.SignaturePoint[:]), hex.EncodeToString(promise.Signature[:]),
			})
		}
	}
	actual, err := json.MarshalIndent(vectors, "", "  ")
	require.NoError(t, err)
	if *updatesVectors {
		require.NoError(t, os.WriteFile(promiseVectorsPath, append(actual, '\n'), 0o644))
	}
	expected, err := os.ReadFile(promiseVectorsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}

func BenchmarkPromise(b *testing.B) {
	// The number of promises exceeds the size of the signature cache.
	var promises []*record.Record
	signed := signRecord(b, namedDrafts[0])
	for sequence := range uint64(1024) {
		other := signRecord(b, record.Record{Name: "presence", Sequence: sequence + 1})
		promises = append(promises, buildPromise(b, other, record.RolePromise))
	}
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			buildPromise(b, signed, record.RolePromise)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			require.NoError(b, verifyAnyRole(promises[index%len(promises)]))
		}
	})
}
