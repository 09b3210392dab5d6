package readwindow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/readwindow"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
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

type pingCountingTransport struct {
	rpc.Transport
	counts map[identity.ID]int
}

func (pingCountingTransport) GetLoadDelay() time.Duration { return time.Second }

func (p pingCountingTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	p.counts[to.ID]++
	return p.Transport.Call(to, m, options, onReply)
}

func TestPausingWindowPingsADeadMonitorOnce(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	reader, dead := c.AddReader(c.StartGroup("*", 1, members)), members[:5]
	static.KillPeers(dead)
	transport := pingCountingTransport{reader.Endpoint, map[identity.ID]int{}}
	windows := readwindow.NewSet(reader.Host, transport, reader.Router)
	for range 100 {
		var permits readwindow.Permits
		windows.Acquire(&permits, keyspace.Key{}, time.Hour, func() {})
		c.RunFor(3 * time.Second)
		permits.ReportCongestion()
		permits.Release(false)
	}
	require.Greater(t, len(transport.counts), len(members)/2)
	for _, p := range dead {
		require.LessOrEqual(t, transport.counts[p.Endpoint.Self()], 1)
	}
}

func TestOnlyAConfigurationThatEndsAnOutageEndsThePause(t *testing.T) {
	for name, test := range map[string]struct {
		replacedCount int
		generation    uint64
		isPausing     bool
	}{
		"ordinary change":       {5, 0, true},
		"over f members differ": {6, 0, false},
		"recovery":              {1, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(16 + test.replacedCount)
			reader := c.AddReader(c.StartGroup("*", 1, members[:16]))
			for _, p := range members {
				p.SetReceiveDelay(100 * time.Millisecond)
			}
			windows := readwindow.NewSet(reader.Host, pingCountingTransport{reader.Endpoint, map[identity.ID]int{}}, reader.Router)
			for range 10 {
				var permits readwindow.Permits
				windows.Acquire(&permits, keyspace.Key{}, time.Hour, func() {})
				c.RunFor(3 * time.Second)
				permits.ReportCongestion()
				permits.Release(false)
			}
			require.True(t, windows.IsSaturated(reader.Router.FindRoute(keyspace.Key{})))
			reader.Router.Add(c.Certify("*", 2, members[test.replacedCount:], func(config *ring.Config) { config.Generation = test.generation }))
			route := reader.Router.FindRoute(keyspace.Key{})
			require.EqualValues(t, 2, route.Config.Epoch)
			require.Equal(t, test.isPausing, windows.IsSaturated(route))
		})
	}
}
