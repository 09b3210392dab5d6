package collection_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestWriteSucceedsAfterItsQueriesAndHedgesWereRefused(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(10)
	proof, busyUntil := c.StartGroup("*", 1, members), c.Now()+time.Second
	for _, member := range members {
		member.Intercept = func(request *rpc.Request) bool {
			if c.Now() < busyUntil {
				request.Reply(&message.Busy{})
			}
			return c.Now() < busyUntil
		}
	}
	require.NoError(t, c.Write(c.AddReader(proof), c.SignValue("presence", 1)))
}

func TestWriteReplacesBusyForwardersWithinItsFirstRound(t *testing.T) {
	const busyCount = 4
	c := static.New(t)
	members := c.AddMembers(64)
	static.PutBehindNAT(members[:44]...)
	proof := c.StartGroup("*", 1, members)
	// The promise and the record are separate calls, and each may ask a busy forwarder once.
	refusalCounts, probeCount := map[*static.Peer]*[record.RoleCount]int{}, 0
	writer := c.AddReader(proof)
	// refusedAt is when the latest query's refusal reaches the writer, or zero.
	var refusedAt time.Duration
	for _, monitor := range members[44:] {
		monitor.Intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			if !isWrite || write.IsForwarded() {
				return false
			}
			if write.VoteCount == 0 {
				probeCount++
				return false
			}
			if refusedAt != 0 {
				require.Equal(t, refusedAt+writer.Delay+monitor.Delay, c.Now(), "a later round starts with a backoff")
			}
			refusedAt = 0
			if refusalCounts[monitor] == nil && len(refusalCounts) < busyCount {
				refusalCounts[monitor] = new([record.RoleCount]int)
			}
			isBusy := refusalCounts[monitor] != nil
			if isBusy {
				refusalCounts[monitor][write.Records[0].Role]++
				request.Reply(&message.Busy{})
				refusedAt = c.Now() + monitor.Delay + writer.Delay
			}
			return isBusy
		}
	}
	require.NoError(t, c.Write(writer, c.SignValue("presence", 1)))
	require.Equal(t, 4, probeCount, "only the first query has probes")
	require.Len(t, refusalCounts, busyCount)
	for _, counts := range refusalCounts {
		require.Equal(t, 1, slices.Max(counts[:]))
	}
}

func TestNewConfigurationEndsThePauseOfTheReadWindow(t *testing.T) {
	const readCount = 5
	c := static.New(t)
	members := c.AddMembers(8)
	previous, current := members[:4], members[4:]
	proof := c.StartGroup("*", 1, previous)
	bootstrap := c.AddReader(proof)
	c.Parameters.Bootstrap = []ring.Contact{{ID: bootstrap.Endpoint.Self(), Address: bootstrap.Address()}}
	reader, doneCount := c.AddReader(proof), 0
	// The range has no quorum, and the pongs of its members show a wait for the processor.
	reader.SetReceiveDelay(100 * time.Millisecond)
	for _, p := range previous {
		p.SetReceiveDelay(100 * time.Millisecond)
		p.Intercept = func(*rpc.Request) bool { return true }
	}
	for index := range byte(readCount) {
		reader.Client.Get(keyspace.Key{index}, lookup.GetOptions{Timeout: time.Minute}, func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			doneCount++
		})
	}
	c.RunFor(30 * time.Second)
	require.Zero(t, doneCount)
	reader.Router.Add(c.StartGroup("*", 2, current))
	for doneCount == 0 {
		c.RunFor(100 * time.Millisecond)
	}
	c.RunFor(time.Second)
	require.Equal(t, readCount, doneCount)
}
