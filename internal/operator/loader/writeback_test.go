package loader_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The client is on the side of the old group, which renews its own leases and goes on saving writes.
func TestWritesOfAGroupThatWasCutOffDuringARollbackReturnWithIt(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 6*groupSize, 0, shortenHeartbeat)
	request, members := buildRestore(o.exportNetwork()), o.listMembers(0)
	isInside := cluster.CollectAddresses(members)
	isInside[o.MakeAddress(1)] = true
	o.DropPackets(func(from, to netip.AddrPort) bool { return isInside[from] != isInside[to] })
	o.requireReset(request, loader.OutcomeRollback)
	for index := range 150 {
		require.NoError(t, o.Put(cluster.BuildName(index)))
	}
	o.EndPartition()
	o.RunFor(10 * time.Minute)
	o.RequireAllSaved()
	for _, member := range members {
		require.Empty(t, member.Groups.ListSealedProofs())
	}
}

func TestSurvivorThatMissedARollbackReturnsOnlyWhatWasNotWrittenAgain(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 6*groupSize, 0, shortenHeartbeat)
	request, members := buildRestore(o.exportNetwork()), o.listMembers(0)
	o.WriteAll()
	cluster.CrashPeers(members)
	o.requireReset(request, loader.OutcomeRollback)
	o.RunFor(time.Minute)
	require.NoError(t, o.Put(cluster.BuildName(0)))
	o.RestartPeers(members[:1])
	o.RunFor(10 * time.Minute)
	o.RequireAllSaved()
}

// The returning member has a later floor, and copies of the entries that no member of the new era would accept.
func TestSurvivorThatMissedARollbackRetiresNoRestoredEntry(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 6*groupSize, 0, shortenHeartbeat)
	owner := o.startClient(0)
	owner.setCapacity(8)
	owner.appendEntry("restored")
	members := o.rollBack(func() {
		for rotation := range uint16(4) {
			owner.setCapacity(9 + rotation)
		}
	})
	o.RestartPeers(members[:1])
	o.RunFor(10 * time.Minute)
	o.startClient(1).requireEntries("restored")
}
