package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestFailedPutInheritsNoLeadFromAnUnconfirmedRecord(t *testing.T) {
	// A clock is left as it is up to 16 s ahead if the votes deviate widely.
	for source, lead := range map[string]time.Duration{"read of the put": maxClockError, "earlier get": maxClockError, "own write": maxClockError, "wide deviation": 16 * time.Second} {
		t.Run(source, func(t *testing.T) {
			c := newCluster(t)
			members := c.addMembers(4)
			setLoopbackDelay(members...)
			proof := c.startGroup("*", 1, members)
			laptop, phone := c.addReader(proof), c.addReader(proof)
			unconfirmed := c.signValue("pointer", convertToSequence(c.WallTime().Add(lead)))
			c.storeRecord(unconfirmed, members[3:])
			absent := members[3]
			dropWrites(members, true)
			switch source {
			case "read of the put", "wide deviation":
				absent = members[0]
			case "earlier get":
				members[0].Pause()
				c.requireRecord(laptop, unconfirmed)
				members[0].Resume()
			case "own write":
				laptop.client.Write([]*record.Record{unconfirmed}, WriteOptions{Timeout: time.Second}, func(error) {})
			}
			absent.Pause()
			failed := c.startPut(laptop, c.owner, record.Record{Name: "pointer"}, WriteOptions{Timeout: time.Minute})
			require.True(t, c.RunUntil(time.Minute, func() bool { return len(failed.attempts) > 0 }))
			require.Greater(t, failed.attempts[0].Sequence, unconfirmed.Sequence)
			laptop.Kill()
			absent.Resume()
			c.RunFor(time.Second)
			members[3].Pause()
			dropWrites(members, false)
			require.Greater(t, c.put(phone, record.Record{Name: "pointer"}).Sequence, failed.attempts[0].Sequence)
		})
	}
}

// Nearly every read of the far device finds a newest version that few members hold yet.
func TestContinuousPutsOfAFastClockStarveNoOtherPut(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(16)
	proof := c.startGroup("*", 1, members)
	near, far := c.addReader(proof), c.addReader(proof)
	setLoopbackDelay(members...)
	near.delay = 2 * time.Millisecond
	near.SetClockOffset(3 * time.Second)
	// Each member answers the far device at another time.
	for index, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			isDelayed := request.From == far.endpoint.Self()
			if isDelayed {
				p.After(time.Duration(index)*10*time.Millisecond, func() { p.mux.Dispatch(request) })
			}
			return isDelayed
		}
	}
	var putAgain func(*record.Record, error)
	putAgain = func(*record.Record, error) {
		near.client.Put(c.owner, record.Record{Name: "pointer"}, WriteOptions{}, putAgain)
	}
	putAgain(nil, nil)
	for range 3 {
		c.put(far, record.Record{Name: "pointer"})
	}
}

func TestPutsThatWaitBehindAbandonedBallotsBlockNoOtherName(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer, value := c.addReader(c.startGroup("*", 1, members)), make([]byte, record.MaxValueSize)
	var waiting []*putOutcome
	for index := range 8 {
		name := fmt.Sprint("list", index)
		c.storeRecord(c.signValue(deriveBallotName(record.DeriveKey(c.owner.ID(), name), 0), convertToSequence(c.WallTime().Add(2*maxClockError))), members)
		waiting = append(waiting, c.startPut(writer, c.owner, record.Record{Name: name, Value: value}, WriteOptions{Condition: acceptAnyVersion, Timeout: 2 * DefaultTimeout}))
	}
	require.NoError(t, c.runPut(writer, record.Record{Name: "pointer", Value: value}, WriteOptions{Timeout: 5 * time.Second}).err)
	c.awaitPuts(waiting...)
	for _, outcome := range waiting {
		require.NoError(t, outcome.err)
	}
	require.Zero(t, writer.client.writes.Count())
}

func acceptAnyVersion(GetResult) error { return nil }

// putBesideFrequentPuts returns the outcome of a conditional put of a far device. The name is ahead by lead.
func putBesideFrequentPuts(t *testing.T, lead time.Duration) *putOutcome {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	near, far := c.addReader(proof), c.addReader(proof)
	setLoopbackDelay(append(members, near)...)
	far.delay = 150 * time.Millisecond
	c.storeRecord(c.signValue("pointer", convertToSequence(c.WallTime().Add(lead))), members)
	env.Repeat(near, 100*time.Millisecond, func() { c.startPut(near, c.owner, record.Record{Name: "pointer"}, WriteOptions{}) })
	return c.runPut(far, record.Record{Name: "pointer"}, WriteOptions{Condition: acceptAnyVersion})
}

func TestFrequentPutsStarveNoConditionThatAlwaysHolds(t *testing.T) {
	require.NoError(t, putBesideFrequentPuts(t, 0).err)
}

func TestFrequentPutsWithBallotsStarveNoConditionThatAlwaysHolds(t *testing.T) {
	outcome := putBesideFrequentPuts(t, time.Hour)
	require.Empty(t, outcome.attempts)
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) { require.NoError(t, outcome.err) })
}

// The name is ahead, so the first sequence is the successor of its base too.
func TestConditionalPutOutranksAFailedWriteThatOnlyItsSecondReadFinds(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer, base := c.addReader(c.startGroup("*", 1, members)), c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(base, members)
	failed := c.signValue(base.Name, base.Sequence+minContendedStep)
	outcome := c.runPut(writer, record.Record{Name: base.Name}, WriteOptions{Condition: func(GetResult) error {
		c.storeRecord(failed, members[2:])
		return nil
	}})
	require.NoError(t, outcome.err)
	require.Greater(t, outcome.attempts[0].Sequence, failed.Sequence)
}

func TestUnusedReservationDelaysNoPutOfANameThatIsAhead(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	for _, lead := range []time.Duration{4 * time.Second, 8 * time.Second} {
		stored := c.signValue(fmt.Sprint("pointer", lead), convertToSequence(c.WallTime().Add(lead)))
		c.storeRecord(stored, members)
		reserved := c.reserveSequence(writer, stored.Key())
		require.Greater(t, c.put(writer, record.Record{Name: stored.Name}).Sequence, reserved)
	}
}

func TestKnownBugUnusedReservationDelaysAPutOfANameThatIsAhead(t *testing.T) {
	for _, lead := range []time.Duration{15 * time.Second, 21 * time.Second, 40 * time.Second} {
		c := newCluster(t)
		members := c.addMembers(4)
		writer := c.addReader(c.startGroup("*", 1, members))
		stored := c.signValue("pointer", convertToSequence(c.WallTime().Add(lead)))
		c.storeRecord(stored, members)
		reserved := c.reserveSequence(writer, stored.Key())
		outcome := c.runPut(writer, record.Record{Name: stored.Name}, WriteOptions{})
		knownbug.ExpectFailure(t, "unavailable: key .*timeout", func(t require.TestingT) { require.NoError(t, outcome.err) })
		// An unavailable group or a stuck write would match that pattern too.
		require.Empty(t, outcome.attempts, "the put has sent its record")
		c.requireRecord(writer, stored)
		c.RunFor(lead - DefaultTimeout + time.Second)
		require.Greater(t, c.put(writer, record.Record{Name: stored.Name}).Sequence, reserved)
	}
}

func TestUseOfASequenceEndsTheRefusalOfPuts(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	stored := c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	c.reserveSequence(writer, stored.Key())
	refused := c.runPut(writer, record.Record{Name: stored.Name}, WriteOptions{})
	require.ErrorIs(t, refused.err, ErrUnavailable)
	require.ErrorContains(t, refused.err, "reserved sequence")
	require.Empty(t, refused.attempts)
	used := c.signValue(stored.Name, c.reserveSequence(writer, stored.Key()))
	require.NoError(t, c.write(writer, used))
	require.Greater(t, c.put(writer, record.Record{Name: stored.Name}).Sequence, used.Sequence)
}

// isPutAfterReservationsMisordered makes unused reservations of a name that is lead ahead, and a put that reaches
// no member. It reports whether that outranks the put of another device just before the clock reaches the name.
func isPutAfterReservationsMisordered(t *testing.T, lead time.Duration, isRestarted bool) bool {
	const reservationCount = 400
	c := newCluster(t)
	members := c.addMembers(4)
	proof, log := c.startGroup("*", 1, members), newMemorySequenceLog()
	writer, other, reachedAt := c.startWriter(proof, log), c.addReader(proof), c.WallTime().Add(lead)
	setLoopbackDelay(append(members, writer, other)...)
	stored := c.signValue("pointer", convertToSequence(reachedAt))
	c.storeRecord(stored, members)
	for range reservationCount {
		writer.client.ReserveSequence(stored.Key(), 0, func(_ uint64, err error) { require.NoError(t, err) })
	}
	c.RunFor(2 * time.Second)
	if isRestarted {
		writer.Kill()
		writer = c.startWriter(proof, log)
	}
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			return isWrite && string(write.Records[0].Value) == "failed"
		}
	}
	failed := c.runPut(writer, record.Record{Name: stored.Name, Value: []byte("failed")}, WriteOptions{Timeout: time.Second})
	require.ErrorIs(t, failed.err, ErrUnavailable)
	remaining := reachedAt.Sub(c.WallTime()) - 400*time.Millisecond
	require.Greater(t, remaining, time.Second)
	c.RunFor(remaining)
	later := c.put(other, record.Record{Name: stored.Name})
	return len(failed.attempts) > 0 && failed.attempts[0].Sequence >= later.Sequence
}

func TestFailedPutInheritsNoLeadFromUnusedReservations(t *testing.T) {
	for _, lead := range []time.Duration{15 * time.Second, 21 * time.Second, time.Minute} {
		require.False(t, isPutAfterReservationsMisordered(t, lead, false), "lead %s", lead)
	}
}

func TestUnusedReservationsAddLittleToTheLeadOfAName(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	stored := c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	first := c.reserveSequence(writer, stored.Key())
	previous := first
	for range 25 {
		next := c.reserveSequence(writer, stored.Key())
		require.Greater(t, next, previous)
		previous = next
	}
	require.Less(t, previous-first, uint64(minContendedStep))
}

func TestFailedPutInheritsNoLeadFromReservationsBeforeARestart(t *testing.T) {
	isMisordered := isPutAfterReservationsMisordered(t, time.Minute, true)
	knownbug.ExpectFailure(t, "the failed put outranks the later one", func(t require.TestingT) {
		require.False(t, isMisordered, "the failed put outranks the later one")
	})
}

func TestPutWaitsBehindAnUnusedReservationAfterManyOtherNames(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	stored := c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	c.reserveSequence(writer, stored.Key())
	for index := range maxOwnSequences {
		c.reserveSequence(writer, record.DeriveKey(c.owner.ID(), fmt.Sprint("other", index)))
	}
	outcome := c.runPut(writer, record.Record{Name: stored.Name}, WriteOptions{})
	require.Empty(t, outcome.attempts, "the put has inherited the lead of the reservation")
	require.ErrorContains(t, outcome.err, "reserved sequence")
}

func TestKnownBugUsedReservationsStarveAPutOfANameThatIsAhead(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	stored := c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	setLoopbackDelay(append(members, writer)...)
	sequence := c.reserveSequence(writer, stored.Key())
	outcome := c.startPut(writer, c.owner, record.Record{Name: stored.Name}, WriteOptions{})
	c.RunFor(clockWaitMargin / 10)
	for !outcome.isDone {
		// Each publication falls between two reads of the put.
		c.RunFor(2*clockWaitMargin + clockWaitMargin/10)
		require.NoError(t, c.write(writer, c.signValue(stored.Name, sequence)))
		sequence = c.reserveSequence(writer, stored.Key())
	}
	require.NoError(t, c.write(writer, c.signValue(stored.Name, sequence)))
	knownbug.ExpectFailure(t, "unavailable: key .*timeout", func(t require.TestingT) { require.NoError(t, outcome.err) })
	require.Empty(t, outcome.attempts)
}

func TestKnownBugUnsentWriteOfAReservationDelaysAPutOfANameThatIsAhead(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	stored := c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	sequence := c.reserveSequence(writer, stored.Key())
	signed := c.sign(record.Record{Name: stored.Name, Sequence: sequence, ExpiresAt: uint64(c.WallTime().Add(time.Minute).Unix())})
	require.ErrorIs(t, await(c, func(onDone func(error)) {
		writer.client.Write([]*record.Record{signed}, WriteOptions{RequiresLive: true, Timeout: time.Second}, onDone)
		for _, p := range members {
			p.Pause()
			c.After(3*time.Second, p.Resume)
		}
	}), ErrUnavailable)
	c.RunFor(3 * time.Second)
	outcome := c.runPut(writer, record.Record{Name: stored.Name}, WriteOptions{})
	knownbug.ExpectFailure(t, "unavailable: key .*reserved sequence", func(t require.TestingT) { require.NoError(t, outcome.err) })
	require.Empty(t, outcome.attempts)
}
