package statesync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/syncgroup"
	"pollen.example/pollen/internal/testnet/virtual"
)

func shareBusyCore(g *syncgroup.Group, busyShare float64, group ...*syncgroup.Peer) {
	var hosts []*virtual.Host
	for _, p := range group {
		hosts = append(hosts, p.Env.(*virtual.Host))
	}
	syncgroup.ShareBusyCore(g.Network, busyShare, hosts...)
}

// measureCopyOnBusyCore returns the duration of a copy to a learner whose core has a load of busyShare besides. With
// isLoadGeneral, the sources share that core.
func measureCopyOnBusyCore(t *testing.T, busyShare float64, isLoadGeneral bool, urgency statesync.Urgency) time.Duration {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 3000, 1, 100)
	sources, learner := g.AddPeers(16, records...), g.AddPeer()
	if isLoadGeneral {
		shareBusyCore(g, busyShare, g.Peers...)
	} else {
		shareBusyCore(g, busyShare, learner)
	}
	duration := runCopyWithUrgency(g, learner, sources, urgency)
	learner.RequireHolds(records...)
	return duration
}

func TestOnlyABackgroundCopyYieldsToAGeneralLoad(t *testing.T) {
	slowtest.Skip(t)
	require.Less(t, measureCopyOnBusyCore(t, 0.1, true, statesync.UrgencyLow), 5*time.Second)
	require.Less(t, measureCopyOnBusyCore(t, 0.9, true, statesync.UrgencyHigh), 5*time.Second)
	require.Less(t, measureCopyOnBusyCore(t, 0.99, true, statesync.UrgencyMedium), 8*time.Second, "5 s at the highest rate")
	require.InDelta(t, 30, measureCopyOnBusyCore(t, 0.9, true, statesync.UrgencyLow).Seconds(), 5, "seconds at the lowest rate")
}

func TestCopyOnAnOverloadedProcessorIsSlowUnlessItsUrgencyIsHigh(t *testing.T) {
	slowtest.Skip(t)
	require.Less(t, measureCopyOnBusyCore(t, 0.9, false, statesync.UrgencyHigh), 5*time.Second)
	for _, urgency := range []statesync.Urgency{statesync.UrgencyLow, statesync.UrgencyMedium} {
		require.InDelta(t, 140, measureCopyOnBusyCore(t, 0.9, false, urgency).Seconds(), 15, "seconds at 20 records a second")
	}
}

func TestSaturatedProcessorSlowsACopyOnlyUntilItsGroupLosesItsSlack(t *testing.T) {
	slowtest.Skip(t)
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 3000, 1, 100)
	sources, learner := g.AddPeers(16, records...), g.AddPeer()
	shareBusyCore(g, 0.99, learner)
	listedParts := map[string]bool{}
	for _, source := range sources {
		source.OnRequest = func(request *rpc.Request) {
			if m, isList := request.Message.(*message.SummaryRequest); isList {
				listedParts[m.Prefix.String()] = true
			}
		}
	}
	config, urgency, isDone := syncgroup.BuildConfig(sources...), statesync.UrgencyLow, false
	buildSource := func() (*ring.Config, statesync.Scope) { return config, statesync.Scope{} }
	learner.CopyInBackground(wholeRing, buildSource, func() statesync.Urgency { return urgency }, func() { isDone = true })
	g.RunFor(5 * time.Second)
	require.Len(t, listedParts, 3)
	g.RunFor(55 * time.Second)
	require.Less(t, learner.CountRecords(), 1800, "20 records a second, and one batch for each worker")
	urgency = statesync.UrgencyHigh
	require.Less(t, g.WaitUntil(func() bool { return isDone }), 5*time.Second)
	learner.RequireHolds(records...)
}

// measureSupplyShare returns the share of a copy that the first busyCount of 18 sources supply, whose core is saturated.
func measureSupplyShare(t *testing.T, busyCount int, urgency statesync.Urgency, prepare func(*syncgroup.Group, peers)) float64 {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 6000, 1, 100)
	sources, learner := g.AddPeers(18, records...), g.AddPeer()
	shareBusyCore(g, 0.95, sources[:busyCount]...)
	if prepare != nil {
		prepare(g, sources)
	}
	runCopyWithUrgency(g, learner, sources, urgency)
	learner.RequireHolds(records...)
	return float64(countSuppliedRecords(sources[:busyCount])) / float64(len(records))
}

func TestBusySuppliersLeaveACopyToTheOthersUpToAThirdOfThem(t *testing.T) {
	slowtest.Skip(t)
	require.Less(t, measureSupplyShare(t, 4, statesync.UrgencyLow, nil), 0.02)
	require.Less(t, measureSupplyShare(t, 4, statesync.UrgencyHigh, nil), 0.02)
	require.Greater(t, measureSupplyShare(t, 16, statesync.UrgencyLow, nil), 0.7, "the two members that claim to be idle supply about two twelfths")
	require.Greater(t, measureSupplyShare(t, 16, statesync.UrgencyHigh, nil), 0.8, "a general overload spares nobody")
}

func TestSaturatedSuppliersAreSparedBeforeBusyOnes(t *testing.T) {
	slowtest.Skip(t)
	loadOthers := func(g *syncgroup.Group, sources peers) { shareBusyCore(g, 0.8, sources[3:]...) }
	require.Less(t, measureSupplyShare(t, 3, statesync.UrgencyLow, loadOthers), 0.02)
}
