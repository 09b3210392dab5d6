package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestConcurrentWritesShareTimeQueriesBesideADeadRange(t *testing.T) {
	const writeCount = 400
	c := static.New(t)
	members := c.AddMembers(8)
	lower, upper := c.StartGroup("0", 1, members[:4]), c.StartGroup("1", 1, members[4:])
	static.KillPeers(members[:4])
	writer, queryCount := c.AddReader(lower, upper), 0
	members[4].Intercept = func(request *rpc.Request) bool {
		if read, isRead := request.Message.(*message.Read); isRead && read.Deadline == message.DeadlineNow {
			queryCount++
		}
		return false
	}
	var signed [2][]*record.Record
	for index := range writeCount {
		r := c.Sign(record.Record{Name: fmt.Sprint(index), Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() + 3600)})
		signed[r.Key()[0]>>7] = append(signed[r.Key()[0]>>7], r)
	}
	doneCount := 0
	// The writes of the dead range come first.
	for half, records := range signed {
		for _, r := range records {
			writer.Client.Write([]*record.Record{r}, lookup.WriteOptions{}, func(err error) {
				doneCount++
				require.Equal(t, half == 0, err != nil, "error %v", err)
			})
		}
	}
	require.True(t, c.RunUntil(time.Minute, func() bool { return doneCount == writeCount }))
	require.LessOrEqual(t, queryCount, lookup.MaxRunningTimeQueries)
	c.RunFor(time.Second)
	require.False(t, writer.Client.HasTimeQueries())
}

func TestStreamOfWritesToADeadRangeDoesNotStarveOtherTimeQueries(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(8)
	writer := c.AddReader(c.StartGroup("0", 1, members[:4]), c.StartGroup("1", 1, members[4:]))
	static.KillPeers(members[:4])
	var names [2]string
	for index := 0; names[0] == "" || names[1] == ""; index++ {
		names[record.DeriveKey(c.Owner.ID(), fmt.Sprint(index))[0]>>7] = fmt.Sprint(index)
	}
	expiring := c.Sign(record.Record{Name: names[0], Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() + 3600)})
	defer env.Repeat(writer, 60*time.Millisecond, func() { writer.Client.Write([]*record.Record{expiring}, lookup.WriteOptions{}, func(error) {}) })()
	for range 5 {
		c.RunFor(3 * time.Second)
		require.NoError(t, runPut(c, writer, record.Record{Name: names[1]}, lookup.WriteOptions{Lifetime: time.Minute, Timeout: 3 * time.Second}).err)
	}
}

func TestPutNeedsNoAgreementOfTheMembersClocks(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	for index, p := range members {
		p.SetClockOffset(time.Duration(index) * time.Hour)
	}
	static.KillPeers(members[5:])
	c.RequireRecord(writer, c.Put(writer, record.Record{Name: "pointer"}))
}

func TestDistantMemberSettlesADisputedTime(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	members[0].SetClockOffset(time.Hour)
	members[3].Delay = 450 * time.Millisecond
	outcome := runPut(c, writer, record.Record{Name: "presence"}, lookup.WriteOptions{Lifetime: time.Minute})
	require.NoError(t, outcome.err)
	c.RequireRecord(c.AddReader(writer.Router.Find(outcome.attempts[0].Key())), outcome.attempts[0])
}
