package loader_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestResetReadsAndLoadsMembersBehindNAT(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 3, 0, cluster.ShortenLists, cluster.DisableResizes)
	o.AddPeersBehindNAT(12, true)
	o.WaitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == groupSize })
	o.StoreRecords(o.Peers, 200, 1000)
	// The mappings of the sealed members must outlast the interruption.
	request := loader.Request{Prefixes: wholeRing}
	o.killReset(request, string(loader.StepExport), 0)
	o.RunFor(5 * time.Minute)
	o.requireReset(request, loader.OutcomeComplete)
	require.GreaterOrEqual(t, o.results[0].RecordCount, uint64(200+cluster.RecordCount))
	o.RequireAllSaved()
}

// limitUplinks gives the selected hosts uplinks that queue a second of datagrams, and drop the rest.
func (o *operator) limitUplinks(bytesPerSecond time.Duration, isSelected func(*virtual.Host) bool) {
	idleAt := map[*virtual.Host]time.Duration{}
	o.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		queueDelay := time.Duration(0)
		if isSelected(sender) {
			if idleAt[sender]-o.Now() > time.Second {
				return
			}
			idleAt[sender] = max(idleAt[sender], o.Now()) + time.Duration(len(packet.Payload))*time.Second/bytesPerSecond
			queueDelay = idleAt[sender] - o.Now()
		}
		o.Deliver(virtual.DefaultDelay+queueDelay, packet)
	})
}

// The list of keys alone takes each survivor about a minute.
func TestRollbackReadsSurvivorsOnSlowUplinks(t *testing.T) {
	slowtest.Skip(t)
	const bytesPerSecond, recordCount = 8000, 10_000
	o := startOperator(t, 3*groupSize, 0)
	request, members := buildRestore(o.exportNetwork()), o.listMembers(0)
	cluster.CrashPeers(members[2:])
	o.StoreRecords(members[:2], recordCount, 1)
	o.runAtStep(loader.StepSeal, func() {
		o.limitUplinks(bytesPerSecond, func(sender *virtual.Host) bool { return sender == members[0].Host || sender == members[1].Host })
	})
	o.requireReset(request, loader.OutcomeRollback)
	require.EqualValues(t, 2, o.results[0].MemberCount)
	require.Greater(t, o.results[0].RecordCount, uint64(recordCount))
}

// One full batch to all members takes longer than the uplink queues.
func TestLoadAdaptsToASlowUplink(t *testing.T) {
	slowtest.Skip(t)
	const bytesPerSecond, recordCount, valueSize = 100_000, 300, 2000
	o := startOperator(t, 2*groupSize, 0)
	o.StoreRecords(o.Peers, recordCount, valueSize)
	o.limitUplinks(bytesPerSecond, func(sender *virtual.Host) bool { return sender == o.host })
	startedAt := o.Now()
	o.requireReset(loader.Request{Prefixes: wholeRing}, loader.OutcomeComplete)
	minDuration := groupSize * recordCount * valueSize * time.Second / bytesPerSecond
	t.Log(o.Now()-startedAt, minDuration)
	require.Less(t, o.Now()-startedAt, 2*minDuration)
	require.Len(t, o.file.Resets.Resets, 1)
	o.RequireAllSaved()
}

// That is so for a member whose address has changed after the loss of all its relays. The slot selects their order.
func TestResetFindsSurvivorsThatOnlyTheSupervisorReaches(t *testing.T) {
	slowtest.Skip(t)
	for slot := range groupSize - minPromises {
		t.Run(fmt.Sprint(slot), func(t *testing.T) {
			o := startOperator(t, 3*groupSize, 0, shortenHeartbeat)
			members, supervisor := o.listMembers(0), o.Parameters.Supervisor.Address
			isolated := members[slot].Host.Address()
			cluster.CrashPeers(slices.Delete(members, slot, slot+1)[:groupSize-minPromises])
			o.DropPackets(func(from, to netip.AddrPort) bool { return to == isolated && from != supervisor })
			o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true}, loader.OutcomeSurvivors)
			o.RequireAllSaved()
		})
	}
}
