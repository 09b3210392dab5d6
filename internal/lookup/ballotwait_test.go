package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestFailedPutInheritsNoLeadFromAnUnconfirmedRecord(t *testing.T) {
	// A clock is left as it is up to 16 s ahead if the votes deviate widely.
	for source, lead := range map[string]time.Duration{"read of the put": lookup.MaxClockError, "earlier get": lookup.MaxClockError, "own write": lookup.MaxClockError, "wide deviation": 16 * time.Second} {
		t.Run(source, func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(4)
			setLoopbackDelay(members...)
			proof := c.StartGroup("*", 1, members)
			laptop, phone := c.AddReader(proof), c.AddReader(proof)
			unconfirmed := c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(lead)))
			c.StoreRecord(unconfirmed, members[3:])
			absent := members[3]
			dropWrites(members, true)
			switch source {
			case "read of the put", "wide deviation":
				absent = members[0]
			case "earlier get":
				members[0].Pause()
				c.RequireRecord(laptop, unconfirmed)
				members[0].Resume()
			case "own write":
				laptop.Client.Write([]*record.Record{unconfirmed}, lookup.WriteOptions{Timeout: time.Second}, func(error) {})
			}
			absent.Pause()
			failed := startPut(c, laptop, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{Timeout: time.Minute})
			require.True(t, c.RunUntil(time.Minute, func() bool { return len(failed.attempts) > 0 }))
			require.Greater(t, failed.attempts[0].Sequence, unconfirmed.Sequence)
			laptop.Kill()
			absent.Resume()
			c.RunFor(time.Second)
			members[3].Pause()
			dropWrites(members, false)
			require.Greater(t, c.Put(phone, record.Record{Name: "pointer"}).Sequence, failed.attempts[0].Sequence)
		})
	}
}

// Nearly every read of the far device finds a newest version that few members hold yet.
func TestContinuousPutsOfAFastClockStarveNoOtherPut(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	proof := c.StartGroup("*", 1, members)
	near, far := c.AddReader(proof), c.AddReader(proof)
	setLoopbackDelay(members...)
	near.Delay = 2 * time.Millisecond
	near.SetClockOffset(3 * time.Second)
	// Each member answers the far device at another time.
	for index, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			isDelayed := request.From == far.Endpoint.Self()
			if isDelayed {
				p.After(time.Duration(index)*10*time.Millisecond, func() { p.Mux.Dispatch(request) })
			}
			return isDelayed
		}
	}
	var putAgain func(*record.Record, error)
	putAgain = func(*record.Record, error) {
		near.Client.Put(c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{}, putAgain)
	}
	putAgain(nil, nil)
	for range 3 {
		c.Put(far, record.Record{Name: "pointer"})
	}
}

func TestPutsThatWaitBehindAbandonedBallotsBlockNoOtherName(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer, value := c.AddReader(c.StartGroup("*", 1, members)), make([]byte, record.MaxValueSize)
	var waiting []*putOutcome
	for index := range 8 {
		name := fmt.Sprint("list", index)
		c.StoreRecord(c.SignValue(lookup.DeriveBallotName(record.DeriveKey(c.Owner.ID(), name), 0), lookup.ConvertToSequence(c.WallTime().Add(2*lookup.MaxClockError))), members)
		waiting = append(waiting, startPut(c, writer, c.Owner, record.Record{Name: name, Value: value}, lookup.WriteOptions{Condition: acceptAnyVersion, Timeout: 2 * lookup.DefaultTimeout}))
	}
	require.NoError(t, runPut(c, writer, record.Record{Name: "pointer", Value: value}, lookup.WriteOptions{Timeout: 5 * time.Second}).err)
	awaitPuts(c, waiting...)
	for _, outcome := range waiting {
		require.NoError(t, outcome.err)
	}
	require.Zero(t, writer.Client.CountWrites())
}

func acceptAnyVersion(lookup.GetResult) error { return nil }

// putBesideFrequentPuts returns the outcome of a conditional put of a far device. The name is ahead by lead.
func putBesideFrequentPuts(t *testing.T, lead time.Duration) *putOutcome {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	near, far := c.AddReader(proof), c.AddReader(proof)
	setLoopbackDelay(append(members, near)...)
	far.Delay = 150 * time.Millisecond
	c.StoreRecord(c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(lead))), members)
	env.Repeat(near, 100*time.Millisecond, func() { startPut(c, near, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{}) })
	return runPut(c, far, record.Record{Name: "pointer"}, lookup.WriteOptions{Condition: acceptAnyVersion})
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
	c := static.New(t)
	members := c.AddMembers(4)
	writer, base := c.AddReader(c.StartGroup("*", 1, members)), c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(base, members)
	failed := c.SignValue(base.Name, base.Sequence+lookup.MinContendedStep)
	outcome := runPut(c, writer, record.Record{Name: base.Name}, lookup.WriteOptions{Condition: func(lookup.GetResult) error {
		c.StoreRecord(failed, members[2:])
		return nil
	}})
	require.NoError(t, outcome.err)
	require.Greater(t, outcome.attempts[0].Sequence, failed.Sequence)
}

func TestUnusedReservationDelaysNoPutOfANameThatIsAhead(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	for _, lead := range []time.Duration{4 * time.Second, 8 * time.Second} {
		stored := c.SignValue(fmt.Sprint("pointer", lead), lookup.ConvertToSequence(c.WallTime().Add(lead)))
		c.StoreRecord(stored, members)
		reserved := reserveSequence(c, writer, stored.Key())
		require.Greater(t, c.Put(writer, record.Record{Name: stored.Name}).Sequence, reserved)
	}
}

func TestKnownBugUnusedReservationDelaysAPutOfANameThatIsAhead(t *testing.T) {
	for _, lead := range []time.Duration{15 * time.Second, 21 * time.Second, 40 * time.Second} {
		c := static.New(t)
		members := c.AddMembers(4)
		writer := c.AddReader(c.StartGroup("*", 1, members))
		stored := c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(lead)))
		c.StoreRecord(stored, members)
		reserved := reserveSequence(c, writer, stored.Key())
		outcome := runPut(c, writer, record.Record{Name: stored.Name}, lookup.WriteOptions{})
		knownbug.ExpectFailure(t, "unavailable: key .*timeout", func(t require.TestingT) { require.NoError(t, outcome.err) })
		// An unavailable group or a stuck write would match that pattern too.
		require.Empty(t, outcome.attempts, "the put has sent its record")
		c.RequireRecord(writer, stored)
		c.RunFor(lead - lookup.DefaultTimeout + time.Second)
		require.Greater(t, c.Put(writer, record.Record{Name: stored.Name}).Sequence, reserved)
	}
}

func TestUseOfASequenceEndsTheRefusalOfPuts(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	stored := c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	reserveSequence(c, writer, stored.Key())
	refused := runPut(c, writer, record.Record{Name: stored.Name}, lookup.WriteOptions{})
	require.ErrorIs(t, refused.err, lookup.ErrUnavailable)
	require.ErrorContains(t, refused.err, "reserved sequence")
	require.Empty(t, refused.attempts)
	used := c.SignValue(stored.Name, reserveSequence(c, writer, stored.Key()))
	require.NoError(t, c.Write(writer, used))
	require.Greater(t, c.Put(writer, record.Record{Name: stored.Name}).Sequence, used.Sequence)
}

// isPutAfterReservationsMisordered makes unused reservations of a name that is lead ahead, and a put that reaches
// no member. It reports whether that outranks the put of another device just before the clock reaches the name.
func isPutAfterReservationsMisordered(t *testing.T, lead time.Duration, isRestarted bool) bool {
	const reservationCount = 400
	c := static.New(t)
	members := c.AddMembers(4)
	proof, log := c.StartGroup("*", 1, members), newMemorySequenceLog()
	writer, other, reachedAt := startWriter(c, proof, log), c.AddReader(proof), c.WallTime().Add(lead)
	setLoopbackDelay(append(members, writer, other)...)
	stored := c.SignValue("pointer", lookup.ConvertToSequence(reachedAt))
	c.StoreRecord(stored, members)
	for range reservationCount {
		writer.Client.ReserveSequence(stored.Key(), 0, func(_ uint64, err error) { require.NoError(t, err) })
	}
	c.RunFor(2 * time.Second)
	if isRestarted {
		writer.Kill()
		writer = startWriter(c, proof, log)
	}
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			return isWrite && string(write.Records[0].Value) == "failed"
		}
	}
	failed := runPut(c, writer, record.Record{Name: stored.Name, Value: []byte("failed")}, lookup.WriteOptions{Timeout: time.Second})
	require.ErrorIs(t, failed.err, lookup.ErrUnavailable)
	remaining := reachedAt.Sub(c.WallTime()) - 400*time.Millisecond
	require.Greater(t, remaining, time.Second)
	c.RunFor(remaining)
	later := c.Put(other, record.Record{Name: stored.Name})
	return len(failed.attempts) > 0 && failed.attempts[0].Sequence >= later.Sequence
}

func TestFailedPutInheritsNoLeadFromUnusedReservations(t *testing.T) {
	for _, lead := range []time.Duration{15 * time.Second, 21 * time.Second, time.Minute} {
		require.False(t, isPutAfterReservationsMisordered(t, lead, false), "lead %s", lead)
	}
}

func TestUnusedReservationsAddLittleToTheLeadOfAName(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	stored := c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	first := reserveSequence(c, writer, stored.Key())
	previous := first
	for range 25 {
		next := reserveSequence(c, writer, stored.Key())
		require.Greater(t, next, previous)
		previous = next
	}
	require.Less(t, previous-first, uint64(lookup.MinContendedStep))
}

func TestFailedPutInheritsNoLeadFromReservationsBeforeARestart(t *testing.T) {
	isMisordered := isPutAfterReservationsMisordered(t, time.Minute, true)
	knownbug.ExpectFailure(t, "the failed put outranks the later one", func(t require.TestingT) {
		require.False(t, isMisordered, "the failed put outranks the later one")
	})
}

func TestPutWaitsBehindAnUnusedReservationAfterManyOtherNames(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	stored := c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	reserveSequence(c, writer, stored.Key())
	for index := range lookup.MaxOwnSequences {
		reserveSequence(c, writer, record.DeriveKey(c.Owner.ID(), fmt.Sprint("other", index)))
	}
	outcome := runPut(c, writer, record.Record{Name: stored.Name}, lookup.WriteOptions{})
	require.Empty(t, outcome.attempts, "the put has inherited the lead of the reservation")
	require.ErrorContains(t, outcome.err, "reserved sequence")
}

func TestKnownBugUsedReservationsStarveAPutOfANameThatIsAhead(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	stored := c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	setLoopbackDelay(append(members, writer)...)
	sequence := reserveSequence(c, writer, stored.Key())
	outcome := startPut(c, writer, c.Owner, record.Record{Name: stored.Name}, lookup.WriteOptions{})
	c.RunFor(lookup.ClockWaitMargin / 10)
	for !outcome.isDone {
		// Each publication falls between two reads of the put.
		c.RunFor(2*lookup.ClockWaitMargin + lookup.ClockWaitMargin/10)
		require.NoError(t, c.Write(writer, c.SignValue(stored.Name, sequence)))
		sequence = reserveSequence(c, writer, stored.Key())
	}
	require.NoError(t, c.Write(writer, c.SignValue(stored.Name, sequence)))
	knownbug.ExpectFailure(t, "unavailable: key .*timeout", func(t require.TestingT) { require.NoError(t, outcome.err) })
	require.Empty(t, outcome.attempts)
}

func TestKnownBugUnsentWriteOfAReservationDelaysAPutOfANameThatIsAhead(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	stored := c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	sequence := reserveSequence(c, writer, stored.Key())
	signed := c.Sign(record.Record{Name: stored.Name, Sequence: sequence, ExpiresAt: uint64(c.WallTime().Add(time.Minute).Unix())})
	require.ErrorIs(t, static.Await(c, func(onDone func(error)) {
		writer.Client.Write([]*record.Record{signed}, lookup.WriteOptions{RequiresLive: true, Timeout: time.Second}, onDone)
		for _, p := range members {
			p.Pause()
			c.After(3*time.Second, p.Resume)
		}
	}), lookup.ErrUnavailable)
	c.RunFor(3 * time.Second)
	outcome := runPut(c, writer, record.Record{Name: stored.Name}, lookup.WriteOptions{})
	knownbug.ExpectFailure(t, "unavailable: key .*reserved sequence", func(t require.TestingT) { require.NoError(t, outcome.err) })
	require.Empty(t, outcome.attempts)
}
