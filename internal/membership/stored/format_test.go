package stored

import (
	"encoding/hex"
	"net/netip"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// The tests in this file decode state that a released build encoded. If one fails, existing data
// directories no longer open: change the code, never the vectors.

var (
	vectorNetwork   = &ring.Network{ID: [32]byte{7}, Supervisor: ring.Contact{ID: deriveVectorID(255)}}
	vectorLowerHalf = keyspace.Prefix{Length: 1}
	vectorIPv4      = netip.MustParseAddrPort("192.0.2.1:4000")
	vectorIPv6      = netip.MustParseAddrPort("[2001:db8::1]:4001")
)

func deriveVectorID(seed byte) identity.ID { return identity.NewKey(identity.Seed{seed}).ID() }

func readVector(t *testing.T, name string) []byte {
	t.Helper()
	text, err := os.ReadFile("../../../testdata/disk-format-1/vectors.txt")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + name + ` (\w+)`).FindSubmatch(text)
	require.NotNil(t, match, name)
	data, err := hex.DecodeString(string(match[1]))
	require.NoError(t, err)
	return data
}

// decodeVector fills value, and requires that it encodes to the same bytes.
func decodeVector(t *testing.T, name string, value wire.Value) {
	t.Helper()
	data := readVector(t, name)
	require.NoError(t, wire.Decode(data, value), name)
	require.Equal(t, data, wire.Encode(value), name)
}

func TestFormat1Config(t *testing.T) {
	var proof ring.Proof
	decodeVector(t, "proof/countersigned", &proof)
	expected := &ring.Config{
		Ref:       ring.Ref{Prefix: keyspace.Prefix{Bits: 5 << 61, Length: 3}, Generation: 2, Epoch: 300},
		NetworkID: vectorNetwork.ID, Origin: ring.OriginReset, Era: 4, Predecessors: []ring.Hash{{8}, {9}},
		ListNumber: 1800000000000, ReserveCursor: 10, ReplacementCount: 11, RotationCursor: 1, MergePrepared: true,
		SplitEpochs: []uint64{12, 13},
		Order:       &ring.Order{Successor: ring.Ref{Generation: 14, Epoch: 15}, SuccessorHash: ring.Hash{16}, Newest: ring.Ref{Epoch: 17}, Strict: true},
		Members: []ring.Member{
			{ID: deriveVectorID(0), Address: vectorIPv4},
			{ID: deriveVectorID(1), Address: vectorIPv6},
			{ID: deriveVectorID(2), Address: vectorIPv4, IsTranslated: true},
			{ID: deriveVectorID(3)},
		},
	}
	require.Equal(t, wire.Encode(expected), wire.Encode(proof.Base))
}

func TestFormat1Proofs(t *testing.T) {
	for name, origin := range map[string]ring.Origin{
		"countersigned": ring.OriginReset, "precommit": ring.OriginChange, "ready": ring.OriginChange,
		"split": ring.OriginSplit, "merge_release": ring.OriginMergeRelease, "merge": ring.OriginMerge,
		"arbiter_recovery": ring.OriginRecovery, "operator_recovery": ring.OriginRecovery,
	} {
		var proof ring.Proof
		decodeVector(t, "proof/"+name, &proof)
		require.NoError(t, proof.Verify(vectorNetwork), name)
		require.Equal(t, origin, proof.Config().Origin, name)
	}
}

func TestFormat1Membership(t *testing.T) {
	var saved Membership
	decodeVector(t, "membership", &saved)
	require.Len(t, saved.Successors, 1)
	own, nextHash := saved.Own.Config, saved.Successors[0].Config.Hash()
	require.NoError(t, saved.Own.Proof.Verify(vectorNetwork))
	require.NoError(t, saved.Successors[0].Proof.Verify(vectorNetwork))
	require.NoError(t, saved.Activation[0].Verify(saved.Own.Predecessors[0], ring.ClaimRetire, ring.Hash{}, 3))
	require.Equal(t, []bool{true, false}, []bool{saved.IsReady, saved.IsRetired})

	require.EqualValues(t, 3, saved.Agreement.Round)
	require.Equal(t, ring.Claim{Kind: ring.ClaimPrevote, Round: 3, Subject: nextHash}, saved.Agreement.Prevote)
	require.Equal(t, ring.Claim{Kind: ring.ClaimPrecommit, Round: 2, Subject: nextHash}, saved.Agreement.Precommit)
	require.Equal(t, nextHash, saved.Agreement.Lock.Config.Hash())
	require.NoError(t, saved.Agreement.Lock.Prevotes.Verify(own, ring.ClaimPrevote, nextHash, own.Quorum()))

	require.Equal(t, []uint64{1, 2}, []uint64{saved.Promised.Config.Generation, saved.Ordered.Config.Generation})
	require.NoError(t, saved.Promised.Order.Verify(vectorNetwork, &saved.Promised.Succession))
	require.NoError(t, saved.Ordered.Order.Verify(vectorNetwork, &saved.Ordered.Succession))
	require.Len(t, saved.RecoveryPlans, 2)
	for index, plan := range saved.RecoveryPlans {
		require.True(t, plan.IsComplete())
		require.Equal(t, index == 0, plan.IsRequested)
	}
}

func TestFormat1DroppedConfigs(t *testing.T) {
	var dropped Dropped
	decodeVector(t, "dropped_configs", &dropped)
	require.Equal(t, []ring.Ref{{Epoch: 1}, {Prefix: vectorLowerHalf, Generation: 1, Epoch: 5}}, dropped.refs)
}

func TestFormat1OperatorOrder(t *testing.T) {
	var order ring.Succession
	decodeVector(t, "operator_order", &order)
	require.Len(t, order.Predecessors, 2)
	require.True(t, order.IsComplete())
}

func TestFormat1CandidateList(t *testing.T) {
	var list ring.CandidateList
	decodeVector(t, "candidate_list", &list)
	require.NoError(t, list.Verify(vectorNetwork))
	require.Equal(t, ring.CandidateList{
		Prefix: vectorLowerHalf, Number: 1800000000000, Size: 1, Resize: ring.ResizePrepare, Signature: list.Signature,
		Candidates: []ring.Contact{
			{ID: deriveVectorID(0), Address: vectorIPv4, IsTranslated: true},
			{ID: deriveVectorID(1), Relays: []ring.Contact{{ID: deriveVectorID(2), Address: vectorIPv6}}},
		},
	}, list)
}

func TestFormat1Records(t *testing.T) {
	for name, kind := range map[string]record.Kind{
		"value": record.KindValue, "pruned": record.KindValue, "tombstone": record.KindTombstone, "blob": record.KindBlob,
	} {
		var r record.Record
		decodeVector(t, "record/"+name, &r)
		require.NoError(t, r.Verify(vectorNetwork.ID), name)
		require.Equal(t, kind, r.Kind, name)
		require.Equal(t, name == "pruned", r.Pruned, name)
		key, hash := r.Key(), r.Hash()
		require.Equal(t, readVector(t, "record/"+name+"/key_and_hash"), append(key[:], hash[:]...), name)
	}
}
