package reset_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	groupSize = 10
	quorum    = 7
)

var (
	wholeRing = keyspace.Prefix{}
	lowerHalf = wholeRing.Extend(0, 1)
	upperHalf = wholeRing.Extend(1, 1)
)

func startRing(t *testing.T, peerCount int, depth uint8, adjustTiming ...func(*ring.Timing)) *cluster.Cluster {
	if len(adjustTiming) == 0 {
		adjustTiming = append(adjustTiming, cluster.DisableResizes, cluster.DisableRotation)
	}
	return cluster.Start(t, cluster.Options{
		PeerCount:    peerCount,
		GroupSize:    groupSize,
		Depth:        depth,
		RootKey:      cluster.RootKey.ID(),
		AdjustTiming: adjustTiming,
	})
}

// findName returns the name of a saved record in prefix.
func findName(prefix keyspace.Prefix) string {
	for index := 0; ; index++ {
		if name := cluster.BuildName(index); prefix.Contains(cluster.DeriveKey(name)) {
			return name
		}
	}
}

func TestResetOfAServingRangeKeepsEveryWrite(t *testing.T) {
	c := startRing(t, 30, 1)
	l := c.SignReset(nil, lowerHalf, 0)
	l.Publish()
	require.Equal(t, groupSize, l.Seal())
	l.StartGroup()
	l.Load()

	c.RunFor(time.Minute)
	require.Error(t, c.Get(findName(lowerHalf)).Err, "a loading group answers no read")
	require.Error(t, c.Put(findName(lowerHalf)), "a loading group saves no write of a client")
	require.NoError(t, c.Put(findName(upperHalf)))
	status := c.Supervisor.Status().Groups[0]
	require.Equal(t, coordinator.HealthUnavailable, status.Health)
	require.Contains(t, status.Cause, "is loading the range, and 10 of 10 members answer")

	require.Equal(t, groupSize, l.Commit())
	l.Open()
	c.RequireAllSaved()
	c.WriteAll()
	c.WaitUntil(time.Minute, func() bool { return c.Supervisor.Status().Groups[0].Health == coordinator.HealthOK })
}

func TestResetOfTheWholeRingKeepsEveryWrite(t *testing.T) {
	c := startRing(t, 30, 2)
	l := c.Reset(nil, wholeRing, 0)
	require.Len(t, l.Sources.Groups, 4)
	c.RequireAllSaved()
	c.WriteAll()
}

func TestSealedMembersReleaseTheirRecordsOnlyOnceTheRangeServes(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 40, 0)
	old := c.ListMembers(c.FindHealthyGroup(wholeRing))
	l := loadWithoutCommit(c)
	old = slices.DeleteFunc(old, func(peer *cluster.Peer) bool { return l.First.Config().FindSlot(peer.Key.ID()) >= 0 })
	require.NotEmpty(t, old)
	c.RunFor(time.Hour)
	for _, peer := range old {
		require.Len(t, peer.Groups.ListSealedProofs(), 1)
		require.NotZero(t, peer.Status().RecordCount)
	}

	l.Commit()
	l.Open()
	c.RunFor(30 * time.Minute)
	for _, peer := range old {
		require.Empty(t, peer.Groups.ListSealedProofs())
		require.Empty(t, peer.Groups.Store().StateNames("group/commit/"))
		require.Zero(t, peer.Status().RecordCount)
	}
	c.RequireAllSaved()
}

// restartWithFirstFile restarts peers with the network file from before any reset.
func restartWithFirstFile(c *cluster.Cluster, peers []*cluster.Peer) {
	cluster.CrashPeers(peers)
	for _, peer := range peers {
		peer.Parameters = nil
	}
	c.RestartPeers(peers)
}

func TestSealSurvivesAPowerCut(t *testing.T) {
	c := startRing(t, groupSize, 0)
	c.SupervisorHost.Kill()
	l := c.SignReset(nil, wholeRing, 0)
	require.Equal(t, groupSize, l.Seal())
	l.Host.Kill()
	restartWithFirstFile(c, c.Peers)
	c.RunFor(time.Minute)
	require.Error(t, c.Get(cluster.BuildName(0)).Err)

	c.RestartSupervisor()
	next := c.SignReset(l.Resets, wholeRing, 0)
	next.Publish()
	require.Equal(t, groupSize, next.Seal())
	next.Finish()
	c.RequireAllSaved()
}

func TestNewEraHidesTheOldRecordsFromARunningClient(t *testing.T) {
	c := startRing(t, 20, 0)
	name := cluster.BuildName(0)
	first := c.Reset(nil, wholeRing, 1)
	require.ErrorIs(t, c.Get(name).Err, lookup.ErrUnavailable)
	c.WriteAll()
	c.RequireAllSaved()

	c.Reset(first.Resets, wholeRing, 1)
	c.RequireAllSaved()
	c.WriteAll()
}

func TestSupervisorRefusesAnEraBelowOneInTheRing(t *testing.T) {
	c := startRing(t, 20, 0)
	c.SendDecision(c.FindHealthyGroup(wholeRing), func(next *ring.Config) { next.Era = 7 })
	c.WaitUntil(time.Minute, func() bool { return c.Supervisor.Status().Groups[0].Era == 7 })
	l := c.SignReset(nil, wholeRing, 1)
	l.Publish()
	_, err := l.TrySample()
	require.ErrorIs(t, err, reset.ErrRefused)
	require.ErrorContains(t, err, "has era 7")
}

func TestLoadingGroupHandsItsRecordsOn(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 40, 0, cluster.ShortenLists, cluster.DisableResizes)
	l := loadWithoutCommit(c)
	require.GreaterOrEqual(t, l.Commit(), quorum)
	// Neither a sealed member nor a first one is left to supply the records.
	for _, config := range []*ring.Config{l.Sources.Groups[0].Config, l.First.Config()} {
		for _, peer := range c.ListMembers(config) {
			c.StopPeers([]*cluster.Peer{peer})
			c.WaitUntilHealthy(5 * time.Minute)
		}
	}
	require.True(t, l.FindRoute().IsLoading())
	l.Open()
	c.RequireAllSaved()
}

func TestLoadingGroupIsRecoveredAsALoadingOne(t *testing.T) {
	c := startRing(t, 40, 0)
	l := loadWithoutCommit(c)
	l.Commit()
	c.RunFor(time.Minute)
	cluster.CrashPeers(c.ListMembers(c.FindHealthyGroup(wholeRing))[:4])
	recovered := c.WaitUntilHealthy(5 * time.Minute)[0]
	require.Equal(t, l.First.Config().Generation+1, recovered.Generation)
	require.True(t, recovered.IsLoading())
	l.Open()
	c.RequireAllSaved()
}

func TestOnlyTheLoaderKeyLoadsOpensAndStartsAGroup(t *testing.T) {
	c := startRing(t, 20, 0)
	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	l.Seal()
	l.StartGroup()
	c.WaitUntilHealthy(time.Minute)

	key, network := identity.NewKey(identity.Seed{9}), *c.Parameters
	network.Resets = l.Resets
	host := c.AddHost("stranger", c.MakeAddress(30000))
	unknownPeer := *l
	unknownPeer.Driver = reset.NewDriver(
		host,
		c.StartNode(host, node.Options{Key: key, Network: &network}).Transport,
		&network,
		key,
	)
	require.Zero(t, unknownPeer.Seal())
	require.False(t, unknownPeer.TryLoad(l.Records[:1]))
	require.ErrorIs(t, unknownPeer.TryStart(l.First.Config()), reset.ErrRefused)
	unknownPeer.Driver.Open(l.First.Config())
	c.RunFor(time.Minute)
	require.True(t, l.FindRoute().IsLoading())
	require.True(t, l.TryLoad(l.Records[:1]))
}

func TestLoadRefusesRecordsThatTheRangeCannotHold(t *testing.T) {
	c := startRing(t, 30, 1)
	l := c.SignReset(nil, lowerHalf, 0)
	l.Publish()
	l.StartGroup()
	c.WaitUntilHealthy(time.Minute)
	sign := func(name string, sequence uint64) *record.Record {
		r, err := record.Sign(record.Record{Name: name, Sequence: sequence}, c.Parameters.ID, cluster.OwnerKey)
		require.NoError(t, err)
		return r
	}
	forged := sign(findName(lowerHalf), 1)
	forged.Sequence++
	for name, r := range map[string]*record.Record{
		"another range": sign(findName(upperHalf), 1),
		"later era":     sign(findName(lowerHalf), 1<<record.EraShift), "forged": forged,
	} {
		require.False(t, l.TryLoad([]*record.Record{r}), name)
	}
	require.True(t, l.TryLoad([]*record.Record{sign(findName(lowerHalf), 1)}))
}

func TestStartingAGroupIsIdempotentAndRefusesASecondDraft(t *testing.T) {
	c := startRing(t, 30, 0)
	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	second, err := l.TrySample()
	require.NoError(t, err)
	l.StartGroup()
	require.NoError(t, l.TryStart(l.First.Config()))
	require.ErrorContains(t, l.TryStart(second), "with other members")
}

func TestResetHalfMergesWithItsSiblingLater(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 30, 0)
	c.SendList(c.FindHealthyGroup(wholeRing), ring.ResizeSplit, c.ListMembers(c.FindHealthyGroup(wholeRing)))
	c.WaitUntilHealthy(time.Minute, cluster.HasGroupCount(2))
	c.RunFor(time.Minute)
	l := c.Reset(nil, upperHalf, 0)
	c.RunFor(time.Minute)
	c.RequireAllSaved()
	c.SupervisorHost.Kill()
	c.OrderMerges(c.WaitUntilHealthy(time.Minute))
	merged := c.WaitUntilHealthy(10*time.Minute, cluster.HasGroupCount(1))[0]
	require.Equal(t, l.Resets.GetLastNumber(), merged.ResetNumber())
	c.RestartSupervisor()
	c.ServeFor(time.Second)
}
