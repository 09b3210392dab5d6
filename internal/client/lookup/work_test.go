package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// Hashes take no virtual time, so the duration of the writes is that of the delays between their slices.
func TestConcurrentProofsOfWorkLeaveTheEventLoopTimeBetweenAllSlices(t *testing.T) {
	slowtest.Skip(t)
	const demandedBits = 17
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	writer, solutions := c.AddReader(proof), map[string]uint64{}
	static.Corrupt(members, func(query message.Query) (message.Vote, *record.Record) {
		write := query.(*message.Write)
		if write.Work == 0 {
			return message.Vote{Status: message.VoteNeedsWork, Ref: proof.Config().Ref, WorkBits: demandedBits}, nil
		}
		solutions[write.Records[0].Name] = write.Work
		return message.Vote{Status: message.VoteSaved, Ref: proof.Config().Ref}, nil
	})
	setLoopbackDelay(append(members, writer)...)
	startedAt, pendingCount := c.Now(), 16
	for index := range pendingCount {
		writer.Client.Write([]*record.Record{c.SignValue(fmt.Sprint("file", index), 1)}, lookup.WriteOptions{}, func(err error) {
			require.NoError(t, err)
			pendingCount--
		})
	}
	require.True(t, c.RunUntil(lookup.DefaultTimeout, func() bool { return pendingCount == 0 }))
	var delaySum time.Duration
	for _, hashCount := range solutions {
		delaySum += time.Duration(hashCount/lookup.WorkSliceSize) * lookup.WorkSliceDelay
	}
	require.GreaterOrEqual(t, c.Now()-startedAt, delaySum)
}

// The other members are a quorum, but the prepare needs a further clock.
func TestDemandForWorkBesideAnUndecidedQuorumIsIgnored(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	members[1].SetClockOffset(time.Hour)
	static.Corrupt(members[:1], func(query message.Query) (message.Vote, *record.Record) {
		return message.Vote{Status: message.VoteNeedsWork, Ref: query.Header().Ref, WorkBits: message.MaxWorkBits}, nil
	})
	outcome := runPut(c, writer, record.Record{Name: "presence"}, lookup.WriteOptions{Lifetime: time.Minute})
	require.ErrorIs(t, outcome.err, lookup.ErrUnavailable)
	require.Empty(t, outcome.attempts)
}
