package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// recordOrders notes the recovery successors that m shows to be ordered. The monitor sees only proven ones.
func (r *run) recordOrders(m message.Message) {
	description, isDescription := m.(*message.Description)
	if !isDescription || description.Order == nil || !description.IsComplete() {
		return
	}
	for _, config := range append([]*ring.Config{description.Config}, description.Predecessors...) {
		isKnown := slices.ContainsFunc(r.orderedConfigs, func(known *ring.Config) bool { return known.Hash() == config.Hash() })
		if config.Origin == ring.OriginRecovery && !isKnown && description.Order.Verify(r.ring, &description.Succession) == nil {
			r.orderedConfigs = append(r.orderedConfigs, config)
		}
	}
}

// listOrderedSuccessors returns the ordered recoveries of config. Its survivors cannot tell whether one
// has saved writes, so a later recovery needs a majority of each.
func (r *run) listOrderedSuccessors(config *ring.Config) []*ring.Config {
	return slices.DeleteFunc(slices.Clone(r.orderedConfigs), func(ordered *ring.Config) bool {
		return !slices.Contains(ordered.Predecessors, config.Hash())
	})
}
