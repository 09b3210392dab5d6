package lookup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// putOutcome collects the callbacks of one Put. Its times are relative to the start.
type putOutcome struct {
	attempts []*record.Record
	doneAt   time.Duration
	isDone   bool
	err      error
}

func (c *cluster) startPut(p *testPeer, owner *identity.Key, draft record.Record, options WriteOptions) *putOutcome {
	outcome, startedAt := new(putOutcome), c.Now()
	options.OnAttempt = func(r *record.Record) { outcome.attempts = append(outcome.attempts, r) }
	p.client.Put(owner, draft, options, func(_ *record.Record, err error) {
		require.False(c.t, outcome.isDone, "second callback")
		outcome.doneAt, outcome.isDone, outcome.err = c.Now()-startedAt, true, err
	})
	return outcome
}

func (c *cluster) awaitPuts(outcomes ...*putOutcome) {
	for _, outcome := range outcomes {
		require.True(c.t, outcome.isDone || c.RunUntil(testTimeout, func() bool { return outcome.isDone }), "no callback")
	}
}

func (c *cluster) runPut(p *testPeer, draft record.Record, options WriteOptions) *putOutcome {
	outcome := c.startPut(p, c.owner, draft, options)
	c.awaitPuts(outcome)
	return outcome
}

// dropWrites lets ballots pass, so that a put gets as far as sending its record.
func dropWrites(members []*testPeer, isDropping bool) {
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			return isWrite && isDropping && !strings.HasPrefix(write.Records[0].Name, record.BallotPrefix)
		}
	}
}

func compareVersions(a, b *record.Record) int { return a.Version().Compare(b.Version()) }

func TestConcurrentPutsSignOnceAndKeepTheOrderOfEachClient(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(16)
	proof := c.startGroup("*", 1, members)
	killPeers(members[13:])
	const putCount = 5
	var outcomes []*putOutcome
	for _, device := range []*testPeer{c.addReader(proof), c.addReader(proof), c.addReader(proof)} {
		for index := range putCount {
			draft := record.Record{Name: "presence", Value: fmt.Append(nil, device.Name(), index)}
			outcomes = append(outcomes, c.startPut(device, c.owner, draft, WriteOptions{}))
		}
	}
	c.awaitPuts(outcomes...)
	var saved []*record.Record
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
		require.Len(t, outcome.attempts, 1)
		saved = append(saved, outcome.attempts[0])
	}
	for ofDevice := range slices.Chunk(saved, putCount) {
		require.True(t, slices.IsSortedFunc(ofDevice, compareVersions))
	}
	c.requireRecord(c.addReader(proof), slices.MaxFunc(saved, compareVersions))
}

func TestDeletionOutranksEarlierFailedWrite(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof := c.startGroup("*", 1, members)
	for index := range 12 {
		name, writer := fmt.Sprint("presence", index), c.addReader(proof)
		lead := []time.Duration{-time.Hour, 2 * time.Second, time.Hour, 48 * time.Hour}[index%4]
		c.storeRecord(c.signValue(name, uint64(c.WallTime().Add(lead).UnixMilli())<<clockShift), members)
		dropWrites(members, true)
		failed := c.runPut(writer, record.Record{Name: name}, WriteOptions{Timeout: 2 * time.Second})
		require.ErrorIs(t, failed.err, ErrOutcomeUnknown)
		switch index % 3 {
		case 1:
			writer.SetClockOffset(-time.Hour)
		case 2:
			failed.attempts[0] = c.signValue(name, maxClockSequence)
			require.ErrorIs(t, c.write(writer, failed.attempts[0]), ErrOutcomeUnknown)
		}
		dropWrites(members, false)
		tombstone := c.put(writer, record.Record{Name: name, Kind: record.KindTombstone})
		require.Greater(t, tombstone.Sequence, failed.attempts[0].Sequence, "case %d", index)
	}
}

func TestErrorOfTheWinningWriteSaysThatItMayTakeEffect(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(7))
	devices := []*testPeer{c.addReader(proof), c.addReader(proof)}
	for trial := range 8 {
		errs, sequenceGap := map[*record.Record]error{}, trial%2
		var records []*record.Record
		for index, device := range devices {
			r := c.sign(record.Record{Name: fmt.Sprint(trial), Sequence: uint64(1 + index*sequenceGap), Value: []byte{byte(index)}})
			records = append(records, r)
			device.client.Write([]*record.Record{r}, WriteOptions{}, func(err error) { errs[r] = err })
		}
		require.True(t, c.RunUntil(2*time.Second, func() bool { return len(errs) == 2 }))
		slices.SortFunc(records, compareVersions)
		switch loserErr, winnerErr := errs[records[0]], errs[records[1]]; {
		case sequenceGap > 0:
			require.NoError(t, winnerErr)
		case winnerErr == nil:
			require.ErrorIs(t, loserErr, ErrSuperseded, "two records of one sequence were saved")
		default:
			require.ErrorIs(t, winnerErr, ErrOutcomeUnknown)
		}
	}
}

func TestErrorWithoutEffectIsNotUnknown(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	c.storeRecord(c.signValue("presence", 5), members[1:])
	err := c.write(writer, c.signValue("presence", 4))
	require.ErrorIs(t, err, ErrSuperseded)
	require.NotErrorIs(t, err, ErrOutcomeUnknown)

	killPeers(members[2:])
	outcome := c.runPut(writer, record.Record{Name: "presence"}, WriteOptions{})
	require.ErrorIs(t, outcome.err, ErrUnavailable)
	require.NotErrorIs(t, outcome.err, ErrOutcomeUnknown)
	require.Empty(t, outcome.attempts)
}

func TestExpiryFollowsTheClocksOfMostMembers(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		colluders, _ := pickColluders(members)
		for _, p := range colluders {
			p.SetClockOffset(-time.Hour)
		}
		writer := c.addReader(proof)
		for _, offset := range []time.Duration{0, 48 * time.Hour, -2 * time.Minute} {
			writer.SetClockOffset(offset)
			outcome := c.runPut(writer, record.Record{Name: "presence"}, WriteOptions{Lifetime: 90 * time.Second})
			require.NoError(c.t, outcome.err)
			require.InDelta(c.t, c.WallTime().Unix()+90, outcome.attempts[0].ExpiresAt, 2, "offset %s", offset)
		}
		draft := record.Record{Name: "presence", Sequence: maxClockSequence, ExpiresAt: uint64(writer.WallTime().Unix() + 90)}
		require.ErrorIs(c.t, c.runPut(writer, draft, WriteOptions{}).err, record.ErrInvalid)
		require.ErrorIs(c.t, c.write(writer, c.sign(draft)), record.ErrInvalid)
		require.False(c.t, c.get(c.addReader(proof), c.sign(draft).Key()).Expired)
	})
}

func TestPutResumesSoonAfterTheHandoffThatReplacesDeadMembers(t *testing.T) {
	c := newCluster(t)
	peers := c.addMembers(77)
	members := slices.Clone(peers[:64])
	previous := c.startGroup("*", 1, members)
	addMemberships(previous, members, false)
	for index, spare := range peers[64:] {
		members[5*index].Kill()
		members[5*index] = spare
	}
	const writerCount, spacing = 20, 100 * time.Millisecond
	var outcomes []*putOutcome
	for index := range writerCount {
		outcomes = append(outcomes, c.startPut(c.addReader(previous), c.owner, record.Record{Name: fmt.Sprint(index)}, WriteOptions{}))
		c.RunFor(spacing)
	}
	removeMemberships(previous, peers)
	c.startGroup("*", 2, members)
	c.awaitPuts(outcomes...)
	var delays []time.Duration
	for index, outcome := range outcomes {
		require.NoError(t, outcome.err)
		delays = append(delays, outcome.doneAt-time.Duration(writerCount-index)*spacing)
	}
	slices.Sort(delays)
	require.Less(t, delays[writerCount*9/10-1], 1300*time.Millisecond)
}
