package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

// listNeededConfigs returns the configurations whose majority a range needs to serve again.
func (r *run) listNeededConfigs() (needed []*ring.Config) {
	for _, config := range r.monitor.ListCurrent() {
		needed = append(append(needed, config), r.listOrderedSuccessors(config)...)
	}
	return needed
}

// findMissingOrderer returns the configuration for whose reset the failed range prefix waits, or nil. That is its own or
// one of the failed ranges directly after it, each of which is the orderer of the one before.
func (r *run) findMissingOrderer(prefix keyspace.Prefix, failed []keyspace.Prefix) *ring.Config {
	for key, needed := prefix.FirstKey(), r.listNeededConfigs(); ; {
		index := slices.IndexFunc(failed, func(other keyspace.Prefix) bool { return other.Contains(key) })
		if index < 0 {
			return nil
		}
		for _, config := range needed {
			isLostArbiter := !config.Prefix.Overlaps(prefix) && r.countSurvivors(config) < config.Majority()
			if config.Prefix.Contains(key) && (isLostArbiter || r.namesLostStore(config)) {
				return config
			}
		}
		if key = failed[index].NextKey(); key == (keyspace.Key{}) {
			return nil
		}
	}
}

// listDependentConfigs returns the needed configurations that have no majority without the member id.
func (r *run) listDependentConfigs(id identity.ID) []*ring.Config {
	return slices.DeleteFunc(r.listNeededConfigs(), func(config *ring.Config) bool {
		return config.FindSlot(id) < 0 || r.countSurvivors(config) > config.Majority()
	})
}

func (r *run) isNeededForMajority(m *machine) bool { return len(r.listDependentConfigs(m.id)) > 0 }

// eraseIdentity records that id never returns. Only a majority that this takes from an existing configuration excuses unavailability.
func (r *run) eraseIdentity(id identity.ID) {
	for _, config := range r.listDependentConfigs(id) {
		if !r.erasedIDs[id] && r.countSurvivors(config) == config.Majority() {
			r.monitor.ReportLostMajority(config.Prefix, "%s has less than a majority of honest members left", config.Ref)
		}
	}
	r.erasedIDs[id] = true
}

// reportUnavailability reports a liveness failure in each of the failed ranges. It is an open bug if the product
// has decided or ordered a successor that lacked an honest majority from the start, or if the range has no orderer.
func (r *run) reportUnavailability(reason string, failed []keyspace.Prefix) {
	if len(failed) == 0 || r.monitor.Findings().IsFailure() {
		return
	}
	var refs []ring.Ref
	var blocking []*ring.Config
	for _, config := range r.listNeededConfigs() {
		if refs = append(refs, config.Ref); r.countSurvivors(config) < config.Majority() {
			blocking = append(blocking, config)
		}
	}
	r.logMemberships()
	for _, prefix := range failed {
		if index := slices.IndexFunc(blocking, func(config *ring.Config) bool { return config.Prefix.Overlaps(prefix) }); index >= 0 {
			r.monitor.ReportOpenBug(prefix, "%s in %v: the successor %s has no majority of honest members", reason, prefix, blocking[index].Ref)
		} else if missing := r.findMissingOrderer(prefix, failed); missing != nil {
			r.monitor.ReportOpenBug(prefix, "%s in %v: its orderer is missing until the reset of %s", reason, prefix, missing.Ref)
		} else {
			r.monitor.ReportUnavailability(prefix, "%s in %v: the current and ordered configurations are %v", reason, prefix, refs)
		}
	}
}
