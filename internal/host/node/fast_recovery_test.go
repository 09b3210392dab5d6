package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// fullGroup is the one of two groups of 64 that holds the record with name. The network has production timing.
type fullGroup struct {
	*testNetwork
	name   string
	config *ring.Config
	// members starts with those that are not in the arbiter.
	members []*testPeer
}

func startFullGroup(t *testing.T) *fullGroup {
	g := &fullGroup{testNetwork: startNetwork(t, 300, ring.MaxGroupSize, 1, cluster.DisableResizes), name: cluster.BuildName(0)}
	g.RunFor(time.Minute)
	configs := g.WaitUntilHealthy(time.Second)
	if !configs[0].Prefix.Contains(cluster.DeriveKey(g.name)) {
		slices.Reverse(configs)
	}
	g.config, g.members = configs[0], g.ListMembers(configs[0])
	slices.SortStableFunc(g.members, func(a, b *testPeer) int { return configs[1].FindSlot(a.Key.ID()) - configs[1].FindSlot(b.Key.ID()) })
	return g
}

// measureOutage starts two reads a second, and returns the time until one succeeds.
func (g *fullGroup) measureOutage() (duration time.Duration) {
	for startedAt := g.Now(); duration == 0; g.RunFor(time.Second / 2) {
		require.Less(g.T, g.Now()-startedAt, time.Minute)
		g.Client.Client.Get(cluster.DeriveKey(g.name), lookup.GetOptions{}, func(result lookup.GetResult) {
			if result.Err == nil && duration == 0 {
				require.Equal(g.T, g.Saved[g.name], string(result.Record.Value))
				duration = g.Now() - startedAt
			}
		})
	}
	return duration
}

func TestLookupsReturnWithin15SecondsOfTheLossOfAQuorum(t *testing.T) {
	slowtest.Skip(t)
	for _, victimCount := range []int{22, 31} {
		t.Run(fmt.Sprint(victimCount), func(t *testing.T) {
			g := startFullGroup(t)
			// The copies of this range take over a minute.
			for _, config := range g.WaitUntilHealthy(time.Second) {
				g.StoreRecords(g.ListMembers(config), 4000, 4000)
			}
			g.RunFor(time.Minute)
			cluster.CrashPeers(g.members[:victimCount])
			require.Less(t, g.measureOutage(), 15*time.Second)
			require.Positive(t, g.FindMaxGeneration())
		})
	}
}

func TestPauseOf22MembersFor5SecondsStartsNoRecovery(t *testing.T) {
	slowtest.Skip(t)
	for name, isAnnounced := range map[string]bool{"found by lookups": false, "foretold by a colluder": true} {
		t.Run(name, func(t *testing.T) {
			g := startFullGroup(t)
			notice := &message.FailureNotice{Tag: message.NewTag(g.config.Hash())}
			for _, peer := range g.members[:22] {
				notice.Overdue = notice.Overdue.With(g.config.FindSlot(peer.Key.ID()))
				g.After(100*time.Millisecond, peer.Host.Pause)
				g.After(5100*time.Millisecond, peer.Host.Resume)
			}
			if isAnnounced {
				// The probes arrive just after the pause has begun, and time out just before it ends.
				g.RunFor(85 * time.Millisecond)
				for slot := range g.config.Members {
					g.members[ring.MaxGroupSize-1].Transport.Send(g.config.Contact(slot), notice)
				}
			}
			g.RunFor(100 * time.Millisecond)
			require.Less(t, g.measureOutage(), 7*time.Second)
			g.RunFor(2 * time.Minute)
			require.Zero(t, g.FindMaxGeneration())
			require.ElementsMatch(t, g.members, g.ListMembers(g.WaitUntilHealthy(time.Minute)[g.config.Prefix.Bits>>63]))
		})
	}
}

// The successor keeps ten dead members, since only 16 peers are spare. The supervisor orders it.
func TestLookupsReturnWithin13SecondsWithTooFewSparePeers(t *testing.T) {
	slowtest.Skip(t)
	g := &fullGroup{testNetwork: startNetwork(t, 80, ring.MaxGroupSize, 0, cluster.DisableResizes), name: cluster.BuildName(0)}
	g.RunFor(time.Minute)
	cluster.CrashPeers(g.ListMembers(g.WaitUntilHealthy(time.Second)[0])[:26])
	require.Less(t, g.measureOutage(), 13*time.Second)
	require.Positive(t, g.FindMaxGeneration())
}
