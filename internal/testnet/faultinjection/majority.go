package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// listNeededConfigs returns the configurations whose majority a range needs to serve again.
func (r *run) listNeededConfigs() (needed []*ring.Config) {
	for _, config := range append(r.monitor.ListCurrent(), r.monitor.ListSealed(r.ring.Resets)...) {
		needed = append(append(needed, config), r.listOrderedSuccessors(config)...)
	}
	return needed
}

// listDependentConfigs returns the needed configurations that have fewer than getMinCount honest members without id.
func (r *run) listDependentConfigs(id identity.ID, getMinCount func(*ring.Config) int) []*ring.Config {
	return slices.DeleteFunc(r.listNeededConfigs(), func(config *ring.Config) bool {
		return config.FindSlot(id) < 0 || r.countSurvivors(config) > getMinCount(config)
	})
}

func (r *run) isNeededForMajority(m *machine) bool {
	return len(r.listDependentConfigs(m.id, (*ring.Config).Majority)) > 0
}

// eraseIdentity records that id never returns. That excuses unavailability only if it leaves an existing configuration too few
// members for a reset without a rollback.
func (r *run) eraseIdentity(id identity.ID) {
	for _, config := range r.listDependentConfigs(id, (*ring.Config).MinPromises) {
		if !r.erasedIDs[id] && r.countSurvivors(config) == config.MinPromises() {
			r.monitor.ReportLostMajority(config.Prefix, "%s has under %d honest members left", config.Ref, config.MinPromises())
		}
	}
	for _, config := range r.listDependentConfigs(id, (*ring.Config).Majority) {
		if !r.erasedIDs[id] && r.countSurvivors(config) == config.Majority() {
			r.depleted = append(r.depleted, config.Prefix)
		}
	}
	r.erasedIDs[id] = true
	r.monitor.MarkErased(id)
}

// reportUnavailability reports a liveness failure in each of the failed ranges.
func (r *run) reportUnavailability(reason string, failed []keyspace.Prefix) {
	if len(failed) == 0 || r.monitor.Findings().IsFailure() {
		return
	}
	var refs []ring.Ref
	for _, config := range r.listNeededConfigs() {
		refs = append(refs, config.Ref)
	}
	r.logMemberships()
	for _, prefix := range failed {
		r.monitor.ReportUnavailability(prefix, "%s in %v: the current and ordered configurations are %v", reason, prefix, refs)
	}
}
