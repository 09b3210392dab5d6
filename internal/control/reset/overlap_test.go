package reset_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestResetThatIsAbandonedAtAnyStepIsReplacedWithoutALoss(t *testing.T) {
	slowtest.Skip(t)
	steps := []func(*cluster.Loader){
		(*cluster.Loader).Publish, func(l *cluster.Loader) { l.Seal() }, (*cluster.Loader).StartGroup,
		func(l *cluster.Loader) { l.WaitUntil(time.Minute, func() bool { return l.TryLoad(l.Records[:5]) }) },
		(*cluster.Loader).Load, func(l *cluster.Loader) { l.Commit() },
		func(l *cluster.Loader) { l.Driver.Open(l.FindRoute()) },
	}
	for stepCount := range len(steps) + 1 {
		t.Run(fmt.Sprint(stepCount, " steps"), func(t *testing.T) {
			c := startRing(t, 30, 0, cluster.ShortenLists, cluster.DisableResizes)
			abandoned := c.SignReset(nil, wholeRing, 0)
			for _, step := range steps[:stepCount] {
				step(abandoned)
			}
			c.RunFor(time.Millisecond)
			abandoned.Host.Kill()
			// The supervisor forgets everything, and the loading group goes through several epochs.
			c.RestoreSupervisor(store.Snapshot{})
			c.RunFor(5 * time.Minute)

			l := c.SignReset(abandoned.Resets, wholeRing, 0)
			l.Publish()
			require.GreaterOrEqual(t, l.Seal(), quorum)
			l.Finish()
			c.RequireAllSaved()
		})
	}
}

func TestLoadingGroupThatIsLostBeforeItsCommitDoesNotCount(t *testing.T) {
	c := startRing(t, 100, 0)
	abandoned := loadWithoutCommit(c)
	for _, peer := range c.ListMembers(abandoned.First.Config()) {
		if abandoned.Sources.Groups[0].Config.FindSlot(peer.Key.ID()) < 0 {
			cluster.CrashPeers([]*cluster.Peer{peer})
		}
	}
	l := c.SignReset(abandoned.Resets, wholeRing, 0)
	l.Publish()
	require.Equal(t, groupSize, l.Seal())
	l.Finish()
	c.RequireAllSaved()
}

func TestCommittedGroupCountsAfterAllItsFirstMembersHaveLeft(t *testing.T) {
	c := startRing(t, 60, 0)
	abandoned := loadWithoutCommit(c)
	abandoned.Commit()
	first, old := abandoned.First.Config(), abandoned.Sources.Groups[0].Config
	c.SendDecision(
		first,
		func(next *ring.Config) { next.Members = cluster.ToMembers(c.ListSparePeers(first, old)[:groupSize]) },
	)
	c.WaitUntil(time.Minute, func() bool { return c.Supervisor.Proofs()[0].Config().Epoch > first.Epoch })
	c.SendDecision(c.WaitUntilHealthy(time.Minute)[0])
	c.RunFor(10 * time.Minute)

	l := c.SignReset(abandoned.Resets, wholeRing, 0)
	l.Publish()
	require.Equal(t, groupSize, l.Seal())
	require.Len(t, l.Sources.Groups, 2)
}

// loadWithoutCommit returns a loader that has only the commit and the opening left.
func loadWithoutCommit(c *cluster.Cluster) *cluster.Loader {
	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	l.Seal()
	l.StartGroup()
	l.Load()
	return l
}

func TestResetCannotCommitAfterALaterOneHasSealedItsSources(t *testing.T) {
	c := startRing(t, 30, 0)
	first := loadWithoutCommit(c)
	second := c.SignReset(first.Resets, wholeRing, 0)
	second.Starts = first.Starts
	require.Equal(t, groupSize, second.Seal())
	require.Zero(t, first.Commit())
	require.ErrorIs(t, first.Driver.CheckCurrent(wholeRing), ring.ErrReset)
	second.Publish()
	second.Finish()
	c.RequireAllSaved()
}

// The second loader has only the route from before the first reset, and no supervisor to ask.
func TestLaterResetFindsTheWritesOfAGroupThatOpenedUnknownToIt(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 30, 0)
	first, old := c.SignReset(nil, wholeRing, 0), c.FindHealthyGroup(wholeRing)
	first.Publish()
	first.Seal()
	// No old member is in the new group, so only the commit links the two.
	draft, err := first.TrySample()
	require.NoError(t, err)
	draft.Members = cluster.ToMembers(c.ListSparePeers(old)[:groupSize])
	require.NoError(t, first.TryStart(draft))
	first.Load()
	second := c.SignReset(first.Resets, wholeRing, 0)
	second.Host.Pause()
	require.Equal(t, groupSize, first.Commit())
	// The commit is durable.
	restartWithFirstFile(c, c.ListMembers(old))
	first.Open()
	c.WriteAll()

	c.SupervisorHost.Kill()
	second.Host.Resume()
	second.Starts = first.Starts
	require.GreaterOrEqual(t, second.Seal(), quorum)
	require.Equal(t, first.Resets.GetLastNumber(), second.Sources.Groups[0].Config.ResetNumber())
	c.RestartSupervisor()
	second.Publish()
	second.Finish()
	c.RequireAllSaved()
}

func TestMembersThatHaveReleasedTheirRecordsDoNotCount(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 100, 0)
	first := c.Reset(nil, wholeRing, 0)
	c.WriteAll()
	c.RunFor(30 * time.Minute)
	cluster.CrashPeers(c.ListMembers(c.FindHealthyGroup(wholeRing)))
	second := c.SignReset(first.Resets, wholeRing, 0)
	second.Starts = first.Starts
	require.Zero(t, second.Seal())
}

func TestResetFromAnOutdatedFileDisplacesNothingWhateverItsClock(t *testing.T) {
	slowtest.Skip(t)
	for _, offset := range []time.Duration{-1000 * time.Hour, 1000 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			c := startRing(t, 30, 0)
			first := c.Reset(nil, wholeRing, 0)
			c.WriteAll()

			otherReset := c.SignResetAt(c.WallTime().Add(offset), nil, wholeRing, 0)
			require.ErrorIs(t, otherReset.TryPublish(), ring.ErrResetConflict)
			require.Zero(t, otherReset.Seal())
			c.ServeFor(time.Second)

			union, conflicting := first.Resets.Merge(otherReset.Resets)
			require.Len(t, conflicting, 2)
			c.Reset(union, wholeRing, 0)
			c.RequireAllSaved()
		})
	}
}
