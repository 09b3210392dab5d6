package statesync_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/syncgroup"
	"pollen.example/pollen/internal/testnet/virtual"
)

func runCopy(g *syncgroup.Group, learner *syncgroup.Peer, sources peers) time.Duration {
	return runCopyWithSlack(g, learner, sources, false)
}

func runCopyWithSlack(g *syncgroup.Group, learner *syncgroup.Peer, sources peers, hasSlack bool) time.Duration {
	config, isDone := syncgroup.BuildConfig(sources...), false
	buildSource := func() (*ring.Config, statesync.Scope) { return config, statesync.Scope{} }
	learner.CopyInBackground(wholeRing, buildSource, func() bool { return hasSlack }, func() { isDone = true })
	return g.WaitUntil(func() bool { return isDone })
}

func TestCopySendsEachRecordOnceAroundSilentMembers(t *testing.T) {
	slowtest.Skip(t)
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 4000, 1, 1000)
	sources, learner := g.AddPeers(16, records...), g.AddPeer()
	syncgroup.SilencePeers(sources[:3])
	duration := runCopy(g, learner, sources)
	learner.RequireHolds(records...)
	_, storedBytes := learner.Store.Usage(wholeRing)
	_, sentBytes := g.CountTraffic()
	t.Logf("%.3f bytes sent for each byte stored, in %s", float64(sentBytes)/float64(storedBytes), duration)
	require.Equal(t, len(records), countSuppliedRecords(sources))
	require.Less(t, sentBytes, storedBytes*125/100)
}

// The last part of a copy has a single request at a time.
func TestSilentMembersLengthenNoTimeoutOfTheLastPart(t *testing.T) {
	slowtest.Skip(t)
	const silentCount, timeout = groupSize / 3, 2 * time.Second
	records := slices.DeleteFunc(syncgroup.SignRecords(t, 16000, 1, 10), func(r *record.Record) bool { return r.Key()[0] >= 16 })
	for seed := range uint64(4) {
		g := syncgroup.New(t, seed+1)
		sources, learner := g.AddPeers(groupSize, records...), g.AddPeer()
		sources[0].Env.After(time.Second, func() { syncgroup.SilencePeers(sources[:silentCount]) })
		duration := runCopy(g, learner, sources)
		learner.RequireHolds(records...)
		require.Less(t, duration, silentCount*timeout, "seed %d", seed+1)
	}
}

func TestCopyStoresOnlyWhatTwoMembersHold(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 4000, 1, 0)
	sources, learner := append(g.AddPeers(3, records[:100]...), g.AddPeer(records...)), g.AddPeer()
	runCopy(g, learner, sources)
	require.Equal(t, sources[0].Store.Digest(wholeRing), learner.Store.Digest(wholeRing))
}

func TestCopyEndsBehindASlowDownlink(t *testing.T) {
	const bytesPerSecond = 20_000
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 250, 1, 4000)
	sources, learner := g.AddPeers(groupSize, records...), g.AddPeer()
	var idleAt time.Duration
	g.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		delay := syncgroup.RoundTrip / 2
		if packet.To == learner.Contact.Address {
			idleAt = max(idleAt, g.Now()) + time.Duration(len(packet.Payload))*time.Second/bytesPerSecond
			delay += idleAt - g.Now()
		}
		g.Deliver(delay, packet)
	})
	duration := runCopy(g, learner, sources)
	learner.RequireHolds(records...)
	_, storedBytes := learner.Store.Usage(wholeRing)
	require.Less(t, duration.Seconds(), 2*float64(storedBytes)/bytesPerSecond)
}

func TestCopyUsesManySlowMembersAtOnce(t *testing.T) {
	const batchDuration = 1200 * time.Millisecond
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 3000, 1, 1000)
	sources, learner := g.AddPeers(24, records...), g.AddPeer()
	for _, source := range sources {
		source.Transport.SetHandler(func(request *rpc.Request) {
			if _, isBatch := request.Message.(*message.RecordBatchRequest); isBatch {
				source.Env.After(batchDuration, func() { source.Mux.Dispatch(request) })
			} else {
				source.Mux.Dispatch(request)
			}
		})
	}
	serialDuration := batchDuration * time.Duration(len(records)/message.MaxKeyCount)
	require.Less(t, runCopy(g, learner, sources), serialDuration/6)
	learner.RequireHolds(records...)
}

func TestCopySparesTheMonitorsOfMembersBehindNAT(t *testing.T) {
	slowtest.Skip(t)
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 4000, 1, 100)
	sources, learner := g.AddPeers(groupSize, records...), g.AddPeer()
	config, isDone := syncgroup.BuildConfig(sources...), false
	for slot := ring.MaxMonitors; slot < groupSize; slot++ {
		config.Members[slot].Address = netip.AddrPort{}
		for _, relay := range config.Contact(slot).Relays {
			sources[slot].Transport.Call(relay, &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
		}
	}
	for _, source := range sources[ring.MaxMonitors:][:ring.MaxMonitors/2] {
		// A punched path.
		learner.Transport.Call(source.Contact, &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
	}
	g.RunFor(time.Second)
	learner.Copy(wholeRing, func() (*ring.Config, statesync.Scope) { return config, statesync.Scope{} }, func() { isDone = true })
	g.WaitUntil(func() bool { return isDone })
	learner.RequireHolds(records...)
	require.Less(t, countSuppliedRecords(sources[:ring.MaxMonitors]), len(records)/10)
}

// shareBusyCore moves group to a core that has a load of busyShare besides, and lets them measure that.
func shareBusyCore(g *syncgroup.Group, busyShare float64, group ...*syncgroup.Peer) {
	const period = 10 * time.Millisecond
	core, neighbour := g.AddCore(), g.AddHost("neighbour", virtual.MakeAddress(100))
	core.SetCosts(virtual.Costs{Send: time.Duration(busyShare * float64(period))})
	neighbour.SetCore(core)
	for _, p := range group {
		p.Env.(*virtual.Host).SetCore(core)
		p.Env.GetProcessorUtilization()
	}
	var chargeCore func()
	chargeCore = func() {
		neighbour.After(period, chargeCore)
		neighbour.ChargeSend()
	}
	chargeCore()
	g.RunFor(10 * time.Second)
}

// measureCopyOnBusyCore returns the duration of a copy to a learner whose core has a load of busyShare besides.
func measureCopyOnBusyCore(t *testing.T, busyShare float64, isBackground bool) time.Duration {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 3000, 1, 100)
	sources, learner := g.AddPeers(16, records...), g.AddPeer()
	shareBusyCore(g, busyShare, learner)
	duration := runCopyWithSlack(g, learner, sources, isBackground)
	learner.RequireHolds(records...)
	return duration
}

func TestOnlyABackgroundCopyYieldsToABusyProcessor(t *testing.T) {
	slowtest.Skip(t)
	require.Less(t, measureCopyOnBusyCore(t, 0.1, true), 5*time.Second)
	require.Less(t, measureCopyOnBusyCore(t, 0.9, false), 5*time.Second)
	require.InDelta(t, 30, measureCopyOnBusyCore(t, 0.9, true).Seconds(), 5, "seconds at the lowest rate")
}

func TestSaturatedProcessorSlowsACopyOnlyUntilItsGroupLosesItsSlack(t *testing.T) {
	slowtest.Skip(t)
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 3000, 1, 100)
	sources, learner := g.AddPeers(16, records...), g.AddPeer()
	shareBusyCore(g, 0.99, learner)
	config, hasSlack, isDone := syncgroup.BuildConfig(sources...), true, false
	buildSource := func() (*ring.Config, statesync.Scope) { return config, statesync.Scope{} }
	learner.CopyInBackground(wholeRing, buildSource, func() bool { return hasSlack }, func() { isDone = true })
	g.RunFor(time.Minute)
	require.Less(t, learner.CountRecords(), 1800, "20 records a second, and one batch for each part")
	hasSlack = false
	require.Less(t, g.WaitUntil(func() bool { return isDone }), 5*time.Second)
	learner.RequireHolds(records...)
}

func TestBusySuppliersLeaveABackgroundCopyToTheOthersUpToAThirdOfThem(t *testing.T) {
	slowtest.Skip(t)
	records := syncgroup.SignRecords(t, 6000, 1, 100)
	measureShareOfBusy := func(busyCount int, hasSlack bool) float64 {
		g := syncgroup.New(t, 1)
		sources, learner := g.AddPeers(18, records...), g.AddPeer()
		shareBusyCore(g, 0.95, sources[:busyCount]...)
		runCopyWithSlack(g, learner, sources, hasSlack)
		learner.RequireHolds(records...)
		return float64(countSuppliedRecords(sources[:busyCount])) / float64(len(records))
	}
	require.Zero(t, measureShareOfBusy(4, true))
	require.Greater(t, measureShareOfBusy(4, false), 0.1, "an urgent copy")
	require.Greater(t, measureShareOfBusy(16, true), 0.7, "the two members that claim to be idle supply about two twelfths")
}

func TestNearlyCurrentStoreWaitsForNoSilentMember(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 500, 1, 0)
	sources, restarted, outdated := g.AddPeers(8, records...), g.AddPeer(records[10:]...), g.AddPeer(records[400:]...)
	syncgroup.SilencePeers(sources[:3])
	require.Less(t, runCopy(g, restarted, sources), time.Second)
	runCopy(g, outdated, sources)
	outdated.RequireHolds(records...)
}

func TestCopySparesASlowUplink(t *testing.T) {
	slowtest.Skip(t)
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 6000, 1, 100)
	sources, learner := g.AddPeers(16, records...), g.AddPeer()
	g.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		delay := syncgroup.RoundTrip / 2
		if packet.From == sources[0].Contact.Address {
			delay += 450 * time.Millisecond
		}
		g.Deliver(delay, packet)
	})
	runCopy(g, learner, sources)
	learner.RequireHolds(records...)
	require.Less(t, sources[0].SuppliedCount, len(records)/len(sources)/4)
}
