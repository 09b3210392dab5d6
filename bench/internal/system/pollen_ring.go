package system

import (
	"context"
	"fmt"
	"math"
	"time"

	"pollen.example/pollen/bench/internal/memnet"
	"pollen.example/pollen/bench/internal/workload"
	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/eventloop"
	"pollen.example/pollen/internal/storage/store"
)

const (
	ringTimeout      = 3 * time.Minute
	ringPollInterval = 500 * time.Millisecond
)

// startPollen starts a ring with the production timing and about one slot for each node. The
// supervisor is an additional host, and it runs until ctx ends.
func startPollen(ctx context.Context, cluster workload.Cluster) (nodes []workload.Node, err error) {
	supervisorKey := identity.NewKey(identity.Seed{1})
	groupSize := min(ring.MaxGroupSize, cluster.NodeCount)
	network := &ring.Network{
		ID: [32]byte{1}, Supervisor: ring.Contact{ID: supervisorKey.ID(), Address: memnet.GetAddress(cluster.NodeCount)},
		GroupSize: groupSize, GenesisPeers: cluster.NodeCount, Timing: ring.DefaultTiming(),
		GenesisDepth: uint8(math.Round(math.Log2(float64(cluster.NodeCount) / float64(groupSize)))),
	}
	for index := range bootstrapCount {
		network.Bootstrap = append(network.Bootstrap, ring.Contact{Address: memnet.GetAddress(index)})
	}
	if err := startSupervisor(ctx, cluster.Network.Listen(cluster.NodeCount), network, supervisorKey); err != nil {
		return nil, fmt.Errorf("supervisor: %w", err)
	}
	for index := range cluster.NodeCount {
		n, err := startPollenNode(ctx, cluster, network, index)
		if err != nil {
			return nodes, fmt.Errorf("node %d: %w", index, err)
		}
		nodes = append(nodes, n)
		time.Sleep(joinInterval)
	}
	return nodes, waitForRing(ctx, nodes, groupSize<<network.GenesisDepth)
}

func startSupervisor(ctx context.Context, socket *memnet.Socket, network *ring.Network, key *identity.Key) error {
	loop := eventloop.New(socket, eventloop.Options{})
	supervisorStore, err := store.Open(store.NewMemoryDisk(loop))
	if err != nil {
		return fmt.Errorf("open store: %w", err)
	}
	coordinator.AllowGenesis(supervisorStore)
	supervisor, err := coordinator.New(coordinator.Options{Env: loop, Network: network, Key: key, Store: supervisorStore})
	if err != nil {
		return err
	}
	runLoop(ctx, loop, supervisor.Receive)
	return nil
}

// waitForRing waits until slotCount slots are active.
func waitForRing(ctx context.Context, nodes []workload.Node, slotCount int) error {
	ctx, cancel := context.WithTimeout(ctx, ringTimeout)
	defer cancel()
	for {
		activeCount := 0
		for _, n := range nodes {
			activeCount += n.(*pollenNode).countActiveSlots()
		}
		if activeCount >= slotCount {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%d of %d slots are active: %w", activeCount, slotCount, ctx.Err())
		}
		time.Sleep(ringPollInterval)
	}
}

// countActiveSlots returns zero for a stopped node.
func (n *pollenNode) countActiveSlots() (count int) {
	_ = n.loop.Do(func() {
		for _, status := range n.node.Status().Memberships {
			if status.State == "active" {
				count++
			}
		}
	})
	return count
}
