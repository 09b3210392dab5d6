package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRTTFollowsQuantilesAndIsLowestWithinRegion(t *testing.T) {
	shares := []float64{0.4, 0.35, 0.25}
	topology := NewTopology(1, shares, func(p float64) time.Duration { return scaleDuration(time.Second, p) })
	const hostCount = 600
	var local, remote []time.Duration
	regionShares := make([]float64, len(shares))
	for first := range hostCount {
		regionShares[topology.Region(first)] += 1.0 / hostCount
		for second := range first {
			rtt := topology.RTT(first, second)
			require.Equal(t, rtt, topology.RTT(second, first))
			if topology.Region(first) == topology.Region(second) {
				local = append(local, rtt)
			} else {
				remote = append(remote, rtt)
			}
		}
	}
	assert.InDeltaSlice(t, shares, regionShares, 0.05)
	assert.LessOrEqual(t, slices.Max(local), slices.Min(remote))
	all := slices.Sorted(slices.Values(append(local, remote...)))
	for _, probability := range []float64{0.1, 0.5, 0.9, 0.99} {
		assert.InDelta(t, probability, all[int(probability*float64(len(all)))].Seconds(), 0.01)
	}
}

func TestAddressesAreLoopbackAndReversible(t *testing.T) {
	for host := 0; host < MaxHosts; host += 97 {
		site := Site{Host: host, Instance: host % MaxInstances}
		address := site.Address(host % 40)
		require.True(t, address.Addr().IsLoopback(), address)
		found, isFound := FindSite(address)
		require.True(t, isFound)
		require.Equal(t, site, found)
	}
}

func TestHostsHaveSeparatePrefixes(t *testing.T) {
	prefixes := map[netip.Prefix]bool{}
	for host := range 50000 {
		prefixes[netip.PrefixFrom(Site{Host: host}.Address(0).Addr(), 24).Masked()] = true
	}
	assert.Len(t, prefixes, 50000)
}
