package group_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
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

func TestBusyMemberVerifiesALimitedNumberOfProofsOfAFaultyMember(t *testing.T) {
	const requestCount = 10_000
	n, members := startGroupOf16(t)
	config, busy, faulty, ackCount := n.WaitUntilHealthy(time.Second)[0], members[0], members[1].Transport, 0
	busy.Host.SetReceiveDelay(200 * time.Millisecond)
	busy.SetUploadLimit(10_000_000)
	faulty.SetUploadLimit(10_000_000)
	assignment := &message.Assignment{Proof: ring.Countersign(cluster.SupervisorKey, config)}
	for range requestCount {
		faulty.Call(config.Contact(config.FindSlot(busy.Key.ID())), assignment, rpc.CallOptions{Once: true}, func(_ message.Message, err error) {
			if err == nil {
				ackCount++
			}
		})
		n.RunFor(time.Millisecond)
	}
	n.RunFor(time.Second)
	require.Less(t, ackCount, requestCount/2)
}

// The identities of one address mention unknown configurations, and never describe them.
func TestSilentStrangersLeaveRequestsForDescriptionsToOthers(t *testing.T) {
	n, members := startGroupOf16(t)
	n.WaitUntilHealthy(time.Second)
	target, askedAddresses := members[0].Status().Contact, map[netip.AddrPort]bool{}
	mentionUnknownTags := func(address netip.AddrPort) {
		host := n.AddHost("stranger", address)
		stranger := transport.New(host, identity.GenerateKey(n.Random()), n.Parameters.ID, transport.Options{})
		host.SetReceiver(stranger.Receive)
		stranger.SetHandler(func(*rpc.Request) { askedAddresses[address] = true })
		for range 2 {
			stranger.Send(target, &message.Update{Related: []message.Tag{message.NewTag(ring.Hash(identity.GenerateKey(n.Random()).ID()))}})
		}
	}
	for port := range uint16(200) {
		mentionUnknownTags(netip.AddrPortFrom(n.MakeAddress(30000).Addr(), 1+port))
	}
	n.RunFor(500 * time.Millisecond)
	require.LessOrEqual(t, len(askedAddresses), 16)
	mentionUnknownTags(n.MakeAddress(30001))
	n.RunFor(500 * time.Millisecond)
	require.True(t, askedAddresses[n.MakeAddress(30001)])
}
