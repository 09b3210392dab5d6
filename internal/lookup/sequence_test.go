package lookup_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// memorySequenceLog makes an Add durable after delay, unless its host is killed first.
type memorySequenceLog struct {
	env       env.Env
	delay     time.Duration
	err       error
	sequences map[lookup.SentSequence]bool
}

func (l *memorySequenceLog) Add(sequences []lookup.SentSequence, onDurable func(error)) {
	l.env.After(l.delay, func() {
		for _, sequence := range sequences {
			l.sequences[sequence] = true
		}
		onDurable(l.err)
	})
}

func (l *memorySequenceLog) Remove(sequence lookup.SentSequence) { delete(l.sequences, sequence) }

func newMemorySequenceLog() *memorySequenceLog {
	return &memorySequenceLog{delay: 200 * time.Millisecond, sequences: map[lookup.SentSequence]bool{}}
}

// startWriter starts a client on the content of log.
func startWriter(c *static.Cluster, proof *ring.Proof, log *memorySequenceLog) *static.Peer {
	writer := c.AddReader(proof)
	log.env = writer
	writer.Client.UseSequenceLog(log, slices.Collect(maps.Keys(log.sequences)))
	return writer
}

// failPut returns the record of a put that no member has received.
func failPut(c *static.Cluster, writer *static.Peer, members []*static.Peer, name string) *record.Record {
	dropWrites(members, true)
	defer dropWrites(members, false)
	failed := runPut(c, writer, record.Record{Name: name}, lookup.WriteOptions{Timeout: 500 * time.Millisecond})
	require.ErrorIs(c.T, failed.err, lookup.ErrOutcomeUnknown)
	// The last copies are still in flight.
	c.RunFor(500 * time.Millisecond)
	return failed.attempts[0]
}

func setLoopbackDelay(peers ...*static.Peer) {
	for _, p := range peers {
		p.Delay = 200 * time.Microsecond
	}
}

func TestOtherDeviceOutranksAFailedPutAfterABurst(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	laptop, phone := c.AddReader(proof), c.AddReader(proof)
	setLoopbackDelay(append(members, laptop)...)
	for index := range 8 {
		name := fmt.Sprint("pointer", index)
		for range 100 {
			require.Less(t, c.Put(laptop, record.Record{Name: name}).Sequence, lookup.ConvertToSequence(c.WallTime().Add(time.Second)))
		}
		failed := failPut(c, laptop, members, name)
		require.Greater(t, c.Put(phone, record.Record{Name: name, Kind: record.KindTombstone}).Sequence, failed.Sequence)
	}
}

func TestWrongClocksDoNotReorderAFailedPutAndALaterOne(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	setLoopbackDelay(members...)
	proof := c.StartGroup("*", 1, members)
	offsets := []time.Duration{-48 * time.Hour, -4500 * time.Millisecond, 0, 1500 * time.Millisecond, 3500 * time.Millisecond, 48 * time.Hour}
	for index := range len(offsets) * len(offsets) * 3 {
		name, earlier, laptop, phone := fmt.Sprint("pointer", index), c.AddReader(proof), c.AddReader(proof), c.AddReader(proof)
		earlier.SetClockOffset(72 * time.Hour)
		c.Put(earlier, record.Record{Name: name})
		c.RunFor(10 * time.Second)
		laptopOffset, phoneOffset := offsets[index%len(offsets)], offsets[index/len(offsets)%len(offsets)]
		laptop.SetClockOffset(laptopOffset)
		phone.SetClockOffset(phoneOffset)
		failed := failPut(c, laptop, members, name)
		if c.RunFor(500 * time.Millisecond); laptopOffset != phoneOffset {
			c.RunFor(9 * time.Second)
		}
		require.Greater(t, c.Put(phone, record.Record{Name: name}).Sequence, failed.Sequence, "offsets %s and %s", laptopOffset, phoneOffset)
	}
}

func TestPutAfterAPauseOutranksAFailedPutOfAnotherDevice(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	laptop, paused := c.AddReader(proof), c.AddReader(proof)
	c.Put(paused, record.Record{Name: "pointer"})
	paused.SuspendAllClocks()
	c.RunFor(10 * time.Second)
	failed := failPut(c, laptop, members, "pointer")
	c.RunFor(10 * time.Second)
	paused.Resume()
	require.Greater(t, c.Put(paused, record.Record{Name: "pointer"}).Sequence, failed.Sequence)
}

func TestPutIsNotSentOnceItsCallerHasGivenUp(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
	var cancellation error
	outcome := startPut(c, writer, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{CheckCancelled: func() error { return cancellation }})
	c.RunFor(10 * time.Millisecond)
	cancellation = errors.New("the caller has gone")
	awaitPuts(c, outcome)
	require.Equal(t, cancellation, outcome.err)
	require.Empty(t, outcome.attempts)
}

func TestOtherDeviceOutranksAFailedPutOfANameThatIsAhead(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	setLoopbackDelay(members...)
	proof := c.StartGroup("*", 1, members)
	laptop, phone := c.AddReader(proof), c.AddReader(proof)
	lostCount := 0
	for index := range 16 {
		name := fmt.Sprint("pointer", index)
		c.StoreRecord(c.SignValue(name, lookup.ConvertToSequence(c.WallTime().Add(time.Hour))), members)
		if failed := failPut(c, laptop, members, name); failed.Sequence >= c.Put(phone, record.Record{Name: name}).Sequence {
			lostCount++
		}
	}
	require.Zero(t, lostCount, "failed puts outrank the later put")
}

func TestContendingDevicesChooseDifferentSequences(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	devices := []*static.Peer{c.AddReader(proof), c.AddReader(proof)}
	setLoopbackDelay(slices.Concat(members, devices)...)
	failureCount := 0
	for range 200 {
		// The name is as far ahead as a burst takes it, where the random steps are narrowest.
		c.RunFor(10 * time.Millisecond)
		c.StoreRecord(c.SignValue("counter", lookup.ConvertToSequence(c.WallTime())+lookup.MaxSequenceLead), members)
		outcomes := []*putOutcome{
			startPut(c, devices[0], c.Owner, record.Record{Name: "counter", Value: []byte{0}}, lookup.WriteOptions{}),
			startPut(c, devices[1], c.Owner, record.Record{Name: "counter", Value: []byte{1}}, lookup.WriteOptions{}),
		}
		if awaitPuts(c, outcomes...); outcomes[0].attempts[0].Sequence == outcomes[1].attempts[0].Sequence {
			failureCount++
		}
	}
	require.LessOrEqual(t, failureCount, 1, "a tie must change the residues")
}

func TestOtherDeviceOutranksAFailedPutJustAfterAFastClock(t *testing.T) {
	for _, offset := range []time.Duration{0, -time.Hour} {
		t.Run(fmt.Sprint("offset ", offset), func(t *testing.T) { checkOrderAfterAFastClock(t, offset) })
	}
}

// checkOrderAfterAFastClock gives both later writers the clock offset.
func checkOrderAfterAFastClock(t *testing.T, offset time.Duration) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	fast, laptop, phone := c.AddReader(proof), c.AddReader(proof), c.AddReader(proof)
	fast.SetClockOffset(time.Hour)
	laptop.SetClockOffset(offset)
	phone.SetClockOffset(offset)
	for index := range 16 {
		draft := record.Record{Name: fmt.Sprint("pointer", index)}
		c.Put(fast, draft)
		dropWrites(members, true)
		failed := runPut(c, laptop, draft, lookup.WriteOptions{Timeout: time.Duration(index+1) * 400 * time.Millisecond})
		require.ErrorIs(t, failed.err, lookup.ErrUnavailable)
		c.RunFor(time.Second)
		dropWrites(members, false)
		if later := c.Put(phone, draft); len(failed.attempts) > 0 {
			require.Greater(t, later.Sequence, failed.attempts[0].Sequence, "case %d", index)
		}
	}
}

func reserveSequence(c *static.Cluster, p *static.Peer, key keyspace.Key) uint64 {
	return static.Await(c, func(onDone func(uint64)) {
		p.Client.ReserveSequence(key, time.Minute, func(sequence uint64, err error) {
			require.NoError(c.T, err)
			onDone(sequence)
		})
	})
}

func TestSlowClocksKeepTheirOrderAfterAWaitForTheClock(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	correct, first, second := c.AddReader(proof), c.AddReader(proof), c.AddReader(proof)
	setLoopbackDelay(append(members, first, second)...)
	first.SetClockOffset(-time.Hour)
	second.SetClockOffset(-time.Hour)
	for index := range 100 {
		key := c.Put(correct, record.Record{Name: fmt.Sprint("pointer", index)}).Key()
		c.RunFor(time.Duration(index) * 10 * time.Millisecond)
		earlier := reserveSequence(c, first, key)
		c.RunFor(time.Second)
		require.Greater(t, reserveSequence(c, second, key), earlier, "case %d", index)
	}
}

func TestClockStepDuringAPutDoesNotTakeItsSequenceAhead(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
	c.Put(writer, record.Record{Name: "pointer"})
	outcome := startPut(c, writer, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{})
	c.RunFor(10 * time.Millisecond)
	writer.SetClockOffset(time.Hour)
	awaitPuts(c, outcome)
	require.Less(t, outcome.attempts[0].Sequence, lookup.ConvertToSequence(c.WallTime().Add(lookup.MaxClockError+time.Second)))
}

func TestOverlappingPutsOfNewClientsOnAHotNameBothSucceed(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	devices := []*static.Peer{c.AddReader(proof), c.AddReader(proof)}
	setLoopbackDelay(slices.Concat(members, devices)...)
	var errs []error
	for range 20 {
		// One pair of clients in 128 has equal residues.
		devices[0].Client.SetResidueSalt(1)
		devices[1].Client.SetResidueSalt(1)
		c.RunFor(10 * time.Millisecond)
		c.StoreRecord(c.SignValue("counter", lookup.ConvertToSequence(c.WallTime())+lookup.MaxSequenceLead), members)
		first := startPut(c, devices[0], c.Owner, record.Record{Name: "counter", Value: []byte{0}}, lookup.WriteOptions{})
		second := startPut(c, devices[1], c.Owner, record.Record{Name: "counter", Value: []byte{1}}, lookup.WriteOptions{})
		awaitPuts(c, first, second)
		errs = append(errs, first.err, second.err)
	}
	require.NoError(t, errors.Join(errs...))
}

func TestSustainedPutsOfManyDevicesAllSucceed(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	setLoopbackDelay(members...)
	var outcomes []*putOutcome
	for range 8 {
		device := c.AddReader(proof)
		setLoopbackDelay(device)
		for index := range 100 {
			c.After(time.Duration(index)*50*time.Millisecond, func() {
				outcomes = append(outcomes, startPut(c, device, c.Owner, record.Record{Name: "counter"}, lookup.WriteOptions{}))
			})
		}
	}
	c.RunFor(5 * time.Second)
	awaitPuts(c, outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}

func TestPutSucceedsIfAnotherDeviceHasDrawnItsSequence(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	outcome := startPut(c, writer, c.Owner, record.Record{Name: "counter"}, lookup.WriteOptions{})
	require.True(t, c.RunUntil(time.Second, func() bool { return len(outcome.attempts) > 0 }))
	c.StoreRecord(c.SignValue("counter", outcome.attempts[0].Sequence), members)
	awaitPuts(c, outcome)
	knownbug.ExpectFailure(t, "has another version with sequence", func(t require.TestingT) { require.NoError(t, outcome.err) })
}

func TestPutAfterACrashOutranksTheInterruptedOne(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	for index := range 12 {
		name, log := fmt.Sprint("pointer", index), newMemorySequenceLog()
		writer := startWriter(c, proof, log)
		if index%2 == 0 {
			writer.SetClockOffset(time.Hour)
		} else {
			c.StoreRecord(c.SignValue(name, lookup.ConvertToSequence(c.WallTime().Add(time.Hour))), members)
		}
		dropWrites(members, true)
		interrupted := startPut(c, writer, c.Owner, record.Record{Name: name}, lookup.WriteOptions{})
		require.True(t, c.RunUntil(time.Second, func() bool { return len(interrupted.attempts) > 0 }))
		writer.Kill()
		c.RunFor(time.Second)
		dropWrites(members, false)
		tombstone := c.Put(startWriter(c, proof, log), record.Record{Name: name, Kind: record.KindTombstone})
		require.Greater(t, tombstone.Sequence, interrupted.attempts[0].Sequence, "case %d", index)
		require.Empty(t, log.sequences)
	}
}

func TestReservationAfterARestartIsHigher(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	for index := range 16 {
		log, stored := newMemorySequenceLog(), c.SignValue(fmt.Sprint("pointer", index), lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
		log.delay = time.Millisecond
		first, isAhead := startWriter(c, proof, log), index%2 == 0
		if isAhead {
			c.StoreRecord(stored, members)
		}
		first.SetClockOffset(time.Hour)
		before := reserveSequence(c, first, stored.Key())
		if isAhead {
			c.RunFor(time.Minute)
		}
		first.Kill()
		require.Greater(t, reserveSequence(c, startWriter(c, proof, log), stored.Key()), before, "case %d", index)
	}
}

func TestSequenceLogForgetsAnUnusedReservationButNoFailedWrite(t *testing.T) {
	c := static.New(t)
	members, log := c.AddMembers(4), newMemorySequenceLog()
	writer, key := startWriter(c, c.StartGroup("*", 1, members), log), record.DeriveKey(c.Owner.ID(), "pointer")
	failed := c.SignValue("pointer", reserveSequence(c, writer, key))
	reserveSequence(c, writer, key)
	dropWrites(members, true)
	require.ErrorIs(t, c.Write(writer, failed), lookup.ErrOutcomeUnknown)
	require.Equal(t, map[lookup.SentSequence]bool{{key, failed.Sequence}: true}, log.sequences)
}

func TestSequenceLogKeepsOneEntryForRepeatedFailures(t *testing.T) {
	c := static.New(t)
	members, log := c.AddMembers(4), newMemorySequenceLog()
	log.delay = 0
	writer := startWriter(c, c.StartGroup("*", 1, members), log)
	for range 3 {
		failed := failPut(c, writer, members, "pointer")
		require.Equal(t, map[lookup.SentSequence]bool{{failed.Key(), failed.Sequence}: true}, log.sequences)
	}
}

func TestWriteIsNotSentUnlessItsSequenceIsDurable(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	failing, hung := newMemorySequenceLog(), newMemorySequenceLog()
	failing.err, hung.delay = errors.New("no space left on device"), time.Minute
	for _, log := range []*memorySequenceLog{failing, hung} {
		writer, signed := startWriter(c, proof, log), c.SignValue("pointer", 1)
		for _, err := range []error{runPut(c, writer, record.Record{Name: signed.Name}, lookup.WriteOptions{}).err, c.Write(writer, signed)} {
			require.ErrorIs(t, err, lookup.ErrUnavailable)
			require.ErrorContains(t, err, "cache directory")
			require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
		}
		c.RunFor(2 * time.Minute)
		require.Equal(t, lookup.GetResult{}, c.Get(writer, signed.Key()))
	}
}

func TestRefusedFutureEraDoesNotHideAFailedPut(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	failed := c.SignValue("pointer", lookup.MaxClockSequence)
	dropWrites(members, true)
	require.ErrorIs(t, c.Write(writer, failed), lookup.ErrOutcomeUnknown)
	c.RunFor(time.Second)
	dropWrites(members, false)
	require.ErrorIs(t, c.Write(writer, c.SignValue("pointer", 1<<60)), record.ErrInvalid)
	require.Greater(t, c.Put(writer, record.Record{Name: "pointer"}).Sequence, failed.Sequence)
}

func TestBurstOfADeviceWithAWrongClockWaitsForNoClock(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	setLoopbackDelay(append(members, writer)...)
	writer.SetClockOffset(time.Minute)
	var outcomes []*putOutcome
	for range 1600 {
		outcomes = append(outcomes, startPut(c, writer, c.Owner, record.Record{Name: "counter"}, lookup.WriteOptions{}))
		c.RunFor(25 * time.Millisecond)
	}
	c.RunFor(lookup.DefaultTimeout)
	for _, outcome := range outcomes {
		require.True(t, outcome.isDone)
		require.NoError(t, outcome.err)
	}
}
