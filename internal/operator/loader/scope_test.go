package loader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/export"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func buildDiscard(prefixes []keyspace.Prefix) loader.Request {
	return loader.Request{Prefixes: prefixes, MembersGone: true, DiscardRecords: true}
}

// separateHalves gives the two groups disjoint members, and returns those.
func (o *operator) separateHalves() (lower, upper []*cluster.Peer) {
	o.RunFor(time.Minute)
	running := slices.DeleteFunc(slices.Clone(o.Peers), func(peer *cluster.Peer) bool { return !peer.Host.IsRunning() })
	for index, config := range o.WaitUntilHealthy(time.Minute) {
		o.SendDecision(config, func(next *ring.Config) { next.Members = cluster.ToMembers(running[index*groupSize:][:groupSize]) })
	}
	o.RunFor(time.Minute)
	lower, upper = running[:groupSize], running[groupSize:2*groupSize]
	halves := o.WaitUntilHealthy(time.Minute)
	require.Equal(o.T, 2*groupSize, cluster.CountMembers(halves[0], lower)+cluster.CountMembers(halves[1], upper))
	return lower, upper
}

// requireSavedIn requires the saved value of each record of WriteAll in prefixes[0].
func (o *operator) requireSavedIn(prefixes []keyspace.Prefix) {
	o.T.Helper()
	names := listNames(prefixes[0])
	require.NotEmpty(o.T, names)
	for _, name := range names {
		o.requireValues([]string{name}, o.Saved[name])
	}
}

func listNames(prefix keyspace.Prefix) (names []string) {
	for index := range cluster.RecordCount {
		if name := cluster.BuildName(index); prefix.Contains(cluster.DeriveKey(name)) {
			names = append(names, name)
		}
	}
	return names
}

// splitWithoutOneMember returns a member of the only group, which has stopped before that group's split.
func (o *operator) splitWithoutOneMember() (stopped []*cluster.Peer) {
	o.RunFor(time.Minute)
	whole := o.WaitUntilHealthy(time.Minute)[0]
	stopped = o.ListMembers(whole)[:1]
	cluster.CrashPeers(stopped)
	o.RunFor(time.Minute)
	whole = o.WaitUntilHealthy(time.Minute)[0]
	o.SendList(whole, ring.ResizeSplit, o.ListMembers(whole))
	o.WaitUntilHealthy(time.Minute, cluster.HasGroupCount(2))
	return stopped
}

func TestPeerFromBeforeASplitWidensNoLoss(t *testing.T) {
	slowtest.Skip(t)
	for _, outcome := range []loader.Outcome{loader.OutcomeDiscarded, loader.OutcomeRollback} {
		t.Run(string(outcome), func(t *testing.T) {
			o := startOperator(t, 50, 0, shortenHeartbeat)
			returning := o.splitWithoutOneMember()
			_, upper := o.separateHalves()
			cluster.CrashPeers(upper)
			request := buildDiscard(upperHalf)
			if outcome == loader.OutcomeRollback {
				o.requireReset(request, loader.OutcomeDiscarded)
				o.WriteAll()
				request = buildRestore(o.exportNetwork())
				request.Prefixes = upperHalf
				_, upper = o.separateHalves()
				cluster.CrashPeers(upper)
			}
			o.runAtStep(loader.StepWait, func() { o.RestartPeers(returning) })
			o.requireReset(request, outcome)
			require.Nil(t, o.file.Resets.FindLatest(lowerHalf[0]), "the lower half was interrupted")
			o.requireSavedIn(lowerHalf)
		})
	}
}

// prepareMerge returns as soon as the supervisor knows that the lower half has committed to a merge.
func (o *operator) prepareMerge() {
	o.SendDecision(o.FindHealthyGroup(lowerHalf[0]), func(next *ring.Config) { next.MergePrepared = true })
	o.WaitUntil(time.Minute, func() bool { return o.Supervisor.Proofs()[0].Config().MergePrepared })
}

func TestDiscardOfAHalfKeepsTheSiblingWithWhichItWasToMerge(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 50, 1, shortenHeartbeat)
	lower, _ := o.separateHalves()
	o.prepareMerge()
	cluster.CrashPeers(lower)
	o.requireReset(buildDiscard(lowerHalf), loader.OutcomeDiscarded, loader.OutcomeComplete)
	require.Zero(t, o.file.Resets.GetEra(upperHalf[0]))
	o.requireSavedIn(upperHalf)
	o.WriteAll()
}

func TestResetOfAHalfEndsAfterADiscardHasEndedItsMerge(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 50, 1, shortenHeartbeat)
	_, upper := o.separateHalves()
	cluster.CrashPeers(upper)
	o.prepareMerge()
	o.requireReset(buildDiscard(upperHalf), loader.OutcomeDiscarded)
	o.requireReset(loader.Request{Prefixes: lowerHalf}, loader.OutcomeComplete)
	o.requireSavedIn(lowerHalf)
}

// An export from directories without a membership has one range, in the highest era of its records.
func TestEraOfAnArchiveDiscardsNoRange(t *testing.T) {
	slowtest.Skip(t)
	for name, expected := range map[string]loader.Outcome{"running": loader.OutcomeComplete, "lost": loader.OutcomeRollback} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t, 60, 1, shortenHeartbeat)
			lower, _ := o.separateHalves()
			cluster.CrashPeers(lower)
			o.requireReset(buildDiscard(lowerHalf), loader.OutcomeDiscarded)
			o.WriteAll()
			var records []*record.Record
			for cursor := o.exportNetwork().NewCursor(wholeRing[0]); ; {
				block, err := cursor.ReadBlock()
				if err != nil {
					break
				}
				records = append(records, block...)
			}
			salvaged := o.buildArchive(func(output export.Output) { require.NoError(t, output(archive.Range{Era: 1}, records)) })
			lower, upper := o.separateHalves()
			cluster.CrashPeers(lower)
			if expected == loader.OutcomeRollback {
				cluster.CrashPeers(upper)
			}
			o.requireReset(buildRestore(salvaged), loader.OutcomeRollback, expected)
			o.RequireAllSaved()
		})
	}
}

func TestGroupThatReturnsToARestoredSupervisorIsNotDiscardedWithItsSibling(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 24, 1, shortenHeartbeat)
	_, upper := o.separateHalves()
	cluster.CrashPeers(o.Peers)
	o.RestoreSupervisor(store.Snapshot{})
	o.AddPeers(2 * groupSize)
	o.runAtStep(loader.StepWait, func() { o.RestartPeers(upper) })
	o.requireReset(discardRequest, loader.OutcomeDiscarded, loader.OutcomeComplete)
	o.requireSavedIn(upperHalf)
}

// The upper half has a few survivors, whose records take longer to load than the silence of the lower half to confirm.
func TestGroupThatReturnsWhileAnotherRangeLoadsIsNotDiscarded(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 50, 1, shortenHeartbeat)
	lower, upper := o.separateHalves()
	cluster.CrashPeers(slices.Concat(lower, upper[1:]))
	request := discardRequest
	request.AcceptRollback = true
	o.runAtStep(loader.StepOpen, func() { o.RestartPeers(lower) })
	o.requireReset(request, loader.OutcomeComplete, loader.OutcomeRollback)
	o.RequireAllSaved()
}

func TestSurvivorThatReturnsDuringTheLoadOfARollbackIsRead(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members[:1])
	o.WriteAll()
	cluster.CrashPeers(members[1:])
	o.RestartPeers(members[:1])
	o.runAtStep(loader.StepLoad, func() { o.RestartPeers(members[1:3]) })
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true}, loader.OutcomeRollback)
	require.EqualValues(t, 3, o.results[0].MemberCount)
	o.RequireAllSaved()
}

// The survivors deleted their records once they had stored the commit and the new group served.
func TestSurvivorThatReturnsJustBeforeTheCommitOfARollbackIsRead(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members[:1])
	o.WriteAll()
	cluster.CrashPeers(members[1:])
	o.RestartPeers(members[:1])
	o.runAtStep(loader.StepCommit, func() { o.RestartPeers(members[1:3]) })
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true}, loader.OutcomeRollback)
	require.EqualValues(t, 3, o.results[0].MemberCount)
	o.RequireAllSaved()
}

func TestDiscardSparesAnIntactGroupWhoseCommittedSuccessorIsLost(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	old, l := o.WaitUntilHealthy(time.Second)[0], o.SignReset(nil, wholeRing[0], 0)
	l.Publish()
	l.Seal()
	draft, err := l.TrySample()
	require.NoError(t, err)
	draft.Members = cluster.ToMembers(o.ListSparePeers(old)[:groupSize])
	require.NoError(t, l.TryStart(draft))
	l.Load()
	l.Commit()
	cluster.CrashPeers(o.ListMembers(draft))

	request := discardRequest
	require.ErrorContains(t, o.runReset(request), "--accept-rollback")
	request.AcceptRollback = true
	o.requireReset(request, loader.OutcomeRollback)
	o.RequireAllSaved()
}

// replaceSite restores the network on new peers, which save later writes. They then stop, the supervisor loses its store,
// and the first peers return.
func (o *operator) replaceSite() (second []*cluster.Peer) {
	first, source := slices.Clone(o.Peers), o.exportNetwork()
	cluster.CrashPeers(first)
	o.AddPeers(groupSize)
	second = o.Peers[len(first):]
	o.requireReset(buildRestore(source), loader.OutcomeRollback)
	o.WriteAll()
	cluster.CrashPeers(second)
	o.Parameters.Resets = o.file.Resets
	o.RestoreSupervisor(store.Snapshot{})
	o.RestartPeers(first)
	o.RunFor(6 * time.Minute)
	return second
}

func TestGroupThatARestoreHasReplacedIsNoCompleteSource(t *testing.T) {
	slowtest.Skip(t)
	for _, request := range []loader.Request{{Prefixes: wholeRing}, {Prefixes: wholeRing, MembersGone: true}} {
		t.Run(fmt.Sprint("members gone: ", request.MembersGone), func(t *testing.T) {
			o := startOperator(t, groupSize, 0, shortenHeartbeat)
			second := o.replaceSite()
			o.requireRefusal(request, "may have opened was not found")
			o.RestartPeers(second)
			o.RunFor(6 * time.Minute)
			o.RequireAllSaved()
		})
	}
}

func TestResetFromAGroupThatARestoreHasReplacedIsARollback(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, groupSize, 0, shortenHeartbeat)
	o.replaceSite()
	request := discardRequest
	require.ErrorContains(t, o.runReset(request), "--accept-rollback")
	request.AcceptRollback = true
	o.requireReset(request, loader.OutcomeRollback)
	require.NotErrorIs(t, o.Get(cluster.BuildName(0)).Err, lookup.ErrReopened)
}

func TestArchiveOfAGroupRestoresAnEraThatTheListLacks(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 3*groupSize, 0, shortenHeartbeat)
	cluster.CrashPeers(o.listMembers(0))
	o.requireReset(discardRequest, loader.OutcomeDiscarded)
	o.WriteAll()
	source := o.exportNetwork()
	cluster.CrashPeers(o.Peers)
	o.file.Resets, o.Peers = nil, nil
	o.RestoreSupervisor(store.Snapshot{})
	o.AddPeers(groupSize)
	o.requireReset(buildRestore(source), loader.OutcomeRollback)
	require.Equal(t, source.Ranges[0].RecordCount, o.results[0].RecordCount)
	require.EqualValues(t, 1, o.file.Resets.GetMinEra(wholeRing[0]))
}

func TestHalfSplitsAfterADiscardHasEndedItsMerge(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 50, 1, shortenHeartbeat)
	_, upper := o.separateHalves()
	cluster.CrashPeers(upper)
	o.prepareMerge()
	o.requireReset(buildDiscard(upperHalf), loader.OutcomeDiscarded)
	o.RunFor(time.Minute)
	lower := o.FindHealthyGroup(lowerHalf[0])
	require.True(t, lower.MergePrepared)
	o.SendList(lower, ring.ResizeSplit, o.ListMembers(lower))
	require.False(t, o.WaitUntilHealthy(time.Minute, cluster.HasGroupCount(3))[0].MergePrepared)
	o.requireSavedIn(lowerHalf)
}
