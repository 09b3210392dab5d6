package lookup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/replica"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// watchBound is the time within which a watch delivers the current state or ErrUnavailable.
const watchBound = time.Minute

// signRosterUpdates returns a record for each of the first 20 contacts of startRoster.
func (c *cluster) signRosterUpdates(sequence, expiresAt uint64) (updates []*record.Record) {
	for index := range 20 {
		updates = append(updates, c.sign(record.Record{Name: fmt.Sprint(index), Sequence: sequence, ExpiresAt: expiresAt}))
	}
	return updates
}

func (c *cluster) writeEach(writer *testPeer, records []*record.Record) {
	for _, r := range records {
		require.NoError(c.t, c.write(writer, r))
	}
}

func requireRosterStates(t *testing.T, latest []GetResult, expected []*record.Record, isExpired bool) {
	t.Helper()
	for index, r := range expected {
		require.Equal(t, GetResult{Record: r, Expired: isExpired}, latest[index], "contact %d", index)
	}
}

func TestRosterFindsUpdatesAfterLossOfSubscriptions(t *testing.T) {
	for name, loseSubscriptions := range map[string]func(c *cluster, members []*testPeer, watcher *testPeer){
		"members restart": func(c *cluster, members []*testPeer, _ *testPeer) {
			for _, p := range members {
				p.mux = new(rpc.Mux)
				p.voter = replica.New(p, p.endpoint, p.mux, c.network.ID, p.store, p)
			}
		},
		"notifications are lost": func(_ *cluster, _ []*testPeer, watcher *testPeer) {
			watcher.intercept = func(request *rpc.Request) bool {
				_, isNotification := request.Message.(*message.Notification)
				return isNotification
			}
			watcher.After(20*time.Second, func() { watcher.intercept = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			members := c.addMembers(16)
			proof := c.startGroup("*", 1, members)
			writer, watcher := c.addReader(proof), c.addReader(proof)
			latest, lostAt := c.startRoster(watcher), c.Now()
			loseSubscriptions(c, members, watcher)
			missed, later := c.signRosterUpdates(1, 0), c.signRosterUpdates(2, 0)
			c.writeEach(writer, missed)
			c.RunFor(lostAt + watchBound - c.Now())
			requireRosterStates(t, latest, missed, false)

			c.writeEach(writer, later)
			c.RunFor(3 * time.Second)
			requireRosterStates(t, latest, later, false)
		})
	}
}

// A member notifies nobody of a record that it gets by repair.
func TestRosterFindsUpdatesThatArriveByRepair(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	latest, repaired := c.startRoster(c.addReader(c.startGroup("*", 1, members))), c.signRosterUpdates(1, 0)
	for _, r := range repaired {
		c.storeRecord(r, members)
	}
	c.RunFor(watchBound)
	requireRosterStates(t, latest, repaired, false)
}

func TestRosterThatStartsOfflineReportsEveryKey(t *testing.T) {
	c := newCluster(t)
	watcher := c.addReader(c.startGroup("*", 1, c.addMembers(4)))
	c.lossShare = 1
	for _, result := range c.startRoster(watcher) {
		require.ErrorIs(t, result.Err, ErrUnavailable)
	}
}

// The frontends of the watcher's route answer it, but the other members may be saving writes without them.
func TestRosterDoesNotRelyOnIsolatedMembers(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(16)
	putBehindNAT(members[4:]...)
	latest := c.startRoster(c.addReader(c.startGroup("*", 1, members)))
	killPeers(members[4:])
	for _, p := range members[:4] {
		p.memberships[0].IsIsolated = true
	}
	c.RunFor(watchBound)
	for _, result := range latest {
		require.ErrorIs(t, result.Err, ErrUnavailable)
	}
}

func TestRosterReportsExpiryAfterSuspend(t *testing.T) {
	for _, stopsWallClock := range []bool{false, true} {
		t.Run(fmt.Sprint("wall clock stops: ", stopsWallClock), func(t *testing.T) {
			const lifetime = time.Hour
			c := newCluster(t)
			proof := c.startGroup("*", 1, c.addMembers(7))
			watcher, expiring := c.addReader(proof), c.signRosterUpdates(1, uint64(c.WallTime().Add(lifetime).Unix()))
			c.writeEach(c.addReader(proof), expiring)
			latest := c.startRoster(watcher)
			requireRosterStates(t, latest, expiring, false)
			if stopsWallClock {
				watcher.SuspendAllClocks()
			} else {
				watcher.Suspend()
			}
			c.RunFor(lifetime)
			watcher.Resume()
			c.RunFor(watchBound)
			requireRosterStates(t, latest, expiring, true)
		})
	}
}

// Members of earlier releases do not answer a check.
func TestRosterNeedsNoQuorumReadsWithoutChecks(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			_, isCheck := request.Message.(*message.WatchCheck)
			return isCheck
		}
	}
	latest := c.startRoster(c.addReader(c.startGroup("*", 1, members)))
	readCount := c.countSentReads()
	c.RunFor(5 * time.Minute)
	require.Equal(t, readCount, c.countSentReads())
	require.Equal(t, make([]GetResult, rosterSize), latest)
}

func TestUnavailableRangeDoesNotDelayWatchesOfAnother(t *testing.T) {
	c := newCluster(t)
	lost := c.addMembers(4)
	proofs := []*ring.Proof{c.startGroup("0*", 1, lost), c.startGroup("1*", 1, c.addMembers(4))}
	watcher := c.addReader(proofs...)
	killPeers(lost[:2])
	outcomes := make([]*GetResult, MaxWatches)
	var healthy []int
	for index := range outcomes {
		key := record.DeriveKey(c.owner.ID(), fmt.Sprint(index))
		if proofs[1].Config().Prefix.Contains(key) {
			healthy = append(healthy, index)
		}
		watcher.client.Watch(key, func(result GetResult) { outcomes[index] = &result })
	}
	c.RunFor(2 * DefaultTimeout)
	for _, index := range healthy {
		require.Equal(t, &GetResult{}, outcomes[index])
	}
	c.RunFor(watchBound - 2*DefaultTimeout)
	require.False(t, slices.Contains(outcomes, nil), "a watch has reported neither a state nor an error")
}

func TestRefusedSubscriptionsAreNotRepeatedSooner(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	requestCount := 0
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			subscribe, isSubscribe := request.Message.(*message.Subscribe)
			if isSubscribe && subscribe.LeaseSeconds > 0 {
				requestCount++
				request.Reply(&message.SubscribeReply{IsMember: true})
			}
			return isSubscribe
		}
	}
	latest, saved := c.startRoster(c.addReader(c.startGroup("*", 1, members))), c.signValue("0", 1)
	requestCount = 0
	c.RunFor(2 * time.Minute)
	require.Zero(t, requestCount)
	c.storeRecord(saved, members)
	for _, p := range members {
		p.intercept = nil
	}
	c.RunFor(watchBound)
	require.Equal(t, GetResult{Record: saved}, latest[0])
}

func TestIdleTrafficOfWatchesDoesNotGrow(t *testing.T) {
	measureIdleBytes := func(keyCount int) uint64 {
		c := newCluster(t)
		watcher := c.addReader(c.startGroup("*", 1, c.addMembers(4)))
		for index := range keyCount {
			watcher.client.Watch(record.DeriveKey(c.owner.ID(), fmt.Sprint(index)), func(result GetResult) { require.NoError(t, result.Err) })
		}
		c.RunFor(time.Minute)
		byteCount := c.countSentBytes()
		c.RunFor(20 * time.Minute)
		return c.countSentBytes() - byteCount
	}
	smallByteCount, largeByteCount := measureIdleBytes(rosterSize), measureIdleBytes(MaxWatches)
	knownbug.ExpectFailure(t, "idle traffic grows", func(t require.TestingT) {
		require.Less(t, largeByteCount, smallByteCount*3/2, "idle traffic grows with the number of keys")
	})
}
