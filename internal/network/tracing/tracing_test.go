package tracing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/network/tracing"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestEventsCountTimeFromTheStartOfTheTrace(t *testing.T) {
	network := virtual.New(1)
	host := network.AddHost("client", virtual.MakeAddress(0))
	network.RunFor(time.Minute)
	var events []tracing.Event
	tracer := tracing.New(host, func(event tracing.Event) { events = append(events, event) })
	network.RunFor(time.Second)
	tracer.Emit(tracing.Query, identity.ID{1}, "%d members", 43)
	require.Equal(t, []tracing.Event{{Elapsed: time.Second, Kind: tracing.Query, Peer: identity.ID{1}, Detail: "43 members"}}, events)
}

func TestTracerWithoutCallbackDiscardsEvents(t *testing.T) {
	tracer := tracing.New(nil, nil)
	require.Nil(t, tracer)
	tracer.Emit(tracing.Query, identity.ID{}, "discarded")
}
