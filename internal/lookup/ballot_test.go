package lookup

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
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
)

var errChanged = errors.New("the version has changed")

// requireVersion returns the options of a put that may replace only base.
func requireVersion(base *record.Record) WriteOptions {
	return WriteOptions{Condition: func(current GetResult) error {
		if getVersion(current.Record) != getVersion(base) {
			return errChanged
		}
		return nil
	}}
}

// startAppends makes device append count distinct items to the list, each by a read and a conditional put.
func (c *cluster) startAppends(device *testPeer, count int, onResult func(item string, err error)) {
	if count == 0 {
		return
	}
	item := fmt.Sprintf("%s.%d,", device.Name(), count)
	finish := func(_ *record.Record, err error) {
		onResult(item, err)
		c.startAppends(device, count-1, onResult)
	}
	device.client.Get(record.DeriveKey(c.owner.ID(), "list"), GetOptions{}, func(found GetResult) {
		if found.Err != nil {
			finish(nil, found.Err)
			return
		}
		device.client.Put(c.owner, record.Record{Name: "list", Value: slices.Concat(found.Record.Value, []byte(item))}, requireVersion(found.Record), finish)
	})
}

func TestConditionalPutsLoseNoUpdateUnderFaults(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("lead ", lead), func(t *testing.T) {
			c := newCluster(t)
			members := c.addMembers(7)
			proof := c.startGroup("*", 1, members)
			initial := c.signValue("list", convertToSequence(c.WallTime().Add(lead)))
			c.storeRecord(initial, members)
			c.lossShare = 0.05
			// Some writes reach a member up to 3 s late, which can be after their writer has failed.
			for _, p := range members {
				p.intercept = func(request *rpc.Request) bool {
					_, isWrite := request.Message.(*message.Write)
					if isWrite = isWrite && c.Random().IntN(3) == 0; isWrite {
						p.After(time.Duration(c.Random().Int64N(int64(3*time.Second))), func() { p.mux.Dispatch(request) })
					}
					return isWrite
				}
			}
			const deviceCount, appendCount = 4, 60
			results := map[string]error{}
			for index := range deviceCount {
				device := c.addReader(proof)
				device.SetClockOffset(time.Duration(index-1) * 2 * time.Second)
				c.startAppends(device, appendCount, func(item string, err error) { results[item] = err })
			}
			require.True(t, c.RunUntil(time.Hour, func() bool { return len(results) == deviceCount*appendCount }))
			c.RunFor(time.Minute)
			// Repair spreads the newest version that any member holds.
			var newest *record.Record
			for _, p := range members {
				stored, err := p.store.Get(initial.Key())
				require.NoError(t, err)
				if getVersion(stored).Compare(getVersion(newest)) > 0 {
					newest = stored
				}
			}
			savedCount, unknownCount := 0, 0
			for item, err := range results {
				if errors.Is(err, ErrOutcomeUnknown) {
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
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(7))
	devices := []*testPeer{c.addReader(proof), c.addReader(proof), c.addReader(proof), c.addReader(proof)}
	var base *record.Record
	for range 30 {
		var outcomes []*putOutcome
		for _, device := range devices {
			// Equal values must not count as one write.
			outcomes = append(outcomes, c.startPut(device, c.owner, record.Record{Name: "counter"}, requireVersion(base)))
		}
		c.awaitPuts(outcomes...)
		outcomes = slices.DeleteFunc(outcomes, func(outcome *putOutcome) bool {
			return errors.Is(outcome.err, errChanged) && len(outcome.attempts) == 0
		})
		require.Len(t, outcomes, 1)
		require.NoError(t, outcomes[0].err)
		base = outcomes[0].attempts[0]
	}
}

func TestConditionalPutFailsIfItsBallotIsPreemptedAfterItsCheck(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	log := newMemorySequenceLog()
	log.delay = 5 * time.Second
	slow, other := c.startWriter(proof, log), c.addReader(proof)
	late := c.startPut(slow, c.owner, record.Record{Name: "counter", Value: []byte("late")}, requireVersion(nil))
	c.RunFor(2 * time.Second)
	winner := c.runPut(other, record.Record{Name: "counter"}, requireVersion(nil))
	require.NoError(t, winner.err)
	c.awaitPuts(late)
	require.ErrorIs(t, late.err, ErrOutcomeUnknown)
	c.requireRecord(c.addReader(proof), winner.attempts[0])
}

// overlapWithOrdinaryPut makes a conditional put send its record after an ordinary put is saved. The ordinary one starts
// startDelay after it, and sends its record sendDelay later. The result is whether the conditional put replaced it unseen.
func (c *cluster) overlapWithOrdinaryPut(proof *ring.Proof, name string, startDelay, sendDelay time.Duration) bool {
	conditionalLog, ordinaryLog := newMemorySequenceLog(), newMemorySequenceLog()
	conditionalLog.delay, ordinaryLog.delay = 5*time.Second, sendDelay
	first, second := c.startWriter(proof, conditionalLog), c.startWriter(proof, ordinaryLog)
	setLoopbackDelay(first, second)
	var conditional, ordinary *putOutcome
	first.After(time.Second, func() { conditional = c.startPut(first, c.owner, record.Record{Name: name}, requireVersion(nil)) })
	second.After(time.Second+startDelay, func() { ordinary = c.startPut(second, c.owner, record.Record{Name: name}, WriteOptions{}) })
	c.RunFor(time.Minute)
	require.NoError(c.t, ordinary.err)
	return conditional.err == nil && compareVersions(conditional.attempts[0], ordinary.attempts[0]) > 0
}

func TestConditionalPutReplacesNoOrdinaryPutThatStartsAfterIt(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(4))
	for index := range 16 {
		require.False(t, c.overlapWithOrdinaryPut(proof, fmt.Sprint("list", index), 10*time.Millisecond, 2*time.Second))
	}
}

func TestConditionalPutReplacesNoSlowOrdinaryPut(t *testing.T) {
	c := newCluster(t)
	isReplaced := c.overlapWithOrdinaryPut(c.startGroup("*", 1, c.addMembers(4)), "list", -time.Second, 3*time.Second)
	knownbug.ExpectFailure(t, "the ordinary put is lost", func(t require.TestingT) { require.False(t, isReplaced, "the ordinary put is lost") })
}

func TestOtherDeviceOutranksAFailedWriteThatIsAheadWithoutABallot(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	stored := c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	failedSequence := c.reserveSequence(c.addReader(proof), stored.Key())
	c.RunFor(time.Minute)
	later := c.put(c.addReader(proof), record.Record{Name: stored.Name})
	knownbug.ExpectFailure(t, "the failed write outranks the later one", func(t require.TestingT) {
		require.Greater(t, later.Sequence, failedSequence, "the failed write outranks the later one")
	})
}

func TestConditionalPutOutranksAFailedOneOfAFasterClock(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	fast, other := c.addReader(proof), c.addReader(proof)
	fast.SetClockOffset(time.Hour)
	dropWrites(members, true)
	options := requireVersion(nil)
	options.Timeout = 1500 * time.Millisecond
	failed := c.runPut(fast, record.Record{Name: "counter"}, options)
	require.ErrorIs(t, failed.err, ErrOutcomeUnknown)
	c.RunFor(200 * time.Millisecond)
	dropWrites(members, false)
	later := c.runPut(other, record.Record{Name: "counter"}, requireVersion(nil))
	require.NoError(t, later.err)
	require.Greater(t, later.attempts[0].Sequence, failed.attempts[0].Sequence)
}

func TestFailedPutInheritsNoLeadFromTheBallotOfAFasterClock(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	fast, laptop, phone := c.addReader(proof), c.addReader(proof), c.addReader(proof)
	fast.SetClockOffset(time.Minute)
	dropWrites(members, true)
	var failed *putOutcome
	for _, device := range []*testPeer{fast, laptop} {
		failed = c.startPut(device, c.owner, record.Record{Name: "list"}, requireVersion(nil))
		require.True(t, c.RunUntil(DefaultTimeout, func() bool { return len(failed.attempts) > 0 }))
		device.Kill()
	}
	c.RunFor(time.Second)
	dropWrites(members, false)
	require.Greater(t, c.put(phone, record.Record{Name: "list"}).Sequence, failed.attempts[0].Sequence)
}

func TestPutWithoutABallotOutranksAFailedOneAsTheClockReachesTheName(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	setLoopbackDelay(members...)
	proof := c.startGroup("*", 1, members)
	laptop, phone := c.addReader(proof), c.addReader(proof)
	for index := range 16 {
		name, aheadAt := fmt.Sprint("pointer", index), c.WallTime().Add(3*time.Minute)
		c.storeRecord(c.signValue(name, convertToSequence(aheadAt)), members)
		var failed *record.Record
		for range 100 {
			failed = c.failPut(laptop, members, name)
		}
		c.RunFor(aheadAt.Sub(c.WallTime()) - time.Duration(600+index*25)*time.Millisecond)
		require.Greater(t, c.put(phone, record.Record{Name: name}).Sequence, failed.Sequence, "case %d", index)
	}
}

func TestSignerWithoutABallotOutranksAFailedPutWithOne(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	setLoopbackDelay(members...)
	proof := c.startGroup("*", 1, members)
	laptop, signer := c.addReader(proof), c.addReader(proof)
	for index := range 100 {
		stored := c.signValue(fmt.Sprint("pointer", index), convertToSequence(c.WallTime().Add(15*time.Second)))
		c.storeRecord(stored, members)
		stored = c.signValue(stored.Name, c.reserveSequence(signer, stored.Key()))
		require.NoError(t, c.write(signer, stored))
		failed := c.failPut(laptop, members, stored.Name)
		require.Greater(t, c.reserveSequence(signer, stored.Key()), failed.Sequence, "case %d", index)
	}
}

func TestOverlappingPutsOfANameThatIsAheadAllSucceed(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(16)
	proof := c.startGroup("*", 1, members)
	c.storeRecord(c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour))), members)
	for range 10 {
		var outcomes []*putOutcome
		for range 8 {
			outcomes = append(outcomes, c.startPut(c.addReader(proof), c.owner, record.Record{Name: "pointer"}, WriteOptions{}))
		}
		c.awaitPuts(outcomes...)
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
		c, lead, seconds := newCluster(t), test.lead, test.seconds
		members := c.addMembers(4)
		proof := c.startGroup("*", 1, members)
		near, far := c.addReader(proof), c.addReader(proof)
		setLoopbackDelay(append(members, near)...)
		far.delay = 150 * time.Millisecond
		c.storeRecord(c.signValue("pointer", convertToSequence(c.WallTime().Add(lead))), members)
		for index, p := range append(members, near, far) {
			p.SetClockOffset(time.Duration(seconds[index]) * time.Second)
		}
		env.Repeat(near, 100*time.Millisecond, func() { c.startPut(near, c.owner, record.Record{Name: "pointer"}, WriteOptions{}) })
		for range 20 {
			c.put(far, record.Record{Name: "pointer"})
		}
	}
}

func TestUnavailableRangeOfBallotsBlocksNoPutWithoutOne(t *testing.T) {
	c := newCluster(t)
	others := c.addMembers(4)
	lower := c.startGroup("0", 1, c.addMembers(4))
	writer := c.addReader(lower, c.startGroup("1", 1, others))
	killPeers(others)
	value := make([]byte, record.MaxValueSize)
	for index := range 16 {
		name := c.findNameApartFromBallot(lower.Config().Prefix, fmt.Sprint("list", index, "."))
		c.startPut(writer, c.owner, record.Record{Name: name, Value: value}, requireVersion(nil))
		c.RunFor(250 * time.Millisecond)
	}
	draft := record.Record{Name: c.findNameApartFromBallot(lower.Config().Prefix, "pointer"), Value: value}
	require.NoError(t, c.runPut(writer, draft, WriteOptions{Timeout: 3 * time.Second}).err)
}

func TestWriteThatRequiresTheNewestSequenceFailsBelowAFailedOne(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer, failed := c.addReader(c.startGroup("*", 1, members)), c.signValue("list", 3)
	dropWrites(members, true)
	require.ErrorIs(t, c.write(writer, failed), ErrOutcomeUnknown)
	dropWrites(members, false)
	err := c.writeNewest(writer, c.signValue("list", 2))
	require.ErrorIs(t, err, ErrSuperseded)
	require.NotErrorIs(t, err, ErrOutcomeUnknown)
	require.NoError(t, c.writeNewest(writer, failed))
}

// findNameApartFromBallot returns a name in the range of lower whose ballot is in the other half of the ring.
func (c *cluster) findNameApartFromBallot(lower keyspace.Prefix, stem string) string {
	for index := 0; ; index++ {
		name := fmt.Sprint(stem, index)
		if key := record.DeriveKey(c.owner.ID(), name); lower.Contains(key) && !lower.Contains(record.DeriveKey(c.owner.ID(), deriveBallotName(key, 0))) {
			return name
		}
	}
}

func TestOnlyNamesThatAreFarAheadDependOnTheRangeOfTheirBallot(t *testing.T) {
	c := newCluster(t)
	members, others := c.addMembers(4), c.addMembers(4)
	lower := c.startGroup("0", 1, members)
	writer := c.addReader(lower, c.startGroup("1", 1, others))
	killPeers(others)
	draft := record.Record{Name: c.findNameApartFromBallot(lower.Config().Prefix, "pointer")}
	setLoopbackDelay(append(members, writer)...)
	for range 300 {
		c.put(writer, draft)
	}
	c.storeRecord(c.signValue(draft.Name, convertToSequence(c.WallTime().Add(4*time.Second))), members)
	c.put(writer, draft)
	c.storeRecord(c.signValue(draft.Name, convertToSequence(c.WallTime().Add(time.Hour))), members)
	failed := c.runPut(writer, draft, WriteOptions{})
	require.ErrorIs(t, failed.err, ErrUnavailable)
	require.NotErrorIs(t, failed.err, ErrOutcomeUnknown)
}

func TestNameThatIsAheadCanBeDeletedIfAFullRangeRefusesItsBallot(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	writer, stored := c.addReader(proof), c.signValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			isNewKey := isWrite && write.Records[0].Name != stored.Name
			if isNewKey {
				request.Reply(message.PackVoteReply(message.VoteReply{Vote: message.Vote{Status: message.VoteFull, Ref: proof.Config().Ref}}, nil))
			}
			return isNewKey
		}
	}
	deletion := record.Record{Name: stored.Name, Kind: record.KindTombstone}
	require.ErrorIs(t, c.runPut(writer, deletion, requireVersion(stored)).err, ErrQuota)
	outcome := c.runPut(writer, deletion, WriteOptions{})
	require.Empty(t, outcome.attempts, "without a ballot, a failed deletion could replace a later write")
	require.ErrorIs(t, outcome.err, ErrQuota)
	require.NotErrorIs(t, outcome.err, ErrOutcomeUnknown)
	knownbug.ExpectFailure(t, "at its storage cap", func(t require.TestingT) { require.NoError(t, outcome.err) })
}

func TestBallotInAReopenedRangeOrdersFailedPuts(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	setLoopbackDelay(members...)
	lower := c.startGroup("0", 1, members)
	others := c.addMembers(4)
	setLoopbackDelay(others...)
	upper := c.startGroup("1", 1, others, func(config *ring.Config) { config.Era = 3 })
	name := c.findNameApartFromBallot(lower.Config().Prefix, "pointer")
	c.storeRecord(c.signValue(name, convertToSequence(c.WallTime().Add(time.Hour))), members)
	failed := c.failPut(c.addReader(lower, upper), members, name)
	later := c.put(c.addReader(lower, upper), record.Record{Name: name})
	require.Greater(t, later.Sequence, failed.Sequence)
	require.LessOrEqual(t, later.Sequence, failed.Sequence+maxBallotStep)
}

func TestClocksThatAgreeKeepTheirOrderBesideSkewedMembers(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	for index, p := range members {
		p.SetClockOffset(time.Duration(index/2*4-2) * time.Second)
	}
	for offset := -12 * time.Second; offset <= 12*time.Second; offset += 50 * time.Millisecond {
		name, laptop, phone := fmt.Sprint("pointer", offset), c.addReader(proof), c.addReader(proof)
		laptop.SetClockOffset(offset)
		phone.SetClockOffset(offset)
		// The median of the laptop's quorum is 4 s later than that of the phone's.
		members[0].Pause()
		dropWrites(members, true)
		failed := c.startPut(laptop, c.owner, record.Record{Name: name}, WriteOptions{})
		require.True(t, c.RunUntil(DefaultTimeout, func() bool { return len(failed.attempts) > 0 }))
		laptop.Kill()
		members[0].Resume()
		c.RunFor(time.Second)
		members[3].Pause()
		dropWrites(members, false)
		require.Greater(t, c.put(phone, record.Record{Name: name}).Sequence, failed.attempts[0].Sequence, "offset %s", offset)
		members[3].Resume()
	}
}

func TestDeviceWithAFastClockDelaysNoPutOfAnother(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(4))
	fast, correct := c.addReader(proof), c.addReader(proof)
	fast.SetClockOffset(time.Hour)
	var outcomes []*putOutcome
	for index := range 80 {
		outcomes = append(outcomes, c.startPut([]*testPeer{fast, correct}[index%2], c.owner, record.Record{Name: "pointer"}, WriteOptions{}))
		c.RunFor(500 * time.Millisecond)
	}
	c.awaitPuts(outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}

func TestReservationWithoutABallotWaitsForAFastClock(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(4))
	fast, signer := c.addReader(proof), c.addReader(proof)
	fast.SetClockOffset(time.Hour)
	key := c.put(fast, record.Record{Name: "pointer"}).Key()
	sequence := c.reserveSequence(signer, key)
	require.Less(t, sequence, convertToSequence(c.WallTime().Add(time.Second)))
}

func TestWatchDoesNotProlongTheWaitOfAReservation(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(4))
	fast, signer := c.addReader(proof), c.addReader(proof)
	fast.SetClockOffset(3 * time.Second)
	key := c.put(fast, record.Record{Name: "pointer"}).Key()
	signer.client.Watch(key, func(GetResult) {})
	env.Repeat(fast, time.Second, func() { c.startPut(fast, c.owner, record.Record{Name: "pointer"}, WriteOptions{}) })
	for range 5 {
		c.reserveSequence(signer, key)
	}
}

func TestPutWithACorrectClockWaitsForNoDeadMemberBesideAWrongClock(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	setLoopbackDelay(append(members, writer)...)
	members[0].SetClockOffset(time.Hour)
	killPeers(members[3:])
	for range 5 {
		c.put(writer, record.Record{Name: "pointer"})
	}
	require.NoError(t, c.runPut(writer, record.Record{Name: "pointer"}, WriteOptions{Timeout: lateVoteTimeout}).err)
}

func (c *cluster) writeNewest(writer *testPeer, r *record.Record) error {
	return await(c, func(onDone func(error)) {
		writer.client.Write([]*record.Record{r}, WriteOptions{IsReserved: true, RequiresNewest: true}, onDone)
	})
}

func TestUnsentReservationRefusesNoConditionalRecord(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer, stored := c.startWriter(c.startGroup("*", 1, members), newMemorySequenceLog()), c.signValue("list", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	first := c.reserveSequence(writer, stored.Key())
	c.reserveSequence(writer, stored.Key())
	require.NoError(t, c.writeNewest(writer, c.signValue("list", first)))
}

func TestReservationFromBeforeARestartServesAConditionalRecord(t *testing.T) {
	c, log := newCluster(t), newMemorySequenceLog()
	proof := c.startGroup("*", 1, c.addMembers(4))
	writer := c.startWriter(proof, log)
	reserved := c.reserveSequence(writer, record.DeriveKey(c.owner.ID(), "list"))
	writer.Kill()
	require.NoError(t, c.writeNewest(c.startWriter(proof, log), c.signValue("list", reserved)))
}

func TestConditionalPutAfterARestartOutranksAReservation(t *testing.T) {
	c, log := newCluster(t), newMemorySequenceLog()
	members := c.addMembers(4)
	proof, stored := c.startGroup("*", 1, members), c.signValue("list", convertToSequence(c.WallTime().Add(time.Hour)))
	c.storeRecord(stored, members)
	writer := c.startWriter(proof, log)
	reserved := c.reserveSequence(writer, stored.Key())
	writer.Kill()
	outcome := c.runPut(c.startWriter(proof, log), record.Record{Name: stored.Name}, requireVersion(stored))
	require.NoError(t, outcome.err)
	require.Greater(t, outcome.attempts[0].Sequence, reserved)
}

func TestConditionalRecordFailsBelowAFailedOneWithItsSequence(t *testing.T) {
	c, log := newCluster(t), newMemorySequenceLog()
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	writer := c.startWriter(proof, log)
	rivals := []*record.Record{c.signValue("list", 2), c.sign(record.Record{Name: "list", Sequence: 2})}
	slices.SortFunc(rivals, compareVersions)
	dropWrites(members, true)
	require.ErrorIs(t, c.write(writer, rivals[1]), ErrOutcomeUnknown)
	c.RunFor(time.Second)
	dropWrites(members, false)
	require.ErrorIs(t, c.writeNewest(writer, rivals[0]), ErrSuperseded)
	writer.Kill()
	restarted := c.startWriter(proof, log)
	require.ErrorIs(t, c.writeNewest(restarted, rivals[0]), ErrSuperseded)
	require.NoError(t, c.writeNewest(restarted, c.signValue("list", 3)))
}

func TestClocksThatAgreeKeepTheirOrderIfOnlyOneQuorumSeesASkew(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	laptop, phone := c.addReader(proof), c.addReader(proof)
	members[3].SetClockOffset(3 * time.Second)
	laptop.SetClockOffset(7500 * time.Millisecond)
	phone.SetClockOffset(7500 * time.Millisecond)
	members[0].Pause()
	dropWrites(members, true)
	failed := c.startPut(laptop, c.owner, record.Record{Name: "pointer"}, WriteOptions{})
	require.True(t, c.RunUntil(DefaultTimeout, func() bool { return len(failed.attempts) > 0 }))
	laptop.Kill()
	members[0].Resume()
	c.RunFor(time.Second)
	members[3].Pause()
	dropWrites(members, false)
	require.Greater(t, c.put(phone, record.Record{Name: "pointer"}).Sequence, failed.attempts[0].Sequence)
}
