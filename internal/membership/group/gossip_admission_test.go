package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster"
)

func TestBusyMemberVerifiesFewProofsOfAStrangerAndAllOfAMember(t *testing.T) {
	const requestCount = 3000
	n, members := startGroupOf16(t)
	config, busy := n.WaitUntilHealthy(time.Second)[0], members[0]
	busy.Host.SetReceiveDelay(200 * time.Millisecond)
	countAcks := func(sender rpc.Transport) (ackCount int) {
		assignment := &message.Assignment{Proof: ring.Countersign(cluster.SupervisorKey, config)}
		for range requestCount {
			sender.Call(config.Contact(config.FindSlot(busy.Key.ID())), assignment, rpc.CallOptions{Once: true}, func(_ message.Message, err error) {
				if err == nil {
					ackCount++
				}
			})
			n.RunFor(10 * time.Millisecond)
		}
		n.RunFor(time.Second)
		return ackCount
	}
	require.Less(t, countAcks(n.Client.Transport), requestCount*4/5)
	require.Equal(t, requestCount, countAcks(members[1].Transport))
}
