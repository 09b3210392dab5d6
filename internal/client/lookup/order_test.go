package lookup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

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

func getNextSequence(c *static.Cluster, p *static.Peer, key keyspace.Key) uint64 {
	return static.Await(c, func(onDone func(uint64)) {
		p.Client.GetNextSequence(key, time.Minute, func(sequence uint64, err error) {
			require.NoError(c.T, err)
			onDone(sequence)
		})
	})
}

func TestOtherDeviceOutranksAFailedPutAfterABurst(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	laptop, phone := c.AddReader(proof), c.AddReader(proof)
	setLoopbackDelay(append(members, laptop)...)
	for index := range 8 {
		name := fmt.Sprint("pointer", index)
		for range 100 {
			c.Put(laptop, record.Record{Name: name})
		}
		failed := failPut(c, laptop, members, name)
		require.Greater(t, c.Put(phone, record.Record{Name: name, Kind: record.KindTombstone}).Sequence, failed.Sequence)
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
		c.StoreRecord(c.SignValue(name, convertToSequence(c.WallTime().Add(time.Hour))), members)
		if failed := failPut(c, laptop, members, name); failed.Sequence >= c.Put(phone, record.Record{Name: name}).Sequence {
			lostCount++
		}
	}
	require.Zero(t, lostCount, "failed puts outrank the later put")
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

func TestSustainedPutsOfManyDevicesAllSucceed(t *testing.T) {
	slowtest.Skip(t)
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
	slowtest.Skip(t)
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

func TestOverlappingPutsOfANameThatIsAheadAllSucceed(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	members := c.AddMembers(16)
	proof := c.StartGroup("*", 1, members)
	c.StoreRecord(c.SignValue("pointer", convertToSequence(c.WallTime().Add(time.Hour))), members)
	for range 10 {
		var outcomes []*putOutcome
		for range 8 {
			outcomes = append(outcomes, startPut(c, c.AddReader(proof), c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{}))
		}
		awaitPuts(c, outcomes...)
		for _, outcome := range outcomes {
			require.NoError(t, outcome.err)
		}
	}
}

func TestNearDeviceStarvesNoPutOfAFarOne(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		lead time.Duration
		// seconds holds the clock offsets of the members, the near device and the far one.
		seconds []int
	}{
		"name is ahead": {time.Hour, make([]int, 6)}, "both clocks in doubt": {0, []int{-3, -3, 3, 3, 60, 60}}, "near clock in doubt": {0, []int{-3, -3, 3, 3, 60, -2}},
	} {
		t.Log(name)
		c, lead, seconds := static.New(t), test.lead, test.seconds
		members, near, far := startNearAndFarDevices(c, lead)
		for index, p := range append(members, near, far) {
			p.SetClockOffset(time.Duration(seconds[index]) * time.Second)
		}
		env.Repeat(near, 100*time.Millisecond, func() { startPut(c, near, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{}) })
		for range 20 {
			c.Put(far, record.Record{Name: "pointer"})
		}
	}
}

// Nearly every read of the far device finds a newest version that few members hold yet.
func TestContinuousPutsOfAFastClockStarveNoOtherPut(t *testing.T) {
	slowtest.Skip(t)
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

// writeWith is Cluster.Write with options.
func writeWith(c *static.Cluster, writer *static.Peer, options lookup.WriteOptions, records ...*record.Record) error {
	return static.Await(c, func(onDone func(error)) { writer.Client.Write(records, options, onDone) })
}

func convertToSequence(wallTime time.Time) uint64 {
	return uint64(wallTime.UnixMilli()) << lookup.ClockShift
}

// writeKinds holds the ways to write a name.
var writeKinds = []struct {
	name string
	run  func(c *static.Cluster, writer *static.Peer, name string, options lookup.WriteOptions) error
}{
	{"put", func(c *static.Cluster, writer *static.Peer, name string, options lookup.WriteOptions) error {
		return static.Await(c, func(onDone func(error)) {
			writer.Client.Put(c.Owner, record.Record{Name: name}, options, func(_ *record.Record, err error) { onDone(err) })
		})
	}},
	{"conditional put", func(c *static.Cluster, writer *static.Peer, name string, options lookup.WriteOptions) error {
		options.Condition = acceptAnyVersion
		return static.Await(c, func(onDone func(error)) {
			writer.Client.Put(c.Owner, record.Record{Name: name}, options, func(_ *record.Record, err error) { onDone(err) })
		})
	}},
	{"signed put", func(c *static.Cluster, writer *static.Peer, name string, options lookup.WriteOptions) error {
		options.AllowsNewer = true
		return writeWith(c, writer, options, signNext(c, writer, name))
	}},
	{"signed conditional put", func(c *static.Cluster, writer *static.Peer, name string, options lookup.WriteOptions) error {
		options.Condition = acceptAnyVersion
		return writeWith(c, writer, options, signNext(c, writer, name))
	}},
	{"publication", func(c *static.Cluster, writer *static.Peer, name string, options lookup.WriteOptions) error {
		return writeWith(c, writer, options, signNext(c, writer, name))
	}},
}

func signNext(c *static.Cluster, writer *static.Peer, name string) *record.Record {
	return c.SignValue(name, getNextSequence(c, writer, record.DeriveKey(c.Owner.ID(), name)))
}

// One honest member is in the quorums of both writes, and the faulty one reports nothing. The first writer is gone.
func TestEveryKindOfWriteOutranksAFailedOneWhateverTheClocks(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	honest := members[1:]
	static.Corrupt(members[:1], func(query message.Query) (message.Vote, *record.Record) {
		if _, isWrite := query.(*message.Write); isWrite {
			return message.Vote{Status: message.VoteSaved, Ref: query.Header().Ref}, nil
		}
		return static.ClaimRecord(nil)(query)
	})
	const year = 365 * 24 * time.Hour
	for _, offsets := range [][2]time.Duration{{0, 0}, {5 * time.Second, 0}, {50 * year, -20 * year}, {-time.Hour, time.Hour}} {
		for _, first := range writeKinds {
			for _, second := range writeKinds {
				name, laptop, phone := fmt.Sprint(first.name, ", ", second.name, offsets), c.AddReader(proof), c.AddReader(proof)
				laptop.SetClockOffset(offsets[0])
				phone.SetClockOffset(offsets[1])
				var sent []*record.Record
				options := lookup.WriteOptions{Timeout: 3 * time.Second, OnAttempt: func(r *record.Record) { sent = append(sent, r) }}
				dropWrites(honest, true)
				honest[0].Intercept = func(*rpc.Request) bool { return true }
				require.ErrorIs(t, first.run(c, laptop, name, options), lookup.ErrOutcomeUnknown, name)
				laptop.Kill()
				c.RunFor(200 * time.Millisecond)
				dropWrites(honest, false)
				honest[1].Intercept = func(*rpc.Request) bool { return true }
				require.NoError(t, second.run(c, phone, name, options), name)
				require.Len(t, sent, 2, name)
				require.Greater(t, sent[1].Sequence, sent[0].Sequence, name)
			}
		}
	}
}

func TestPutSucceedsIfAnotherDeviceHasDrawnItsSequence(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	// The hash of the other record is lower in some cases, and higher in others.
	for index := range 8 {
		name := fmt.Sprint("counter", index)
		outcome := startPut(c, writer, c.Owner, record.Record{Name: name}, lookup.WriteOptions{})
		require.True(t, c.RunUntil(time.Second, func() bool { return len(outcome.attempts) > 0 }))
		tie := c.SignValue(name, outcome.attempts[0].Sequence)
		c.StoreRecord(tie, members)
		awaitPuts(c, outcome)
		require.NoError(t, outcome.err)
		c.RequireRecord(writer, slices.MaxFunc([]*record.Record{tie, outcome.attempts[0]}, compareVersions))
	}
}

func TestUnusedSequencesDelayNoPut(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	for _, lead := range []time.Duration{0, 4 * time.Second, 15 * time.Second, 40 * time.Second, time.Hour} {
		stored := c.SignValue(fmt.Sprint("pointer", lead), convertToSequence(c.WallTime().Add(lead)))
		c.StoreRecord(stored, members)
		previous := stored.Sequence
		for range 5 {
			next := getNextSequence(c, writer, stored.Key())
			require.Greater(t, next, previous)
			previous = next
		}
		outcome := runPut(c, writer, record.Record{Name: stored.Name}, lookup.WriteOptions{Timeout: 500 * time.Millisecond})
		require.NoError(t, outcome.err)
		require.Greater(t, outcome.attempts[0].Sequence, previous)
	}
}

func TestSignedPutsStarveNoPutOfTheSameClient(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	stored := c.SignValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	outcome := startPut(c, writer, c.Owner, record.Record{Name: stored.Name}, lookup.WriteOptions{Timeout: time.Second})
	for !outcome.isDone {
		require.NoError(t, writeWith(c, writer, lookup.WriteOptions{AllowsNewer: true}, signNext(c, writer, stored.Name)))
	}
	require.NoError(t, outcome.err)
}

// countRounds returns the number of different queries that member receives while run runs.
func countRounds(member *static.Peer, run func()) int {
	digests := map[ring.Hash]bool{}
	member.Intercept = func(request *rpc.Request) bool {
		if query, isQuery := request.Message.(message.Query); isQuery {
			digests[query.Digest()] = true
		}
		return false
	}
	run()
	return len(digests)
}

func TestPutNeedsAThirdRoundOnlyToLearnOfAHigherSequenceOrTheTime(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(1)
	proof := c.StartGroup("*", 1, members)
	fast, slow := c.AddReader(proof), c.AddReader(proof)
	fast.SetClockOffset(time.Hour)
	for index, step := range []struct {
		writer        *static.Peer
		lifetime      time.Duration
		expectedCount int
	}{{slow, time.Minute, 2}, {fast, 0, 2}, {slow, 0, 3}, {slow, 0, 2}, {fast, time.Minute, 3}, {fast, time.Minute, 2}} {
		c.RunFor(time.Second)
		require.Equal(t, step.expectedCount, countRounds(members[0], func() {
			require.NoError(t, runPut(c, step.writer, record.Record{Name: "pointer"}, lookup.WriteOptions{Lifetime: step.lifetime}).err)
		}), "step %d", index)
	}
}

func TestRepublishingASavedRecordTakesOneRound(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(1)
	writer, signed := c.AddReader(c.StartGroup("*", 1, members)), c.SignValue("pointer", 1)
	for _, expectedCount := range []int{2, 1} {
		require.Equal(t, expectedCount, countRounds(members[0], func() { require.NoError(t, c.Write(writer, signed)) }))
	}
}

func TestPublicationFailsWithoutEffectBelowAFailedWrite(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	conflicts := []*record.Record{c.SignValue("list", 3), c.Sign(record.Record{Name: "list", Sequence: 3})}
	slices.SortFunc(conflicts, compareVersions)
	dropWrites(members, true)
	require.ErrorIs(t, c.Write(c.AddReader(proof), conflicts[1]), lookup.ErrOutcomeUnknown)
	dropWrites(members, false)
	for _, options := range []lookup.WriteOptions{{}, {Condition: acceptAnyVersion}} {
		for _, lower := range []*record.Record{c.SignValue("list", 2), conflicts[0]} {
			err := writeWith(c, c.AddReader(proof), options, lower)
			require.ErrorIs(t, err, lookup.ErrSuperseded)
			require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
			require.Zero(t, static.CountHolders(members, lower))
		}
	}
	require.NoError(t, c.Write(c.AddReader(proof), conflicts[1]))
}

func TestPromiseInALaterEraOrdersFailedPuts(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	c.StoreRecord(c.SignValue("pointer", 5), members)
	proof := c.StartGroup("*", 1, members, func(config *ring.Config) { config.Era = 1 })
	fast := c.AddReader(proof)
	fast.SetClockOffset(time.Hour)
	failed := failPut(c, fast, members, "pointer")
	require.EqualValues(t, 1, failed.Era())
	// This client learns the era only from its first attempt.
	later := c.Put(c.AddReader(c.Certify("*", 0, members)), record.Record{Name: "pointer"})
	require.Greater(t, later.Sequence, failed.Sequence)
	require.EqualValues(t, 1, later.Era())
}

// The colluders answer first, and hold the promise of a write that was never sent.
func TestColludersCannotServeAPromiseOrInflateASequence(t *testing.T) {
	slowtest.Skip(t)
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		saved := c.Put(c.AddReader(proof), record.Record{Name: "pointer"})
		promise, err := c.SignValue(saved.Name, saved.Sequence+1).BuildPromise(proof.Config().NetworkID, record.RolePromise, 0)
		require.NoError(c.T, err)
		colluders, _ := static.PickColluders(members)
		static.Corrupt(colluders, static.ClaimRecord(promise))
		c.RequireRecord(c.AddReader(proof), saved)

		forged := *promise
		forged.Sequence = lookup.MaxClockSequence
		static.Corrupt(colluders, func(query message.Query) (message.Vote, *record.Record) {
			vote, _ := static.ClaimRecord(&forged)(query)
			if _, isWrite := query.(*message.Write); isWrite {
				vote.Status, vote.Standing = message.VoteSaved, message.StandingContested
			}
			return vote, &forged
		})
		for _, kind := range writeKinds {
			options := lookup.WriteOptions{OnAttempt: func(r *record.Record) { require.Less(c.T, r.Sequence, forged.Sequence) }}
			require.NoError(c.T, kind.run(c, c.AddReader(proof), saved.Name, options), kind.name)
		}
	})
}
