// Package system adapts each DHT under test to workload.Node.
package system

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen.example/pollen/bench/internal/workload"
)

const (
	// bootstrapCount is the number of nodes, at the lowest indexes, that every node knows at first.
	bootstrapCount = 4
	// maxConcurrentJoins limits the Kademlia nodes that fill their routing tables at one time.
	maxConcurrentJoins = 40
	// joinInterval separates the starts of two nodes.
	joinInterval = 10 * time.Millisecond
	recordName   = "bench"
)

// System is one DHT with one configuration.
type System struct {
	Name  string
	Start workload.StartFunc
}

// All lists the systems in the order of the report.
var All = []System{
	{"pollen-quorum", startPollen},
	{"bep44-tuned", startBEP44},
	{"libp2p-quorum16", libp2pTuning{quorum: 16, requestTimeout: time.Second, dialTimeout: 1500 * time.Millisecond}.start},
	{"libp2p-default", libp2pTuning{}.start},
}

func deriveOwnerKey(keyIndex int) ed25519.PrivateKey {
	if key, isCached := ownerKeys.Load(keyIndex); isCached {
		return key.(ed25519.PrivateKey)
	}
	seed := workload.DeriveOwnerSeed(keyIndex)
	key := ed25519.NewKeyFromSeed(seed[:])
	ownerKeys.Store(keyIndex, key)
	return key
}

// ownerKeys caches deriveOwnerKey, so that key derivation is not measured as part of a lookup.
var ownerKeys sync.Map

func deriveOwnerID(keyIndex int) [ed25519.PublicKeySize]byte {
	return [ed25519.PublicKeySize]byte(deriveOwnerKey(keyIndex).Public().(ed25519.PublicKey))
}

// faultSwitch implements workload.Node.SetFault.
type faultSwitch struct{ fault atomic.Uint32 }

func (s *faultSwitch) SetFault(fault workload.Fault) { s.fault.Store(uint32(fault)) }

func (s *faultSwitch) hasFault(fault workload.Fault) bool { return s.fault.Load() == uint32(fault) }

// joinNodes calls join for each of nodes, and returns the first error.
func joinNodes[N workload.Node](ctx context.Context, nodes []workload.Node, join func(context.Context, N) error) error {
	joins, ctx := errgroup.WithContext(ctx)
	joins.SetLimit(maxConcurrentJoins)
	for _, node := range nodes {
		time.Sleep(joinInterval)
		joins.Go(func() error { return join(ctx, node.(N)) })
	}
	return joins.Wait()
}
