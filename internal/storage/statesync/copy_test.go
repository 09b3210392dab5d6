package statesync_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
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
	return runCopyWithUrgency(g, learner, sources, statesync.UrgencyHigh)
}

func runCopyWithUrgency(g *syncgroup.Group, learner *syncgroup.Peer, sources peers, urgency statesync.Urgency) time.Duration {
	config, isDone := syncgroup.BuildConfig(sources...), false
	buildSource := func() (*ring.Config, statesync.Scope) { return config, statesync.Scope{} }
	learner.CopyInBackground(wholeRing, buildSource, func() statesync.Urgency { return urgency }, func() { isDone = true })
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

// gatewayTransport knows one member only by the alias of a gateway's circuit.
type gatewayTransport struct {
	rpc.Transport
	member identity.ID
}

func (t gatewayTransport) GetLink(id identity.ID) rpc.Link {
	if id == t.member {
		return rpc.Link{Address: netip.MustParseAddrPort("[100::1]:1")}
	}
	return t.Transport.GetLink(id)
}

func TestPickerAvoidsAMemberBehindAGateway(t *testing.T) {
	g := syncgroup.New(t, 1)
	config, local := syncgroup.BuildConfig(g.AddPeers(10)...), g.AddPeer()
	config.Members[0].Address = netip.AddrPort{}
	local.Transport = gatewayTransport{local.Transport, config.Members[0].ID}
	for picker, index := local.NewPicker(config), 0; index < 100; index++ {
		require.NotZero(t, picker.PickSlot(0))
	}
}
