package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// startSlowUplink returns a client whose queries need over maxTimeVoteAge to leave it.
func startSlowUplink(t *testing.T) (*static.Cluster, *static.Peer) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(64)))
	require.NoError(t, c.Get(writer, keyspace.Key{1}).Err)
	writer.Endpoint.SetUploadLimit(1000)
	// A shared read takes few bytes, so the queue of the router must supply the delay.
	writer.Delay = 1100 * time.Millisecond
	// These queries use up the burst of the limit.
	for index := range 8 {
		writer.Client.GetNetworkTime(keyspace.Key{byte(index)}, 5*time.Second, func(time.Time, error) {})
	}
	c.RunFor(5 * time.Second)
	return c, writer
}

func TestSaturatedUplinkGetsATimeFromDuringItsQuery(t *testing.T) {
	c, writer := startSlowUplink(t)
	startedAt := c.WallTime()
	now := static.Await(c, func(onDone func(time.Time)) {
		writer.Client.GetNetworkTime(keyspace.Key{1}, time.Minute, func(now time.Time, err error) {
			require.NoError(t, err)
			onDone(now)
		})
	})
	require.Greater(t, c.WallTime().Sub(startedAt), 2*time.Second)
	require.WithinRange(t, now, startedAt.Add(-time.Second), c.WallTime().Add(time.Second))
}

func TestSaturatedUplinkSavesAShortLifetime(t *testing.T) {
	c, writer := startSlowUplink(t)
	outcome := runPut(c, writer, record.Record{Name: "presence"}, lifetimeOptions)
	require.NoError(t, outcome.err)
	require.Greater(t, outcome.doneAt, 4*time.Second)
}
