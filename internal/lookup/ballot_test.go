package lookup_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

var errChanged = errors.New("the version has changed")

// requireVersion returns the options of a put that may replace only base.
func requireVersion(base *record.Record) lookup.WriteOptions {
	return lookup.WriteOptions{Condition: func(current lookup.GetResult) error {
		if lookup.GetVersion(current.Record) != lookup.GetVersion(base) {
			return errChanged
		}
		return nil
	}}
}

// startAppends makes device append count distinct items to the list, each by a read and a conditional put.
func startAppends(c *static.Cluster, device *static.Peer, count int, onResult func(item string, err error)) {
	if count == 0 {
		return
	}
	item := fmt.Sprintf("%s.%d,", device.Name(), count)
	finish := func(_ *record.Record, err error) {
		onResult(item, err)
		startAppends(c, device, count-1, onResult)
	}
	device.Client.Get(record.DeriveKey(c.Owner.ID(), "list"), lookup.GetOptions{}, func(found lookup.GetResult) {
		if found.Err != nil {
			finish(nil, found.Err)
			return
		}
		device.Client.Put(c.Owner, record.Record{Name: "list", Value: slices.Concat(found.Record.Value, []byte(item))}, requireVersion(found.Record), finish)
	})
}

func TestConditionalPutsLoseNoUpdateUnderFaults(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("lead ", lead), func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(7)
			proof := c.StartGroup("*", 1, members)
			initial := c.SignValue("list", lookup.ConvertToSequence(c.WallTime().Add(lead)))
			c.StoreRecord(initial, members)
			c.LossShare = 0.05
			// Some writes reach a member up to 3 s late, which can be after their writer has failed.
			for _, p := range members {
				p.Intercept = func(request *rpc.Request) bool {
					_, isWrite := request.Message.(*message.Write)
					if isWrite = isWrite && c.Random().IntN(3) == 0; isWrite {
						p.After(time.Duration(c.Random().Int64N(int64(3*time.Second))), func() { p.Mux.Dispatch(request) })
					}
					return isWrite
				}
			}
			const deviceCount, appendCount = 4, 60
			results := map[string]error{}
			for index := range deviceCount {
				device := c.AddReader(proof)
				device.SetClockOffset(time.Duration(index-1) * 2 * time.Second)
				startAppends(c, device, appendCount, func(item string, err error) { results[item] = err })
			}
			require.True(t, c.RunUntil(time.Hour, func() bool { return len(results) == deviceCount*appendCount }))
			c.RunFor(time.Minute)
			// Repair spreads the newest version that any member holds.
			var newest *record.Record
			for _, p := range members {
				stored, err := p.Store.Get(initial.Key())
				require.NoError(t, err)
				if lookup.GetVersion(stored).Compare(lookup.GetVersion(newest)) > 0 {
					newest = stored
				}
			}
			savedCount, unknownCount := 0, 0
			for item, err := range results {
				if errors.Is(err, lookup.ErrOutcomeUnknown) {
					unknownCount++
					continue
				} else if err == nil {
					savedCount++
				}
				require.Equal(t, err == nil, strings.Contains(string(newest.Value), item), "item %s with error %v", item, err)
			}
			t.Logf("%d saved and %d unknown of %d", savedCount, unknownCount, len(results))
			require.Greater(t, savedCount, appendCount/2)
		})
	}
}

func TestOneOfSimultaneousConditionalPutsSucceeds(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(7))
	devices := []*static.Peer{c.AddReader(proof), c.AddReader(proof), c.AddReader(proof), c.AddReader(proof)}
	var base *record.Record
	for range 30 {
		var outcomes []*putOutcome
		for _, device := range devices {
			// Equal values must not count as one write.
			outcomes = append(outcomes, startPut(c, device, c.Owner, record.Record{Name: "counter"}, requireVersion(base)))
		}
		awaitPuts(c, outcomes...)
		outcomes = slices.DeleteFunc(outcomes, func(outcome *putOutcome) bool {
			return errors.Is(outcome.err, errChanged) && len(outcome.attempts) == 0
		})
		require.Len(t, outcomes, 1)
		require.NoError(t, outcomes[0].err)
		base = outcomes[0].attempts[0]
	}
}

func TestConditionalPutFailsIfItsBallotIsPreemptedAfterItsCheck(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	log := newMemorySequenceLog()
	log.delay = 5 * time.Second
	slow, other := startWriter(c, proof, log), c.AddReader(proof)
	late := startPut(c, slow, c.Owner, record.Record{Name: "counter", Value: []byte("late")}, requireVersion(nil))
	c.RunFor(2 * time.Second)
	winner := runPut(c, other, record.Record{Name: "counter"}, requireVersion(nil))
	require.NoError(t, winner.err)
	awaitPuts(c, late)
	require.ErrorIs(t, late.err, lookup.ErrOutcomeUnknown)
	c.RequireRecord(c.AddReader(proof), winner.attempts[0])
}

// overlapWithOrdinaryPut makes a conditional put send its record after an ordinary put is saved. The ordinary one starts
// startDelay after it, and sends its record sendDelay later. The result is whether the conditional put replaced it unseen.
func overlapWithOrdinaryPut(c *static.Cluster, proof *ring.Proof, name string, startDelay, sendDelay time.Duration) bool {
	conditionalLog, ordinaryLog := newMemorySequenceLog(), newMemorySequenceLog()
	conditionalLog.delay, ordinaryLog.delay = 5*time.Second, sendDelay
	first, second := startWriter(c, proof, conditionalLog), startWriter(c, proof, ordinaryLog)
	setLoopbackDelay(first, second)
	var conditional, ordinary *putOutcome
	first.After(time.Second, func() { conditional = startPut(c, first, c.Owner, record.Record{Name: name}, requireVersion(nil)) })
	second.After(time.Second+startDelay, func() { ordinary = startPut(c, second, c.Owner, record.Record{Name: name}, lookup.WriteOptions{}) })
	c.RunFor(time.Minute)
	require.NoError(c.T, ordinary.err)
	return conditional.err == nil && compareVersions(conditional.attempts[0], ordinary.attempts[0]) > 0
}

func TestConditionalPutReplacesNoOrdinaryPutThatStartsAfterIt(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	for index := range 16 {
		require.False(t, overlapWithOrdinaryPut(c, proof, fmt.Sprint("list", index), 10*time.Millisecond, 2*time.Second))
	}
}

func TestConditionalPutReplacesNoSlowOrdinaryPut(t *testing.T) {
	c := static.New(t)
	isReplaced := overlapWithOrdinaryPut(c, c.StartGroup("*", 1, c.AddMembers(4)), "list", -time.Second, 3*time.Second)
	knownbug.ExpectFailure(t, "the ordinary put is lost", func(t require.TestingT) { require.False(t, isReplaced, "the ordinary put is lost") })
}

func TestOtherDeviceOutranksAFailedWriteThatIsAheadWithoutABallot(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	stored := c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	failedSequence := reserveSequence(c, c.AddReader(proof), stored.Key())
	c.RunFor(time.Minute)
	later := c.Put(c.AddReader(proof), record.Record{Name: stored.Name})
	knownbug.ExpectFailure(t, "the failed write outranks the later one", func(t require.TestingT) {
		require.Greater(t, later.Sequence, failedSequence, "the failed write outranks the later one")
	})
}

func TestConditionalPutOutranksAFailedOneOfAFasterClock(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	fast, other := c.AddReader(proof), c.AddReader(proof)
	fast.SetClockOffset(time.Hour)
	dropWrites(members, true)
	options := requireVersion(nil)
	options.Timeout = 1500 * time.Millisecond
	failed := runPut(c, fast, record.Record{Name: "counter"}, options)
	require.ErrorIs(t, failed.err, lookup.ErrOutcomeUnknown)
	c.RunFor(200 * time.Millisecond)
	dropWrites(members, false)
	later := runPut(c, other, record.Record{Name: "counter"}, requireVersion(nil))
	require.NoError(t, later.err)
	require.Greater(t, later.attempts[0].Sequence, failed.attempts[0].Sequence)
}

func TestFailedPutInheritsNoLeadFromTheBallotOfAFasterClock(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	fast, laptop, phone := c.AddReader(proof), c.AddReader(proof), c.AddReader(proof)
	fast.SetClockOffset(time.Minute)
	dropWrites(members, true)
	var failed *putOutcome
	for _, device := range []*static.Peer{fast, laptop} {
		failed = startPut(c, device, c.Owner, record.Record{Name: "list"}, requireVersion(nil))
		require.True(t, c.RunUntil(lookup.DefaultTimeout, func() bool { return len(failed.attempts) > 0 }))
		device.Kill()
	}
	c.RunFor(time.Second)
	dropWrites(members, false)
	require.Greater(t, c.Put(phone, record.Record{Name: "list"}).Sequence, failed.attempts[0].Sequence)
}

func TestPutWithoutABallotOutranksAFailedOneAsTheClockReachesTheName(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	setLoopbackDelay(members...)
	proof := c.StartGroup("*", 1, members)
	laptop, phone := c.AddReader(proof), c.AddReader(proof)
	for index := range 16 {
		name, aheadAt := fmt.Sprint("pointer", index), c.WallTime().Add(3*time.Minute)
		c.StoreRecord(c.SignValue(name, lookup.ConvertToSequence(aheadAt)), members)
		var failed *record.Record
		for range 100 {
			failed = failPut(c, laptop, members, name)
		}
		c.RunFor(aheadAt.Sub(c.WallTime()) - time.Duration(600+index*25)*time.Millisecond)
		require.Greater(t, c.Put(phone, record.Record{Name: name}).Sequence, failed.Sequence, "case %d", index)
	}
}

func TestSignerWithoutABallotOutranksAFailedPutWithOne(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	setLoopbackDelay(members...)
	proof := c.StartGroup("*", 1, members)
	laptop, signer := c.AddReader(proof), c.AddReader(proof)
	for index := range 100 {
		stored := c.SignValue(fmt.Sprint("pointer", index), lookup.ConvertToSequence(c.WallTime().Add(15*time.Second)))
		c.StoreRecord(stored, members)
		stored = c.SignValue(stored.Name, reserveSequence(c, signer, stored.Key()))
		require.NoError(t, c.Write(signer, stored))
		failed := failPut(c, laptop, members, stored.Name)
		require.Greater(t, reserveSequence(c, signer, stored.Key()), failed.Sequence, "case %d", index)
	}
}

func TestOverlappingPutsOfANameThatIsAheadAllSucceed(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	proof := c.StartGroup("*", 1, members)
	c.StoreRecord(c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour))), members)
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
	for name, test := range map[string]struct {
		lead time.Duration
		// seconds holds the clock offsets of the members, the near device and the far one.
		seconds []int
	}{
		"name is ahead": {time.Hour, make([]int, 6)}, "both clocks in doubt": {0, []int{-3, -3, 3, 3, 60, 60}}, "near clock in doubt": {0, []int{-3, -3, 3, 3, 60, -2}},
	} {
		t.Log(name)
		c, lead, seconds := static.New(t), test.lead, test.seconds
		members := c.AddMembers(4)
		proof := c.StartGroup("*", 1, members)
		near, far := c.AddReader(proof), c.AddReader(proof)
		setLoopbackDelay(append(members, near)...)
		far.Delay = 150 * time.Millisecond
		c.StoreRecord(c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(lead))), members)
		for index, p := range append(members, near, far) {
			p.SetClockOffset(time.Duration(seconds[index]) * time.Second)
		}
		env.Repeat(near, 100*time.Millisecond, func() { startPut(c, near, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{}) })
		for range 20 {
			c.Put(far, record.Record{Name: "pointer"})
		}
	}
}

func TestUnavailableRangeOfBallotsBlocksNoPutWithoutOne(t *testing.T) {
	c := static.New(t)
	others := c.AddMembers(4)
	lower := c.StartGroup("0", 1, c.AddMembers(4))
	writer := c.AddReader(lower, c.StartGroup("1", 1, others))
	static.KillPeers(others)
	value := make([]byte, record.MaxValueSize)
	for index := range 16 {
		name := findNameApartFromBallot(c, lower.Config().Prefix, fmt.Sprint("list", index, "."))
		startPut(c, writer, c.Owner, record.Record{Name: name, Value: value}, requireVersion(nil))
		c.RunFor(250 * time.Millisecond)
	}
	draft := record.Record{Name: findNameApartFromBallot(c, lower.Config().Prefix, "pointer"), Value: value}
	require.NoError(t, runPut(c, writer, draft, lookup.WriteOptions{Timeout: 3 * time.Second}).err)
}

func TestWriteThatRequiresTheNewestSequenceFailsBelowAFailedOne(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer, failed := c.AddReader(c.StartGroup("*", 1, members)), c.SignValue("list", 3)
	dropWrites(members, true)
	require.ErrorIs(t, c.Write(writer, failed), lookup.ErrOutcomeUnknown)
	dropWrites(members, false)
	err := writeNewest(c, writer, c.SignValue("list", 2))
	require.ErrorIs(t, err, lookup.ErrSuperseded)
	require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	require.NoError(t, writeNewest(c, writer, failed))
}

// findNameApartFromBallot returns a name in the range of lower whose ballot is in the other half of the ring.
func findNameApartFromBallot(c *static.Cluster, lower keyspace.Prefix, stem string) string {
	for index := 0; ; index++ {
		name := fmt.Sprint(stem, index)
		if key := record.DeriveKey(c.Owner.ID(), name); lower.Contains(key) && !lower.Contains(record.DeriveKey(c.Owner.ID(), lookup.DeriveBallotName(key, 0))) {
			return name
		}
	}
}

func TestOnlyNamesThatAreFarAheadDependOnTheRangeOfTheirBallot(t *testing.T) {
	c := static.New(t)
	members, others := c.AddMembers(4), c.AddMembers(4)
	lower := c.StartGroup("0", 1, members)
	writer := c.AddReader(lower, c.StartGroup("1", 1, others))
	static.KillPeers(others)
	draft := record.Record{Name: findNameApartFromBallot(c, lower.Config().Prefix, "pointer")}
	setLoopbackDelay(append(members, writer)...)
	for range 300 {
		c.Put(writer, draft)
	}
	c.StoreRecord(c.SignValue(draft.Name, lookup.ConvertToSequence(c.WallTime().Add(4*time.Second))), members)
	c.Put(writer, draft)
	c.StoreRecord(c.SignValue(draft.Name, lookup.ConvertToSequence(c.WallTime().Add(time.Hour))), members)
	failed := runPut(c, writer, draft, lookup.WriteOptions{})
	require.ErrorIs(t, failed.err, lookup.ErrUnavailable)
	require.NotErrorIs(t, failed.err, lookup.ErrOutcomeUnknown)
}

func TestNameThatIsAheadCanBeDeletedIfAFullRangeRefusesItsBallot(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	writer, stored := c.AddReader(proof), c.SignValue("pointer", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			isNewKey := isWrite && write.Records[0].Name != stored.Name
			if isNewKey {
				request.Reply(message.PackVoteReply(message.VoteReply{Vote: message.Vote{Status: message.VoteFull, Ref: proof.Config().Ref}}, nil))
			}
			return isNewKey
		}
	}
	deletion := record.Record{Name: stored.Name, Kind: record.KindTombstone}
	require.ErrorIs(t, runPut(c, writer, deletion, requireVersion(stored)).err, lookup.ErrQuota)
	outcome := runPut(c, writer, deletion, lookup.WriteOptions{})
	require.Empty(t, outcome.attempts, "without a ballot, a failed deletion could replace a later write")
	require.ErrorIs(t, outcome.err, lookup.ErrQuota)
	require.NotErrorIs(t, outcome.err, lookup.ErrOutcomeUnknown)
	knownbug.ExpectFailure(t, "at its storage cap", func(t require.TestingT) { require.NoError(t, outcome.err) })
}

func TestBallotInAReopenedRangeOrdersFailedPuts(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	setLoopbackDelay(members...)
	lower := c.StartGroup("0", 1, members)
	others := c.AddMembers(4)
	setLoopbackDelay(others...)
	upper := c.StartGroup("1", 1, others, func(config *ring.Config) { config.Era = 3 })
	name := findNameApartFromBallot(c, lower.Config().Prefix, "pointer")
	c.StoreRecord(c.SignValue(name, lookup.ConvertToSequence(c.WallTime().Add(time.Hour))), members)
	failed := failPut(c, c.AddReader(lower, upper), members, name)
	later := c.Put(c.AddReader(lower, upper), record.Record{Name: name})
	require.Greater(t, later.Sequence, failed.Sequence)
	require.LessOrEqual(t, later.Sequence, failed.Sequence+lookup.MaxBallotStep)
}

func TestClocksThatAgreeKeepTheirOrderBesideSkewedMembers(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	for index, p := range members {
		p.SetClockOffset(time.Duration(index/2*4-2) * time.Second)
	}
	for offset := -12 * time.Second; offset <= 12*time.Second; offset += 50 * time.Millisecond {
		name, laptop, phone := fmt.Sprint("pointer", offset), c.AddReader(proof), c.AddReader(proof)
		laptop.SetClockOffset(offset)
		phone.SetClockOffset(offset)
		// The median of the laptop's quorum is 4 s later than that of the phone's.
		members[0].Pause()
		dropWrites(members, true)
		failed := startPut(c, laptop, c.Owner, record.Record{Name: name}, lookup.WriteOptions{})
		require.True(t, c.RunUntil(lookup.DefaultTimeout, func() bool { return len(failed.attempts) > 0 }))
		laptop.Kill()
		members[0].Resume()
		c.RunFor(time.Second)
		members[3].Pause()
		dropWrites(members, false)
		require.Greater(t, c.Put(phone, record.Record{Name: name}).Sequence, failed.attempts[0].Sequence, "offset %s", offset)
		members[3].Resume()
	}
}

func TestDeviceWithAFastClockDelaysNoPutOfAnother(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	fast, correct := c.AddReader(proof), c.AddReader(proof)
	fast.SetClockOffset(time.Hour)
	var outcomes []*putOutcome
	for index := range 80 {
		outcomes = append(outcomes, startPut(c, []*static.Peer{fast, correct}[index%2], c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{}))
		c.RunFor(500 * time.Millisecond)
	}
	awaitPuts(c, outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}

func TestReservationWithoutABallotWaitsForAFastClock(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	fast, signer := c.AddReader(proof), c.AddReader(proof)
	fast.SetClockOffset(time.Hour)
	key := c.Put(fast, record.Record{Name: "pointer"}).Key()
	sequence := reserveSequence(c, signer, key)
	require.Less(t, sequence, lookup.ConvertToSequence(c.WallTime().Add(time.Second)))
}

func TestWatchDoesNotProlongTheWaitOfAReservation(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	fast, signer := c.AddReader(proof), c.AddReader(proof)
	fast.SetClockOffset(3 * time.Second)
	key := c.Put(fast, record.Record{Name: "pointer"}).Key()
	signer.Client.Watch(key, func(lookup.GetResult) {})
	env.Repeat(fast, time.Second, func() { startPut(c, fast, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{}) })
	for range 5 {
		reserveSequence(c, signer, key)
	}
}

func TestPutWithACorrectClockWaitsForNoDeadMemberBesideAWrongClock(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	setLoopbackDelay(append(members, writer)...)
	members[0].SetClockOffset(time.Hour)
	static.KillPeers(members[3:])
	for range 5 {
		c.Put(writer, record.Record{Name: "pointer"})
	}
	require.NoError(t, runPut(c, writer, record.Record{Name: "pointer"}, lookup.WriteOptions{Timeout: lookup.LateVoteTimeout}).err)
}

func writeNewest(c *static.Cluster, writer *static.Peer, r *record.Record) error {
	return static.Await(c, func(onDone func(error)) {
		writer.Client.Write([]*record.Record{r}, lookup.WriteOptions{IsReserved: true, RequiresNewest: true}, onDone)
	})
}

func TestUnsentReservationRefusesNoConditionalRecord(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer, stored := startWriter(c, c.StartGroup("*", 1, members), newMemorySequenceLog()), c.SignValue("list", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	first := reserveSequence(c, writer, stored.Key())
	reserveSequence(c, writer, stored.Key())
	require.NoError(t, writeNewest(c, writer, c.SignValue("list", first)))
}

func TestReservationFromBeforeARestartServesAConditionalRecord(t *testing.T) {
	c, log := static.New(t), newMemorySequenceLog()
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	writer := startWriter(c, proof, log)
	reserved := reserveSequence(c, writer, record.DeriveKey(c.Owner.ID(), "list"))
	writer.Kill()
	require.NoError(t, writeNewest(c, startWriter(c, proof, log), c.SignValue("list", reserved)))
}

func TestConditionalPutAfterARestartOutranksAReservation(t *testing.T) {
	c, log := static.New(t), newMemorySequenceLog()
	members := c.AddMembers(4)
	proof, stored := c.StartGroup("*", 1, members), c.SignValue("list", lookup.ConvertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(stored, members)
	writer := startWriter(c, proof, log)
	reserved := reserveSequence(c, writer, stored.Key())
	writer.Kill()
	outcome := runPut(c, startWriter(c, proof, log), record.Record{Name: stored.Name}, requireVersion(stored))
	require.NoError(t, outcome.err)
	require.Greater(t, outcome.attempts[0].Sequence, reserved)
}

func TestConditionalRecordFailsBelowAFailedOneWithItsSequence(t *testing.T) {
	c, log := static.New(t), newMemorySequenceLog()
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	writer := startWriter(c, proof, log)
	rivals := []*record.Record{c.SignValue("list", 2), c.Sign(record.Record{Name: "list", Sequence: 2})}
	slices.SortFunc(rivals, compareVersions)
	dropWrites(members, true)
	require.ErrorIs(t, c.Write(writer, rivals[1]), lookup.ErrOutcomeUnknown)
	c.RunFor(time.Second)
	dropWrites(members, false)
	require.ErrorIs(t, writeNewest(c, writer, rivals[0]), lookup.ErrSuperseded)
	writer.Kill()
	restarted := startWriter(c, proof, log)
	require.ErrorIs(t, writeNewest(c, restarted, rivals[0]), lookup.ErrSuperseded)
	require.NoError(t, writeNewest(c, restarted, c.SignValue("list", 3)))
}

func TestClocksThatAgreeKeepTheirOrderIfOnlyOneQuorumSeesASkew(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	laptop, phone := c.AddReader(proof), c.AddReader(proof)
	members[3].SetClockOffset(3 * time.Second)
	laptop.SetClockOffset(7500 * time.Millisecond)
	phone.SetClockOffset(7500 * time.Millisecond)
	members[0].Pause()
	dropWrites(members, true)
	failed := startPut(c, laptop, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{})
	require.True(t, c.RunUntil(lookup.DefaultTimeout, func() bool { return len(failed.attempts) > 0 }))
	laptop.Kill()
	members[0].Resume()
	c.RunFor(time.Second)
	members[3].Pause()
	dropWrites(members, false)
	require.Greater(t, c.Put(phone, record.Record{Name: "pointer"}).Sequence, failed.attempts[0].Sequence)
}
