package readwindow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/readwindow"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestOnlyARetryThatLacksFewVotesPrecedesNewerReads(t *testing.T) {
	for _, lacksFewVotes := range []bool{false, true} {
		c := static.New(t)
		proof := c.StartGroup("*", 1, c.AddMembers(4))
		reader := c.AddReader(proof)
		windows, key := readwindow.NewSet(reader.Host, reader.Endpoint, reader.Router), keyspace.Key{}
		var retried, newer readwindow.Permits
		windows.Acquire(&retried, key, time.Hour, func() {})
		c.RunFor(time.Second)
		if lacksFewVotes {
			retried.ReportLoss()
		}
		retried.Release(false)
		var order []*readwindow.Permits
		for _, permits := range []*readwindow.Permits{&newer, &retried} {
			windows.Acquire(permits, key, time.Hour, func() { order = append(order, permits) })
		}
		c.RunFor(time.Second)
		require.Equal(t, lacksFewVotes, order[0] == &retried)
	}
}
