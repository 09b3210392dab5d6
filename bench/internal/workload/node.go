// Package workload drives any DHT with one seeded, open-loop workload and checks every answer.
package workload

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"pollen.example/pollen/bench/internal/memnet"
)

// ErrNotFound is the error of a Get that finished without finding a record.
var ErrNotFound = errors.New("record not found")

// Node is one peer of the DHT under test. Its methods are safe for concurrent use.
type Node interface {
	// Put signs value with the key of DeriveOwnerSeed(keyIndex) and stores it. version increases
	// with each Put of a key.
	Put(ctx context.Context, keyIndex, version int, value []byte) error
	// Get returns the newest value of a key, after it has verified the owner's signature.
	Get(ctx context.Context, keyIndex int) ([]byte, error)
	// SetFault replaces the behaviour of the node. fault is never FaultDead.
	SetFault(fault Fault)
	// Close stops the node. It is idempotent.
	Close()
}

// Cluster describes the nodes to start. Node i listens on host i.
type Cluster struct {
	Network   *memnet.Network
	NodeCount int
	// ColluderCount is the number of nodes, at the highest indexes, that will receive SetFault.
	ColluderCount int
}

// StartFunc starts a cluster and waits until it can serve. The caller closes the returned nodes,
// also after an error.
type StartFunc func(ctx context.Context, cluster Cluster) ([]Node, error)

// Fault is the behaviour of a faulty node.
type Fault uint8

// The faults.
const (
	FaultNone Fault = iota
	// FaultStale acknowledges writes and serves the oldest version that the node has seen.
	FaultStale
	// FaultDrop keeps the node connected and answers no request.
	FaultDrop
	// FaultDead stops the node without notice.
	FaultDead
)

// Condition is one fault on a share of the nodes.
type Condition struct {
	Name  string
	Fault Fault
	Share float64
}

const (
	colluderShare = 0.05
	deadShare     = 0.20
)

// Conditions run in this order on one cluster. The permanent fault is last.
var Conditions = []Condition{
	{"no faults", FaultNone, 0},
	{"5% old versions", FaultStale, colluderShare},
	{"5% dropping", FaultDrop, colluderShare},
	{"20% dead", FaultDead, deadShare},
}

// Options size a run.
type Options struct {
	Seed      uint64 `json:"seed"`
	NodeCount int    `json:"node_count"`
	// KeyCount is the number of records. Each condition updates each record once.
	KeyCount int `json:"key_count"`
	// LookupCount is the number of lookups in each condition, and in the warm-up.
	LookupCount int `json:"lookup_count"`
	// Rate is the number of operations started each second in the whole network.
	Rate         float64       `json:"operations_per_s"`
	Timeout      time.Duration `json:"timeout_ns"`
	IdleDuration time.Duration `json:"idle_duration_ns"`
}

// DeriveOwnerSeed returns the Ed25519 seed of the owner of a key.
func DeriveOwnerSeed(keyIndex int) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64([]byte("owner"), uint64(keyIndex)))
}
