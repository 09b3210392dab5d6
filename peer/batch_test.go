package peer_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/freeport"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/supervisor"
)

func TestUnavailableRangeDoesNotFailTheRestOfABatch(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	// Each range goes to a random one of two peers, so both get some.
	const depth = 5
	directory := t.TempDir()
	network, err := supervisor.CreateNetwork(directory, filepath.Join(t.TempDir(), "network.toml"),
		supervisor.Genesis{Address: freeport.FindAddress(t), GroupSize: 1, GenesisPeers: 2, GenesisDepth: depth, LocalTiming: true})
	require.NoError(t, err)
	running, err := supervisor.Start(network, supervisor.Options{DataDirectory: directory})
	require.NoError(t, err)
	defer running.Close()
	var peers [2]*peer.Peer
	for index := range peers {
		peers[index], err = peer.Start(network, peer.Options{DataDirectory: t.TempDir()})
		require.NoError(t, err)
		defer peers[index].Close()
	}
	const lostCount, healthyCount = 600, 20
	var addressesByRange [1 << depth][]pollen.Address
	for index, owner := 0, pollen.GenerateKey().Owner(); index < 2*lostCount<<depth; index++ {
		address := pollen.Address{Owner: owner, Name: fmt.Sprint(index)}
		rangeIndex := record.DeriveKey(identity.ID(owner), address.Name)[0] >> (8 - depth)
		addressesByRange[rangeIndex] = append(addressesByRange[rangeIndex], address)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var lost, healthy []pollen.Address
	for rangeIndex, addresses := range addressesByRange {
		_, err = peers[0].Get(ctx, addresses[0])
		require.ErrorIs(t, err, pollen.ErrNotFound)
		status, err := peers[0].Status()
		require.NoError(t, err)
		if slices.ContainsFunc(status.Slots, func(slot pollen.Slot) bool { return slot.Prefix == fmt.Sprintf("%0*b*", depth, rangeIndex) }) {
			healthy = addresses[:healthyCount]
		} else {
			lost = addresses[:lostCount]
		}
	}
	require.NoError(t, running.Close())
	require.NoError(t, peers[1].Close())

	results := peers[0].GetBatch(t.Context(), append(lost, healthy...))
	require.ErrorIs(t, results[0].Err, pollen.ErrUnavailable)
	for _, result := range results[lostCount:] {
		require.ErrorIs(t, result.Err, pollen.ErrNotFound)
	}
}
