package ratelimit

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpoofedAddressesLeaveVerifiedSourcesTheirRate(t *testing.T) {
	var limiter SourceLimiter
	rate := Rate{Interval: time.Second, Burst: 10}
	makeAddress := func(index, port int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)}), uint16(port))
	}
	countTokens := func(index int, isVerified bool) (tokenCount int) {
		for port := range 2 * rate.Burst {
			if limiter.Take(time.Hour, makeAddress(index, port), isVerified, rate) {
				tokenCount++
			}
		}
		return tokenCount
	}
	require.Equal(t, rate.Burst, countTokens(0, true))
	unverifiedCount := 0
	for index := range 4 * maxSourceCount {
		unverifiedCount += countTokens(index, false)
	}
	require.Equal(t, UnverifiedSourceCount*rate.Burst, unverifiedCount)
	require.Zero(t, countTokens(0, true), "refused addresses must not evict a bucket")
	require.Equal(t, rate.Burst, countTokens(1, true))
}
