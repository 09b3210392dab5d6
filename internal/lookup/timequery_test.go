package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

func TestConcurrentWritesShareTimeQueriesBesideADeadRange(t *testing.T) {
	const writeCount = 400
	c := newCluster(t)
	members := c.addMembers(8)
	lower, upper := c.startGroup("0", 1, members[:4]), c.startGroup("1", 1, members[4:])
	killPeers(members[:4])
	writer, queryCount := c.addReader(lower, upper), 0
	members[4].intercept = func(request *rpc.Request) bool {
		if read, isRead := request.Message.(*message.Read); isRead && read.Deadline == message.DeadlineNow {
			queryCount++
		}
		return false
	}
	var signed [2][]*record.Record
	for index := range writeCount {
		r := c.sign(record.Record{Name: fmt.Sprint(index), Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() + 3600)})
		signed[r.Key()[0]>>7] = append(signed[r.Key()[0]>>7], r)
	}
	doneCount := 0
	// The writes of the dead range come first.
	for half, records := range signed {
		for _, r := range records {
			writer.client.Write([]*record.Record{r}, WriteOptions{}, func(err error) {
				doneCount++
				require.Equal(t, half == 0, err != nil, "error %v", err)
			})
		}
	}
	require.True(t, c.RunUntil(time.Minute, func() bool { return doneCount == writeCount }))
	require.LessOrEqual(t, queryCount, maxRunningTimeQueries)
	c.RunFor(time.Second)
	require.Empty(t, writer.client.expiryTimeQueries.waiters)
	require.Empty(t, writer.client.expiryTimeQueries.running)
}

func TestStreamOfWritesToADeadRangeDoesNotStarveOtherTimeQueries(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(8)
	writer := c.addReader(c.startGroup("0", 1, members[:4]), c.startGroup("1", 1, members[4:]))
	killPeers(members[:4])
	var names [2]string
	for index := 0; names[0] == "" || names[1] == ""; index++ {
		names[record.DeriveKey(c.owner.ID(), fmt.Sprint(index))[0]>>7] = fmt.Sprint(index)
	}
	expiring := c.sign(record.Record{Name: names[0], Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() + 3600)})
	defer env.Repeat(writer, 60*time.Millisecond, func() { writer.client.Write([]*record.Record{expiring}, WriteOptions{}, func(error) {}) })()
	for range 5 {
		c.RunFor(3 * time.Second)
		require.NoError(t, c.runPut(writer, record.Record{Name: names[1]}, WriteOptions{Lifetime: time.Minute, Timeout: 3 * time.Second}).err)
	}
}

func TestPutNeedsNoAgreementOfTheMembersClocks(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	writer := c.addReader(c.startGroup("*", 1, members))
	for index, p := range members {
		p.SetClockOffset(time.Duration(index) * time.Hour)
	}
	killPeers(members[5:])
	c.requireRecord(writer, c.put(writer, record.Record{Name: "pointer"}))
}

func TestDisputedTimeStillLimitsTheSequenceOfAFastClock(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	writer.SetClockOffset(time.Hour)
	members[0].SetClockOffset(time.Hour)
	members[3].Kill()
	require.Less(t, c.put(writer, record.Record{Name: "pointer"}).Sequence, convertToSequence(c.WallTime().Add(maxClockError+2*time.Second)))
}

func TestDistantMemberSettlesADisputedTime(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	members[0].SetClockOffset(time.Hour)
	members[3].delay = 450 * time.Millisecond
	outcome := c.runPut(writer, record.Record{Name: "presence"}, WriteOptions{Lifetime: time.Minute})
	require.NoError(t, outcome.err)
	c.requireRecord(c.addReader(writer.router.Find(outcome.attempts[0].Key())), outcome.attempts[0])
}
