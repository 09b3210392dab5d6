package pollen_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/pollentest"
)

func TestStoredWriteIsSaved(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	network, key := pollentest.New(t, pollentest.Options{}), pollen.GenerateKey()
	writer, startedAt := network.NewClient(), time.Now()
	var last *pollen.PendingWrite
	for index := range 20 {
		last = writer.StartPut(t.Context(), key, "outbox", fmt.Append(nil, index))
	}
	stored, err := last.Stored()
	require.NoError(t, err)
	require.True(t, last.SavedAt().After(startedAt))
	found, err := network.NewClient().Get(pollen.WithQuorum(t.Context()), stored.Address())
	require.NoError(t, err)
	require.Equal(t, "19", string(found.Value))
	saved, err := last.Saved()
	require.NoError(t, err)
	require.Equal(t, stored, saved)
	require.False(t, time.Now().Before(last.SavedAt()))
}

func TestWriteThatReachesNoQuorumHasNoEffect(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	network, key := pollentest.New(t, pollentest.Options{PeerCount: 1}), pollen.GenerateKey()
	client := network.NewClient()
	require.NoError(t, client.Ping(t.Context()))
	require.NoError(t, network.Peers[0].Close())
	failed := signDraft(t, network.Network, key, pollen.Record{Name: "a", Sequence: 1 << 51})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	err := client.Publish(ctx, failed)
	require.ErrorIs(t, err, pollen.ErrUnavailable)
	require.NotErrorIs(t, err, pollen.ErrOutcomeUnknown)

	member, err := peer.Start(network.Network, peer.Options{DataDirectory: filepath.Join(filepath.Dir(network.File), "peer0")})
	require.NoError(t, err)
	defer member.Close()
	_, err = client.Get(t.Context(), failed.Address())
	require.ErrorIs(t, err, pollen.ErrNotFound)
}

func TestOpenRemovesTheSequenceFilesOfEarlierReleases(t *testing.T) {
	network, cacheDirectory := sharedNetwork().Network, t.TempDir()
	obsolete := filepath.Join(cacheDirectory, "sequences-"+network.ID()[:16])
	require.NoError(t, os.MkdirAll(filepath.Join(obsolete, "7-00"), 0o700))
	client, err := pollen.Open(network, pollen.Options{CacheDirectory: cacheDirectory})
	require.NoError(t, err)
	defer client.Close()
	require.NoDirExists(t, obsolete)
}

func TestRefusedFutureEraDoesNotBlockLaterWrites(t *testing.T) {
	client, key := sharedNetwork().NewClient(), pollen.GenerateKey()
	refused := signDraft(t, sharedNetwork().Network, key, pollen.Record{Name: "a", Sequence: 1 << 60})
	require.ErrorIs(t, client.Publish(t.Context(), refused), pollen.ErrInvalid)
	putValue(t, client, key, "a", "later")
}

func TestUnsentWriteHasAKnownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := sharedNetwork().NewClient().Put(ctx, pollen.GenerateKey(), "a", nil)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, pollen.ErrOutcomeUnknown)
}

func TestRevocationLocksOutAThief(t *testing.T) {
	network, key := sharedNetwork(), pollen.GenerateKey()
	owner, attacker, address := network.NewClient(), network.NewClient(), pollen.Address{Owner: key.Owner(), Name: "profile"}
	stolen := signDraft(t, network.Network, key, pollen.Record{Name: address.Name, Sequence: 1<<52 - 1})
	require.NoError(t, attacker.Publish(t.Context(), stolen))
	results, err := network.NewClient().Watch(t.Context(), address)
	require.NoError(t, err)
	require.Equal(t, "ok", (<-results).Outcome())

	revocation, err := owner.Revoke(t.Context(), key, address.Name)
	require.NoError(t, err)
	require.Equal(t, "revoked", (<-results).Outcome())
	require.ErrorIs(t, attacker.Publish(t.Context(), stolen), pollen.ErrRevoked)
	_, err = attacker.Put(t.Context(), key, address.Name, nil)
	require.ErrorIs(t, err, pollen.ErrRevoked)
	require.NotErrorIs(t, err, pollen.ErrNotFound)
	found, err := attacker.Get(t.Context(), address)
	require.ErrorIs(t, err, pollen.ErrDeleted)
	require.Equal(t, revocation.Hash(), found.Hash())
}
