package lookup_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/serving/replica"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestWriteReachesAllMembersFromFewCopies(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		writer, saved := c.AddReader(proof), c.SignValue("presence", 1)
		require.NoError(c.T, c.Write(writer, saved))
		c.RunFor(time.Second)
		require.Equal(c.T, 64, static.CountHolders(members, saved))
		require.LessOrEqual(c.T, int(writer.Endpoint.Stats().Sent["write"].Datagrams), 16)
	})
}

func TestColludersCannotFailWrite(t *testing.T) {
	slowtest.Skip(t)
	for _, vote := range []message.Vote{
		{Status: message.VotePaused}, {Status: message.VoteFull}, {Status: message.VoteInvalid},
		{Status: message.VoteSaved, Standing: message.StandingContested},
		{Status: message.VoteNeedsWork, WorkBits: 255},
	} {
		static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
			saved := c.SignValue("presence", 1)
			forged := *saved
			forged.Sequence, vote.Ref = 2, proof.Config().Ref
			colluders, honest := static.PickColluders(members)
			static.Corrupt(colluders, func(message.Query) (message.Vote, *record.Record) { return vote, &forged })
			require.NoError(c.T, c.Write(c.AddReader(proof), saved), "status %d", vote.Status)
			require.Equal(c.T, 43, static.CountHolders(honest, saved))
		})
	}
}

func TestWriteWaitsForQuorumOfDisks(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	proof := c.StartGroup("*", 1, members)
	for _, p := range members[:3] {
		p.Disk.SyncDelay = 3 * time.Second
	}
	start := c.Now()
	require.NoError(t, c.Write(c.AddReader(proof), c.SignValue("presence", 1)))
	require.Greater(t, c.Now()-start, 3*time.Second)
}

func TestWriteRetriesThroughHandoffAndSplit(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	members := c.AddMembers(16)
	parent, lower, upper := c.Certify("*", 1, members), c.Certify("0", 2, members), c.Certify("1", 2, members)
	static.AddMemberships(parent, members, false)
	c.After(3*time.Second, func() {
		static.RemoveMemberships(parent, members)
		static.AddMemberships(lower, members, true)
		static.AddMemberships(upper, members, true)
	})
	var records, attempted []*record.Record
	for index := range 200 {
		records = append(records, c.Sign(record.Record{Name: fmt.Sprint("file", index), Sequence: 1, Value: make([]byte, 20*index+1)}))
	}
	options := lookup.WriteOptions{Timeout: time.Minute, OnAttempt: func(r *record.Record) { attempted = append(attempted, r) }}
	require.NoError(t, static.Await(c, func(onDone func(error)) { c.AddReader(parent).Client.Write(records, options, onDone) }))
	require.ElementsMatch(t, records, attempted)
	for _, r := range records {
		require.GreaterOrEqual(t, static.CountHolders(members, r), 11)
	}
}

func TestWriteReportsConflictAndSavesTheRest(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, _ []*static.Peer, proof *ring.Proof) {
		writer, saved, other := c.AddReader(proof), c.SignValue("presence", 5), c.SignValue("other", 1)
		require.NoError(c.T, c.Write(writer, c.SignValue("presence", 4), saved))
		require.NoError(c.T, c.Write(writer, saved), "a write is idempotent")
		require.ErrorIs(c.T, c.Write(writer, c.SignValue("presence", 4), other), lookup.ErrSuperseded)
		require.ErrorIs(c.T, c.Write(writer, c.Sign(record.Record{Name: "presence", Sequence: 5})), lookup.ErrSuperseded)
		reader := c.AddReader(proof)
		c.RequireRecord(reader, saved)
		c.RequireRecord(reader, other)
	})
}

func TestInvalidRecordsFailWithoutNetwork(t *testing.T) {
	c := static.New(t)
	writer, forged := c.AddReader(), *c.SignValue("presence", 1)
	forged.Sequence++
	require.ErrorIs(t, c.Write(writer, &forged), record.ErrInvalid)
	require.ErrorIs(t, c.Write(writer, c.Sign(record.Record{Name: "presence", Sequence: 1, ExpiresAt: 1}).Prune()), record.ErrInvalid)
	require.ErrorIs(t, c.Write(writer, &record.Record{Name: "unsigned", Sequence: 1, ValueHash: sha256.Sum256(nil)}), record.ErrInvalid)
	require.NoError(t, c.Write(writer))
	require.ErrorIs(t, static.Await(c, func(onDone func(error)) {
		writer.Client.Put(c.Owner, record.Record{Name: "large", Value: make([]byte, 5000)}, lookup.WriteOptions{}, func(_ *record.Record, err error) { onDone(err) })
	}), record.ErrValueTooLarge)
}

func TestPutOutranksEarlierWritesWithWrongClock(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, _ []*static.Peer, proof *ring.Proof) {
		previous := c.SignValue("presence", 1)
		for _, offset := range []time.Duration{0, 48 * time.Hour, -100 * 365 * 24 * time.Hour, 200 * 365 * 24 * time.Hour, 0} {
			device := c.AddReader(proof)
			device.SetClockOffset(offset)
			saved := c.Put(device, record.Record{Name: "presence", Value: []byte(offset.String())})
			require.Greater(c.T, saved.Sequence, previous.Sequence)
			previous = saved
		}
		c.RequireRecord(c.AddReader(proof), previous)
	})
}

func TestPutFailsAtTheLastSequenceOfAnEra(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	c.StoreRecord(c.SignValue("presence", 1<<record.EraShift-1), members)
	require.ErrorIs(t, static.Await(c, func(onDone func(error)) {
		writer.Client.Put(c.Owner, record.Record{Name: "presence"}, lookup.WriteOptions{}, func(_ *record.Record, err error) { onDone(err) })
	}), lookup.ErrSuperseded)
}

func TestWriteSolvesWorkAndStopsAtHardCap(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	writer, limits := c.AddReader(c.StartGroup("*", 1, members)), replica.DefaultLimits()
	limits.MaxRecordCount = 5
	for _, p := range members {
		p.Voter.SetLimits(limits)
	}
	for index := range 5 {
		require.NoError(t, c.Write(writer, c.SignValue(fmt.Sprint("file", index), 1)))
		c.RunFor(time.Second)
	}
	require.ErrorIs(t, c.Write(writer, c.SignValue("file5", 1)), lookup.ErrQuota)
	require.NoError(t, c.Write(writer, c.SignValue("file0", 2)), "existing keys stay writable")
}

func TestUnbackedWorkDemandIsIgnoredDuringPause(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	proof := c.StartGroup("*", 1, members)
	static.AddMemberships(proof, members[:2], false)
	c.After(3*time.Second, func() { static.AddMemberships(proof, members, true) })
	static.Corrupt(members[6:], func(query message.Query) (message.Vote, *record.Record) {
		require.Zero(t, query.(*message.Write).Work)
		return message.Vote{Status: message.VoteNeedsWork, Ref: proof.Config().Ref, WorkBits: message.MaxWorkBits}, nil
	})
	require.NoError(t, c.Write(c.AddReader(proof), c.SignValue("presence", 1)))
	require.Less(t, c.EventCount(), uint64(1000), "solver slices")
}

func TestWriteResumesAfterPauseDespiteDeadMember(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	members[len(members)-1].Kill()
	static.AddMemberships(proof, members, false)
	c.After(time.Second, func() { static.AddMemberships(proof, members, true) })
	startedAt := c.Now()
	require.NoError(t, c.Write(c.AddReader(proof), c.SignValue("presence", 2)))
	require.Less(t, c.Now()-startedAt, 3*time.Second)
}

// Each query costs every member a commit. Large queries would time out in a group with the default upload limit,
// and on the uplink of a writer with that limit, which may be much slower.
func TestBulkWriteSharesQueriesAsFarAsTheUplinksOfAQuorumAllow(t *testing.T) {
	slowtest.Skip(t)
	const recordCount = 240
	const raisedLimit = 4 << 20
	for _, test := range []struct{ fastCount, writerLimit, minQueryCount, maxQueryCount int }{
		{0, raisedLimit, 60, 85}, {21, raisedLimit, 60, 85}, {64, transport.DefaultUploadLimit, 60, 85}, {64, raisedLimit, 1, 35},
	} {
		c, fastCount := static.New(t), test.fastCount
		members := c.AddMembers(64)
		writer := c.AddReader(c.StartGroup("*", 1, members))
		writer.Endpoint.SetUploadLimit(test.writerLimit)
		for _, member := range members[:fastCount] {
			member.Endpoint.SetUploadLimit(raisedLimit)
		}
		var records []*record.Record
		for index := range recordCount {
			records = append(records, c.Sign(record.Record{Name: fmt.Sprint("key", index), Sequence: 1, Value: make([]byte, 950)}))
		}
		startedAt := c.Now()
		require.NoError(t, c.Write(writer, records...), "%d fast members", fastCount)
		queryCount := int(static.CountSent(members, "vote_reply")) / len(members)
		t.Logf("%d fast members: %d queries, %d datagrams, %s", fastCount, queryCount, static.CountDatagrams(c), c.Now()-startedAt)
		require.GreaterOrEqual(t, queryCount, test.minQueryCount, "%d fast members", fastCount)
		require.LessOrEqual(t, queryCount, test.maxQueryCount, "%d fast members", fastCount)
		for _, r := range records {
			require.GreaterOrEqual(t, static.CountHolders(members, r), 43)
		}
	}
}

// countSavedBesideSuperseded writes 300 records, of which 270 are superseded, with oneWayDelay on each link.
// It returns how many of the other 30 a quorum holds.
func countSavedBesideSuperseded(t *testing.T, oneWayDelay time.Duration) (savedCount int) {
	c := static.New(t)
	members := c.AddMembers(7)
	proof := c.StartGroup("*", 1, members)
	var newer, republished, expected []*record.Record
	for index := range 300 {
		draft := record.Record{Name: fmt.Sprint("key", index), Sequence: 1, Value: make([]byte, 4000)}
		republished = append(republished, c.Sign(draft))
		if index%10 == 0 {
			expected = append(expected, republished[index])
		} else {
			newer = append(newer, c.SignValue(draft.Name, 2))
		}
	}
	require.NoError(t, c.Write(c.AddReader(proof), newer...))
	writer := c.AddReader(proof)
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) { c.Deliver(oneWayDelay, packet) })
	var writeErr error
	writer.Client.Write(republished, lookup.WriteOptions{}, func(err error) { writeErr = err })
	require.True(t, c.RunUntil(5*time.Minute, func() bool { return writeErr != nil }))
	require.ErrorIs(t, writeErr, lookup.ErrSuperseded)
	for _, r := range expected {
		if static.CountHolders(members, r) >= 5 {
			savedCount++
		}
	}
	return savedCount
}

// A vote names only one superseded record of a query.
func TestSupersededRecordsDoNotStopTheOthersOfABulkWrite(t *testing.T) {
	require.Equal(t, 30, countSavedBesideSuperseded(t, 250*time.Millisecond))
	require.Equal(t, 30, countSavedBesideSuperseded(t, 500*time.Millisecond), "the rejections outlast the timeout")
}
