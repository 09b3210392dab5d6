package lookup

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/replica"
	"pollen.example/pollen/internal/ring"
)

func TestWriteReachesAllMembersFromFewCopies(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		writer, saved := c.addReader(proof), c.signValue("presence", 1)
		require.NoError(c.t, c.write(writer, saved))
		c.RunFor(time.Second)
		require.Equal(c.t, 64, countHolders(members, saved))
		require.LessOrEqual(c.t, int(writer.endpoint.Stats().Sent["write"].Datagrams), 16)
	})
}

func TestColludersCannotFailWrite(t *testing.T) {
	for _, vote := range []message.Vote{
		{Status: message.VotePaused}, {Status: message.VoteSuperseded}, {Status: message.VoteFull}, {Status: message.VoteInvalid},
		{Status: message.VoteNeedsWork, WorkBits: 255},
	} {
		runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
			saved := c.signValue("presence", 1)
			forged := *saved
			forged.Sequence, vote.Ref = 2, proof.Config().Ref
			colluders, honest := pickColluders(members)
			corrupt(colluders, func(message.Query) (message.Vote, *record.Record) { return vote, &forged })
			require.NoError(c.t, c.write(c.addReader(proof), saved), "status %d", vote.Status)
			require.Equal(c.t, 43, countHolders(honest, saved))
		})
	}
}

func TestWriteWaitsForQuorumOfDisks(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	proof := c.startGroup("*", 1, members)
	for _, p := range members[:3] {
		p.disk.SyncDelay = 3 * time.Second
	}
	start := c.Now()
	require.NoError(t, c.write(c.addReader(proof), c.signValue("presence", 1)))
	require.Greater(t, c.Now()-start, 3*time.Second)
}

func TestWriteRetriesThroughHandoffAndSplit(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(16)
	parent, lower, upper := c.certify("*", 1, members), c.certify("0", 2, members), c.certify("1", 2, members)
	addMemberships(parent, members, false)
	c.After(3*time.Second, func() {
		removeMemberships(parent, members)
		addMemberships(lower, members, true)
		addMemberships(upper, members, true)
	})
	var records, attempted []*record.Record
	for index := range 200 {
		records = append(records, c.sign(record.Record{Name: fmt.Sprint("file", index), Sequence: 1, Value: make([]byte, 20*index+1)}))
	}
	options := WriteOptions{Timeout: time.Minute, OnAttempt: func(r *record.Record) { attempted = append(attempted, r) }}
	require.NoError(t, await(c, func(onDone func(error)) { c.addReader(parent).client.Write(records, options, onDone) }))
	require.ElementsMatch(t, records, attempted)
	for _, r := range records {
		require.GreaterOrEqual(t, countHolders(members, r), 11)
	}
}

func TestWriteReportsConflictAndSavesTheRest(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, _ []*testPeer, proof *ring.Proof) {
		writer, saved, other := c.addReader(proof), c.signValue("presence", 5), c.signValue("other", 1)
		require.NoError(c.t, c.write(writer, c.signValue("presence", 4), saved))
		require.NoError(c.t, c.write(writer, saved), "a write is idempotent")
		require.ErrorIs(c.t, c.write(writer, c.signValue("presence", 4), other), ErrSuperseded)
		require.ErrorIs(c.t, c.write(writer, c.sign(record.Record{Name: "presence", Sequence: 5})), ErrSuperseded)
		reader := c.addReader(proof)
		c.requireRecord(reader, saved)
		c.requireRecord(reader, other)
	})
}

func TestInvalidRecordsFailWithoutNetwork(t *testing.T) {
	c := newCluster(t)
	writer, forged := c.addReader(), *c.signValue("presence", 1)
	forged.Sequence++
	require.ErrorIs(t, c.write(writer, &forged), record.ErrInvalid)
	require.ErrorIs(t, c.write(writer, c.sign(record.Record{Name: "presence", Sequence: 1, ExpiresAt: 1}).Prune()), record.ErrInvalid)
	require.ErrorIs(t, c.write(writer, &record.Record{Name: "unsigned", Sequence: 1, ValueHash: sha256.Sum256(nil)}), record.ErrInvalid)
	require.NoError(t, c.write(writer))
	require.ErrorIs(t, await(c, func(onDone func(error)) {
		writer.client.Put(c.owner, record.Record{Name: "large", Value: make([]byte, 5000)}, WriteOptions{}, func(_ *record.Record, err error) { onDone(err) })
	}), record.ErrValueTooLarge)
}

func TestPutOutranksEarlierWritesWithWrongClock(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, _ []*testPeer, proof *ring.Proof) {
		previous := c.signValue("presence", 1)
		for _, offset := range []time.Duration{0, 48 * time.Hour, -100 * 365 * 24 * time.Hour, 200 * 365 * 24 * time.Hour, 0} {
			device := c.addReader(proof)
			device.SetClockOffset(offset)
			saved := c.put(device, record.Record{Name: "presence", Value: []byte(offset.String())})
			require.Greater(c.t, saved.Sequence, previous.Sequence)
			previous = saved
		}
		c.requireRecord(c.addReader(proof), previous)
	})
}

func TestPutFailsAtTheLastSequenceOfAnEra(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	c.storeRecord(c.signValue("presence", 1<<record.EraShift-1), members)
	require.ErrorIs(t, await(c, func(onDone func(error)) {
		writer.client.Put(c.owner, record.Record{Name: "presence"}, WriteOptions{}, func(_ *record.Record, err error) { onDone(err) })
	}), ErrSuperseded)
}

func TestWriteSolvesWorkAndStopsAtHardCap(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	writer, limits := c.addReader(c.startGroup("*", 1, members)), replica.DefaultLimits()
	limits.MaxRecordCount = 5
	for _, p := range members {
		p.voter.SetLimits(limits)
	}
	for index := range 5 {
		require.NoError(t, c.write(writer, c.signValue(fmt.Sprint("file", index), 1)))
		c.RunFor(time.Second)
	}
	require.ErrorIs(t, c.write(writer, c.signValue("file5", 1)), ErrQuota)
	require.NoError(t, c.write(writer, c.signValue("file0", 2)), "existing keys stay writable")
}

func TestUnbackedWorkDemandIsIgnoredDuringPause(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	proof := c.startGroup("*", 1, members)
	addMemberships(proof, members[:2], false)
	c.After(3*time.Second, func() { addMemberships(proof, members, true) })
	corrupt(members[6:], func(query message.Query) (message.Vote, *record.Record) {
		require.Zero(t, query.(*message.Write).Work)
		return message.Vote{Status: message.VoteNeedsWork, Ref: proof.Config().Ref, WorkBits: message.MaxWorkBits}, nil
	})
	require.NoError(t, c.write(c.addReader(proof), c.signValue("presence", 1)))
	require.Less(t, c.EventCount(), uint64(1000), "solver slices")
}

func TestWriteResumesAfterPauseDespiteDeadMember(t *testing.T) {
	c, members, proof, _ := startHomeGroup(t)
	members[len(members)-1].Kill()
	addMemberships(proof, members, false)
	c.After(time.Second, func() { addMemberships(proof, members, true) })
	startedAt := c.Now()
	require.NoError(t, c.write(c.addReader(proof), c.signValue("presence", 2)))
	require.Less(t, c.Now()-startedAt, 3*time.Second)
}
