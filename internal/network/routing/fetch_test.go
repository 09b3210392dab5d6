package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestFetchSendsOneRequestAndAcceptsALateReply(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	reader := c.AddReader()
	reader.Delay = time.Second
	err := static.Await(c, func(onDone func(error)) {
		reader.Router.Fetch(proof.Config().Contact(0), keyspace.Key{}, nil, func(_ *routing.Route, err error) { onDone(err) })
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, static.CountSent([]*static.Peer{reader}, "route_request"))
}
