package loader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// restoreBesideLateMembers restores a network whose old peers start during the wait, with writes that the archive lacks.
// prepare runs on each of them after its start.
func (o *operator) restoreBesideLateMembers(groupCount int, prepare func(*cluster.Peer)) {
	request, old := buildRestore(o.exportNetwork()), slices.Clone(o.Peers)
	o.WriteAll()
	cluster.CrashPeers(old)
	o.RestoreSupervisor(store.Snapshot{})
	o.AddPeers(2 * groupSize)
	o.runAtStep(loader.StepWait, func() {
		o.After(200*time.Second, func() {
			for _, peer := range old {
				o.RestartPeers([]*cluster.Peer{peer})
				prepare(peer)
			}
		})
	})
	o.requireReset(request, slices.Repeat([]loader.Outcome{loader.OutcomeComplete}, groupCount)...)
	o.RequireAllSaved()
}

// Each peer has more slots than one PuzzleRequest names.
func TestRestoreFindsAllGroupsOfPeersWithManySlots(t *testing.T) {
	slowtest.Skip(t)
	startOperator(t, groupSize, 4).restoreBesideLateMembers(16, func(*cluster.Peer) {})
}

func TestRestoreFindsAGroupWhoseMembersAreInTheClientRole(t *testing.T) {
	startOperator(t, groupSize, 0).restoreBesideLateMembers(1, func(peer *cluster.Peer) { peer.SetClientOnly(true) })
}

// The network file, the copy beside the root key and the archive are all from before the discard.
func TestKnownBugRestoreFromBackupsBeforeADiscardServesDiscardedRecords(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 2*groupSize, 0, shortenHeartbeat)
	request := buildRestore(o.exportNetwork())
	cluster.CrashPeers(o.listMembers(0))
	o.requireReset(discardRequest, loader.OutcomeDiscarded)
	cluster.CrashPeers(o.Peers)
	o.file = *o.Parameters
	o.RestoreSupervisor(store.Snapshot{})
	o.AddPeers(groupSize)
	err := o.runReset(request)
	knownbug.ExpectFailure(t, "discarded records were loaded", func(t require.TestingT) {
		require.Error(t, err, "discarded records were loaded")
	}, func() { o.requireOutcomes(loader.OutcomeRollback) })
}
