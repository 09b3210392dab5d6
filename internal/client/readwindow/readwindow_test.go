package readwindow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/readwindow"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/network/rpc"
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

type loadedTransport struct{ rpc.Transport }

func (loadedTransport) GetLoadDelay() time.Duration { return 2 * rpc.TimeoutMargin }

func TestCongestionOfOneRangeLeavesTheWindowOfTheOthers(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	reader := c.AddReader(c.StartGroup("00*", 1, members), c.StartGroup("01*", 1, members), c.StartGroup("1*", 1, members))
	windows := readwindow.NewSet(reader.Host, loadedTransport{reader.Endpoint}, reader.Router)
	runRound := func(key keyspace.Key, succeeds bool) {
		var permits readwindow.Permits
		windows.Acquire(&permits, key, time.Hour, func() {})
		c.RunFor(time.Second)
		if !succeeds {
			permits.ReportCongestion()
		}
		permits.Release(succeeds)
	}
	healthyKey := keyspace.Key{0x80}
	runRound(healthyKey, true)
	runRound(keyspace.Key{}, false)
	runRound(keyspace.Key{}, false)
	require.Equal(t, readwindow.MaxRangeReads, windows.GetCapacity(healthyKey, time.Minute))
	runRound(keyspace.Key{0x40}, false)
	require.Equal(t, 1, windows.GetCapacity(healthyKey, time.Minute))
}
