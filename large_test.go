package pollen_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestLargeValuesRoundTrip(t *testing.T) {
	slowtest.Skip(t)
	writer, reader, key := sharedNetwork().NewClient(), sharedNetwork().NewClient(), pollen.GenerateKey()
	for _, size := range []int{0, 4076, 4077, 9*4096 + 1, pollen.MaxLargeValueSize} {
		value := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		var storedSizes []int
		address, err := writer.PutLargeValue(t.Context(), key, bytes.NewReader(value), func(storedSize, _ int) { storedSizes = append(storedSizes, storedSize) })
		require.NoError(t, err)
		require.True(t, size <= 4076 || slices.IsSorted(storedSizes) && slices.Max(storedSizes) == size)
		var received bytes.Buffer
		require.NoError(t, reader.GetLargeValue(t.Context(), address, &received))
		require.Equal(t, sha256.Sum256(value), sha256.Sum256(received.Bytes()), "size %d", size)
	}
	_, err := writer.PutLargeValue(t.Context(), key, rand.NewChaCha8([32]byte{}), nil)
	require.ErrorIs(t, err, pollen.ErrValueTooLarge)
	require.ErrorIs(t, reader.GetLargeValue(t.Context(), pollen.BlobAddress{Owner: key.Owner()}, io.Discard), pollen.ErrNotFound)
}

func TestMalformedLargeValuesAreInvalid(t *testing.T) {
	client, key := sharedNetwork().NewClient(), pollen.GenerateKey()
	putBlob := func(value []byte) []byte {
		saved, err := client.PutBlob(t.Context(), key, value)
		require.NoError(t, err)
		return saved.ValueHash[:]
	}
	encodeRoot := func(size uint32, body []byte) []byte {
		return append(binary.BigEndian.AppendUint32([]byte("pollen large v1\x00"), size), body...)
	}
	for name, root := range map[string][]byte{
		"ordinary blob": []byte("value"),
		"no size":       encodeRoot(0, nil)[:18],
		"size too high": encodeRoot(1<<32-1, make([]byte, 2048)),
		"partial hash":  encodeRoot(4096, make([]byte, 31)),
		"missing chunk": encodeRoot(4096, make([]byte, 32)),
		"short chunk":   encodeRoot(4096, putBlob([]byte("short"))),
	} {
		var received bytes.Buffer
		err := client.GetLargeValue(t.Context(), pollen.BlobAddress{Owner: key.Owner(), ValueHash: pollen.Hash(putBlob(root))}, &received)
		require.ErrorIs(t, err, pollen.ErrInvalid, name)
		require.NotErrorIs(t, err, pollen.ErrNotFound, name)
		require.Zero(t, received.Len(), name)
	}
}

func TestLargeValueExpiresWithAllOfItsBlobs(t *testing.T) {
	writer, reader, key := sharedNetwork().NewClient(), sharedNetwork().NewClient(), pollen.GenerateKey()
	value := bytes.Repeat([]byte("x"), pollen.MaxValueSize+1)
	live, err := writer.PutLargeValue(t.Context(), key, bytes.NewReader(value), nil, pollen.WithLifetime(time.Hour))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(time.Hour), live.ExpiresAt, time.Minute)
	parsed, err := pollen.ParseBlobAddress(live.String())
	require.NoError(t, err)
	var received bytes.Buffer
	require.NoError(t, reader.GetLargeValue(t.Context(), parsed, &received))
	require.Equal(t, value, received.Bytes())

	expired, err := writer.PutLargeValue(t.Context(), key, bytes.NewReader(value), nil, pollen.WithExpiry(time.Now().Add(-time.Minute)))
	require.NoError(t, err)
	require.ErrorIs(t, reader.GetLargeValue(t.Context(), expired, io.Discard), pollen.ErrExpired)
	for _, hash := range []pollen.Hash{live.ValueHash, sha256.Sum256([]byte("x"))} {
		_, err = reader.GetBlob(t.Context(), key.Owner(), hash)
		require.ErrorIs(t, err, pollen.ErrNotFound, "a blob was saved without the expiry")
	}
	for _, suffix := range []string{"@", "@0", "@-1", "@1h", "@253402300800", "@1@2"} {
		_, err = pollen.ParseBlobAddress(pollen.BlobAddress{Owner: key.Owner()}.String() + suffix)
		require.ErrorIs(t, err, pollen.ErrInvalid, suffix)
	}
}

func TestLargeValueThatOutlastsItsLifetimeFails(t *testing.T) {
	slowtest.Skip(t)
	source := bytes.NewReader(make([]byte, 2*pollen.MaxValueSize))
	delayUpload := func(int, int) { time.Sleep(1500 * time.Millisecond) }
	_, err := sharedNetwork().NewClient().PutLargeValue(t.Context(), pollen.GenerateKey(), source, delayUpload, pollen.WithLifetime(time.Second))
	require.ErrorIs(t, err, pollen.ErrUnavailable)
	require.ErrorContains(t, err, "lifetime")
}

func TestRetryOfALargeValueUploadsOnlyTheMissingBlobs(t *testing.T) {
	key, value := pollen.GenerateKey(), make([]byte, 16*pollen.MaxValueSize)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(value)
	measureUpload := func(size int) float64 {
		client := sharedNetwork().NewClient()
		address, err := client.PutLargeValue(t.Context(), key, bytes.NewReader(value[:size]), nil)
		require.NoError(t, err)
		status, err := client.Status()
		require.NoError(t, err)
		var received bytes.Buffer
		require.NoError(t, client.GetLargeValue(t.Context(), address, &received))
		require.Equal(t, value[:size], received.Bytes())
		return float64(status.Upload.ByteCount)
	}
	firstSize := measureUpload(len(value) * 7 / 8)
	require.Less(t, measureUpload(len(value)), firstSize/3)
}
