package collection_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestLoginWaitsForAcknowledgementsOfItsFirstReads(t *testing.T) {
	c := static.New(t)
	proofs, groups := c.StartRing(7)
	bootstrap := c.AddClient(routing.Options{})
	for index, proof := range proofs {
		bootstrap.Router.Add(proof)
		for _, member := range groups[index] {
			member.Delay = 60 * time.Millisecond
		}
	}
	c.Parameters.Bootstrap = []ring.Contact{{ID: bootstrap.Endpoint.Self(), Address: bootstrap.Address()}}
	reader, doneCount := c.AddReader(), 0
	bootstrap.Delay, reader.Delay = time.Millisecond, time.Millisecond
	for _, proof := range proofs {
		reader.Client.Get(proof.Config().Prefix.FirstKey(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			doneCount++
		})
	}
	// No acknowledgement can arrive within 120 ms.
	c.RunFor(110 * time.Millisecond)
	require.EqualValues(t, 32, reader.Endpoint.Stats().Sent["shared_read"].Messages)
	c.RunFor(2 * time.Second)
	require.Equal(t, len(proofs), doneCount)
}
