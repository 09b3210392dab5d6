package lookup_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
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

func TestLifetimeOutlastsAnOutageDuringThePrepare(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 10 * time.Second, time.Hour} {
		c := static.New(t)
		members := c.AddMembers(7)
		writer := c.AddReader(c.StartGroup("*", 1, members))
		writer.SetClockOffset(offset)
		for _, p := range members[4:] {
			p.Suspend()
			c.After(25*time.Second, p.Resume)
		}
		requireFullLifetime(c, writer)
	}
}

// The writer stops at every point of a put, for twice the lifetime. Only a pause of all its clocks hides that from it.
func TestInterruptedPutStoresNoExpiredValueAndReplacesNoLaterWrite(t *testing.T) {
	slowtest.Skip(t)
	for name, interrupt := range map[string]func(*static.Peer){
		"stop": (*static.Peer).Pause, "suspend": (*static.Peer).Suspend, "pause": (*static.Peer).SuspendAllClocks,
	} {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(7)
			proof := c.StartGroup("*", 1, members)
			for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 5 * time.Millisecond {
				for _, isOverwritten := range []bool{false, true} {
					writer, draft := c.AddReader(proof), record.Record{Name: fmt.Sprint(delay, isOverwritten)}
					live := c.Put(writer, draft)
					outcome := startPut(c, writer, c.Owner, draft, lifetimeOptions)
					c.RunFor(delay)
					wasSent := len(outcome.attempts) > 0
					interrupt(writer)
					c.RunFor(2 * valueLifetime)
					if isOverwritten {
						live = c.Put(c.AddReader(proof), draft)
					}
					writer.Resume()
					awaitPuts(c, outcome)
					switch {
					case outcome.err == nil && !wasSent:
						live = slices.MaxFunc([]*record.Record{live, outcome.saved}, compareVersions)
					case !isOverwritten && (wasSent || name == "pause" && errors.Is(outcome.err, lookup.ErrOutcomeUnknown)):
						continue
					}
					c.RequireRecord(c.AddReader(proof), live)
				}
			}
		})
	}
}

// runPausedPut stops the writer and all its clocks between its prepare and its send, for twice the lifetime.
func runPausedPut(c *static.Cluster, writer *static.Peer) *putOutcome {
	options := lifetimeOptions
	options.CheckCancelled = func() error {
		writer.SuspendAllClocks()
		c.After(2*valueLifetime, writer.Resume)
		return nil
	}
	return runPut(c, writer, record.Record{Name: "presence"}, options)
}

func TestKnownBugPausedPutReplacesALiveValueByAnExpiredOne(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(7)))
	live := c.Put(writer, record.Record{Name: "presence"})
	outcome := runPausedPut(c, writer)
	result := c.Get(writer, live.Key())
	knownbug.ExpectFailure(t, "Should be false", func(t require.TestingT) { require.False(t, result.Expired) }, func() {
		require.ErrorIs(t, outcome.err, lookup.ErrOutcomeUnknown)
	})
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
		writer.Client.Write([]*record.Record{expired}, lookup.WriteOptions{AllowsNewer: true, RequiresLive: true}, onDone)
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

func TestLongestLifetimeDoesNotOverflow(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
	for range 2 {
		outcome := runPut(c, writer, record.Record{Name: "presence"}, lookup.WriteOptions{Lifetime: math.MaxInt64})
		require.NoError(t, outcome.err)
		require.WithinDuration(t, c.WallTime().Add(math.MaxInt64), time.Unix(int64(outcome.attempts[0].ExpiresAt), 0), 2*time.Second)
	}
}
