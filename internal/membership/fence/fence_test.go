package fence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/membership/fence"
	"pollen.example/pollen/internal/testnet/virtual"
)

const duration, maxPause = 300 * time.Second, 20 * time.Second

var (
	whole        = keyspace.Prefix{}
	lower, upper = whole.Extend(0, 1), whole.Extend(1, 1)
)

func newLeases() (*virtual.Network, *virtual.Host, *fence.Leases) {
	network := virtual.New(1)
	host := network.AddHost("peer", virtual.MakeAddress(1))
	return network, host, fence.New(host, duration, maxPause)
}

func TestLeaseRunsFromItsRequest(t *testing.T) {
	network, _, leases := newLeases()
	request := leases.StartRequest()
	network.RunFor(duration - time.Second)
	require.False(t, leases.Covers(lower, 0))
	leases.Add(request, whole)
	require.True(t, leases.Covers(lower, 0))
	require.False(t, leases.Covers(lower, time.Second))
	network.RunFor(time.Second)
	leases.Add(request, whole)
	require.False(t, leases.Covers(lower, 0))
}

func TestLateGrantDoesNotShortenALease(t *testing.T) {
	network, _, leases := newLeases()
	early := leases.StartRequest()
	network.RunFor(time.Minute)
	leases.Add(leases.StartRequest(), lower)
	leases.Add(early, whole)
	require.True(t, leases.Covers(lower, duration-time.Second))
}

func TestMergedRangeNeedsTheLeasesOfBothHalves(t *testing.T) {
	_, _, leases := newLeases()
	leases.Add(leases.StartRequest(), lower)
	require.False(t, leases.Covers(whole, 0))
	leases.Add(leases.StartRequest(), upper)
	require.True(t, leases.Covers(whole, 0))
	leases.Revoke(upper)
	require.False(t, leases.Covers(whole, 0))
	require.True(t, leases.Covers(lower, 0))
}

func TestPauseRevokesLeasesAndPendingRequests(t *testing.T) {
	stops := map[string]func(*virtual.Host){"pause": (*virtual.Host).Pause, "suspend": (*virtual.Host).Suspend}
	for name, stop := range stops {
		network, host, leases := newLeases()
		request := leases.StartRequest()
		leases.Add(request, whole)
		stop(host)
		network.RunFor(maxPause + time.Second)
		host.Resume()
		leases.Add(request, whole)
		require.False(t, leases.Covers(whole, 0), name)
	}
}

func TestShortSuspendsCountAgainstALease(t *testing.T) {
	network, host, leases := newLeases()
	leases.Add(leases.StartRequest(), whole)
	for deadline := network.Now() + duration; network.Now() < deadline; {
		require.True(t, leases.Covers(whole, 0))
		host.Suspend()
		network.RunFor(maxPause / 2)
		host.Resume()
		network.RunFor(time.Second)
	}
	require.False(t, leases.Covers(whole, 0))
}
