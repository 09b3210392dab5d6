package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

func TestLateReadsAreShedBeforeOtherRequests(t *testing.T) {
	forwarded := &message.Read{QueryHeader: message.QueryHeader{Client: identity.ID{1}}}
	shedFirst := &message.Read{QueryHeader: message.QueryHeader{ShedLevel: message.MaxShedLevel}}
	for _, test := range []struct {
		request      message.Message
		receiveDelay time.Duration
		expected     error
	}{
		{shedFirst, receiveLimit.lowest, nil},
		{shedFirst, receiveLimit.highest, rpc.ErrTimeout},
		{&message.Read{}, receiveLimit.highest, nil},
		{&message.Read{}, maxQueryDelay, rpc.ErrTimeout},
		{forwarded, maxQueryDelay, nil},
		{forwarded, 2 * maxQueryDelay, rpc.ErrTimeout},
		{&message.RouteRequest{}, 2 * maxQueryDelay, rpc.ErrTimeout},
		{&message.Ping{}, time.Minute, nil},
	} {
		n := newTestNetwork(t, 1)
		client, server := n.addPeer(0), n.addPeer(10)
		server.host.SetReceiveDelay(test.receiveDelay)
		result := n.runCall(client, server.getContact(), test.request, rpc.CallOptions{})
		require.Equal(t, test.expected, result.err, "%T after %v", test.request, test.receiveDelay)
	}
}

func TestLateReadToForwardIsAnsweredWithBusy(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	server.host.SetReceiveDelay(maxQueryDelay)
	result := n.runCall(client, server.getContact(), &message.Read{QueryHeader: message.QueryHeader{Forward: 1}}, rpc.CallOptions{})
	require.Equal(t, &message.Busy{}, result.reply)
}

func TestWritesAreRefusedOnlyDuringAnOverload(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	countAdmitted := func(m message.Message) (admittedCount int) {
		server.SetHandler(func(*rpc.Request) { admittedCount++ })
		for range 100 {
			client.Call(server.getContact(), m, rpc.CallOptions{Once: true}, func(message.Message, error) {})
		}
		n.RunFor(time.Second)
		return admittedCount
	}
	signed, err := record.Sign(record.Record{Name: "name", Sequence: 1, Value: []byte("value")}, [32]byte{}, identity.NewKey(identity.Seed{}))
	require.NoError(t, err)
	write := &message.Write{Records: []*record.Record{signed}}
	server.host.SetReceiveDelay(maxQueryDelay)
	require.Equal(t, 100, countAdmitted(write))
	require.Zero(t, countAdmitted(&message.Read{}))
	require.Zero(t, countAdmitted(write))
	n.RunFor(ratelimit.AlarmDuration)
	require.Equal(t, 100, countAdmitted(write))
}

func TestLongQueueOfValuesIsAnOverload(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	for range 140 {
		server.uplink.send(packet{class: classRecordBallot, address: server.host.Address(), datagram: make([]byte, 1000)})
	}
	for range 100 {
		client.Call(server.getContact(), &message.Read{}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
	}
	n.RunFor(testRTT)
	require.Len(t, server.requests, 100)
	require.True(t, server.uplink.overload.IsSet(server.host.Now()))
}
