package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
)

const valueLifetime = 15 * time.Second

var lifetimeOptions = WriteOptions{Lifetime: valueLifetime, Timeout: time.Minute}

// requireFullLifetime checks a put that starts now.
func (c *cluster) requireFullLifetime(writer *testPeer) {
	c.t.Helper()
	outcome := c.runPut(writer, record.Record{Name: "presence"}, lifetimeOptions)
	require.NoError(c.t, outcome.err)
	require.WithinDuration(c.t, c.WallTime().Add(valueLifetime), time.Unix(int64(outcome.attempts[0].ExpiresAt), 0), 1500*time.Millisecond)
}

func TestLifetimeIgnoresEarlierMeasurements(t *testing.T) {
	c := newCluster(t)
	writer := c.addReader(c.startGroup("*", 1, c.addMembers(7)))
	c.requireFullLifetime(writer)
	writer.SuspendAllClocks()
	c.RunFor(30 * time.Second)
	writer.Resume()
	c.requireFullLifetime(writer)
}

func TestSlowTimeQueryIsRepeated(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 10 * time.Second, time.Hour} {
		c := newCluster(t)
		members := c.addMembers(7)
		writer := c.addReader(c.startGroup("*", 1, members))
		writer.SetClockOffset(offset)
		for _, p := range members[4:] {
			p.Suspend()
			c.After(25*time.Second, p.Resume)
		}
		var measuredError time.Duration
		writer.client.GetNetworkTime(record.DeriveKey(c.owner.ID(), "time"), time.Minute, func(now time.Time, err error) {
			require.NoError(t, err)
			measuredError = now.Sub(c.WallTime()).Abs() + 1
		})
		c.requireFullLifetime(writer)
		require.True(t, c.RunUntil(time.Minute, func() bool { return measuredError > 0 }))
		require.Less(t, measuredError, time.Second)
	}
}

// The writer stops at every point of a put, for twice the lifetime.
func TestInterruptedPutStoresNoExpiredValue(t *testing.T) {
	for name, interrupt := range map[string]func(*testPeer){"stop": (*testPeer).Pause, "suspend": (*testPeer).Suspend, "pause": (*testPeer).SuspendAllClocks} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			members, log := c.addMembers(7), newMemorySequenceLog()
			proof := c.startGroup("*", 1, members)
			log.delay = 30 * time.Millisecond
			refusalCount := 0
			for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 5 * time.Millisecond {
				writer, draft := c.startWriter(proof, log), record.Record{Name: fmt.Sprint(delay)}
				live := c.put(writer, draft)
				outcome := c.startPut(writer, c.owner, draft, lifetimeOptions)
				c.RunFor(delay)
				wasSent := len(outcome.attempts) > 0
				interrupt(writer)
				c.RunFor(2 * valueLifetime)
				writer.Resume()
				if c.awaitPuts(outcome); wasSent {
					continue
				}
				if outcome.err == nil {
					live = outcome.attempts[0]
				} else {
					require.ErrorIs(t, outcome.err, ErrUnavailable)
					refusalCount++
				}
				c.requireRecord(c.addReader(proof), live)
			}
			require.Positive(t, refusalCount)
		})
	}
}

func TestPutIsNotRepeatedAfterItsLifetime(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	live := c.put(writer, record.Record{Name: "presence"})
	dropWrites(members, true)
	c.After(2*valueLifetime, func() { dropWrites(members, false) })
	require.ErrorIs(t, c.runPut(writer, record.Record{Name: live.Name}, lifetimeOptions).err, ErrUnavailable)
	c.RunFor(2 * valueLifetime)
	c.requireRecord(writer, live)
}

// interruptRefusedPut starts a put whose members refuse writes, as in a handoff. After its first repeated
// round, interrupt lets the lifetime end. The members then accept writes, and must not get the record.
func interruptRefusedPut(t *testing.T, interrupt func(c *cluster, writer *testPeer, members []*testPeer)) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	writer := c.addReader(proof)
	live := c.put(writer, record.Record{Name: "presence"})
	isRefusing, unconditionalCount := true, 0
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			if !isWrite || !isRefusing {
				return false
			}
			if !write.RequiresLive {
				unconditionalCount++
			}
			request.Reply(message.PackVoteReply(message.VoteReply{Vote: message.Vote{Status: message.VotePaused, Ref: proof.Config().Ref}}, nil))
			return true
		}
	}
	setLoopbackDelay(append(members, writer)...)
	outcome := c.startPut(writer, c.owner, record.Record{Name: live.Name}, lifetimeOptions)
	require.True(t, c.RunUntil(DefaultTimeout, func() bool { return unconditionalCount > 0 }))
	c.RunFor(20 * time.Millisecond)
	interrupt(c, writer, members)
	isRefusing = false
	c.awaitPuts(outcome)
	require.Zero(t, countHolders(members, outcome.attempts[0]))
	require.ErrorIs(t, outcome.err, ErrUnavailable)
}

func TestPutThatIsPausedAfterRefusalsStoresNoExpiredValue(t *testing.T) {
	interruptRefusedPut(t, func(c *cluster, writer *testPeer, _ []*testPeer) {
		writer.SuspendAllClocks()
		c.RunFor(2 * valueLifetime)
		writer.Resume()
	})
}

// pauseMembers stops members for 8 s. The others vote on the time at once, so the median of a query is that old.
func (c *cluster) pauseMembers(members []*testPeer) {
	for _, p := range members {
		p.Pause()
	}
	c.RunFor(8 * time.Second)
	for _, p := range members {
		p.Resume()
	}
}

func TestSlowTimeQueryOfARefusedPutStoresNoExpiredValue(t *testing.T) {
	interruptRefusedPut(t, func(c *cluster, _ *testPeer, members []*testPeer) {
		c.RunFor(valueLifetime - 5*time.Second)
		c.pauseMembers(members[2:])
	})
}

func TestSignedRecordIsSentAfterASlowTimeQueryOnlyIfItIsLive(t *testing.T) {
	for lifetime, isLive := range map[time.Duration]bool{5 * time.Second: false, 12 * time.Second: true, time.Hour: true} {
		c := newCluster(t)
		members := c.addMembers(4)
		writer := c.addReader(c.startGroup("*", 1, members))
		signed := c.sign(record.Record{Name: "presence", Sequence: 1, ExpiresAt: uint64(c.WallTime().Add(lifetime).Unix())})
		isSent := false
		options := WriteOptions{RequiresLive: true, Timeout: time.Minute, OnAttempt: func(*record.Record) { isSent = true }}
		err := await(c, func(onDone func(error)) {
			writer.client.Write([]*record.Record{signed}, options, onDone)
			c.pauseMembers(members[2:])
		})
		require.Equal(t, isLive, isSent, "lifetime %s", lifetime)
		require.Equal(t, isLive, err == nil, "lifetime %s: %v", lifetime, err)
	}
}

func TestMembersWithFastClocksDoNotBlockAPutWithALifetime(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	writer := c.addReader(c.startGroup("*", 1, members))
	for _, p := range members[:2] {
		p.SetClockOffset(time.Hour)
	}
	dropWrites(members[5:], true)
	outcome := c.runPut(writer, record.Record{Name: "presence"}, WriteOptions{Lifetime: valueLifetime})
	require.NoError(t, outcome.err)
}

func TestSignedPutOfAnExpiredRecordIsRefused(t *testing.T) {
	c := newCluster(t)
	writer := c.addReader(c.startGroup("*", 1, c.addMembers(4)))
	expired := c.sign(record.Record{Name: "presence", Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() - 5)})
	err := await(c, func(onDone func(error)) {
		writer.client.Write([]*record.Record{expired}, WriteOptions{IsReserved: true, RequiresLive: true}, onDone)
	})
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotErrorIs(t, err, ErrOutcomeUnknown)
	require.Equal(t, GetResult{}, c.get(writer, expired.Key()))
}

// A group of one has no further acknowledgement at which the writer could notice the suspend.
func TestPutIsNotReportedAsSavedAfterItsLifetime(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(1)
	writer := c.addReader(c.startGroup("*", 1, members))
	outcome := c.startPut(writer, c.owner, record.Record{Name: "presence"}, lifetimeOptions)
	require.True(t, c.RunUntil(DefaultTimeout, func() bool { return len(outcome.attempts) > 0 && countHolders(members, outcome.attempts[0]) > 0 }))
	writer.SetClockOffset(2 * valueLifetime)
	c.awaitPuts(outcome)
	require.ErrorIs(t, outcome.err, ErrOutcomeUnknown)
}

// The members of this cluster measure no network time, so one with a slow clock acts like a faulty one.
func TestFaultyMemberSpreadsNoExpiredValueOfAPausedPut(t *testing.T) {
	c := newCluster(t)
	members, log := c.addMembers(4), newMemorySequenceLog()
	writer := c.startWriter(c.startGroup("*", 1, members), log)
	members[0].SetClockOffset(-time.Hour)
	outcome := c.startPut(writer, c.owner, record.Record{Name: "presence"}, lifetimeOptions)
	// The record is signed, and waits for its log.
	require.True(t, c.RunUntil(time.Second, func() bool { return writer.client.reservations.Len() > 0 }))
	c.RunFor(log.delay - time.Millisecond)
	writer.SuspendAllClocks()
	c.RunFor(2 * valueLifetime)
	writer.Resume()
	c.awaitPuts(outcome)
	require.ErrorIs(t, outcome.err, ErrOutcomeUnknown)
	knownbug.ExpectFailure(t, "repair will spread the expired value", func(t require.TestingT) {
		require.Zero(t, countHolders(members, outcome.attempts[0]), "repair will spread the expired value")
	})
}
