package ratelimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketAdmitsItsBurstAndThenItsRate(t *testing.T) {
	var bucket Bucket
	rate := Rate{Interval: time.Second, Burst: 3}
	for range rate.Burst {
		require.True(t, bucket.Take(time.Hour, rate))
	}
	require.False(t, bucket.Take(time.Hour, rate))
	require.True(t, bucket.Take(time.Hour+time.Second, rate))
	require.False(t, bucket.Take(time.Hour+time.Second, rate))
}

func TestRefusedBytesAreNotCharged(t *testing.T) {
	var bucket Bucket
	rate := ByteRate{PerSecond: 100, Burst: 1000}
	require.True(t, bucket.TakeBytes(time.Hour, 600, rate))
	require.False(t, bucket.TakeBytes(time.Hour, 401, rate))
	require.True(t, bucket.TakeBytes(time.Hour, 400, rate))
	require.Equal(t, 10*time.Second, bucket.GetBacklog(time.Hour))
}

func TestNegativeChargeCannotExceedTheCapacity(t *testing.T) {
	var bucket Bucket
	bucket.Charge(time.Hour, -time.Minute)
	bucket.Charge(time.Hour, time.Second)
	require.Equal(t, time.Second, bucket.GetBacklog(time.Hour))
}

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	for failureCount, expected := range map[int]time.Duration{0: time.Second, 2: 4 * time.Second, 1000: time.Minute} {
		require.Equal(t, expected, ComputeBackoff(time.Second, time.Minute, failureCount))
	}
}
