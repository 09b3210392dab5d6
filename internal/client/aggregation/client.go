// Package aggregation serves hot keys: peers outside the key's group batch the nonces of many readers,
// and the members sign one vote for each batch.
//
// A reader draws its nonce after its call began. Each aggregator hashes the nonces that it has
// received into a Merkle tree, and leaves pass their roots to a root aggregator. A member signs the
// network ID, the key, the final root and its vote. The reader recomputes that root from its own
// nonce, and counts the votes like any others, so an aggregator can only delay or withhold.
//
// Members name aggregators in hints when they shed a read, and choose the tier by the rate of shed
// reads. A first read asks several at once, so that a dead one costs no timeout. A reader that gets
// no attestation asks the members with a flag, and only a full upload queue sheds such a read.
//
// Any client can make an aggregator ask a whole group, within half of that aggregator's budget. A faulty
// member can make a reader send a few small datagrams to public addresses of its choice.
package aggregation

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

// Client reads through aggregators, and after Serve also acts as one.
type Client struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	router    *routing.Router
	hotKeys   *lru.Cache[keyspace.Key, *hotKey]
	// failedLeaves holds the leaves whose latest probe has failed. hintCount counts the hints since probedAt.
	failedLeaves *lru.Cache[identity.ID, struct{}]
	hintCount    int
	probedAt     time.Duration
	// getAddress returns the address of the local peer, or zero. Serve sets it.
	getAddress func() netip.AddrPort
}

// NewClient returns a Client.
func NewClient(e env.Env, t rpc.Transport, network *ring.Network, router *routing.Router) *Client {
	return &Client{
		env: e, transport: t, network: network, router: router,
		hotKeys: lru.New[keyspace.Key, *hotKey](maxHotKeys), failedLeaves: lru.New[identity.ID, struct{}](maxFailedLeaves),
	}
}

// IsHot reports whether a read of key should go to the aggregators first.
func (c *Client) IsHot(key keyspace.Key) bool {
	hot, found := c.hotKeys.Peek(key)
	return found && c.env.Now() < hot.hotUntil
}

// getVersion returns the version of r, or that of an absent key if r is nil.
func getVersion(r *record.Record) record.Version { return quorum.NewCandidate(r).Version }

func isBlob(r *record.Record) bool { return quorum.Candidate{Record: r}.IsBlob() }
