package pollen

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
)

const (
	// deadlineDelay lets the default timeout of an operation, whose error has more detail, end it first.
	deadlineDelay = 50 * time.Millisecond
	// The range of SetUploadLimit. The minimum is the lowest rate of the congestion control.
	minUploadLimit, maxUploadLimit = 8000, 1_000_000_000
	// maxTimeout keeps a distant deadline from overflowing.
	maxTimeout = 365 * 24 * time.Hour
)

// Options configure a Client. The zero value is ready to use.
type Options struct {
	// CacheDirectory keeps routes between runs, which saves hops and lets the client start
	// without the bootstrap peers. Clients and networks may share it. Empty means no files.
	CacheDirectory string
	// ListenAddress is the local UDP address. The default is a free port.
	ListenAddress string
	// UploadLimit is in bytes per second. The default is 125,000, or 1 Mbit/s.
	UploadLimit int
	// DisableNATLimit is for a server behind a one-to-one NAT. By default, a host without a public
	// IPv4 address keeps to 500 NAT mappings, and reaches further peers through others.
	DisableNATLimit bool
	// Logger receives diagnostics. The default discards them.
	Logger *slog.Logger
}

// Client reads and writes records. It is opaque and safe for concurrent use. It never returns an
// older version of an address than one that it has already returned or saved, for its 32,768 most
// recently used addresses.
//
// An operation ends with ErrUnavailable at the deadline of its context, or after 10 seconds
// if the context has none. In a call that moves several records, those count from the latest progress.
type Client daemon.Daemon

// Open returns a client that stores nothing for the network and needs no admission. It does not
// wait for the network, so it succeeds offline too.
func Open(network *Network, options Options) (*Client, error) {
	d, err := daemon.Start(daemon.Options{
		Network: (*netfile.Resolved)(network).Network(), Resolver: (*netfile.Resolved)(network), ClientOnly: true,
		DataDirectory: options.CacheDirectory, ListenAddress: options.ListenAddress, UploadLimit: options.UploadLimit, Logger: options.Logger,
		DisableNATLimit: options.DisableNATLimit,
	})
	if err != nil {
		return nil, fmt.Errorf("open client: %w", err)
	}
	return (*Client)(d), nil
}

// Close saves the route cache and ends all operations with ErrClosed. It is idempotent.
func (c *Client) Close() error { return c.getDaemon().Close() }

// SetUploadLimit changes the upload limit until the client is closed. Zero selects the default.
func (c *Client) SetUploadLimit(bytesPerSecond int) error {
	if bytesPerSecond != 0 && (bytesPerSecond < minUploadLimit || bytesPerSecond > maxUploadLimit) {
		return fmt.Errorf("upload limit is %d bytes per second, expected 0 or %d to %d", bytesPerSecond, minUploadLimit, maxUploadLimit)
	}
	return c.getDaemon().SetUploadLimit(bytesPerSecond)
}

func (c *Client) getDaemon() *daemon.Daemon { return (*daemon.Daemon)(c) }

type transferKey struct{}

// markTransfer returns the context for an operation that counts its default timeout from its latest progress.
func markTransfer(ctx context.Context) context.Context {
	return context.WithValue(ctx, transferKey{}, true)
}

// limitContext returns ctx with a deadline, and the timeout for its operation. The default timeout of markTransfer is
// left to the operation.
func limitContext(ctx context.Context) (context.Context, time.Duration, context.CancelFunc) {
	timeout := lookup.DefaultTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(max(time.Until(deadline), time.Nanosecond), maxTimeout)
	} else if ctx.Value(transferKey{}) != nil {
		return ctx, 0, func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout+deadlineDelay)
	return ctx, timeout, cancel
}

// awaitOperation runs start on the event loop, with the timeout that ctx leaves, and waits for its result.
func awaitOperation[T any](ctx context.Context, c *Client, start func(n *node.Node, timeout time.Duration, finish func(T, error)) env.Cancel) (T, error) {
	ctx, timeout, cancel := limitContext(ctx)
	defer cancel()
	return daemon.Await(ctx, c.getDaemon(), func(n *node.Node, finish func(T, error)) env.Cancel { return start(n, timeout, finish) })
}

// awaitAt is awaitOperation for a valid address. operation describes an error.
func awaitAt[T any](
	ctx context.Context, c *Client, operation string, address Address, start func(*node.Node, time.Duration, func(T, error)) env.Cancel,
) (result T, err error) {
	err = record.ValidateName(address.Name)
	if err == nil {
		result, err = awaitOperation(ctx, c, start)
	}
	return result, wrapError(operation, address, err)
}
