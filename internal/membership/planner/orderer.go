package planner

import (
	"cmp"

	"pollen.example/pollen/internal/format/ring"
)

// deriveOrdererChange returns the successor that names the orderer which the group should have, or nil if Config does.
//
// That change is an epoch of its own, which keeps all members and so copies no record. It is the only handoff whose
// recovery needs two parties.
func (p *Planner) deriveOrdererChange() *ring.Config {
	named, isNamed := p.Config.Orderer()
	expected := ring.Orderer{ResetNumber: max(named.ResetNumber, p.Network.FindArbiterReset(p.Config.Prefix))}
	if ring.ShouldNameSupervisor(p.Config.Prefix) {
		expected.Store = cmp.Or(p.OfferedStore, named.Store)
		if expected.IsArbiter() {
			return nil
		}
	}
	if isNamed && named == expected {
		return nil
	}
	next := draftSuccessor(p.Config)
	next.SetOrderer(expected)
	return next
}
