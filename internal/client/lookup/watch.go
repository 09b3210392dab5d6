package lookup

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/watch"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
)

// MaxWatches limits the concurrent watches of one client.
const MaxWatches = message.MaxClientSubscriptions

// Watch passes the current state of key to onChange, and then each newer version and each expiry
// that it learns of, in order. It may skip versions that follow each other closely. It passes
// ErrUnavailable once when it can no longer vouch for the state, and then the state once it can again.
// ErrQuota, for exceeding MaxWatches, is final.
func (c *Client) Watch(key keyspace.Key, onChange func(GetResult)) env.Cancel {
	return c.WatchUntil(key, nil, onChange)
}

// WatchUntil is Watch for a caller whose cancellation takes time to arrive. Once hasEnded returns true,
// the watch yields its quota to a new one.
func (c *Client) WatchUntil(key keyspace.Key, hasEnded func() bool, onChange func(GetResult)) env.Cancel {
	if c.watches.Count() >= MaxWatches {
		c.watches.RemoveEnded()
	}
	if c.watches.Count() >= MaxWatches {
		return c.env.After(0, func() { onChange(GetResult{Err: fmt.Errorf("%w: the client has %d watches", ErrQuota, MaxWatches)}) })
	}
	return c.watches.Add(key, hasEnded, func(result watch.Result) { onChange(GetResult(result)) })
}

// ReceiveNotifications registers the handler that the watches of c need.
func (c *Client) ReceiveNotifications(mux *rpc.Mux) { rpc.Handle(mux, c.watches.HandleNotification) }

// watchReader implements watch.Reader.
type watchReader struct{ client *Client }

func (r watchReader) ReadQuorum(key keyspace.Key, ignored record.Version, isBackground bool, onDone func(watch.Result, bool)) env.Cancel {
	if record.IsListingKey(key) {
		return r.client.List(key, ListOptions{Timeout: watch.ReadTimeout}, func(listing *quorum.Listing, err error) {
			// A watch delivers an error only once, and the items of a partial listing can change.
			if errors.Is(err, ErrIncomplete) {
				err = nil
			}
			result := watch.Result{Listing: listing, Err: err}
			if listing != nil {
				result.Era = listing.Eras.Current
			}
			onDone(result, true)
		})
	}
	options := GetOptions{Timeout: watch.ReadTimeout, ignored: ignored, isBackground: isBackground}
	return r.client.readQuorum(key, options, func(seen observation) { onDone(watch.Result(seen.GetResult), seen.isConfirmed) })
}

func (r watchReader) GetReadWindow(key keyspace.Key) int {
	return r.client.windows.GetCapacity(key, DefaultTimeout)
}

func (r watchReader) GetMinVersion(key keyspace.Key) record.Version {
	return r.client.cache.getMinVersion(key)
}

func (r watchReader) Remember(result watch.Result, isConfirmed bool) {
	r.client.cache.remember(observation{GetResult: GetResult(result), isConfirmed: isConfirmed})
}

func (r watchReader) EstimateNetworkTime() (time.Time, bool) { return r.client.estimateNetworkTime() }

func (r watchReader) GetNetworkTime(key keyspace.Key, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
	return r.client.GetNetworkTime(key, timeout, onDone)
}
