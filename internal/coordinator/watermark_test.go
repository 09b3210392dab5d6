package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
)

// queryConfig returns the supervisor's answer to a member of ref.
func (c *cluster) queryConfig(ref ring.Ref) (reply *message.PuzzleReply) {
	endpoint, _ := c.addEndpoint()
	rpc.Call(endpoint, c.network.Supervisor, &message.PuzzleRequest{Known: []ring.Ref{ref}}, rpc.CallOptions{Timeout: time.Second}, func(result *message.PuzzleReply, err error) {
		require.NoError(c.t, err)
		reply = result
	})
	c.waitUntil(2*time.Second, func() bool { return reply != nil })
	return reply
}

// revertWatermarks stops the supervisor, and resets the state entries that release 770dcd6 does not write to those of snapshot.
func (c *cluster) revertWatermarks(snapshot store.Snapshot) {
	c.host.Kill()
	c.disk.Crash()
	host := c.AddHost("operator", c.makeAddress(1000))
	earlierDisk := store.NewMemoryDisk(host)
	earlierDisk.Restore(snapshot)
	earlier, err := store.Open(earlierDisk)
	require.NoError(c.t, err)
	c.disk.SetEnv(host)
	current, err := store.Open(c.disk)
	require.NoError(c.t, err)
	for _, name := range append(current.StateNames("supervisor/watermark/"), current.StateNames("supervisor/adoption/")...) {
		current.SetState(name, earlier.State(name))
	}
	c.RunFor(5 * time.Second)
}

func TestWatermarksSupersedeTheParentOfASplit(t *testing.T) {
	for _, state := range []string{"intact", "earlier release", "rollback before the split", "backup before the split"} {
		t.Run(state, func(t *testing.T) {
			c := newCluster(t, 12, 0)
			c.addPeers(12)
			c.waitForRing(10*time.Second, 1, 8)
			c.RunFor(2 * time.Second)
			parent, snapshot := c.getFirstConfig().Ref, c.disk.Snapshot()
			c.addPeers(12)
			c.waitForRing(2*time.Minute, 2, 8)
			c.RunFor(20 * time.Second)
			for _, p := range c.peers {
				p.host.Kill()
			}
			c.RunFor(5 * time.Second)
			half := c.getFirstConfig().Ref
			switch state {
			case "earlier release":
				c.revertWatermarks(store.Snapshot{})
			case "rollback before the split":
				c.revertWatermarks(snapshot)
			}
			if state != "backup before the split" {
				snapshot = c.disk.Snapshot()
			}
			c.restartSupervisor(snapshot)
			require.Equal(t, state != "backup before the split", c.queryConfig(parent).IsSuperseded)
			require.False(t, c.queryConfig(half).IsSuperseded)
		})
	}
}

func TestSupervisorReportsAReopeningInProgress(t *testing.T) {
	c := startSettledRing(t)
	lost := c.getFirstConfig().Ref
	for _, member := range c.listFirstMembers() {
		c.killPeer(member)
	}
	c.RunFor(3 * time.Minute)
	require.False(t, c.queryConfig(lost).MayBeSuperseded)
	isDone := false
	c.supervisor.Reopen(lost.Prefix, func(_ ring.Ref, err error) {
		require.NoError(t, err)
		isDone = true
	})
	require.True(t, c.queryConfig(lost).MayBeSuperseded)
	c.waitUntil(time.Minute, func() bool { return isDone })
	require.True(t, c.queryConfig(lost).IsSuperseded)
}
