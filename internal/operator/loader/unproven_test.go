package loader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// publishKeys restarts the supervisor with key, and gives the operator the file that names it.
func (o *operator) publishKeys(key *identity.Key, previousKeys ...identity.ID) {
	update := &ring.NetworkUpdate{
		Revision: o.Parameters.Revision + 1, RootKey: cluster.RootKey.ID(),
		SupervisorKey: key.ID(), PreviousSupervisorKeys: previousKeys,
	}
	update.Sign(o.Parameters.ID, cluster.RootKey)
	require.True(o.T, o.Parameters.ApplyUpdate(update))
	o.file = *o.Parameters
	o.RestartSupervisorWithKey(key)
}

// The group runs with other members than the supervisor's directory knows, and its proof has the revoked key.
func TestRangeWithAnUnprovenSuccessorIsNotDiscarded(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 60, 1)
	known, snapshot := o.FindHealthyGroup(lowerHalf[0]), o.SupervisorDisk.Snapshot()
	for members := range slices.Chunk(o.ListMembers(known), 2) {
		cluster.CrashPeers(members)
		o.RunFor(2 * time.Minute)
		o.WaitUntilHealthy(30 * time.Minute)
	}
	o.WriteAll()
	o.SupervisorDisk.Restore(snapshot)
	newKey := identity.NewKey(identity.Seed{9})
	o.publishKeys(newKey)
	o.RunFor(15 * time.Minute)

	o.requireRefusal(loader.Request{Prefixes: lowerHalf, MembersGone: true, DiscardRecords: true}, "If the key is stolen")
	o.publishKeys(newKey, cluster.SupervisorKey.ID())
	o.RunFor(15 * time.Minute)
	o.RequireAllSaved()
}
