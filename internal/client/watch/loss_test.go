package watch_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// watchBound is the time within which a watch delivers the current state or ErrUnavailable.
const watchBound = time.Minute

// signKeyUpdates returns a record for each of the first 20 contacts of watchKeys.
func signKeyUpdates(c *static.Cluster, sequence, expiresAt uint64) (updates []*record.Record) {
	for index := range 20 {
		updates = append(updates, c.Sign(record.Record{Name: fmt.Sprint(index), Sequence: sequence, ExpiresAt: expiresAt}))
	}
	return updates
}

func writeEach(c *static.Cluster, writer *static.Peer, records []*record.Record) {
	for _, r := range records {
		require.NoError(c.T, c.Write(writer, r))
	}
}

func requireKeyStates(t *testing.T, latest []lookup.GetResult, expected []*record.Record, isExpired bool) {
	t.Helper()
	for index, r := range expected {
		require.Equal(t, lookup.GetResult{Record: r, Expired: isExpired}, latest[index], "contact %d", index)
	}
}

func restartMembers(c *static.Cluster, members []*static.Peer, _ *static.Peer) {
	for _, p := range members {
		p.Mux = new(rpc.Mux)
		p.StartVoter(c.Parameters.ID)
	}
}

func TestRosterFindsUpdatesAfterLossOfSubscriptions(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for name, loseSubscriptions := range map[string]func(c *static.Cluster, members []*static.Peer, watcher *static.Peer){
		"members restart": restartMembers,
		"notifications are lost": func(_ *static.Cluster, _ []*static.Peer, watcher *static.Peer) {
			watcher.Intercept = func(request *rpc.Request) bool {
				_, isNotification := request.Message.(*message.Notification)
				return isNotification
			}
			watcher.After(20*time.Second, func() { watcher.Intercept = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(16)
			proof := c.StartGroup("*", 1, members)
			writer, watcher := c.AddReader(proof), c.AddReader(proof)
			latest, lostAt := watchKeys(c, watcher), c.Now()
			loseSubscriptions(c, members, watcher)
			missed, later := signKeyUpdates(c, 1, 0), signKeyUpdates(c, 2, 0)
			writeEach(c, writer, missed)
			c.RunFor(lostAt + watchBound - c.Now())
			requireKeyStates(t, latest, missed, false)

			writeEach(c, writer, later)
			c.RunFor(3 * time.Second)
			requireKeyStates(t, latest, later, false)
		})
	}
}

// A member notifies nobody of a record that it gets by repair.
func TestRosterFindsUpdatesThatArriveByRepair(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	latest, repaired := watchKeys(c, c.AddReader(c.StartGroup("*", 1, members))), signKeyUpdates(c, 1, 0)
	for _, r := range repaired {
		c.StoreRecord(r, members)
	}
	c.RunFor(watchBound)
	requireKeyStates(t, latest, repaired, false)
}

func TestRosterThatStartsOfflineReportsEveryKey(t *testing.T) {
	c := static.New(t)
	watcher := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
	c.LossShare = 1
	for _, result := range watchKeys(c, watcher) {
		require.ErrorIs(t, result.Err, lookup.ErrUnavailable)
	}
}

// The frontends of the watcher's route answer it, but the other members may be saving writes without them.
func TestRosterDoesNotRelyOnIsolatedMembers(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	static.PutBehindNAT(members[4:]...)
	latest := watchKeys(c, c.AddReader(c.StartGroup("*", 1, members)))
	static.KillPeers(members[4:])
	for _, p := range members[:4] {
		p.Memberships[0].IsIsolated = true
	}
	c.RunFor(watchBound)
	for _, result := range latest {
		require.ErrorIs(t, result.Err, lookup.ErrUnavailable)
	}
}

func TestRosterReportsExpiryAfterSuspend(t *testing.T) {
	for _, stopsWallClock := range []bool{false, true} {
		t.Run(fmt.Sprint("wall clock stops: ", stopsWallClock), func(t *testing.T) {
			const lifetime = time.Hour
			c := static.New(t)
			proof := c.StartGroup("*", 1, c.AddMembers(7))
			watcher, expiring := c.AddReader(proof), signKeyUpdates(c, 1, uint64(c.WallTime().Add(lifetime).Unix()))
			writeEach(c, c.AddReader(proof), expiring)
			latest := watchKeys(c, watcher)
			requireKeyStates(t, latest, expiring, false)
			if stopsWallClock {
				watcher.SuspendAllClocks()
			} else {
				watcher.Suspend()
			}
			c.RunFor(lifetime)
			watcher.Resume()
			c.RunFor(watchBound)
			requireKeyStates(t, latest, expiring, true)
		})
	}
}

func TestRosterNeedsNoQuorumReadsWhileFaultyMembersIgnoreChecks(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	for _, p := range members[:2] {
		p.Intercept = func(request *rpc.Request) bool {
			_, isCheck := request.Message.(*message.Subscribe)
			return isCheck
		}
	}
	latest := watchKeys(c, c.AddReader(c.StartGroup("*", 1, members)))
	readCount := countSentReads(c)
	c.RunFor(5 * time.Minute)
	require.Equal(t, readCount, countSentReads(c))
	require.Equal(t, make([]lookup.GetResult, rosterSize), latest)
}

func TestUnavailableRangeDoesNotDelayWatchesOfAnother(t *testing.T) {
	c := static.New(t)
	lost := c.AddMembers(4)
	proofs := []*ring.Proof{c.StartGroup("0*", 1, lost), c.StartGroup("1*", 1, c.AddMembers(4))}
	watcher := c.AddReader(proofs...)
	static.KillPeers(lost[:2])
	outcomes := make([]*lookup.GetResult, largeKeyCount)
	var healthy []int
	for index := range outcomes {
		key := record.DeriveKey(c.Owner.ID(), fmt.Sprint(index))
		if proofs[1].Config().Prefix.Contains(key) {
			healthy = append(healthy, index)
		}
		watcher.Client.Watch(key, func(result lookup.GetResult) { outcomes[index] = &result })
	}
	c.RunFor(2 * lookup.DefaultTimeout)
	for _, index := range healthy {
		require.Equal(t, &lookup.GetResult{}, outcomes[index])
	}
	c.RunFor(watchBound - 2*lookup.DefaultTimeout)
	require.False(t, slices.Contains(outcomes, nil), "a watch has reported neither a state nor an error")
}

func TestRefusedSubscriptionsAreNotRepeatedSooner(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	requestCount := 0
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			subscribe, isSubscribe := request.Message.(*message.Subscribe)
			if isSubscribe && subscribe.LeaseSeconds > 0 {
				requestCount += len(subscribe.States)
				request.Reply(&message.SubscribeReply{ServedMask: math.MaxUint16, CurrentMask: math.MaxUint16})
			}
			return isSubscribe
		}
	}
	latest, saved := watchKeys(c, c.AddReader(c.StartGroup("*", 1, members))), c.SignValue("0", 1)
	requestCount = 0
	c.RunFor(2 * time.Minute)
	require.LessOrEqual(t, requestCount, 5*rosterSize, "one check of each key in 35 s, and a few early ones")
	c.StoreRecord(saved, members)
	for _, p := range members {
		p.Intercept = nil
	}
	c.RunFor(watchBound)
	require.Equal(t, lookup.GetResult{Record: saved}, latest[0])
}

func TestIdleTrafficOfWatchesDoesNotGrow(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	measureIdleBytes := func(keyCount int) uint64 {
		c := static.New(t)
		watcher := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
		for index := range keyCount {
			watcher.Client.Watch(record.DeriveKey(c.Owner.ID(), fmt.Sprint(index)), func(result lookup.GetResult) { require.NoError(t, result.Err) })
		}
		c.RunFor(time.Minute)
		byteCount := countSentBytes(c)
		c.RunFor(20 * time.Minute)
		return countSentBytes(c) - byteCount
	}
	smallByteCount, largeByteCount := measureIdleBytes(rosterSize), measureIdleBytes(largeKeyCount)
	knownbug.ExpectMiss(t, "growth of the idle traffic", float64(largeByteCount)/float64(smallByteCount), 1.5, 4)
}

// measureDelayBesideALaggingMember returns the longest time until a watch has an update, for any member that misses the write and
// confirms the old state. loseSubscriptions runs just after a check.
func measureDelayBesideALaggingMember(t *testing.T, loseSubscriptions func(*static.Cluster, []*static.Peer, *static.Peer)) (maxDelay time.Duration) {
	const memberCount = 4
	for laggingIndex := range memberCount {
		c := static.New(t)
		members := c.AddMembers(memberCount)
		proof, missed := c.StartGroup("*", 1, members), c.SignValue("0", 1)
		writer, watcher := c.AddReader(proof), c.AddReader(proof)
		latest, isChecked := watchKeys(c, watcher), false
		for index, p := range members {
			p.Intercept = func(request *rpc.Request) bool {
				if subscribe, isSubscribe := request.Message.(*message.Subscribe); isSubscribe {
					isChecked = isChecked || slices.Contains(subscribe.States, message.WatchedState{Key: missed.Key()})
				}
				_, isWrite := request.Message.(*message.Write)
				return isWrite && index == laggingIndex
			}
		}
		require.True(t, c.RunUntil(watchBound, func() bool { return isChecked }))
		c.RunFor(100 * time.Millisecond)
		lostAt := c.Now()
		loseSubscriptions(c, members, watcher)
		require.NoError(t, c.Write(writer, missed))
		require.True(t, c.RunUntil(5*watchBound, func() bool { return latest[0].Record != nil || latest[0].Err != nil }))
		require.Equal(t, lookup.GetResult{Record: missed}, latest[0])
		maxDelay = max(maxDelay, c.Now()-lostAt)
	}
	return maxDelay
}

// The outage is too short for the watcher to notice.
func TestWatchFindsTheUpdateOfAnOutageBesideALaggingMember(t *testing.T) {
	delay := measureDelayBesideALaggingMember(t, func(c *static.Cluster, _ []*static.Peer, watcher *static.Peer) {
		endsAt := c.Now() + 6*time.Second
		c.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
			if c.Now() > endsAt || packet.To != watcher.Address() {
				c.Deliver(40*time.Millisecond, packet)
			}
		})
	})
	require.LessOrEqual(t, delay, watchBound)
}

func TestKnownBugWatchTrustsALaggingMemberAfterTheOthersRestart(t *testing.T) {
	knownbug.ExpectMiss(t, "delay of the update", measureDelayBesideALaggingMember(t, restartMembers), watchBound, 75*time.Second)
}
