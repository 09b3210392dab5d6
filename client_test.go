package pollen_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

// receiveTimeout only keeps a broken watch from hanging the test.
const receiveTimeout = 30 * time.Second

var closeSharedNetwork = func() error { return nil }

// sharedNetwork returns the network of the tests and examples that cause no faults.
var sharedNetwork = sync.OnceValue(func() *pollentest.Network {
	network, err := pollentest.Start(context.Background(), pollentest.Options{})
	if err != nil {
		log.Panic(err)
	}
	closeSharedNetwork = network.Close
	return network
})

func TestMain(m *testing.M) {
	m.Run()
	if err := closeSharedNetwork(); err != nil {
		log.Fatal(err)
	}
}

func putValue(t *testing.T, client *pollen.Client, key *pollen.Key, name, value string, options ...pollen.PutOption) *pollen.Record {
	saved, err := client.Put(t.Context(), key, name, []byte(value), options...)
	require.NoError(t, err)
	return saved
}

func receiveResult(t *testing.T, results <-chan pollen.Result) (result pollen.Result, isOpen bool) {
	select {
	case result, isOpen = <-results:
	case <-time.After(receiveTimeout):
		require.FailNow(t, "the watch delivered nothing")
	}
	return result, isOpen
}

func TestValuesRoundTripBetweenClients(t *testing.T) {
	slowtest.Skip(t)
	writer, reader, key := sharedNetwork().NewClient(), sharedNetwork().NewClient(), pollen.GenerateKey()
	for _, size := range []int{0, 1, 1200, pollen.MaxValueSize} {
		saved := putValue(t, writer, key, strings.Repeat("n", pollen.MaxNameSize), strings.Repeat("\xff", size))
		found, err := reader.Get(t.Context(), saved.Address())
		require.NoError(t, err)
		require.Len(t, found.Value, size)
		require.Equal(t, saved.Receipt(), found.Receipt())
		require.NoError(t, found.Verify(sharedNetwork().Network))
	}
}

func TestCallerOwnsTheValueSlices(t *testing.T) {
	client, value := sharedNetwork().NewClient(), []byte("original")
	saved, err := client.Put(t.Context(), pollen.GenerateKey(), "a", value)
	require.NoError(t, err)
	clear(value)
	clear(saved.Value)
	for range 2 {
		found, err := client.Get(t.Context(), saved.Address())
		require.NoError(t, err)
		require.Equal(t, "original", string(found.Value))
		clear(found.Value)
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	client, key := sharedNetwork().NewClient(), pollen.GenerateKey()
	_, err := client.Put(t.Context(), key, "a", make([]byte, pollen.MaxValueSize+1))
	require.ErrorIs(t, err, pollen.ErrValueTooLarge)
	require.ErrorContains(t, err, "4097")
	_, err = client.Delete(t.Context(), key, "")
	require.ErrorIs(t, err, pollen.ErrInvalid)
	_, err = client.Get(t.Context(), pollen.Address{Name: "\xff"})
	require.ErrorIs(t, err, pollen.ErrInvalid)
	_, err = client.Watch(t.Context(), pollen.Address{})
	require.ErrorIs(t, err, pollen.ErrInvalid)
	foreign := signDraft(t, newOfflineNetwork(t, "01"), key, pollen.Record{Name: "a", Sequence: 1})
	require.ErrorIs(t, client.Publish(t.Context(), foreign), pollen.ErrInvalid)
}

func TestPutOvertakesASequenceFromAFastClock(t *testing.T) {
	network, key := sharedNetwork(), pollen.GenerateKey()
	future := signDraft(t, network.Network, key, pollen.Record{Name: "a", Sequence: 1 << 51})
	require.NoError(t, network.NewClient().Publish(t.Context(), future))
	saved := putValue(t, network.NewClient(), key, "a", "newer")
	require.Greater(t, saved.Sequence, future.Sequence)
	require.ErrorIs(t, network.NewClient().Publish(t.Context(), future), pollen.ErrSuperseded)
	next, err := network.NewClient().GetNextSequence(t.Context(), saved.Address())
	require.NoError(t, err)
	require.Greater(t, next, saved.Sequence)
}

func TestConcurrentDevicesAgreeOnTheHighestVersion(t *testing.T) {
	key, sequences := pollen.GenerateKey(), make([]uint64, 4)
	var devices sync.WaitGroup
	for index := range sequences {
		devices.Go(func() {
			if saved, err := sharedNetwork().NewClient().Put(t.Context(), key, "a", []byte{byte(index)}); assert.NoError(t, err) {
				sequences[index] = saved.Sequence
			}
		})
	}
	devices.Wait()
	found, err := sharedNetwork().NewClient().Get(t.Context(), pollen.Address{Owner: key.Owner(), Name: "a"})
	require.NoError(t, err)
	require.Equal(t, max(sequences[0], sequences[1], sequences[2], sequences[3]), found.Sequence)
}

func TestExpiredValueHidesOlderVersions(t *testing.T) {
	client, key := sharedNetwork().NewClient(), pollen.GenerateKey()
	putValue(t, client, key, "a", "permanent")
	saved := putValue(t, client, key, "a", "expired", pollen.WithExpiry(time.Now().Add(-time.Hour)))
	found, err := sharedNetwork().NewClient().Get(t.Context(), saved.Address())
	require.ErrorIs(t, err, pollen.ErrExpired)
	require.Equal(t, saved.Receipt(), found.Receipt())
}

func TestAbsentBlobIsUnavailableWithoutTheNetworkTime(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	network := pollentest.New(t, pollentest.Options{})
	client := network.NewClient()
	address := pollen.BlobAddress{Owner: pollen.GenerateKey().Owner(), ExpiresAt: time.Now().Add(-24 * time.Hour)}
	_, err := client.GetBlobAt(t.Context(), address)
	require.ErrorIs(t, err, pollen.ErrExpired)

	// The group loses its quorum between the read and the time query.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = client.GetBlobAt(pollen.WithTrace(ctx, func(event pollen.TraceEvent) {
		if event.Kind == "quorum" {
			assert.NoError(t, errors.Join(network.Peers[0].Close(), network.Peers[1].Close()))
		}
	}), address)
	require.ErrorIs(t, err, pollen.ErrUnavailable)
}

func TestBatchKeepsItsOrder(t *testing.T) {
	network, key := sharedNetwork(), pollen.GenerateKey()
	var addresses []pollen.Address
	var records []*pollen.Record
	for index := range 500 {
		addresses = append(addresses, pollen.Address{Owner: key.Owner(), Name: fmt.Sprint(index)})
		if index%2 == 0 {
			records = append(records, signDraft(t, network.Network, key, pollen.Record{Name: fmt.Sprint(index), Sequence: 1, Value: fmt.Append(nil, index)}))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, network.NewClient().Publish(ctx, records...))
	for index, result := range network.NewClient().GetBatch(ctx, addresses) {
		require.Equal(t, addresses[index], result.Address)
		if index%2 == 0 {
			require.NoError(t, result.Err)
			require.Equal(t, fmt.Sprint(index), string(result.Record.Value))
		} else {
			require.ErrorIs(t, result.Err, pollen.ErrNotFound)
		}
	}
}

func TestBatchSharesOneDefaultTimeout(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	network := pollentest.New(t, pollentest.Options{PeerCount: 1})
	require.NoError(t, network.Peers[0].Close())
	client, owner, addresses := network.NewClient(), pollen.GenerateKey().Owner(), make([]pollen.Address, 1000)
	for index := range addresses {
		addresses[index] = pollen.Address{Owner: owner, Name: fmt.Sprint(index)}
	}
	startedAt := time.Now()
	for _, result := range client.GetBatch(t.Context(), addresses) {
		require.ErrorIs(t, result.Err, pollen.ErrUnavailable)
	}
	require.Less(t, time.Since(startedAt), 20*time.Second, "twice the default timeout")
}

func TestSlowWatcherGetsOrderedVersionsAndTheLatest(t *testing.T) {
	writer, watcher, key := sharedNetwork().Peers[0].Client, sharedNetwork().NewClient(), pollen.GenerateKey()
	results, err := watcher.Watch(t.Context(), pollen.Address{Owner: key.Owner(), Name: "a"})
	require.NoError(t, err)
	first, _ := receiveResult(t, results)
	require.ErrorIs(t, first.Err, pollen.ErrNotFound)
	for index := range 300 {
		putValue(t, writer, key, "a", fmt.Sprint(index))
	}
	tombstone, err := writer.Delete(t.Context(), key, "a")
	require.NoError(t, err)
	for sequence := uint64(0); sequence != tombstone.Sequence; {
		result, _ := receiveResult(t, results)
		require.Greater(t, result.Record.Sequence, sequence)
		sequence = result.Record.Sequence
	}
	require.NoError(t, watcher.Close())
	_, isOpen := receiveResult(t, results)
	require.False(t, isOpen)
}

func TestTraceEndsWithTheQuorum(t *testing.T) {
	var kinds []string
	ctx := pollen.WithTrace(t.Context(), func(event pollen.TraceEvent) { kinds = append(kinds, event.Kind) })
	require.NoError(t, sharedNetwork().NewClient().Ping(ctx))
	require.Equal(t, []string{"route", "quorum"}, []string{kinds[0], kinds[len(kinds)-1]})
}

func TestOutageIsUnavailableAndNeverNotFound(t *testing.T) {
	slowtest.Skip(t)
	network := pollentest.New(t, pollentest.Options{})
	client := network.NewClient()
	saved := putValue(t, client, pollen.GenerateKey(), "a", "value")
	var closers sync.WaitGroup
	for _, p := range network.Peers[1:] {
		closers.Go(func() { assert.NoError(t, p.Close()) })
	}
	closers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := client.Get(ctx, pollen.Address{Owner: saved.Owner, Name: "absent"})
	require.ErrorIs(t, err, pollen.ErrUnavailable)

	ctx, cancel = context.WithCancel(t.Context())
	time.AfterFunc(10*time.Millisecond, cancel)
	_, err = client.Get(ctx, saved.Address())
	require.ErrorIs(t, err, context.Canceled)

	time.AfterFunc(10*time.Millisecond, func() { _ = client.Close() })
	_, err = client.Get(t.Context(), saved.Address())
	require.ErrorIs(t, err, pollen.ErrClosed)
	_, err = client.Status()
	require.ErrorIs(t, err, pollen.ErrClosed)
}

func TestRouteCacheSurvivesRestartAndCorruption(t *testing.T) {
	directory := t.TempDir()
	countCachedRoutes := func() int {
		client, err := pollen.Open(sharedNetwork().Network, pollen.Options{CacheDirectory: directory})
		require.NoError(t, err)
		status, err := client.Status()
		require.NoError(t, err)
		require.NoError(t, client.Ping(t.Context()))
		require.NoError(t, client.Close())
		return status.RouteCount
	}
	require.Equal(t, 0, countCachedRoutes())
	require.Equal(t, 1, countCachedRoutes())
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.WriteFile(paths[0], bytes.Repeat([]byte{1}, 100), 0o600))
	require.Equal(t, 0, countCachedRoutes())
	require.Equal(t, 1, countCachedRoutes())
}
