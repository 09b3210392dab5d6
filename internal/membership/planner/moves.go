package planner

import "pollen.example/pollen/internal/format/ring"

// initialEpochCount is the number of epochs after genesis in which untested addresses are common.
const initialEpochCount = 4

// HasManyMoves reports whether moves are worth an epoch of their own, which spares other processes the search for hints.
// Members report their own, so it takes more than the colluders have: over the fault limit, or most of the relays. Only the
// tests of addresses that have ended after the genesis need fewer.
func HasManyMoves(config *ring.Config, moves []ring.Move) bool {
	movedCount, lostCount, testedCount := 0, 0, 0
	for _, move := range moves {
		old := config.Members[move.Slot]
		if move.Address == old.Address && move.IsUnconfirmed == old.IsUnconfirmed {
			continue
		}
		movedCount++
		if old.IsReachable() {
			lostCount++
		} else if old.IsUnconfirmed && config.Epoch <= initialEpochCount {
			testedCount++
		}
	}
	relayCount := config.Reachable().Count() + len(config.GetOutsideRelays())
	return movedCount > config.FaultLimit() || 2*lostCount > relayCount || testedCount > config.Size()/8
}
