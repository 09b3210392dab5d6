package gossip

import (
	"iter"
	"math/rand/v2"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// maxCollectorCount is the highest number of collectors that one transmission of a statement goes to.
	maxCollectorCount = 3
	// maxShardCount is the square root of the group size, so collectors and distributors upload equally much.
	maxShardCount = 8
)

// getRedundancy returns the number of distributors of each shard. A statement goes to one collector
// more. Writes wait for some kinds, which therefore tolerate a faulty distributor without a retry.
func getRedundancy(kind ring.ClaimKind) int {
	if kind == ring.ClaimPrecommit || kind == ring.ClaimReady || kind == ring.ClaimRetire {
		return 2
	}
	return 1
}

// tree assigns the roles for one kind of statement in one configuration. It is a permutation of
// the slots that starts with the monitors, which need no relay.
type tree struct {
	order        []int
	monitorCount int
	unavailable  ring.Slots
}

// buildTree seeds the permutation with nothing that a proposal can influence.
func buildTree(config *ring.Config, claim ring.Claim, unavailable ring.Slots) tree {
	if isBatched(claim.Kind) {
		claim.Round = 0
	}
	random := rand.NewPCG(config.Prefix.Bits^config.Epoch, claim.Round<<8|uint64(claim.Kind))
	monitors, order := config.Monitors(), slices.Collect(config.AllSlots().All())
	var ranks [ring.MaxGroupSize]int
	for slot := range order {
		ranks[slot] = int(random.Uint64() >> 40)
		if !monitors.Has(slot) {
			ranks[slot] += 1 << 24
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return ranks[a] - ranks[b] })
	return tree{order, monitors.Count(), unavailable}
}

// listCollectors returns all available members in the order in which signers try them. Colluders
// may hold every monitor, so after the first few, monitors alternate with other members.
func (t tree) listCollectors() (collectors []int) {
	monitors, others := t.order[:t.monitorCount], t.order[t.monitorCount:]
	for len(monitors)+len(others) > 0 {
		source := &monitors
		if len(monitors) == 0 || len(others) > 0 && len(collectors) >= maxCollectorCount && len(collectors)%2 == 1 {
			source = &others
		}
		if slot := (*source)[0]; !t.unavailable.Has(slot) {
			collectors = append(collectors, slot)
		}
		*source = (*source)[1:]
	}
	return collectors
}

// listDistributors returns one slot for each shard. The substitutes of two shards are disjoint, so
// members that disagree on one failure still agree on all other shards.
func (t tree) listDistributors() []int {
	distributors := make([]int, max(1, min(maxShardCount, len(t.order)/2)))
	for shard := range distributors {
		index := (maxCollectorCount + shard) % len(t.order)
		for t.unavailable.Has(t.order[index]) && index+len(distributors) < len(t.order) {
			index += len(distributors)
		}
		distributors[shard] = t.order[index]
	}
	return distributors
}

// ListMembers iterates over the first slot that each peer other than self holds in configs.
func ListMembers(configs []*ring.Config, self identity.ID) iter.Seq2[*ring.Config, int] {
	return func(yield func(*ring.Config, int) bool) {
		isListed := map[identity.ID]bool{self: true}
		for _, config := range configs {
			for slot, member := range config.Members {
				if !isListed[member.ID] && !yield(config, slot) {
					return
				}
				isListed[member.ID] = true
			}
		}
	}
}
