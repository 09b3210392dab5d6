package lookup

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
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// memorySequenceLog makes an Add durable after delay, unless its host is killed first.
type memorySequenceLog struct {
	env       env.Env
	delay     time.Duration
	err       error
	sequences map[SentSequence]bool
}

func (l *memorySequenceLog) Add(sequences []SentSequence, onDurable func(error)) {
	l.env.After(l.delay, func() {
		for _, sequence := range sequences {
			l.sequences[sequence] = true
		}
		onDurable(l.err)
	})
}

func (l *memorySequenceLog) Remove(sequence SentSequence) { delete(l.sequences, sequence) }

func newMemorySequenceLog() *memorySequenceLog {
	return &memorySequenceLog{delay: 200 * time.Millisecond, sequences: map[SentSequence]bool{}}
}

// startWriter starts a client on the content of log.
func (c *cluster) startWriter(proof *ring.Proof, log *memorySequenceLog) *testPeer {
	writer := c.addReader(proof)
	log.env = writer
	writer.client.UseSequenceLog(log, slices.Collect(maps.Keys(log.sequences)))
	return writer
}

// failPut returns the record of a put that no member has received.
func (c *cluster) failPut(writer *testPeer, members []*testPeer, name string) *record.Record {
	dropWrites(members, true)
	defer dropWrites(members, false)
	failed := c.runPut(writer, record.Record{Name: name}, WriteOptions{Timeout: 500 * time.Millisecond})
	require.ErrorIs(c.t, failed.err, ErrOutcomeUnknown)
	// The last copies are still in flight.
	c.RunFor(500 * time.Millisecond)
	return failed.attempts[0]
}

func setLoopbackDelay(peers ...*testPeer) {
	for _, p := range peers {
		p.delay = 200 * time.Microsecond
	}
}

func TestOtherDeviceOutranksAFailedPutAfterABurst(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	laptop, phone := c.addReader(proof), c.addReader(proof)
	setLoopbackDelay(append(members, laptop)...)
	for index := range 8 {
		name := fmt.Sprint("pointer", index)
		for range 100 {
			require.Less(t, c.put(laptop, record.Record{Name: name}).Sequence, convertToSequence(c.WallTime().Add(time.Second)))
		}
		failed := c.failPut(laptop, members, name)
		require.Greater(t, c.put(phone, record.Record{Name: name, Kind: record.KindTombstone}).Sequence, failed.Sequence)
	}
}

func TestWrongClocksDoNotReorderAFailedPutAndALaterOne(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	setLoopbackDelay(members...)
	proof := c.startGroup("*", 1, members)
	offsets := []time.Duration{-48 * time.Hour, -4500 * time.Millisecond, 0, 1500 * time.Millisecond, 3500 * time.Millisecond, 48 * time.Hour}
	for index := range len(offsets) * len(offsets) * 3 {
		name, earlier, laptop, phone := fmt.Sprint("pointer", index), c.addReader(proof), c.addReader(proof), c.addReader(proof)
		earlier.SetClockOffset(72 * time.Hour)
		c.put(earlier, record.Record{Name: name})
		c.RunFor(10 * time.Second)
		laptopOffset, phoneOffset := offsets[index%len(offsets)], offsets[index/len(offsets)%len(offsets)]
		laptop.SetClockOffset(laptopOffset)
		phone.SetClockOffset(phoneOffset)
		failed := c.failPut(laptop, members, name)
		if c.RunFor(500 * time.Millisecond); laptopOffset != phoneOffset {
			c.RunFor(9 * time.Second)
		}
		require.Greater(t, c.put(phone, record.Record{Name: name}).Sequence, failed.Sequence, "offsets %s and %s", laptopOffset, phoneOffset)
	}
}

func TestPutAfterAPauseOutranksAFailedPutOfAnotherDevice(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	laptop, paused := c.addReader(proof), c.addReader(proof)
	c.put(paused, record.Record{Name: "pointer"})
	paused.SuspendAllClocks()
	c.RunFor(10 * time.Second)
	failed := c.failPut(laptop, members, "pointer")
	c.RunFor(10 * time.Second)
	paused.Resume()
	require.Greater(t, c.put(paused, record.Record{Name: "pointer"}).Sequence, failed.Sequence)
}

func TestPutIsNotSentOnceItsCallerHasGivenUp(t *testing.T) {
	c := newCluster(t)
	writer := c.addReader(c.startGroup("*", 1, c.addMembers(4)))
	var cancellation error
	outcome := c.startPut(writer, c.owner, record.Record{Name: "pointer"}, WriteOptions{CheckCancelled: func() error { return cancellation }})
	c.RunFor(10 * time.Millisecond)
	cancellation = errors.New("the caller has gone")
	c.awaitPuts(outcome)
	require.Equal(t, cancellation, outcome.err)
	require.Empty(t, outcome.attempts)
}

func TestOtherDeviceOutranksAFailedPutOfANameThatIsAhead(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	setLoopbackDelay(members...)
	proof := c.startGroup("*", 1, members)
	laptop, phone := c.addReader(proof), c.addReader(proof)
	lostCount := 0
	for index := range 16 {
		name := fmt.Sprint("pointer", index)
		c.storeRecord(c.signValue(name, convertToSequence(c.WallTime().Add(time.Hour))), members)
		if failed := c.failPut(laptop, members, name); failed.Sequence >= c.put(phone, record.Record{Name: name}).Sequence {
			lostCount++
		}
	}
	require.Zero(t, lostCount, "failed puts outrank the later put")
}

func TestContendingDevicesChooseDifferentSequences(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	devices := []*testPeer{c.addReader(proof), c.addReader(proof)}
	setLoopbackDelay(slices.Concat(members, devices)...)
	failureCount := 0
	for range 200 {
		// The name is as far ahead as a burst takes it, where the random steps are narrowest.
		c.RunFor(10 * time.Millisecond)
		c.storeRecord(c.signValue("counter", convertToSequence(c.WallTime())+maxSequenceLead), members)
		outcomes := []*putOutcome{
			c.startPut(devices[0], c.owner, record.Record{Name: "counter", Value: []byte{0}}, WriteOptions{}),
			c.startPut(devices[1], c.owner, record.Record{Name: "counter", Value: []byte{1}}, WriteOptions{}),
		}
		if c.awaitPuts(outcomes...); outcomes[0].attempts[0].Sequence == outcomes[1].attempts[0].Sequence {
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
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	fast, laptop, phone := c.addReader(proof), c.addReader(proof), c.addReader(proof)
	fast.SetClockOffset(time.Hour)
	laptop.SetClockOffset(offset)
	phone.SetClockOffset(offset)
	for index := range 16 {
		draft := record.Record{Name: fmt.Sprint("pointer", index)}
		c.put(fast, draft)
		dropWrites(members, true)
		failed := c.runPut(laptop, draft, WriteOptions{Timeout: time.Duration(index+1) * 400 * time.Millisecond})
		require.ErrorIs(t, failed.err, ErrUnavailable)
		c.RunFor(time.Second)
		dropWrites(members, false)
		if later := c.put(phone, draft); len(failed.attempts) > 0 {
			require.Greater(t, later.Sequence, failed.attempts[0].Sequence, "case %d", index)
		}
	}
}

func (c *cluster) reserveSequence(p *testPeer, key keyspace.Key) uint64 {
	return await(c, func(onDone func(uint64)) {
		p.client.ReserveSequence(key, time.Minute, func(sequence uint64, err error) {
			require.NoError(c.t, err)
			onDone(sequence)
		})
	})
}

func TestSlowClocksKeepTheirOrderAfterAWaitForTheClock(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	correct, first, second := c.addReader(proof), c.addReader(proof), c.addReader(proof)
	setLoopbackDelay(append(members, first, second)...)
	first.SetClockOffset(-time.Hour)
	second.SetClockOffset(-time.Hour)
	for index := range 100 {
		key := c.put(correct, record.Record{Name: fmt.Sprint("pointer", index)}).Key()
		c.RunFor(time.Duration(index) * 10 * time.Millisecond)
		earlier := c.reserveSequence(first, key)
		c.RunFor(time.Second)
		require.Greater(t, c.reserveSequence(second, key), earlier, "case %d", index)
	}
}

func TestClockStepDuringAPutDoesNotTakeItsSequenceAhead(t *testing.T) {
	c := newCluster(t)
	writer := c.addReader(c.startGroup("*", 1, c.addMembers(4)))
	c.put(writer, record.Record{Name: "pointer"})
	outcome := c.startPut(writer, c.owner, record.Record{Name: "pointer"}, WriteOptions{})
	c.RunFor(10 * time.Millisecond)
	writer.SetClockOffset(time.Hour)
	c.awaitPuts(outcome)
	require.Less(t, outcome.attempts[0].Sequence, convertToSequence(c.WallTime().Add(maxClockError+time.Second)))
}

func TestOverlappingPutsOfNewClientsOnAHotNameBothSucceed(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	devices := []*testPeer{c.addReader(proof), c.addReader(proof)}
	setLoopbackDelay(slices.Concat(members, devices)...)
	var errs []error
	for range 20 {
		// One pair of clients in 128 has equal residues.
		devices[0].client.residueSalt, devices[1].client.residueSalt = 1, 1
		c.RunFor(10 * time.Millisecond)
		c.storeRecord(c.signValue("counter", convertToSequence(c.WallTime())+maxSequenceLead), members)
		first := c.startPut(devices[0], c.owner, record.Record{Name: "counter", Value: []byte{0}}, WriteOptions{})
		second := c.startPut(devices[1], c.owner, record.Record{Name: "counter", Value: []byte{1}}, WriteOptions{})
		c.awaitPuts(first, second)
		errs = append(errs, first.err, second.err)
	}
	require.NoError(t, errors.Join(errs...))
}

func TestSustainedPutsOfManyDevicesAllSucceed(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	setLoopbackDelay(members...)
	var outcomes []*putOutcome
	for range 8 {
		device := c.addReader(proof)
		setLoopbackDelay(device)
		for index := range 100 {
			c.After(time.Duration(index)*50*time.Millisecond, func() {
				outcomes = append(outcomes, c.startPut(device, c.owner, record.Record{Name: "counter"}, WriteOptions{}))
			})
		}
	}
	c.RunFor(5 * time.Second)
	c.awaitPuts(outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}

func TestPutSucceedsIfAnotherDeviceHasDrawnItsSequence(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	outcome := c.startPut(writer, c.owner, record.Record{Name: "counter"}, WriteOptions{})
	require.True(t, c.RunUntil(time.Second, func() bool { return len(outcome.attempts) > 0 }))
	c.storeRecord(c.signValue("counter", outcome.attempts[0].Sequence), members)
	c.awaitPuts(outcome)
	knownbug.ExpectFailure(t, "has another version with sequence", func(t require.TestingT) { require.NoError(t, outcome.err) })
}

func TestPutAfterACrashOutranksTheInterruptedOne(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	for index := range 12 {
		name, log := fmt.Sprint("pointer", index), newMemorySequenceLog()
		writer := c.startWriter(proof, log)
		if index%2 == 0 {
			writer.SetClockOffset(time.Hour)
		} else {
			c.storeRecord(c.signValue(name, convertToSequence(c.WallTime().Add(time.Hour))), members)
		}
		dropWrites(members, true)
		interrupted := c.startPut(writer, c.owner, record.Record{Name: name}, WriteOptions{})
		require.True(t, c.RunUntil(time.Second, func() bool { return len(interrupted.attempts) > 0 }))
		writer.Kill()
		c.RunFor(time.Second)
		dropWrites(members, false)
		tombstone := c.put(c.startWriter(proof, log), record.Record{Name: name, Kind: record.KindTombstone})
		require.Greater(t, tombstone.Sequence, interrupted.attempts[0].Sequence, "case %d", index)
		require.Empty(t, log.sequences)
	}
}

func TestReservationAfterARestartIsHigher(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	for index := range 16 {
		log, stored := newMemorySequenceLog(), c.signValue(fmt.Sprint("pointer", index), convertToSequence(c.WallTime().Add(time.Hour)))
		log.delay = time.Millisecond
		first, isAhead := c.startWriter(proof, log), index%2 == 0
		if isAhead {
			c.storeRecord(stored, members)
		}
		first.SetClockOffset(time.Hour)
		before := c.reserveSequence(first, stored.Key())
		if isAhead {
			c.RunFor(time.Minute)
		}
		first.Kill()
		require.Greater(t, c.reserveSequence(c.startWriter(proof, log), stored.Key()), before, "case %d", index)
	}
}

func TestSequenceLogForgetsAnUnusedReservationButNoFailedWrite(t *testing.T) {
	c := newCluster(t)
	members, log := c.addMembers(4), newMemorySequenceLog()
	writer, key := c.startWriter(c.startGroup("*", 1, members), log), record.DeriveKey(c.owner.ID(), "pointer")
	failed := c.signValue("pointer", c.reserveSequence(writer, key))
	c.reserveSequence(writer, key)
	dropWrites(members, true)
	require.ErrorIs(t, c.write(writer, failed), ErrOutcomeUnknown)
	require.Equal(t, map[SentSequence]bool{{key, failed.Sequence}: true}, log.sequences)
}

func TestSequenceLogKeepsOneEntryForRepeatedFailures(t *testing.T) {
	c := newCluster(t)
	members, log := c.addMembers(4), newMemorySequenceLog()
	log.delay = 0
	writer := c.startWriter(c.startGroup("*", 1, members), log)
	for range 3 {
		failed := c.failPut(writer, members, "pointer")
		require.Equal(t, map[SentSequence]bool{{failed.Key(), failed.Sequence}: true}, log.sequences)
	}
}

func TestWriteIsNotSentUnlessItsSequenceIsDurable(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(4))
	failing, hung := newMemorySequenceLog(), newMemorySequenceLog()
	failing.err, hung.delay = errors.New("no space left on device"), time.Minute
	for _, log := range []*memorySequenceLog{failing, hung} {
		writer, signed := c.startWriter(proof, log), c.signValue("pointer", 1)
		for _, err := range []error{c.runPut(writer, record.Record{Name: signed.Name}, WriteOptions{}).err, c.write(writer, signed)} {
			require.ErrorIs(t, err, ErrUnavailable)
			require.ErrorContains(t, err, "cache directory")
			require.NotErrorIs(t, err, ErrOutcomeUnknown)
		}
		c.RunFor(2 * time.Minute)
		require.Equal(t, GetResult{}, c.get(writer, signed.Key()))
	}
}

func TestRefusedFutureEraDoesNotHideAFailedPut(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	failed := c.signValue("pointer", maxClockSequence)
	dropWrites(members, true)
	require.ErrorIs(t, c.write(writer, failed), ErrOutcomeUnknown)
	c.RunFor(time.Second)
	dropWrites(members, false)
	require.ErrorIs(t, c.write(writer, c.signValue("pointer", 1<<60)), record.ErrInvalid)
	require.Greater(t, c.put(writer, record.Record{Name: "pointer"}).Sequence, failed.Sequence)
}

func TestBurstOfADeviceWithAWrongClockWaitsForNoClock(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	setLoopbackDelay(append(members, writer)...)
	writer.SetClockOffset(time.Minute)
	var outcomes []*putOutcome
	for range 1600 {
		outcomes = append(outcomes, c.startPut(writer, c.owner, record.Record{Name: "counter"}, WriteOptions{}))
		c.RunFor(25 * time.Millisecond)
	}
	c.RunFor(DefaultTimeout)
	for _, outcome := range outcomes {
		require.True(t, outcome.isDone)
		require.NoError(t, outcome.err)
	}
}
