package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

const valueLifetime = 15 * time.Second

var lifetimeOptions = lookup.WriteOptions{Lifetime: valueLifetime, Timeout: time.Minute}

// requireFullLifetime checks a put that starts now.
func requireFullLifetime(c *static.Cluster, writer *static.Peer) {
	c.T.Helper()
	outcome := runPut(c, writer, record.Record{Name: "presence"}, lifetimeOptions)
	require.NoError(c.T, outcome.err)
	require.WithinDuration(c.T, c.WallTime().Add(valueLifetime), time.Unix(int64(outcome.attempts[0].ExpiresAt), 0), 1500*time.Millisecond)
}

func TestLifetimeIgnoresEarlierMeasurements(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(7)))
	requireFullLifetime(c, writer)
	writer.SuspendAllClocks()
	c.RunFor(30 * time.Second)
	writer.Resume()
	requireFullLifetime(c, writer)
}

func TestSlowTimeQueryIsRepeated(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 10 * time.Second, time.Hour} {
		c := static.New(t)
		members := c.AddMembers(7)
		writer := c.AddReader(c.StartGroup("*", 1, members))
		writer.SetClockOffset(offset)
		for _, p := range members[4:] {
			p.Suspend()
			c.After(25*time.Second, p.Resume)
		}
		var measuredError time.Duration
		writer.Client.GetNetworkTime(record.DeriveKey(c.Owner.ID(), "time"), time.Minute, func(now time.Time, err error) {
			require.NoError(t, err)
			measuredError = now.Sub(c.WallTime()).Abs() + 1
		})
		requireFullLifetime(c, writer)
		require.True(t, c.RunUntil(time.Minute, func() bool { return measuredError > 0 }))
		require.Less(t, measuredError, time.Second)
	}
}

// The writer stops at every point of a put, for twice the lifetime.
func TestInterruptedPutStoresNoExpiredValue(t *testing.T) {
	for name, interrupt := range map[string]func(*static.Peer){"stop": (*static.Peer).Pause, "suspend": (*static.Peer).Suspend, "pause": (*static.Peer).SuspendAllClocks} {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			members, log := c.AddMembers(7), newMemorySequenceLog()
			proof := c.StartGroup("*", 1, members)
			log.delay = 30 * time.Millisecond
			refusalCount := 0
			for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 5 * time.Millisecond {
				writer, draft := startWriter(c, proof, log), record.Record{Name: fmt.Sprint(delay)}
				live := c.Put(writer, draft)
				outcome := startPut(c, writer, c.Owner, draft, lifetimeOptions)
				c.RunFor(delay)
				wasSent := len(outcome.attempts) > 0
				interrupt(writer)
				c.RunFor(2 * valueLifetime)
				writer.Resume()
				if awaitPuts(c, outcome); wasSent {
					continue
				}
				if outcome.err == nil {
					live = outcome.attempts[0]
				} else {
					require.ErrorIs(t, outcome.err, lookup.ErrUnavailable)
					refusalCount++
				}
				c.RequireRecord(c.AddReader(proof), live)
			}
			require.Positive(t, refusalCount)
		})
	}
}

func TestPutIsNotRepeatedAfterItsLifetime(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	live := c.Put(writer, record.Record{Name: "presence"})
	dropWrites(members, true)
	c.After(2*valueLifetime, func() { dropWrites(members, false) })
	require.ErrorIs(t, runPut(c, writer, record.Record{Name: live.Name}, lifetimeOptions).err, lookup.ErrUnavailable)
	c.RunFor(2 * valueLifetime)
	c.RequireRecord(writer, live)
}

// interruptRefusedPut starts a put whose members refuse writes, as in a handoff. After its first repeated
// round, interrupt lets the lifetime end. The members then accept writes, and must not get the record.
func interruptRefusedPut(t *testing.T, interrupt func(c *static.Cluster, writer *static.Peer, members []*static.Peer)) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	writer := c.AddReader(proof)
	live := c.Put(writer, record.Record{Name: "presence"})
	isRefusing, unconditionalCount := true, 0
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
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
	outcome := startPut(c, writer, c.Owner, record.Record{Name: live.Name}, lifetimeOptions)
	require.True(t, c.RunUntil(lookup.DefaultTimeout, func() bool { return unconditionalCount > 0 }))
	c.RunFor(20 * time.Millisecond)
	interrupt(c, writer, members)
	isRefusing = false
	awaitPuts(c, outcome)
	require.Zero(t, static.CountHolders(members, outcome.attempts[0]))
	require.ErrorIs(t, outcome.err, lookup.ErrUnavailable)
}

func TestPutThatIsPausedAfterRefusalsStoresNoExpiredValue(t *testing.T) {
	interruptRefusedPut(t, func(c *static.Cluster, writer *static.Peer, _ []*static.Peer) {
		writer.SuspendAllClocks()
		c.RunFor(2 * valueLifetime)
		writer.Resume()
	})
}

// pauseMembers stops members for 8 s. The others vote on the time at once, so the median of a query is that old.
func pauseMembers(c *static.Cluster, members []*static.Peer) {
	for _, p := range members {
		p.Pause()
	}
	c.RunFor(8 * time.Second)
	for _, p := range members {
		p.Resume()
	}
}

func TestSlowTimeQueryOfARefusedPutStoresNoExpiredValue(t *testing.T) {
	interruptRefusedPut(t, func(c *static.Cluster, _ *static.Peer, members []*static.Peer) {
		c.RunFor(valueLifetime - 5*time.Second)
		pauseMembers(c, members[2:])
	})
}

func TestSignedRecordIsSentAfterASlowTimeQueryOnlyIfItIsLive(t *testing.T) {
	for lifetime, isLive := range map[time.Duration]bool{5 * time.Second: false, 12 * time.Second: true, time.Hour: true} {
		c := static.New(t)
		members := c.AddMembers(4)
		writer := c.AddReader(c.StartGroup("*", 1, members))
		signed := c.Sign(record.Record{Name: "presence", Sequence: 1, ExpiresAt: uint64(c.WallTime().Add(lifetime).Unix())})
		isSent := false
		options := lookup.WriteOptions{RequiresLive: true, Timeout: time.Minute, OnAttempt: func(*record.Record) { isSent = true }}
		err := static.Await(c, func(onDone func(error)) {
			writer.Client.Write([]*record.Record{signed}, options, onDone)
			pauseMembers(c, members[2:])
		})
		require.Equal(t, isLive, isSent, "lifetime %s", lifetime)
		require.Equal(t, isLive, err == nil, "lifetime %s: %v", lifetime, err)
	}
}

func TestMembersWithFastClocksDoNotBlockAPutWithALifetime(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	for _, p := range members[:2] {
		p.SetClockOffset(time.Hour)
	}
	dropWrites(members[5:], true)
	outcome := runPut(c, writer, record.Record{Name: "presence"}, lookup.WriteOptions{Lifetime: valueLifetime})
	require.NoError(t, outcome.err)
}

func TestSignedPutOfAnExpiredRecordIsRefused(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
	expired := c.Sign(record.Record{Name: "presence", Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() - 5)})
	err := static.Await(c, func(onDone func(error)) {
		writer.Client.Write([]*record.Record{expired}, lookup.WriteOptions{IsReserved: true, RequiresLive: true}, onDone)
	})
	require.ErrorIs(t, err, lookup.ErrUnavailable)
	require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	require.Equal(t, lookup.GetResult{}, c.Get(writer, expired.Key()))
}

// A group of one has no further acknowledgement at which the writer could notice the suspend.
func TestPutIsNotReportedAsSavedAfterItsLifetime(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(1)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	outcome := startPut(c, writer, c.Owner, record.Record{Name: "presence"}, lifetimeOptions)
	require.True(t, c.RunUntil(lookup.DefaultTimeout, func() bool { return len(outcome.attempts) > 0 && static.CountHolders(members, outcome.attempts[0]) > 0 }))
	writer.SetClockOffset(2 * valueLifetime)
	awaitPuts(c, outcome)
	require.ErrorIs(t, outcome.err, lookup.ErrOutcomeUnknown)
}

// The members of this cluster measure no network time, so one with a slow clock acts like a faulty one.
func TestFaultyMemberSpreadsNoExpiredValueOfAPausedPut(t *testing.T) {
	c := static.New(t)
	members, log := c.AddMembers(4), newMemorySequenceLog()
	writer := startWriter(c, c.StartGroup("*", 1, members), log)
	members[0].SetClockOffset(-time.Hour)
	outcome := startPut(c, writer, c.Owner, record.Record{Name: "presence"}, lifetimeOptions)
	// The record is signed, and waits for its log.
	require.True(t, c.RunUntil(time.Second, func() bool { return writer.Client.CountReservations() > 0 }))
	c.RunFor(log.delay - time.Millisecond)
	writer.SuspendAllClocks()
	c.RunFor(2 * valueLifetime)
	writer.Resume()
	awaitPuts(c, outcome)
	require.ErrorIs(t, outcome.err, lookup.ErrOutcomeUnknown)
	knownbug.ExpectFailure(t, "repair will spread the expired value", func(t require.TestingT) {
		require.Zero(t, static.CountHolders(members, outcome.attempts[0]), "repair will spread the expired value")
	})
}
