package coordinator

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// An anchor is a genuine configuration that is not in the table: the parent of a split until both halves
// are known, or one that a reset has invalidated until its range is open. Like the table, it lets the supervisor recognize
// successors whose proofs have the signature of a revoked key.

// addAnchor saves config as the anchor of its prefix.
func (s *Supervisor) addAnchor(config *ring.Config) {
	s.anchors = append(slices.DeleteFunc(s.anchors, func(anchor *ring.Config) bool { return anchor.Prefix == config.Prefix }), config)
	s.writeState(anchorStatePrefix+config.Prefix.String(), config)
}

// removeAnchors deletes the anchors that satisfy condition.
func (s *Supervisor) removeAnchors(condition func(*ring.Config) bool) {
	s.anchors = slices.DeleteFunc(s.anchors, func(anchor *ring.Config) bool {
		isRemoved := condition(anchor)
		if isRemoved {
			s.store.SetState(anchorStatePrefix+anchor.Prefix.String(), nil)
		}
		return isRemoved
	})
}

// isCovered reports whether the table has ref or a newer configuration, which is not loading, for every key of its range.
func (t table) isCovered(ref ring.Ref) bool {
	overlapping, _ := t.findOverlapping(ref.Prefix)
	isBehind := func(g *group) bool { return g.ref.Compare(ref) < 0 || g.config().IsLoading() }
	return !slices.ContainsFunc(overlapping, isBehind) && len(t.listGaps(ref.Prefix)) == 0
}

// listKnownConfigs returns the configurations of the table and the anchors that share a key with prefix.
func (s *Supervisor) listKnownConfigs(prefix keyspace.Prefix) (configs []*ring.Config) {
	overlapping, _ := s.groups.findOverlapping(prefix)
	for _, g := range overlapping {
		configs = append(configs, g.config())
	}
	for _, anchor := range s.anchors {
		if anchor.Prefix.Overlaps(prefix) {
			configs = append(configs, anchor)
		}
	}
	return configs
}

// findKnownProof returns the countersigned proof of config if that is in the table or an anchor, and else nil.
func (s *Supervisor) findKnownProof(config *ring.Config) *ring.Proof {
	isSame := func(known *ring.Config) bool { return known.Ref == config.Ref && known.Hash() == config.Hash() }
	if g := s.groups.find(config.Prefix); g != nil && isSame(g.config()) {
		return g.proof
	}
	if slices.ContainsFunc(s.anchors, isSame) {
		return ring.Countersign(s.key, config)
	}
	return nil
}
