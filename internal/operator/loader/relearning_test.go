package loader_test

import (
	"slices"
	"testing"
	"time"

	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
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
