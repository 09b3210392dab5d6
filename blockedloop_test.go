package pollen_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

// A trace function that does not return stands for a saturated processor.
func TestCallsEndAtTheirDeadlineWhileTheEventLoopIsBlocked(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	client, key := pollentest.New(t, pollentest.Options{PeerCount: 1}).NewClient(), pollen.GenerateKey()
	saved := putValue(t, client, key, "name", "value")
	address := saved.Address()
	blocked, released := make(chan struct{}), make(chan struct{})
	blockLoop := sync.OnceFunc(func() { close(blocked); <-released })
	var tracedRead sync.WaitGroup
	defer tracedRead.Wait()
	defer close(released)
	tracedRead.Go(func() {
		_, _ = client.Get(pollen.WithTrace(t.Context(), func(pollen.TraceEvent) { blockLoop() }), address)
	})
	<-blocked

	for name, call := range map[string]func(context.Context) error{
		"get":     func(ctx context.Context) error { _, err := client.Get(ctx, address); return err },
		"batch":   func(ctx context.Context) error { return client.GetBatch(ctx, []pollen.Address{address})[0].Err },
		"put":     func(ctx context.Context) error { _, err := client.Put(ctx, key, "name", nil); return err },
		"ping":    client.Ping,
		"publish": func(ctx context.Context) error { return client.Publish(ctx, saved) },
		"get blob": func(ctx context.Context) error {
			_, err := client.GetBlob(ctx, key.Owner(), saved.ValueHash)
			return err
		},
		"next sequence": func(ctx context.Context) error { _, err := client.GetNextSequence(ctx, address); return err },
		"proposal":      func(ctx context.Context) error { _, _, err := client.ProposeSequence(ctx, address); return err },
		"network time":  func(ctx context.Context) error { _, err := client.GetNetworkTime(ctx, address); return err },
		"get large value": func(ctx context.Context) error {
			return client.GetLargeValue(ctx, pollen.BlobAddress{Owner: key.Owner()}, io.Discard)
		},
		"put large value": func(ctx context.Context) error {
			_, err := client.PutLargeValue(ctx, key, bytes.NewReader(make([]byte, 3*pollen.MaxValueSize)), nil)
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		results := make(chan error, 1)
		go func() { results <- call(ctx) }()
		select {
		case err := <-results:
			require.ErrorIs(t, err, pollen.ErrUnavailable, name)
		case <-time.After(time.Minute):
			require.Fail(t, "the call waits for the event loop", name)
		}
		cancel()
	}
}
