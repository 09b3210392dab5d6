package faultinjection

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/invariant"
)

const (
	// maxDepth limits a ring to four groups.
	maxDepth = 2
	// minGroupSize is the smallest that tolerates a colluder.
	minGroupSize = 4
)

// parameters are the fixed choices of one run. Each run uses only some tactics and kinds of
// fault, because a few that recur reach deeper states than all of them diluted.
type parameters struct {
	groupSize    int
	genesisDepth uint8
	// colluderSlots is the number of slots, from slot 0, that only colluders are candidates for.
	colluderSlots int
	tactics       []string
	faults        []fault
	listInterval  time.Duration
	faultInterval time.Duration

	maxDelay                  time.Duration
	lossShare, duplicateShare float64
	// minimalWrites makes every write miss f members, so that it is saved by a bare quorum.
	minimalWrites bool
	// hasExpiry adds expiring values, for which a wrong clock counts against f.
	hasProductSupervisor, hasExpiry bool
	supervisorCount                 int
	// isGrowing creates the ring from minGroupSize peers, and starts the others during the faults.
	isGrowing bool
	// hasRestore ends the run with the restore of the ring beside its isolated members.
	hasRestore bool
	// keepsFullGroups gives the network the minimum group size of a public one.
	keepsFullGroups bool
	// hasNAT gives each honest peer but the bootstrap peers a router, and lets it detect its address.
	hasNAT bool
	// hasOverlaps ends the run with overlapping reads, changes of an inbox's limits, or changes and deletions of accounts.
	hasOverlaps bool
	// hasReplacement ends the run with a rolling replacement of all honest peers, and hasDiscard with a mistaken discard.
	hasReplacement, hasDiscard bool
	// hasLargeValues gives some values the maximum size, and the peers slowUploadLimit, so that leaders of writes need helpers.
	hasLargeValues bool
}

func pickRandom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// pickSubset keeps each of elements with probability share.
func pickSubset[T any](random *rand.Rand, elements []T, share float64) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(T) bool { return random.Float64() >= share })
}

func drawParameters(random *rand.Rand) parameters {
	p := parameters{
		groupSize:      pickRandom(random, 4, 4, 4, 7, 7, 10),
		genesisDepth:   pickRandom[uint8](random, 0, 0, 1, 1, maxDepth),
		tactics:        pickSubset(random, adversary.ListTactics(), pickRandom(random, 0.1, 0.3, 0.3, 1)),
		faults:         pickSubset(random, allFaults, pickRandom(random, 0.25, 0.5, 1)),
		listInterval:   pickRandom(random, 2*heartbeat, 3*heartbeat, 6*heartbeat),
		faultInterval:  pickRandom(random, heartbeat/2, heartbeat, 2*heartbeat),
		maxDelay:       pickRandom(random, 20*time.Millisecond, 100*time.Millisecond, 250*time.Millisecond),
		lossShare:      pickRandom(random, 0, 0.01, 0.1),
		duplicateShare: pickRandom(random, 0, 0.05),
		minimalWrites:  random.IntN(2) == 0,
	}
	// The runs with fewer than f colluders allow old disks and recoveries.
	p.colluderSlots = p.getFaultLimit()
	if random.IntN(4) == 0 {
		p.colluderSlots = min(p.colluderSlots-1, invariant.ComputeRecoveryFaultLimit(p.groupSize))
	}
	return p
}

func (p parameters) getFaultLimit() int { return (p.groupSize - 1) / 3 }

func (p parameters) String() string {
	return fmt.Sprintf("group size %d, genesis depth %d, colluder slots %d, delay up to %s, loss %g, minimal writes %t, "+
		"product supervisor %t, supervisors %d, growing %t, expiry %t, restore %t, full groups %t, NAT %t, overlaps %t, replacement %t, discard %t, "+
		"large values %t, faults %v, tactics %v",
		p.groupSize, p.genesisDepth, p.colluderSlots, p.maxDelay, p.lossShare, p.minimalWrites,
		p.hasProductSupervisor, p.supervisorCount, p.isGrowing, p.hasExpiry, p.hasRestore, p.keepsFullGroups, p.hasNAT, p.hasOverlaps,
		p.hasReplacement, p.hasDiscard, p.hasLargeValues, listFaultNames(p.faults), p.tactics)
}
