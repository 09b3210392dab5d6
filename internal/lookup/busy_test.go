package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

func TestWriteSucceedsAfterItsQueriesAndHedgesWereRefused(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(10)
	proof, busyUntil := c.startGroup("*", 1, members), c.Now()+time.Second
	for _, member := range members {
		member.intercept = func(request *rpc.Request) bool {
			if c.Now() < busyUntil {
				request.Reply(&message.Busy{})
			}
			return c.Now() < busyUntil
		}
	}
	require.NoError(t, c.write(c.addReader(proof), c.signValue("presence", 1)))
}

func TestWriteReplacesBusyForwardersWithinItsFirstRound(t *testing.T) {
	const busyCount = 4
	c := newCluster(t)
	members := c.addMembers(64)
	putBehindNAT(members[:44]...)
	proof := c.startGroup("*", 1, members)
	refusalCounts, probeCount := map[*testPeer]int{}, 0
	for _, monitor := range members[44:] {
		monitor.intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			if !isWrite || write.IsForwarded() {
				return false
			}
			if write.Forward.Count() <= 1 {
				probeCount++
			}
			isBusy := refusalCounts[monitor] > 0 || len(refusalCounts) < busyCount
			if isBusy {
				refusalCounts[monitor]++
				request.Reply(&message.Busy{})
			}
			return isBusy
		}
	}
	require.NoError(t, c.write(c.addReader(proof), c.signValue("presence", 1)))
	require.Zero(t, probeCount, "a later round starts with probes")
	for _, refusalCount := range refusalCounts {
		require.Equal(t, 1, refusalCount)
	}
}
