//go:build unix

package pollen_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
)

func TestHungCacheDirectoryBlocksNeitherAWriteNorClose(t *testing.T) {
	t.Parallel()
	network, key, directory := sharedNetwork().Network, pollen.GenerateKey(), t.TempDir()
	owner := key.Owner()
	// Opening a pipe without a reader blocks.
	path := filepath.Join(directory, "sequences-"+network.ID()[:16], fmt.Sprintf("7-%x", sha256.Sum256(append(owner[:], 'a'))))
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	client, err := pollen.Open(network, pollen.Options{CacheDirectory: directory})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, client.Publish(ctx, signDraft(t, network, key, pollen.Record{Name: "a", Sequence: 7})), pollen.ErrUnavailable)
	require.NoError(t, client.Close())

	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
}
