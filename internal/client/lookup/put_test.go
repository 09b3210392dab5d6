package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// putOutcome collects the callbacks of one Put. Its times are relative to the start.
type putOutcome struct {
	attempts []*record.Record
	doneAt   time.Duration
	isDone   bool
	saved    *record.Record
	err      error
	cancel   env.Cancel
}

func startPut(c *static.Cluster, p *static.Peer, owner *identity.Key, draft record.Record, options lookup.WriteOptions) *putOutcome {
	outcome, startedAt := new(putOutcome), c.Now()
	options.OnAttempt = func(r *record.Record) { outcome.attempts = append(outcome.attempts, r) }
	outcome.cancel = p.Client.Put(owner, draft, options, func(saved *record.Record, err error) {
		require.False(c.T, outcome.isDone, "second callback")
		outcome.doneAt, outcome.isDone, outcome.saved, outcome.err = c.Now()-startedAt, true, saved, err
	})
	return outcome
}

func awaitPuts(c *static.Cluster, outcomes ...*putOutcome) {
	for _, outcome := range outcomes {
		require.True(c.T, outcome.isDone || c.RunUntil(static.TestTimeout, func() bool { return outcome.isDone }), "no callback")
	}
}

func runPut(c *static.Cluster, p *static.Peer, draft record.Record, options lookup.WriteOptions) *putOutcome {
	outcome := startPut(c, p, c.Owner, draft, options)
	awaitPuts(c, outcome)
	return outcome
}

// dropWrites lets promises pass, so that a put gets as far as sending its record.
func dropWrites(members []*static.Peer, isDropping bool) {
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			return isWrite && isDropping && write.Records[0].Role == record.RoleRecord
		}
	}
}

func compareVersions(a, b *record.Record) int { return a.Version().Compare(b.Version()) }

func TestConcurrentPutsSignOnceAndKeepTheOrderOfEachClient(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	proof := c.StartGroup("*", 1, members)
	static.KillPeers(members[13:])
	const putCount = 5
	var outcomes []*putOutcome
	for _, device := range []*static.Peer{c.AddReader(proof), c.AddReader(proof), c.AddReader(proof)} {
		for index := range putCount {
			draft := record.Record{Name: "presence", Value: fmt.Append(nil, device.Name(), index)}
			outcomes = append(outcomes, startPut(c, device, c.Owner, draft, lookup.WriteOptions{}))
		}
	}
	awaitPuts(c, outcomes...)
	var saved []*record.Record
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
		require.Len(t, outcome.attempts, 1)
		saved = append(saved, outcome.attempts[0])
	}
	for ofDevice := range slices.Chunk(saved, putCount) {
		require.True(t, slices.IsSortedFunc(ofDevice, compareVersions))
	}
	c.RequireRecord(c.AddReader(proof), slices.MaxFunc(saved, compareVersions))
}

func TestDeletionOutranksEarlierFailedWrite(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	for index := range 12 {
		name, writer := fmt.Sprint("presence", index), c.AddReader(proof)
		lead := []time.Duration{-time.Hour, 2 * time.Second, time.Hour, 48 * time.Hour}[index%4]
		c.StoreRecord(c.SignValue(name, uint64(c.WallTime().Add(lead).UnixMilli())<<lookup.ClockShift), members)
		dropWrites(members, true)
		failed := runPut(c, writer, record.Record{Name: name}, lookup.WriteOptions{Timeout: 2 * time.Second})
		require.ErrorIs(t, failed.err, lookup.ErrOutcomeUnknown)
		switch index % 3 {
		case 1:
			writer.SetClockOffset(-time.Hour)
		case 2:
			failed.attempts[0] = c.SignValue(name, lookup.MaxClockSequence)
			require.ErrorIs(t, c.Write(writer, failed.attempts[0]), lookup.ErrOutcomeUnknown)
		}
		dropWrites(members, false)
		tombstone := c.Put(writer, record.Record{Name: name, Kind: record.KindTombstone})
		require.Greater(t, tombstone.Sequence, failed.attempts[0].Sequence, "case %d", index)
	}
}

func TestErrorOfTheWinningWriteSaysThatItMayTakeEffect(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(7))
	devices := []*static.Peer{c.AddReader(proof), c.AddReader(proof)}
	for trial := range 8 {
		errs, sequenceGap := map[*record.Record]error{}, trial%2
		var records []*record.Record
		for index, device := range devices {
			r := c.Sign(record.Record{Name: fmt.Sprint(trial), Sequence: uint64(1 + index*sequenceGap), Value: []byte{byte(index)}})
			records = append(records, r)
			device.Client.Write([]*record.Record{r}, lookup.WriteOptions{}, func(err error) { errs[r] = err })
		}
		require.True(t, c.RunUntil(2*time.Second, func() bool { return len(errs) == 2 }))
		slices.SortFunc(records, compareVersions)
		switch supersededErr, winnerErr := errs[records[0]], errs[records[1]]; {
		case sequenceGap > 0:
			require.NoError(t, winnerErr)
		case winnerErr == nil:
			require.ErrorIs(t, supersededErr, lookup.ErrSuperseded, "two records of one sequence were saved")
		default:
			require.ErrorIs(t, winnerErr, lookup.ErrOutcomeUnknown)
		}
	}
}

func TestErrorWithoutEffectIsNotUnknown(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	c.StoreRecord(c.SignValue("presence", 5), members[1:])
	err := c.Write(writer, c.SignValue("presence", 4))
	require.ErrorIs(t, err, lookup.ErrSuperseded)
	require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)

	static.KillPeers(members[2:])
	outcome := runPut(c, writer, record.Record{Name: "presence"}, lookup.WriteOptions{})
	require.ErrorIs(t, outcome.err, lookup.ErrUnavailable)
	require.NotErrorIs(t, outcome.err, lookup.ErrOutcomeUnknown)
	require.Empty(t, outcome.attempts)
}

func TestExpiryFollowsTheClocksOfMostMembers(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		colluders, _ := static.PickColluders(members)
		for _, p := range colluders {
			p.SetClockOffset(-time.Hour)
		}
		writer := c.AddReader(proof)
		for _, offset := range []time.Duration{0, 48 * time.Hour, -2 * time.Minute} {
			writer.SetClockOffset(offset)
			outcome := runPut(c, writer, record.Record{Name: "presence"}, lookup.WriteOptions{Lifetime: 90 * time.Second})
			require.NoError(c.T, outcome.err)
			require.InDelta(c.T, c.WallTime().Unix()+90, outcome.attempts[0].ExpiresAt, 2, "offset %s", offset)
		}
		draft := record.Record{Name: "presence", Sequence: lookup.MaxClockSequence, ExpiresAt: uint64(writer.WallTime().Unix() + 90)}
		require.ErrorIs(c.T, runPut(c, writer, draft, lookup.WriteOptions{}).err, record.ErrInvalid)
		require.ErrorIs(c.T, c.Write(writer, c.Sign(draft)), record.ErrInvalid)
		require.False(c.T, c.Get(c.AddReader(proof), c.Sign(draft).Key()).Expired)
	})
}

func TestPutResumesSoonAfterTheHandoffThatReplacesDeadMembers(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	peers := c.AddMembers(77)
	members := slices.Clone(peers[:64])
	previous := c.StartGroup("*", 1, members)
	static.AddMemberships(previous, members, false)
	for index, spare := range peers[64:] {
		members[5*index].Kill()
		members[5*index] = spare
	}
	const writerCount, spacing = 20, 100 * time.Millisecond
	var outcomes []*putOutcome
	for index := range writerCount {
		outcomes = append(outcomes, startPut(c, c.AddReader(previous), c.Owner, record.Record{Name: fmt.Sprint(index)}, lookup.WriteOptions{}))
		c.RunFor(spacing)
	}
	static.RemoveMemberships(previous, peers)
	c.StartGroup("*", 2, members)
	awaitPuts(c, outcomes...)
	var delays []time.Duration
	for index, outcome := range outcomes {
		require.NoError(t, outcome.err)
		delays = append(delays, outcome.doneAt-time.Duration(writerCount-index)*spacing)
	}
	slices.Sort(delays)
	require.Less(t, delays[writerCount*9/10-1], 1300*time.Millisecond)
}
