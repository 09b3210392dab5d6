package coordinator

import (
	"fmt"
	"slices"

	"pollen.example/pollen/internal/ring"
)

// A client enters a group through a monitor, at the address in the configuration. The supervisor also reaches members at
// their registered addresses, and through relays in other groups, so their votes do not show that a client can.

// newHealthProbe returns the next probe of g. Unless the previous one has found an entry for clients, it needs one, and asks a monitor first.
func (s *Supervisor) newHealthProbe(g *group) *healthProbe {
	config, previous := g.config(), g.health.lastProbe
	p := &healthProbe{config: config, slots: s.env.Random().Perm(config.Size()), needsEntry: previous == nil || previous.entryCount == 0}
	if index := slices.IndexFunc(p.slots, config.Monitors().Has); p.needsEntry && index > 0 {
		p.slots[0], p.slots[index] = p.slots[index], p.slots[0]
	}
	return p
}

// isClientEntry reports whether a client would reach slot of config if contact answers.
func isClientEntry(config *ring.Config, slot int, contact ring.Contact) bool {
	return config.Monitors().Has(slot) && contact.Address == config.Members[slot].Address
}

// diagnoseClientReach returns diagnosis, unless that says that the range serves while the full probe p has found no entry for clients.
func diagnoseClientReach(p *healthProbe, diagnosis Diagnosis) Diagnosis {
	if !diagnosis.isServing() || p.entryCount > 0 {
		return diagnosis
	}
	cause := fmt.Sprintf("New clients cannot reach the group: %d of %d members have a public address in its configuration, and none answers there.", p.config.Reachable().Count(), p.config.Size())
	return Diagnosis{HealthUnavailable, cause, "Wait for the next configuration. If it lasts, start more peers with a public address, or give members --public-address."}
}
