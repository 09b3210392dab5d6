package loader_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestServingRangeLosesNothingWhateverTheFlagsPermit(t *testing.T) {
	o := startOperator(t, 24, 1)
	outdated := o.exportNetwork()
	o.WriteAll()
	fenced, err := record.Sign(record.Record{Name: "prepared", Sequence: 9}, o.Parameters.ID, cluster.OwnerKey)
	require.NoError(t, err)
	fence, err := fenced.BuildPromise(o.Parameters.ID, record.RoleFence, 1)
	require.NoError(t, err)
	prefix := fence.Key().Prefix(1)
	for _, member := range o.ListMembers(o.FindHealthyGroup(prefix)) {
		_, err := member.Groups.Store().Put(fence)
		require.NoError(t, err)
	}
	other, startedAt := o.FindHealthyGroup(prefix.Sibling()), o.Now()
	o.requireReset(loader.Request{
		Prefixes: []keyspace.Prefix{prefix}, Archive: outdated, MembersGone: true, AcceptRollback: true, DiscardRecords: true,
	}, loader.OutcomeComplete)
	require.Less(t, o.Now()-startedAt, o.Parameters.Timing.GetFenceWait(), "a quorum needs no fence")
	o.RequireAllSaved()
	o.WaitUntilHealthy(time.Minute)
	require.Equal(t, other.Generation, o.FindHealthyGroup(prefix.Sibling()).Generation)
	for _, member := range o.ListMembers(o.FindHealthyGroup(prefix)) {
		_, hasFence := member.Groups.Store().Lookup(fence.Key())
		require.True(t, hasFence)
	}
}

// A put with a fast clock has prepared, and has failed. Its record arrives after the reset and after a later put.
func TestFailedWriteFromBeforeAResetReplacesNoLaterWrite(t *testing.T) {
	for name, fromArchive := range map[string]bool{"sealed members": false, "archive": true} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t, 40, 0, shortenHeartbeat)
			failed, err := record.Sign(record.Record{Name: "contested", Sequence: 1 << 51}, o.Parameters.ID, cluster.OwnerKey)
			require.NoError(t, err)
			promise, err := failed.BuildPromise(o.Parameters.ID, record.RolePromise, 0)
			require.NoError(t, err)
			putAtMembers := func(r *record.Record) {
				for _, member := range o.listMembers(0) {
					_, err := member.Groups.Store().Put(r)
					require.NoError(t, err)
				}
			}
			putAtMembers(promise)
			request := loader.Request{Prefixes: wholeRing}
			if fromArchive {
				request = buildRestore(o.exportNetwork())
				cluster.CrashPeers(o.listMembers(0))
			}
			require.NoError(t, o.runReset(request))
			require.NoError(t, o.Put(failed.Name))
			putAtMembers(failed)
			o.requireValues([]string{failed.Name}, o.Saved[failed.Name])
		})
	}
}

func TestSurvivorsNeedTheAssertionAndTheFence(t *testing.T) {
	o := startOperator(t, 24, 0, shortenHeartbeat)
	cluster.CrashPeers(o.listMembers(0)[minPromises:])
	o.requireRefusal(
		loader.Request{Prefixes: wholeRing},
		"4 of 10 members answer: restart the other members, or pass --members-gone",
	)
	var publishedAt time.Duration
	o.runAtStep(loader.StepSeal, func() {
		publishedAt = o.Now()
		o.runAtStep(
			loader.StepOpen,
			func() { require.GreaterOrEqual(t, o.Now()-publishedAt, o.Parameters.Timing.GetFenceWait()) },
		)
	})
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}, loader.OutcomeSurvivors)
	require.Nil(t, o.onEvent)
	o.RequireAllSaved()
	o.WriteAll()
}

func TestFewMembersNeedARollbackOrADiscard(t *testing.T) {
	slowtest.Skip(t)
	for _, survivorCount := range []int{1, minPromises - 1} {
		t.Run(fmt.Sprint(survivorCount), func(t *testing.T) {
			o := startOperator(t, 24, 0, shortenHeartbeat)
			cluster.CrashPeers(o.listMembers(0)[survivorCount:])
			o.requireRefusal(loader.Request{Prefixes: wholeRing, MembersGone: true}, "--accept-rollback")
			request := loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true, DiscardRecords: true}
			o.requireReset(request, loader.OutcomeRollback)
			o.RequireAllSaved()
			o.WriteAll()
		})
	}
}

func TestDiscardBeginsAnEraInWhichEarlierArchivesAreNoSource(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	earlier := o.exportNetwork()
	cluster.CrashPeers(o.listMembers(0)[1:])
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}, loader.OutcomeDiscarded)
	require.EqualValues(t, 1, o.results[0].Era)
	require.ErrorIs(t, o.Get(cluster.BuildName(0)).Err, lookup.ErrReopened)
	o.WriteAll()
	later := o.exportNetwork()

	cluster.CrashPeers(o.listMembers(0))
	request := loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true}
	o.requireRefusal(request, "an --archive that has the whole range in era 1")
	request.Archive = earlier
	o.requireRefusal(request, "an --archive that has the whole range in era 1")
	request.Archive = later
	o.requireReset(request, loader.OutcomeRollback)
	o.RequireAllSaved()
}

func TestFlagsAreCheckedAgainAfterTheSeal(t *testing.T) {
	slowtest.Skip(t)
	for _, step := range []loader.Step{loader.StepPublish, loader.StepExport, loader.StepCommit} {
		t.Run(string(step), func(t *testing.T) {
			o := startOperator(t, 60, 0, shortenHeartbeat)
			missing := o.listMembers(0)[groupSize-4:]
			o.runAtStep(step, func() { cluster.CrashPeers(missing) })
			err := o.runReset(loader.Request{Prefixes: wholeRing})
			require.ErrorIs(t, err, loader.ErrNotPermitted)
			require.ErrorContains(t, err, "6 of 10 members answer")
			require.Error(t, o.Get(cluster.BuildName(0)).Err)
			o.RestartPeers(missing)
			o.requireReset(loader.Request{Prefixes: wholeRing}, loader.OutcomeComplete)
			o.RequireAllSaved()
		})
	}
}

func TestMembersThatReturnBeforeTheOpeningPreventALoss(t *testing.T) {
	slowtest.Skip(t)
	for step, request := range map[loader.Step]loader.Request{
		loader.StepWait: {Prefixes: wholeRing, MembersGone: true, DiscardRecords: true},
		loader.StepLoad: {Prefixes: wholeRing, MembersGone: true, AcceptRollback: true},
	} {
		t.Run(string(step), func(t *testing.T) {
			o := startOperator(t, 24, 0, shortenHeartbeat)
			request.Archive = o.exportNetwork()
			o.WriteAll()
			members := o.listMembers(0)
			cluster.CrashPeers(members)
			o.runAtStep(step, func() { o.RestartPeers(members) })
			o.requireReset(request, loader.OutcomeComplete)
			o.RequireAllSaved()
		})
	}
}

func TestRangeThatIsNotNamedLosesNothing(t *testing.T) {
	o := startOperator(t, 24, 0, shortenHeartbeat)
	cluster.CrashPeers(o.listMembers(0)[1:])
	o.requireRefusal(
		loader.Request{Prefixes: lowerHalf, MembersGone: true, DiscardRecords: true},
		"add '*' to the named ranges [0*]",
	)
}

func TestStalledRangeBeforeAResetIsAddedUnlessItWouldLoseWrites(t *testing.T) {
	slowtest.Skip(t)
	outcomes := map[int]loader.Outcome{minPromises: loader.OutcomeSurvivors, 1: loader.OutcomeStalled}
	for survivorCount, expected := range outcomes {
		for _, step := range []loader.Step{loader.StepSurvey, loader.StepCommit} {
			t.Run(fmt.Sprint(survivorCount, " while ", step), func(t *testing.T) {
				o := startOperator(t, 120, 1, shortenHeartbeat)
				missing := o.listMembers(0)[survivorCount:]
				o.runAtStep(step, func() { cluster.CrashPeers(missing) })
				request := loader.Request{Prefixes: upperHalf, MembersGone: true, AcceptRollback: true}
				o.requireReset(request, expected, loader.OutcomeComplete)
			})
		}
	}
}

func TestRangeServesWhileARestoredSupervisorCannotSample(t *testing.T) {
	for name, prefixes := range map[string][]keyspace.Prefix{"half": lowerHalf, "whole ring": wholeRing} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t, 24, 1)
			o.file.Bootstrap = []ring.Contact{
				{Address: o.listMembers(0)[0].Host.Address()},
				{Address: o.listMembers(1)[0].Host.Address()},
			}
			o.RestoreSupervisor(store.Snapshot{})
			var signedAt time.Duration
			o.runAtStep(loader.StepSign, func() { signedAt = o.Now() })
			require.NoError(t, o.runReset(loader.Request{Prefixes: prefixes}))
			require.Less(t, o.Now()-signedAt, 30*time.Second)
			o.RequireAllSaved()
			o.WriteAll()
		})
	}
}

func TestNothingIsSignedWithoutTheSupervisor(t *testing.T) {
	o := startOperator(t, groupSize, 0)
	o.Parameters.Bootstrap = []ring.Contact{{Address: o.Peers[0].Host.Address()}}
	o.file = *o.Parameters
	o.SupervisorHost.Kill()
	require.ErrorIs(t, o.runReset(loader.Request{Prefixes: wholeRing}), loader.ErrUnavailable)
	require.Nil(t, o.file.Resets)
	o.RequireAllSaved()
}

func TestGroupThatRunsBrieflyDuringADiscardSavesNoLostWrite(t *testing.T) {
	slowtest.Skip(t)
	for _, returnOffset := range []time.Duration{47 * time.Second, 50 * time.Second, 53 * time.Second, 345 * time.Second} {
		// The shorter times let the members learn of the reset, but not supply their records.
		for _, runTime := range []time.Duration{time.Millisecond, 250 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(runTime, " at ", returnOffset), func(t *testing.T) { runBriefReturn(t, returnOffset, runTime) })
		}
	}
}

// runBriefReturn pauses the members, lets them run while the command waits, and then cuts them off until it has ended.
func runBriefReturn(t *testing.T, returnOffset, runTime time.Duration) {
	o := startOperator(t, 2*groupSize+2, 0)
	members, savedNames := o.listMembers(0), []string(nil)
	putValue := func(name string) {
		if o.Put(name) == nil {
			savedNames = append(savedNames, name)
		}
	}
	for _, member := range members {
		member.Host.Pause()
	}
	o.startReset(loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true})
	o.RunFor(returnOffset)
	for _, member := range members {
		member.Host.Resume()
	}
	isIsolated := cluster.CollectAddresses(members)
	o.After(runTime, func() {
		o.DropPackets(func(from, to netip.AddrPort) bool { return isIsolated[from] || isIsolated[to] })
	})
	putValue("during")
	o.RunFor(runTime)
	require.True(t, o.waitForExit())
	require.NoError(t, o.err)
	o.EndPartition()
	for index := range 5 {
		putValue(fmt.Sprint("after", index))
	}
	o.RunFor(20 * time.Second)
	require.NoError(t, o.Put("fresh"))
	require.NotEmpty(t, savedNames)
	for _, name := range savedNames {
		o.requireValues([]string{name}, o.Saved[name])
	}
	t.Log(o.results[0].Outcome, savedNames)
	if o.results[0].Outcome != loader.OutcomeDiscarded {
		o.RequireAllSaved()
	}
}

// The command runs on the supervisor's machine, whose uplink fails for longer than the wait for missing members.
func TestOutageOfTheOperatorsLinkDiscardsNoRecord(t *testing.T) {
	o := startOperator(t, 24, 1, shortenHeartbeat)
	peerAddresses := cluster.CollectAddresses(o.Peers)
	o.runAtStep(loader.StepSeal, func() {
		o.DropPackets(func(from, to netip.AddrPort) bool { return peerAddresses[from] != peerAddresses[to] })
		o.SupervisorHost.After(2*o.Parameters.Timing.GetFenceWait(), o.EndPartition)
	})
	request := loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}
	o.requireReset(request, loader.OutcomeComplete, loader.OutcomeComplete)
	o.RequireAllSaved()
}

func TestResetOfTheOnlyGroupKeepsMinGroupSize(t *testing.T) {
	o := startFullGroup(t)
	isolated := cluster.CollectAddresses(o.Peers[1:])
	o.runAtStep(loader.StepSample, func() {
		o.DropPackets(func(from, to netip.AddrPort) bool { return isolated[from] != isolated[to] })
		o.SupervisorHost.After(10*time.Second, o.EndPartition)
	})
	o.requireReset(loader.Request{Prefixes: wholeRing}, loader.OutcomeComplete)
	require.Equal(t, groupSize, o.Supervisor.Proofs()[0].Config().Size())
}

// The rerun cannot tell whether the group has opened and saved writes.
func TestCommittedGroupThatIsLostNeedsARollbackWhichLosesNothing(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 30, 0, shortenHeartbeat)
	old := o.WaitUntilHealthy(time.Second)[0]
	l := o.SignReset(nil, wholeRing[0], 0)
	l.Publish()
	l.Seal()
	l.StartGroup()
	l.Load()
	l.Commit()
	members := o.ListMembers(l.First.Config())
	slices.SortStableFunc(members, func(a, b *cluster.Peer) int { return old.FindSlot(a.Key.ID()) - old.FindSlot(b.Key.ID()) })
	cluster.CrashPeers(members[:groupSize-minPromises+1])

	require.ErrorContains(t, o.runReset(loader.Request{Prefixes: wholeRing, MembersGone: true}), "--accept-rollback")
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true}, loader.OutcomeRollback)
	o.RequireAllSaved()
}
