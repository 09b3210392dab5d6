package lookup_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/serving/replica"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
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

func acceptAnyVersion(lookup.GetResult) error { return nil }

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
	slowtest.Skip(t)
	for _, lead := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("lead ", lead), func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(7)
			proof := c.StartGroup("*", 1, members)
			initial := c.SignValue("list", convertToSequence(c.WallTime().Add(lead)))
			c.StoreRecord(initial, members)
			c.LossShare = 0.05
			// Some writes reach a member up to 3 s late, which can be after their writer has failed.
			for _, p := range members {
				p.Intercept = func(request *rpc.Request) bool {
					_, isWrite := request.Message.(*message.Write)
					isWrite = isWrite && c.Random().IntN(3) == 0
					if isWrite {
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
	slowtest.Skip(t)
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

// No writer stalls here, so each loser must learn that its write had no effect.
func TestOneOfSimultaneousSignedConditionalRecordsIsSaved(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	devices := []*static.Peer{c.AddReader(proof), c.AddReader(proof)}
	for round := range 200 {
		name, errs := fmt.Sprint("counter", round), map[*record.Record]error{}
		for index, offset := range devices[0].Random().Perm(8) {
			device, signed := devices[index%2], c.SignValue(name, uint64(1+offset))
			options := requireVersion(nil)
			options.AllowsNewer = true
			device.After(time.Duration(index%2*round)*time.Millisecond, func() {
				device.Client.Write([]*record.Record{signed}, options, func(err error) { errs[signed] = err })
			})
		}
		require.True(t, c.RunUntil(time.Minute, func() bool { return len(errs) == 8 }))
		var saved []*record.Record
		for signed, err := range errs {
			if err == nil {
				saved = append(saved, signed)
				continue
			}
			require.True(t, errors.Is(err, errChanged) || errors.Is(err, lookup.ErrSuperseded), "round %d: %v", round, err)
			require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
		}
		require.Len(t, saved, 1, "round %d", round)
		c.RequireRecord(devices[0], saved[0])
	}
}

// startNearAndFarDevices returns a group whose record "pointer" is ahead by lead, and two clients.
func startNearAndFarDevices(c *static.Cluster, lead time.Duration) (members []*static.Peer, near, far *static.Peer) {
	members = c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	near, far = c.AddReader(proof), c.AddReader(proof)
	setLoopbackDelay(append(members, near)...)
	far.Delay = 150 * time.Millisecond
	c.StoreRecord(c.SignValue("pointer", convertToSequence(c.WallTime().Add(lead))), members)
	return members, near, far
}

// putBesideFrequentPuts returns the outcome of a conditional put of a far device. The name is ahead by lead.
func putBesideFrequentPuts(t *testing.T, lead time.Duration) *putOutcome {
	c := static.New(t)
	_, near, far := startNearAndFarDevices(c, lead)
	env.Repeat(near, 100*time.Millisecond, func() { startPut(c, near, c.Owner, record.Record{Name: "pointer"}, lookup.WriteOptions{}) })
	return runPut(c, far, record.Record{Name: "pointer"}, lookup.WriteOptions{Condition: acceptAnyVersion})
}

func TestFrequentPutsStarveNoConditionThatAlwaysHolds(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Hour} {
		require.NoError(t, putBesideFrequentPuts(t, lead).err, "lead %s", lead)
	}
}

// delayRecords makes the records of each writer, but not its promises, reach members later by its delay.
func delayRecords(members []*static.Peer, delays map[*static.Peer]time.Duration) {
	byID := map[identity.ID]time.Duration{}
	for writer, delay := range delays {
		byID[writer.Endpoint.Self()] = delay
	}
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			isDelayed := isWrite && write.Records[0].Role == record.RoleRecord && byID[request.From] > 0
			if isDelayed {
				p.After(byID[request.From], func() { p.Mux.Dispatch(request) })
			}
			return isDelayed
		}
	}
}

func TestSlowWriteBelowALaterConditionalOneIsNotReportedAsSaved(t *testing.T) {
	for _, options := range []lookup.WriteOptions{{}, requireVersion(nil)} {
		c := static.New(t)
		members := c.AddMembers(4)
		proof := c.StartGroup("*", 1, members)
		slow, other := c.AddReader(proof), c.AddReader(proof)
		delayRecords(members, map[*static.Peer]time.Duration{slow: 5 * time.Second})
		late := startPut(c, slow, c.Owner, record.Record{Name: "counter", Value: []byte("late")}, options)
		c.RunFor(2 * time.Second)
		prevailing := runPut(c, other, record.Record{Name: "counter"}, requireVersion(nil))
		require.NoError(t, prevailing.err)
		awaitPuts(c, late)
		require.ErrorIs(t, late.err, lookup.ErrUnavailable)
		require.ErrorIs(t, late.err, lookup.ErrOutcomeUnknown)
		require.Len(t, late.attempts, 1)
		c.RequireRecord(c.AddReader(proof), prevailing.attempts[0])
	}
}

func TestConditionalPutReplacesNoSavedOrdinaryPut(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	first, second := c.AddReader(proof), c.AddReader(proof)
	savedCounts := map[bool]int{}
	for _, sendDelay := range []time.Duration{0, 2 * time.Second, 3 * time.Second} {
		delayRecords(members, map[*static.Peer]time.Duration{first: time.Second, second: sendDelay})
		for startDelay := -time.Second; startDelay <= time.Second; startDelay += 50 * time.Millisecond {
			draft := record.Record{Name: fmt.Sprint(sendDelay, startDelay)}
			var conditional, ordinary *putOutcome
			first.After(time.Second, func() { conditional = startPut(c, first, c.Owner, draft, requireVersion(nil)) })
			second.After(time.Second+startDelay, func() { ordinary = startPut(c, second, c.Owner, draft, lookup.WriteOptions{}) })
			c.RunFor(15 * time.Second)
			savedCounts[ordinary.err == nil]++
			if ordinary.err != nil {
				require.ErrorIs(t, ordinary.err, lookup.ErrOutcomeUnknown)
			} else if len(conditional.attempts) > 0 {
				require.Negative(t, compareVersions(conditional.attempts[0], ordinary.attempts[0]), draft.Name)
			}
		}
	}
	require.Len(t, savedCounts, 2)
}

func TestOnlyOneOfTwoDevicesSavesEqualConditionalRecords(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(7))
	devices, savedCount := []*static.Peer{c.AddReader(proof), c.AddReader(proof)}, 0
	for index := range 40 {
		signed := c.SignValue(fmt.Sprint("counter", index), 1)
		var errs []error
		for deviceIndex, device := range devices {
			device.After(time.Duration(deviceIndex*index)*5*time.Millisecond, func() {
				device.Client.Write([]*record.Record{signed}, requireVersion(nil), func(err error) { errs = append(errs, err) })
			})
		}
		require.True(t, c.RunUntil(time.Minute, func() bool { return len(errs) == 2 }))
		failures := slices.DeleteFunc(errs, func(err error) bool { return err == nil })
		require.NotEmpty(t, failures, "case %d", index)
		for _, err := range failures {
			require.True(t, errors.Is(err, errChanged) || errors.Is(err, lookup.ErrSuperseded), "%v", err)
			require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
		}
		savedCount += 2 - len(failures)
	}
	require.Greater(t, savedCount, 30)
}

func TestSignedConditionalRecordCanBeSentAgainAfterAnUnknownOutcome(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer, signed := c.AddReader(c.StartGroup("*", 1, members)), c.SignValue("list", 1)
	dropWrites(members, true)
	require.ErrorIs(t, writeWith(c, writer, requireVersion(nil), signed), lookup.ErrOutcomeUnknown)
	dropWrites(members, false)
	require.NoError(t, writeWith(c, writer, requireVersion(nil), signed))
	require.ErrorIs(t, writeWith(c, writer, requireVersion(nil), signed), errChanged)
	require.ErrorIs(t, writeWith(c, writer, requireVersion(nil), signed, c.SignValue("other", 1)), record.ErrInvalid)
}

func TestFailedConditionStoresNothing(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	c.Put(writer, record.Record{Name: "list"})
	c.RunFor(time.Second)
	digest := members[0].Store.Digest(keyspace.Prefix{})
	for _, kind := range []record.Kind{record.KindValue, record.KindRevocation} {
		outcome := runPut(c, writer, record.Record{Name: "list", Kind: kind}, requireVersion(nil))
		require.Equal(t, errChanged, outcome.err)
	}
	c.RunFor(time.Second)
	require.Equal(t, digest, members[0].Store.Digest(keyspace.Prefix{}))
}

func TestConditionalPutOutranksAFailedWriteThatOnlyItsFenceFinds(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer, base := c.AddReader(c.StartGroup("*", 1, members)), c.SignValue("pointer", convertToSequence(c.WallTime().Add(time.Hour)))
	c.StoreRecord(base, members)
	failed := c.SignValue(base.Name, base.Sequence+1<<20)
	var tested *record.Record
	outcome := runPut(c, writer, record.Record{Name: base.Name}, lookup.WriteOptions{Condition: func(current lookup.GetResult) error {
		tested = current.Record
		c.StoreRecord(failed, members[2:])
		return nil
	}})
	require.NoError(t, outcome.err)
	require.Equal(t, failed, tested)
	require.Greater(t, outcome.attempts[0].Sequence, failed.Sequence)
}

func TestPutsThatYieldToAbandonedFencesBlockNoOtherName(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	writer, value := c.AddReader(proof), make([]byte, record.MaxValueSize)
	var waiting []*putOutcome
	for index := range 8 {
		abandoned := c.SignValue(fmt.Sprint("list", index), convertToSequence(c.WallTime().Add(time.Hour)))
		fence, err := abandoned.BuildPromise(proof.Config().NetworkID, record.RoleFence, 0)
		require.NoError(t, err)
		c.StoreRecord(fence, members)
		waiting = append(waiting, startPut(c, writer, c.Owner, record.Record{Name: abandoned.Name, Value: value}, requireVersion(nil)))
	}
	require.NoError(t, runPut(c, writer, record.Record{Name: "pointer", Value: value}, lookup.WriteOptions{Timeout: 5 * time.Second}).err)
	awaitPuts(c, waiting...)
	for _, outcome := range waiting {
		require.NoError(t, outcome.err)
	}
	require.Zero(t, writer.Client.CountOperations())
}

func TestNameThatIsAheadCanBeDeletedInAFullRange(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer, limits := c.AddReader(c.StartGroup("*", 1, members)), replica.DefaultLimits()
	limits.MaxRecordCount = 1
	for _, p := range members {
		p.Voter.SetLimits(limits)
	}
	for index := range 2 {
		stored := c.SignValue(fmt.Sprint("pointer", index), convertToSequence(c.WallTime().Add(time.Hour)))
		c.StoreRecord(stored, members)
		refused := runPut(c, writer, record.Record{Name: "new"}, lookup.WriteOptions{})
		require.ErrorIs(t, refused.err, lookup.ErrQuota)
		require.NotErrorIs(t, refused.err, lookup.ErrOutcomeUnknown)
		options := []lookup.WriteOptions{{}, requireVersion(stored)}[index]
		require.NoError(t, runPut(c, writer, record.Record{Name: stored.Name, Kind: record.KindTombstone}, options).err)
	}
}

// The unconditional record is prepared between the fence and the record of the other.
func TestConditionalAndUnconditionalPublicationOfOneSequenceAreNotBothSaved(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	first, second := c.AddReader(proof), c.AddReader(proof)
	delayRecords(members, map[*static.Peer]time.Duration{first: 2 * time.Second})
	records := []*record.Record{c.SignValue("list", 1), c.Sign(record.Record{Name: "list", Sequence: 1})}
	slices.SortFunc(records, compareVersions)
	var otherErr error
	second.After(time.Second, func() { second.Client.Write(records[1:], lookup.WriteOptions{}, func(err error) { otherErr = err }) })
	err := writeWith(c, first, requireVersion(nil), records[0])
	require.NoError(t, otherErr)
	c.RequireRecord(c.AddReader(proof), records[1])
	require.ErrorIs(t, err, lookup.ErrSuperseded)
	require.ErrorIs(t, err, lookup.ErrOutcomeUnknown)
}
