// Package aggregation serves hot keys: peers outside the key's group batch the nonces of many readers,
// and the members sign one vote for each batch. docs/hot-keys.md gives the rules.
package aggregation

import (
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
)

// Client reads through aggregators, and after Serve also acts as one.
type Client struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	router    *routing.Router
	hotKeys   *lru.Cache[keyspace.Key, *hotKey]
	// tierSearches limits the searches of suggestAggregators.
	tierSearches ratelimit.Bucket
}

// NewClient returns a Client.
func NewClient(e env.Env, t rpc.Transport, network *ring.Network, router *routing.Router) *Client {
	return &Client{env: e, transport: t, network: network, router: router, hotKeys: lru.New[keyspace.Key, *hotKey](maxHotKeys)}
}

// IsHot reports whether a read of key should go to the aggregators first.
func (c *Client) IsHot(key keyspace.Key) bool {
	hot, found := c.hotKeys.Peek(key)
	return found && c.env.Now() < hot.hotUntil
}

// getVersion returns the version of r, or that of an absent key if r is nil.
func getVersion(r *record.Record) record.Version { return quorum.NewCandidate(r).Version }

func isBlob(r *record.Record) bool { return quorum.Candidate{Record: r}.IsBlob() }
