package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// queryTimeOnASlowUplink makes one time query, whose requests need over maxTimeVoteAge to leave the client.
func queryTimeOnASlowUplink(t *testing.T, lifetime time.Duration) error {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(64)))
	require.NoError(t, c.Get(writer, keyspace.Key{1}).Err)
	writer.Endpoint.SetUploadLimit(1000)
	// These queries use up the burst of the limit.
	for index := range 8 {
		writer.Client.GetNetworkTime(keyspace.Key{byte(index)}, 5*time.Second, func(time.Time, error) {})
	}
	c.RunFor(5 * time.Second)
	return static.Await(c, func(onDone func(error)) {
		writer.Client.GetTimeForLifetime(keyspace.Key{1}, lifetime, time.Minute, func(now time.Time, err error) {
			if err == nil {
				require.WithinRange(t, now, c.WallTime().Add(-lookup.ComputeMaxVoteAge(lifetime)), c.WallTime().Add(time.Second))
			}
			onDone(err)
		})
	})
}

func TestLongLifetimeAcceptsASlowTimeQuery(t *testing.T) {
	require.NoError(t, queryTimeOnASlowUplink(t, time.Hour))
}

func TestKnownBugShortLifetimeGetsNoTimeOnASaturatedUplink(t *testing.T) {
	err := queryTimeOnASlowUplink(t, valueLifetime)
	knownbug.ExpectFailure(t, "unavailable: key .*timeout", func(t require.TestingT) { require.NoError(t, err) })
}
