package group_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/planner"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The attacker has 5% of the peers. It cuts off an honest member until that is replaced, if a colluder would get its
// slot. That looks like a crash, and skips no candidate.
func TestAttackerThatCutsOffChosenMembersDoesNotCaptureTheirGroup(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 400, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	config, random := n.WaitUntilHealthy(time.Second)[0], rand.New(rand.NewPCG(1, 1))
	colluders := n.ListSparePeers(config)[:20]
	for listCount := 0; listCount < 16*ring.ListsPerTerm && cluster.CountMembers(config, colluders) <= config.FaultLimit(); listCount++ {
		candidates, previous := slices.Clone(n.Peers), config
		random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		list := n.SendList(config, ring.ResizeNone, candidates[:112])
		config = n.WaitUntilHealthy(2*time.Minute, func(configs []*ring.Config) bool { return configs[0].ListNumber > previous.ListNumber })[0]
		for _, member := range n.ListMembers(config) {
			next := planner.DeriveMembers(config, list, &message.Proposal{Vacant: ring.Slots(0).With(config.FindSlot(member.Key.ID()))}, 1)
			if cluster.CountMembers(next, colluders) > cluster.CountMembers(config, colluders) {
				n.DropPackets(func(from, to netip.AddrPort) bool {
					return from == member.Host.Address() || to == member.Host.Address()
				})
				config = n.WaitUntilHealthy(2*time.Minute, func(configs []*ring.Config) bool { return configs[0].FindSlot(member.Key.ID()) < 0 })[0]
				n.EndPartition()
			}
		}
	}
	require.LessOrEqual(t, cluster.CountMembers(config, colluders), config.FaultLimit(), "colluders in %s", config.Ref)
}
