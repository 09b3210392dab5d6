package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// measureClockError returns the network time that a new reader obtains, minus the true time.
func measureClockError(c *static.Cluster, key keyspace.Key, proof *ring.Proof) (offset time.Duration, err error) {
	isDone := false
	c.AddReader(proof).Client.GetNetworkTime(key, 0, func(now time.Time, timeErr error) { isDone, offset, err = true, now.Sub(c.WallTime()), timeErr })
	require.True(c.T, c.RunUntil(time.Minute, func() bool { return isDone }))
	return offset, err
}

func TestMinorityOfWrongClocksDecidesNoExpiry(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		for index, wrongCount := range []int{22, 31} {
			saved := signExpiring(c, uint64(1+index), testLifetime)
			c.StoreRecord(saved, members)
			requireExpiryInTime(c, saved, members[:wrongCount], proof)
		}
	})
}

func TestMinorityOfWrongClocksCannotMoveTheNetworkTime(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		for _, offset := range []time.Duration{clockError, -clockError, 8 * time.Second, -8 * time.Second} {
			falsifyTime(members[:31], offset)
			measured, err := measureClockError(c, keyspace.Key{}, proof)
			require.NoError(t, err)
			require.LessOrEqual(t, measured.Abs(), time.Second, "31 clocks are wrong by %s", offset)
		}
	})
}

func TestExpiryAndTimeAreUnavailableWithoutAMajorityOfEqualClocks(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		saved := signExpiring(c, 1, time.Hour)
		c.StoreRecord(saved, members)
		falsifyTime(members[:22], clockError)
		static.KillPeers(members[43:])
		require.ErrorIs(t, c.Get(c.AddReader(proof), saved.Key()).Err, lookup.ErrUnavailable)
		_, err := measureClockError(c, saved.Key(), proof)
		require.ErrorIs(t, err, lookup.ErrUnavailable)
		// A put without a lifetime needs neither.
		c.RequireRecord(c.AddReader(proof), c.Put(c.AddReader(proof), record.Record{Name: saved.Name, Value: []byte("value")}))
	})
}

func TestReadAtTheExpiryTimeWaitsUntilAMajorityAgrees(t *testing.T) {
	c := static.New(t)
	members, saved := c.AddMembers(4), signExpiring(c, 1, 3*time.Second)
	reader := c.AddReader(c.StartGroup("*", 1, members))
	c.StoreRecord(saved, members)
	falsifyTime(members[:2], 5*time.Second)
	require.Equal(t, lookup.GetResult{Record: saved, Expired: true}, c.Get(reader, saved.Key()))
	require.GreaterOrEqual(t, uint64(c.WallTime().Unix()), saved.ExpiresAt)
}

func TestWatchDeliversTheExpiryAfterAFailedTimeQuery(t *testing.T) {
	for _, offset := range []time.Duration{clockError, -clockError} {
		t.Run(offset.String(), func(t *testing.T) {
			c := static.New(t)
			members, saved := c.AddMembers(4), signExpiring(c, 1, testLifetime)
			watcher, answersAt := c.AddReader(c.StartGroup("*", 1, members)), c.Now()+lookup.DefaultTimeout+time.Second
			watcher.SetClockOffset(offset)
			c.StoreRecord(saved, members)
			for _, p := range members {
				p.Intercept = func(request *rpc.Request) bool {
					read, isRead := request.Message.(*message.Read)
					return isRead && read.Deadline == message.DeadlineNow && c.Now() < answersAt
				}
			}
			results := c.StartWatch(watcher)
			c.RunFor(testLifetime)
			require.Equal(t, []lookup.GetResult{{Record: saved}, {Record: saved, Expired: true}}, *results)
		})
	}
}

func TestWatchBacksOffWhileTheClocksHaveNoMajority(t *testing.T) {
	c := static.New(t)
	members, saved := c.AddMembers(4), signExpiring(c, 1, 40*time.Minute)
	watcher, queryCount := c.AddReader(c.StartGroup("*", 1, members)), 0
	c.StoreRecord(saved, members)
	members[0].SetClockOffset(-time.Minute)
	members[1].SetClockOffset(-time.Minute)
	members[2].Intercept = func(request *rpc.Request) bool {
		if read, isRead := request.Message.(*message.Read); isRead && read.Deadline == message.DeadlineNow {
			queryCount++
		}
		return false
	}
	results := c.StartWatch(watcher)
	c.RunFor(30 * time.Minute)
	// Without a delay, 180 measurements would ask this member at least 6 times each.
	require.Less(t, queryCount, 360)
	// The watch learns of the expiry without the time, when three clocks have reached it.
	c.RunFor(12 * time.Minute)
	require.Equal(t, lookup.GetResult{Record: saved, Expired: true}, (*results)[len(*results)-1])
}

// TestMinorityOfWrongClocksDecidesNoExpiry is the other side of this limit.
func TestKnownBugMajorityOfFastClocksReportsALiveValueAsExpired(t *testing.T) {
	c := static.New(t)
	members, saved := c.AddMembers(64), signExpiring(c, 1, time.Hour)
	reader := c.AddReader(c.StartGroup("*", 1, members))
	c.StoreRecord(saved, members)
	falsifyTime(members[:33], clockError)
	result := c.Get(reader, saved.Key())
	knownbug.ExpectFailure(t, "Should be false", func(t require.TestingT) { require.False(t, result.Expired) }, func() {
		// The value returns with the correct time, unless it has been erased.
		falsifyTime(members, 0)
		c.RequireRecord(c.AddReader(reader.Router.Routes()...), saved)
	})
}
