package loader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func buildRestore(source *archive.Reader) loader.Request {
	return loader.Request{Prefixes: wholeRing, Archive: source, MembersGone: true, AcceptRollback: true}
}

// restoreSupervisorFromCopy restarts the supervisor on a copy of its files.
func (o *operator) restoreSupervisorFromCopy() {
	o.SupervisorDisk.RestoreFiles(o.SupervisorDisk.Snapshot())
	o.RestartSupervisor()
}

func TestWholeNetworkMovesToCopiesOfItsDirectoriesTwice(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 24, 1, shortenHeartbeat, shortenLease)
	for _, runTimeBeforeExport := range []time.Duration{0, 20 * time.Minute} {
		copyDisks(o.Peers)
		o.restoreSupervisorFromCopy()
		// The peers have new addresses, and run under their new identities before the operator acts.
		for _, peer := range o.Peers {
			peer.Index += 100
		}
		o.RestartPeers(o.Peers)
		o.RunFor(runTimeBeforeExport)
		cluster.CrashPeers(o.Peers)
		source := o.exportDisks(o.Peers)
		require.True(t, source.Ranges[0].IsComplete && source.Ranges[1].IsComplete)
		o.RestartPeers(o.Peers)
		o.requireReset(buildRestore(source), loader.OutcomeRollback, loader.OutcomeRollback)
		o.RequireAllSaved()
		o.WriteAll()
		o.WaitUntil(5*time.Minute, func() bool {
			return !slices.ContainsFunc(o.Peers, func(peer *cluster.Peer) bool { return !peer.IsReady() })
		})
	}
}

// Without a candidate list, the survivors are too few for a recovery, and the restarted supervisor signs none at first.
func TestLastRangeThatStallsJustAfterARestoreIsRecoveredOnceTheSupervisorReturns(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 24, 1)
	copyDisks(o.Peers)
	source := o.exportDisks(o.Peers)
	o.restoreSupervisorFromCopy()
	o.RestartPeers(o.Peers)
	o.requireReset(buildRestore(source), loader.OutcomeRollback, loader.OutcomeRollback)
	o.RunFor(20 * time.Second)
	o.SupervisorHost.Kill()
	cluster.CrashPeers(o.listMembers(1)[:4])
	o.RunFor(time.Minute)
	o.RestartSupervisor()
	o.RunFor(time.Minute)
	o.RequireAllSaved()
}

func TestWholeNetworkIsRestoredFromAnArchiveAndTheKeys(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 24, 2, shortenHeartbeat)
	o.StoreRecords(o.Peers, 600, 100)
	source := o.exportNetwork()
	cluster.CrashPeers(o.Peers)
	o.RestoreSupervisor(store.Snapshot{})
	o.Peers = nil
	o.AddPeers(24)
	o.requireRefusal(loader.Request{Prefixes: wholeRing, Archive: source}, "--accept-rollback")
	o.killReset(buildRestore(source), string(loader.StepLoad), 3*virtual.DefaultDelay)
	o.requireReset(buildRestore(source), slices.Repeat([]loader.Outcome{loader.OutcomeRollback}, 4)...)
	o.RequireAllSaved()
	for index, restored := range o.exportNetwork().Ranges {
		require.Equal(t, source.Ranges[index].RecordCount, restored.RecordCount)
	}
	o.WriteAll()
}

func TestRestoreNeedsOnlySomeDirectoriesOfAGroup(t *testing.T) {
	slowtest.Skip(t)
	for name, originalCount := range map[string]int{"a minority": 0, "beside an original half": groupSize / 2} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t, groupSize, 0, shortenHeartbeat, shortenLease)
			copies := o.Peers[groupSize-max(3, originalCount):]
			cluster.CrashPeers(o.Peers[originalCount:])
			copyDisks(copies)
			source := o.exportDisks(copies)
			o.RestartPeers(copies)
			if originalCount == 0 {
				// The other 7 members could be serving behind a failed link, so empty peers must complete a majority.
				require.ErrorContains(t, o.runReset(buildRestore(source)), "reaches 3 sampled peers, expected 6")
				o.AddPeers(3)
			}
			require.NoError(t, o.runReset(buildRestore(source)))
			o.RequireAllSaved()
			o.WriteAll()
		})
	}
}

func TestCopyOfANewSupervisorDirectoryGetsItsRing(t *testing.T) {
	t.Parallel()
	o := newOperator(
		cluster.New(t, cluster.Options{PeerCount: groupSize, GroupSize: groupSize, Depth: 1, RootKey: cluster.RootKey.ID()}),
	)
	o.RunFor(time.Second)
	o.restoreSupervisorFromCopy()
	o.AddPeers(groupSize)
	o.RunFor(time.Minute)
	require.Empty(t, o.ListHealthyGroups())
	request := loader.Request{Prefixes: wholeRing, IsNewRing: true}
	o.requireReset(request, loader.OutcomeNew, loader.OutcomeNew)
	o.Client = o.StartNode(o.AddHost("client", o.MakeAddress(1)), node.Options{Key: identity.NewKey(identity.Seed{3})})
	absent := o.Get("absent")
	require.NoError(t, absent.Err)
	require.Nil(t, absent.Record)
	o.WriteAll()
	o.requireRefusal(request, "the network has a ring")
}

// The peer names a group that two merges have replaced, and no member of the merged group is left to prove that.
func TestRestoreEndsAlthoughAReturningPeerNamesAMuchNarrowerGroup(t *testing.T) {
	o := startOperator(t, 2*groupSize, 2, shortenHeartbeat)
	returning := o.listMembers(0)[:1]
	cluster.CrashPeers(returning)
	for _, groupCount := range []int{2, 1} {
		// The first list that the supervisor signs for a merged group would displace the forged one.
		o.RunFor(time.Minute)
		o.OrderMerges(o.WaitUntilHealthy(time.Minute))
		o.WaitUntilHealthy(5*time.Minute, cluster.HasGroupCount(groupCount))
	}
	o.RunFor(time.Minute)
	request := loader.Request{Prefixes: wholeRing, Archive: o.exportNetwork(), MembersGone: true, AcceptRollback: true}
	cluster.CrashPeers(o.Peers)
	o.AddPeers(groupSize)
	o.RunFor(2 * time.Minute)
	o.runAtStep(loader.StepSeal, func() { o.RestartPeers(returning) })
	o.requireReset(request, loader.OutcomeRollback)
	require.Equal(t, o.file.Resets.Resets[0], *o.file.Resets.FindLatest(wholeRing[0]), "a further reset was signed")
	o.RequireAllSaved()
}

// The supervisor has lost its store, so it learns of the groups only after the wait for missing members has ended.
func TestRestoreKeepsTheLaterWritesOfPeersThatStartLate(t *testing.T) {
	o := startOperator(t, 24, 1, shortenHeartbeat)
	request := loader.Request{Prefixes: wholeRing, Archive: o.exportNetwork(), MembersGone: true, AcceptRollback: true}
	o.WriteAll()
	cluster.CrashPeers(o.Peers)
	o.RestoreSupervisor(store.Snapshot{})
	o.runAtStep(loader.StepSample, func() { o.RestartPeers(o.Peers) })
	o.requireReset(request, loader.OutcomeComplete, loader.OutcomeComplete)
	o.RequireAllSaved()
}

func TestRollbackReadsErasedValuesAlthoughTheClockOfTheCommandIsBehind(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 3*groupSize, 0, shortenHeartbeat)
	request, members := buildRestore(o.exportNetwork()), o.listMembers(0)
	o.WriteAll()
	cluster.CrashPeers(members[1:])
	for index := range 200 {
		draft := record.Record{Name: fmt.Sprint("expired", index), Sequence: 1, ExpiresAt: uint64(o.WallTime().Unix()), Value: []byte("v")}
		expired, err := record.Sign(draft, o.Parameters.ID, cluster.OwnerKey)
		require.NoError(t, err)
		_, err = members[0].Groups.Store().Put(expired.Prune())
		require.NoError(t, err)
	}
	o.runAtStep(loader.StepSurvey, func() { o.host.SetClockOffset(-time.Hour) })
	o.requireReset(request, loader.OutcomeRollback)
	require.EqualValues(t, 1, o.results[0].MemberCount)
	o.RequireAllSaved()
}

// An earlier run with the same flags was killed just after it had opened its group.
func TestLeftoverStateReplacesNoLaterRestore(t *testing.T) {
	slowtest.Skip(t)
	for name, hasNewArchive := range map[string]bool{"same archive, lost group": false, "other archive": true} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t, 4*groupSize, 0, shortenHeartbeat)
			request := buildRestore(o.exportNetwork())
			later, expected := request, loader.OutcomeRollback
			if hasNewArchive {
				o.WriteAll()
				later.Archive, expected = o.exportNetwork(), loader.OutcomeComplete
				cluster.CrashPeers(o.listMembers(0))
			}
			o.killReset(request, string(loader.StepOpen), virtual.DefaultDelay/2)
			o.RunFor(time.Minute)
			if !hasNewArchive {
				cluster.CrashPeers(o.listMembers(0))
			}
			o.requireReset(later, expected)
			o.RequireAllSaved()
		})
	}
}
