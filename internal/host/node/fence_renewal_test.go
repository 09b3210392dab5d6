package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The failure detector tolerates these round trips, so no member is interrupted.
func TestGroupWithLongRoundTripsKeepsItsWriteLeasesWithoutTheSupervisor(t *testing.T) {
	n := startResettableGroup(t, 7)
	n.SupervisorHost.Kill()
	n.SetDelay(3 * time.Second)
	n.RunFor(2 * n.Parameters.Timing.GetWriteLease())
	n.SetDelay(virtual.DefaultDelay)
	n.WriteAll()
}

// The survivor cannot tell the failure of the others from its own isolation, during which the range may be reset.
func TestKnownBugLoneSurvivorOfASmallGroupLosesItsWriteLease(t *testing.T) {
	n := startResettableGroup(t, 3)
	n.SupervisorHost.Kill()
	resume := interruptions["restart"](n, n.Peers[1:])
	n.RunFor(n.Parameters.Timing.GetWriteLease())
	resume()
	n.RunFor(time.Minute)
	n.RequireAllSaved()
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(t, "timeout with 0 usable votes", func(t require.TestingT) {
		require.NoError(t, err, "the group refuses writes")
	}, func() {
		n.RestartSupervisor()
		n.writeWhenWritable(time.Minute)
	})
}

// The calm run has no supervisor, so its members renew each other's leases.
func TestLeasesAndRegistrationsBackOffOnSlowOrSilentLinks(t *testing.T) {
	slowtest.Skip(t)
	const duration = 10 * time.Minute
	n := startResettableGroup(t, 31)
	measureRate := func(delay time.Duration, lossShare float64) float64 {
		n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
			if n.Random().Float64() >= lossShare {
				n.Deliver(delay, packet)
			}
		})
		countRequests := func() (count int) {
			for _, name := range []string{"write_lease_request", "network_revision", "puzzle_request", "registration"} {
				count += n.CountDatagrams(name)
			}
			return count
		}
		firstCount := countRequests()
		n.RunFor(duration)
		rate := float64(countRequests()-firstCount) / float64(len(n.Peers)) / duration.Seconds()
		t.Logf("delay %s, loss %.2f: %.3f requests per peer and second", delay, lossShare, rate)
		return rate
	}
	measureRate(virtual.DefaultDelay, 0)
	slowRate := measureRate(3*time.Second, 0.3)
	n.SupervisorHost.Kill()
	baselineRate := measureRate(virtual.DefaultDelay, 0)
	silentRate := measureRate(0, 1)
	require.Less(t, max(baselineRate, slowRate, silentRate), 0.4, "without the backoff, the rates are 5 to 10")
}
