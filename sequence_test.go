package pollen_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/pollentest"
)

func listSequenceFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "sequences-*", "*"))
	require.NoError(t, err)
	return paths
}

func TestSequenceFileExistsOnlyWhileItsWriteIsNotStored(t *testing.T) {
	t.Parallel()
	network, key := pollentest.New(t, pollentest.Options{PeerCount: 1}), pollen.GenerateKey()
	options := pollen.Options{CacheDirectory: t.TempDir()}
	client, err := pollen.Open(network.Network, options)
	require.NoError(t, err)
	putValue(t, client, key, "stored", "value")
	require.NoError(t, network.Peers[0].Close())
	// The clock is far beyond this sequence, but may be set back.
	pending := client.StartPublish(t.Context(), signDraft(t, network.Network, key, pollen.Record{Name: "a", Sequence: 7}))
	require.Eventually(t, func() bool {
		paths := listSequenceFiles(t, options.CacheDirectory)
		return len(paths) == 1 && filepath.Base(paths[0])[:2] == "7-"
	}, 5*time.Second, 10*time.Millisecond)
	require.NoError(t, client.Close())
	_, err = pending.Saved()
	require.ErrorIs(t, err, pollen.ErrClosed)

	client, err = pollen.Open(network.Network, options)
	require.NoError(t, err)
	require.NoError(t, client.Close())
	require.Len(t, listSequenceFiles(t, options.CacheDirectory), 1)
}

func TestWriteFailsUnsentWithAnUnusableCacheDirectory(t *testing.T) {
	key, directory := pollen.GenerateKey(), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	client, err := pollen.Open(sharedNetwork().Network, pollen.Options{CacheDirectory: directory})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Put(t.Context(), key, "a", nil)
	require.ErrorContains(t, err, directory)
	require.NotErrorIs(t, err, pollen.ErrOutcomeUnknown)
	_, err = client.Get(t.Context(), pollen.Address{Owner: key.Owner(), Name: "a"})
	require.ErrorIs(t, err, pollen.ErrNotFound)

	// The directory returns, with the file of a failed write.
	const failedSequence = 1 << 51
	owner := key.Owner()
	name := fmt.Sprintf("%d-%x", failedSequence, sha256.Sum256(append(owner[:], 'a')))
	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "sequences-"+sharedNetwork().Network.ID()[:16], name), 0o700))
	putValue(t, client, key, "b", "value")
	_, err = client.Put(t.Context(), key, "a", nil)
	require.NotErrorIs(t, err, pollen.ErrOutcomeUnknown)
	require.Greater(t, putValue(t, client, key, "a", "value").Sequence, uint64(failedSequence))
}
