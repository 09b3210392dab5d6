package group

import (
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

// A restore can undo a reopening, whose peers still store records of its era. In the restored group, those would
// outrank every valid version, and no other member would accept them in a checkpoint.

// deleteUndoneEra deletes the copy of the range of config if that has a record of a later era, except for what a
// membership holds. It reports whether no such record is left.
func (g *Manager) deleteUndoneEra(config *ring.Config) (isClean bool) {
	if !g.storesLaterEra(config) {
		return true
	}
	kept := slices.Concat(config.Prefix.ListComplement(), g.dormantPrefixes)
	for _, m := range g.memberships {
		kept = append(kept, m.config.Prefix)
	}
	if slices.ContainsFunc(kept, func(prefix keyspace.Prefix) bool { return prefix.Covers(config.Prefix) }) {
		return false
	}
	g.env.Logger().Info("deleting records of an era that a restore has undone", "range", config.Prefix)
	g.store.DeleteOutside(kept)
	for _, l := range g.learners {
		if l.source.config.Prefix.Overlaps(config.Prefix) {
			l.cancelCopy.Stop()
			l.repairer.Stop()
			l.cancelCopy, l.copied = nil, false
		}
	}
	return !g.storesLaterEra(config)
}

func (g *Manager) storesLaterEra(config *ring.Config) bool {
	for entry := range g.store.Entries(config.Prefix) {
		if entry.Version.Era() > config.Era {
			return true
		}
	}
	return false
}
