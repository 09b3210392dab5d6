package loader_test

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// killEvents are the moments at which a lossless run can be killed.
var killEvents = []string{
	string(loader.StepSurvey), string(loader.StepSign), "write plan", "write file", string(loader.StepPublish),
	string(loader.StepSeal), string(loader.StepExport), string(loader.StepSample), "write draf", string(loader.StepStart),
	string(loader.StepLoad), string(loader.StepCommit), "write open", string(loader.StepOpen),
}

// killReset starts request, and kills it delay after event.
func (o *operator) killReset(request loader.Request, event string, delay time.Duration) {
	o.T.Helper()
	o.runAtStep(loader.Step(event), func() {
		if delay == 0 {
			o.host.Kill()
		} else {
			o.After(delay, o.host.Kill)
		}
	})
	o.startReset(request)
	o.waitForExit()
	require.Nil(o.T, o.onEvent, "the run has no event %q", event)
}

func TestResetOfAServingRingThatIsKilledAtEachStepLosesNothing(t *testing.T) {
	slowtest.Skip(t)
	for name, loseState := range map[string]func(*operator){
		"state kept":          func(*operator) {},
		"state lost":          func(o *operator) { clear(o.workspace) },
		"state and file lost": func(o *operator) { clear(o.workspace); o.file = *o.Parameters },
		"state and supervisor's store lost": func(o *operator) {
			clear(o.workspace)
			o.RestoreSupervisor(store.Snapshot{})
		},
	} {
		// The second delay lets the requests of a step arrive, and no reply.
		for _, delay := range []time.Duration{0, virtual.DefaultDelay * 3 / 2} {
			t.Run(fmt.Sprint(name, " after ", delay), func(t *testing.T) {
				o := startOperator(t, 24, 1, shortenLease)
				request := loader.Request{Prefixes: wholeRing}
				for _, event := range killEvents {
					t.Log(event)
					writes := o.startWorkload(400 * time.Millisecond)
					o.RunFor(time.Second)
					o.killReset(request, event, delay)
					loseState(o)
					o.RunFor(2 * time.Second)
					o.requireReset(request, loader.OutcomeComplete, loader.OutcomeComplete)
					savedCount := len(writes.savedNames)
					o.WaitUntil(time.Minute, func() bool { return len(writes.savedNames) > savedCount+2 })
					writes.requireNoLoss()
				}
			})
		}
	}
}

func shortenLease(timing *ring.Timing) { timing.Lease, timing.Probation = 20*time.Second, 0 }

func TestRerunWithItsStateSignsNoFurtherReset(t *testing.T) {
	o := startOperator(t, 24, 1)
	request := loader.Request{Prefixes: wholeRing}
	for _, event := range killEvents[2:] {
		if event != "write plan" && strings.HasPrefix(event, "write") {
			continue
		}
		o.killReset(request, event, 0)
	}
	o.requireReset(request, loader.OutcomeComplete, loader.OutcomeComplete)
	require.Len(t, o.file.Resets.Resets, 1)
	o.RequireAllSaved()
}

// The old members delete their records once the new group serves. The flags must not apply to that.
func TestLateRerunAfterTheOpeningDiscardsNothing(t *testing.T) {
	o := startOperator(t, 24, 0)
	request := loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}
	o.killReset(request, string(loader.StepLoad), 0)
	outdated := maps.Clone(o.workspace)
	o.killReset(request, string(loader.StepOpen), virtual.DefaultDelay/2)
	o.RunFor(20 * time.Minute)
	o.WriteAll()
	current := o.workspace
	o.workspace = outdated
	require.ErrorIs(t, o.runReset(request), loader.ErrInvalidState)
	o.RequireAllSaved()

	o.workspace = current
	o.requireReset(request, loader.OutcomeComplete)
	o.RequireAllSaved()
}

// The operator may need a new group, as after the theft of a key.
func TestStateOfAFinishedResetReplacesNoLaterOne(t *testing.T) {
	o := startOperator(t, 24, 0)
	request := loader.Request{Prefixes: wholeRing}
	o.killReset(request, string(loader.StepOpen), virtual.DefaultDelay/2)
	earlier := o.WaitUntilHealthy(time.Minute)[0]
	o.requireReset(request, loader.OutcomeComplete)
	require.Greater(t, o.WaitUntilHealthy(time.Minute)[0].ResetNumber(), earlier.ResetNumber())
	o.RequireAllSaved()
}

func TestRerunWithOtherRangesNeedsThoseOfTheUnfinishedReset(t *testing.T) {
	o := startOperator(t, 24, 1)
	o.killReset(loader.Request{Prefixes: lowerHalf}, string(loader.StepCommit), 0)
	require.ErrorIs(t, o.runReset(loader.Request{Prefixes: upperHalf}), loader.ErrOtherReset)
	o.requireReset(loader.Request{Prefixes: wholeRing}, loader.OutcomeComplete, loader.OutcomeComplete)
	o.RequireAllSaved()
}

func TestRerunWithoutItsStateFinishesARangeThatTheKilledRunHasAdded(t *testing.T) {
	slowtest.Skip(t)
	for _, step := range []loader.Step{loader.StepSeal, loader.StepCommit} {
		t.Run(string(step), func(t *testing.T) {
			o := startOperator(t, 120, 1, shortenHeartbeat)
			cluster.CrashPeers(o.listMembers(0)[minPromises:])
			request := loader.Request{Prefixes: upperHalf, MembersGone: true}
			o.killReset(request, string(step), 0)
			clear(o.workspace)
			o.requireReset(request, loader.OutcomeSurvivors, loader.OutcomeComplete)
			o.RequireAllSaved()
		})
	}
}

func TestRerunFindsSealedGroupsThatNeitherItNorTheSupervisorRemembers(t *testing.T) {
	o := startOperator(t, 24, 2)
	request := loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}
	o.killReset(request, string(loader.StepExport), 0)
	o.RunFor(10 * time.Second)
	clear(o.workspace)
	o.RestoreSupervisor(store.Snapshot{})
	o.requireReset(request, slices.Repeat([]loader.Outcome{loader.OutcomeComplete}, 4)...)
	o.RequireAllSaved()
}

func TestRunStopsOnceAnotherOperatorHasResetItsRange(t *testing.T) {
	first := startOperator(t, 24, 0)
	request := loader.Request{Prefixes: wholeRing}
	first.runAtStep(loader.StepCommit, func() { first.host.Pause() })
	first.startReset(request)
	first.waitForExit()
	second := newOperator(first.Cluster)
	second.hostIndex++
	second.requireReset(request, loader.OutcomeComplete)
	first.WriteAll()
	first.host.Resume()
	require.True(t, first.waitForExit())
	require.ErrorIs(t, first.err, ring.ErrReset)
	first.RequireAllSaved()
}

// The first reset reaches only the operator's file, and the second is signed from another copy of it.
func TestResetEndsAConflictOfTwoLists(t *testing.T) {
	first := startOperator(t, 24, 1)
	first.killReset(loader.Request{Prefixes: lowerHalf}, "write file", 0)
	first.RunFor(time.Second)
	newOperator(first.Cluster).requireReset(loader.Request{Prefixes: upperHalf}, loader.OutcomeComplete)
	first.WriteAll()
	first.requireReset(loader.Request{Prefixes: lowerHalf}, loader.OutcomeComplete, loader.OutcomeComplete)
	require.Len(t, first.file.Resets.Resets, 3)
	first.RequireAllSaved()
}

func TestNewGroupThatFailsIsReplacedByAFurtherReset(t *testing.T) {
	o := startOperator(t, 40, 0, shortenHeartbeat)
	old := o.listMembers(0)
	o.runAtStep(loader.StepLoad, func() {
		loading := o.ListMembers(o.Supervisor.Proofs()[0].Config())
		cluster.CrashPeers(slices.DeleteFunc(loading, func(peer *cluster.Peer) bool { return slices.Contains(old, peer) }))
	})
	o.requireReset(loader.Request{Prefixes: wholeRing}, loader.OutcomeComplete)
	require.Len(t, o.file.Resets.Resets, 2)
	o.RequireAllSaved()
}

// Lists end terms every 20 s, and the ring splits, so the resets meet handoffs at every stage.
func TestResetsBesideHandoffsAndSplitsLoseNothing(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, groupSize, 0, cluster.ShortenLists)
	o.AddPeers(40)
	writes := o.startWorkload(3 * time.Second)
	for range 8 {
		key := keyspace.Prefix{Bits: o.Random().Uint64(), Length: keyspace.MaxPrefixLength}.Truncate(ring.MaxDepth)
		isFrozen := func(status group.Status) bool { return status.State == "frozen" && status.Config.Prefix.Covers(key) }
		o.onEvent = func(event string) {
			if event == "write file" {
				o.host.Pause()
			}
		}
		o.startReset(loader.Request{Prefixes: []keyspace.Prefix{key}})
		o.waitForExit()
		o.onEvent = nil
		o.RunFor(time.Duration(o.Random().Int64N(int64(2 * time.Minute))))
		o.RunUntil(time.Minute, func() bool { return o.HasMembership(isFrozen) })
		o.host.Resume()
		require.True(t, o.waitForExit())
		require.NoError(t, o.err)
	}
	require.Greater(t, len(o.WaitUntilHealthy(time.Minute)), 1)
	writes.requireNoLoss()
}

// Two operators sign at the same time. One list reaches the peers first, and the other the supervisor.
func TestMembersWithAConflictingListDoNotCountAsGone(t *testing.T) {
	o := startOperator(t, 24, 1, shortenHeartbeat)
	request := loader.Request{Prefixes: lowerHalf, MembersGone: true, DiscardRecords: true}
	isPeer := cluster.CollectAddresses(o.Peers)
	o.runAtStep(loader.StepSign, func() {
		conflicting := o.SignReset(nil, upperHalf[0], 0)
		isPeer[conflicting.Host.Address()] = true
		o.DropPackets(func(from, to netip.AddrPort) bool { return isPeer[from] != isPeer[to] })
		o.SupervisorHost.After(time.Second, o.EndPartition)
		conflicting.Driver.Seal(conflicting.Prefix, conflicting.Starts, func(reset.Sources) {})
	})
	require.ErrorIs(t, o.runReset(request), ring.ErrResetConflict)
	o.requireReset(request, loader.OutcomeComplete, loader.OutcomeComplete)
	o.RequireAllSaved()
}
