// Package daemon runs a peer, a client or a supervisor on a real socket, clock and disk.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/host/eventloop"
	"pollen.example/pollen/internal/storage/store"
)

const storeCheckInterval = 10 * time.Second

// ErrClosed is returned by calls to a daemon that has stopped.
var ErrClosed = errors.New("closed")

// host owns the event loop and the resources of one daemon.
type host struct {
	loop   *eventloop.Loop
	logger *slog.Logger
	// disk and store are nil for a client.
	disk  *store.FileDisk
	store *store.Store
	// address is the local address of the socket, or zero if the caller supplied the socket.
	address netip.AddrPort
	// operations holds the starts of the operations that wait for the event loop.
	operations chan func()
	// isBusy selects a socket that uses several cores.
	isBusy bool
	// stopped is closed when the event loop has returned.
	stopped chan struct{}
	// releases run in reverse order when the daemon stops.
	releases  []func() error
	closeOnce sync.Once
	closeErr  error
}

func newHost(logger *slog.Logger) *host {
	return &host{logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), operations: make(chan func(), maxQueuedOperations), stopped: make(chan struct{})}
}

func (h *host) addRelease(release func() error) { h.releases = append(h.releases, release) }

// run starts the event loop. A corrupt store stops it, because only a restart changes the identity.
func (h *host) run(receive func(from netip.AddrPort, datagram []byte)) {
	ctx, cancel := context.WithCancel(context.Background())
	var runErr, storeErr error
	if h.store != nil {
		env.Repeat(h.loop, storeCheckInterval, func() {
			if err := cmp.Or(h.disk.Verify(), h.store.Err()); errors.Is(err, store.ErrCorrupt) {
				storeErr = fmt.Errorf("%w; restart to discard the damaged data", err)
				cancel()
			}
		})
	}
	go h.runOperations()
	go func() {
		defer close(h.stopped)
		runErr = h.loop.Run(ctx, receive)
	}()
	h.addRelease(func() error {
		cancel()
		<-h.stopped
		return errors.Join(runErr, storeErr)
	})
}

// Close stops the daemon and releases its socket and data directory. It is idempotent.
func (h *host) Close() error {
	h.closeOnce.Do(func() {
		for _, release := range slices.Backward(h.releases) {
			h.closeErr = errors.Join(h.closeErr, release())
		}
	})
	return h.closeErr
}

// Done returns a channel that is closed when the daemon has stopped.
func (h *host) Done() <-chan struct{} { return h.stopped }

// StoreError returns the reason why the daemon cannot write to its disk, or nil. Only code on
// the event loop may call it.
func (h *host) StoreError() error {
	if h.store == nil {
		return nil
	}
	return cmp.Or(h.store.Err(), h.disk.CheckProgress())
}
