package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// storeRecord gives peer a record that no other peer holds.
func (n *testNetwork) storeRecord(peer *testPeer, draft record.Record) *record.Record {
	signed, err := record.Sign(draft, n.Parameters.ID, cluster.OwnerKey)
	require.NoError(n.T, err)
	_, err = peer.Groups.Store().Put(signed)
	require.NoError(n.T, err)
	return signed
}

func TestBlobsAndRevocationsKeepNoDiscardedRange(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableNetwork(t, 10, 4)
	n.discardRing(n.ListMembers(n.WaitUntilHealthy(time.Second)[0]))
	released := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])[0]
	n.storeRecord(released, record.Record{Kind: record.KindBlob, Sequence: 1, Value: []byte("blob")})
	n.storeRecord(released, record.Record{Kind: record.KindRevocation, Name: "revoked", Sequence: record.RevocationSequence})
	released.SetClientOnly(true)
	n.RunFor(30 * time.Minute)
	require.Zero(t, released.Status().RecordCount)
}

func TestPeerWithoutASlotPrunesTheExpiredValuesThatItRetains(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableNetwork(t, 10, 4)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	expiring := n.storeRecord(members[0], record.Record{Name: "expiring", Sequence: 1, Value: []byte("secret"), ExpiresAt: uint64(n.WallTime().Add(time.Hour).Unix())})
	n.RunFor(2 * time.Second)
	n.discardRing(members)
	for range 2 {
		cluster.CrashPeers(members[:1])
		n.RestartPeers(members[:1])
		members[0].SetClientOnly(true)
		n.RunFor(40 * time.Minute)
	}
	require.Empty(t, members[0].Groups.Statuses())
	entry, _ := members[0].Groups.Store().Lookup(expiring.Key())
	require.True(t, entry.Pruned)
}
