// Package bulk_test measures the bulk work of one client, with default settings, in a running network:
//
//	bin/pollen-testnet up --peers 800 --dir net
//	POLLEN_NETWORK=$PWD/net/network.toml go test -bench . -benchtime 1x ./test/bulk
package bulk_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
)

func openClient(b *testing.B) *pollen.Client {
	path := os.Getenv("POLLEN_NETWORK")
	if path == "" {
		b.Skip("POLLEN_NETWORK is not set")
	}
	network, err := pollen.LoadNetwork(path)
	require.NoError(b, err)
	client, err := pollen.Open(network, pollen.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, client.Close()) })
	return client
}

// measure reports the duration of operation, and the upload of a new client for it.
func measure(b *testing.B, name string, operation func(*pollen.Client)) {
	client, startedAt := openClient(b), time.Now()
	operation(client)
	b.ReportMetric(time.Since(startedAt).Seconds(), name+"-s")
	status, err := client.Status()
	require.NoError(b, err)
	b.ReportMetric(float64(status.Upload.ByteCount)/1e6, name+"-MB")
}

func BenchmarkLargeValue(b *testing.B) {
	key, value := pollen.GenerateKey(), make([]byte, pollen.MaxLargeValueSize)
	_, _ = rand.Read(value)
	var address pollen.BlobAddress
	for _, name := range []string{"put", "retry"} {
		measure(b, name, func(client *pollen.Client) {
			var err error
			address, err = client.PutLargeValue(b.Context(), key, bytes.NewReader(value), nil)
			require.NoError(b, err)
		})
	}
	measure(b, "get", func(client *pollen.Client) {
		require.NoError(b, client.GetLargeValue(b.Context(), address, io.Discard))
	})
}

// BenchmarkPuts keeps a number of puts of 1 kB in progress for 15 s.
func BenchmarkPuts(b *testing.B) {
	const duration = 15 * time.Second
	for _, concurrency := range []int{32, 320} {
		b.Run(fmt.Sprint(concurrency), func(b *testing.B) {
			client, key, endAt := openClient(b), pollen.GenerateKey(), time.Now().Add(duration)
			var savedCount, failedCount atomic.Int64
			var writers sync.WaitGroup
			for range concurrency {
				writers.Go(func() {
					for time.Now().Before(endAt) {
						_, err := client.Put(b.Context(), key, rand.Text(), make([]byte, 1000))
						if err != nil {
							failedCount.Add(1)
						} else if time.Now().Before(endAt) {
							savedCount.Add(1)
						}
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64(savedCount.Load())/duration.Seconds(), "puts/s")
			b.ReportMetric(float64(failedCount.Load()), "failed")
		})
	}
}

func BenchmarkBatch(b *testing.B) {
	owner, addresses := pollen.GenerateKey().Owner(), make([]pollen.Address, 10_000)
	for index := range addresses {
		addresses[index] = pollen.Address{Owner: owner, Name: fmt.Sprint(index)}
	}
	measure(b, "batch", func(client *pollen.Client) {
		answerCount := 0
		for _, result := range client.GetBatch(b.Context(), addresses) {
			if errors.Is(result.Err, pollen.ErrNotFound) {
				answerCount++
			}
		}
		b.ReportMetric(float64(answerCount), "answers")
	})
}
