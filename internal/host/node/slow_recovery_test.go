package node_test

import (
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/recovery"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// These tests show the open bugs that delay the recovery of a range with a majority.

const promisedRecoveryDuration = time.Minute

// measureRecoveries returns the time until each range of stalled has a proven recovery.
func (n *testNetwork) measureRecoveries(stalled ...*ring.Config) time.Duration {
	startedAt := n.Now()
	for _, config := range stalled {
		n.WaitUntil(5*time.Minute, func() bool { return hasRecovered(n.Peers, config) })
	}
	return n.Now() - startedAt
}

// A quorum must allow the order in one round. Every probe is answered, so no sample shows a partition.
func TestKnownBugArbiterMemberWithdrawsItsConsentDuringEachSample(t *testing.T) {
	n, configs := startDisjointGroups(t, 1)
	n.SetDelay(250 * time.Millisecond)
	member, intervals := n.ListMembers(configs[1])[0], timing.NewIntervals(n.Parameters.Timing.Heartbeat)
	arbiter := recovery.NewArbiter(recovery.ArbiterOptions{
		Env: member.Host, Transport: member.Transport, Network: n.Parameters, Router: member.Router,
		Config: configs[1], Slot: configs[1].FindSlot(member.Key.ID()), RequestLifetime: intervals.Stall, SampleInterval: intervals.Tick,
		IsPartitioned: func() bool { return false }, OnChange: func() {},
	})
	allowsOrder := func() bool { return arbiter.AllowsOrder(false, false) }
	arbiter.AcceptRequest(n.SignRequest(configs[0], cluster.BuildRecovery(configs[0])))
	withdrawalCount := 0
	for range 5 {
		n.RunFor(intervals.Tick)
		require.True(t, allowsOrder())
		arbiter.SampleConnectivity()
		if !allowsOrder() {
			withdrawalCount++
		}
	}
	knownbug.ExpectMiss(t, "withdrawals in 25 s", withdrawalCount, 0, 5)
}

// No member of the arbiter fails, but three new ones copy from slow uplinks. Without that handoff, the recovery takes 15 s.
func TestKnownBugOrderWaitsForTheHandoffOfTheArbiter(t *testing.T) {
	slowtest.Skip(t)
	n, configs := startDisjointGroups(t, 1)
	n.AddPeers(6)
	n.RestartSupervisor()
	n.RunFor(time.Second)
	stalled, arbiter, spares := configs[0], configs[1], n.ListSparePeers(configs...)
	members := n.ListMembers(arbiter)
	n.StoreRecords(members, 400, 4000)
	for _, peer := range members {
		peer.SetUploadLimit(8000)
	}
	n.SendDecision(arbiter, func(next *ring.Config) { next.Members = cluster.ToMembers(slices.Concat(members[:4], spares[:3])) })
	cluster.CrashPeers(n.ListMembers(stalled)[:3])
	n.SendList(stalled, ring.ResizeNone, spares[3:])
	knownbug.ExpectMiss(t, "duration of the recovery", n.measureRecoveries(stalled), promisedRecoveryDuration, 170*time.Second)
	n.RunFor(10 * time.Second)
	n.RequireAllSaved()
}

// Nine of 16 members survive. Each but one has no direct path to one other. With all paths, the recovery takes 15 s.
// A single run sometimes meets the target by chance, so the slowest of three crash times counts.
func TestKnownBugSurvivorsThatSuspectEachOtherDiscardTheirReports(t *testing.T) {
	slowtest.Skip(t)
	var durations [3]time.Duration
	t.Run("crash times", func(t *testing.T) {
		for index := range durations {
			t.Run(strconv.Itoa(index), func(t *testing.T) {
				durations[index] = measureRecoveryWithBrokenPaths(t, time.Duration(index)*7*time.Second)
			})
		}
	})
	knownbug.ExpectMiss(t, "duration of the recovery", slices.Max(durations[:]), 25*time.Second, 75*time.Second)
}

func measureRecoveryWithBrokenPaths(t *testing.T, crashDelay time.Duration) time.Duration {
	n, members := startGroupOf16(t)
	n.RunFor(crashDelay)
	config := n.WaitUntilHealthy(time.Second)[0]
	partners := map[netip.AddrPort]netip.AddrPort{}
	for index, peer := range members[:8] {
		partners[peer.Host.Address()] = members[index^1].Host.Address()
	}
	n.DropPackets(func(from, to netip.AddrPort) bool { return partners[from] == to })
	cluster.CrashPeers(members[9:])
	duration := n.measureRecoveries(config)
	n.RunFor(10 * time.Second)
	n.RequireAllSaved()
	return duration
}

// All 16 ranges stall at once. The supervisor runs, and computation is free.
func TestKnownBugChainOfStalledRangesExceedsAMinute(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 7, 7, 4, cluster.DisableResizes)
	n.AddPeers(4)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Minute)
	for _, config := range stalled {
		n.SendList(config, ring.ResizeNone, n.Peers[3:])
	}
	n.SetDelay(100 * time.Millisecond)
	cluster.CrashPeers(n.Peers[:3])
	knownbug.ExpectMiss(t, "duration of the recoveries", n.measureRecoveries(stalled...), promisedRecoveryDuration, 135*time.Second)
	n.RunFor(10 * time.Second)
	n.RequireAllSaved()
}
