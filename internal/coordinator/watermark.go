package coordinator

import (
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

// A restored group takes a generation that outranks every other configuration of its range. That is right only for those
// that the restore has abandoned. The table cannot tell, because later peers bring abandoned proofs. So the supervisor saves a
// watermark for each prefix: the newest configuration that it has reopened or seen to accept writes. A directory from
// the backup has none of the abandoned history. spec/restore_permit.pml checks that.

const (
	watermarkStatePrefix = "supervisor/watermark/"
	// adoptionStatePrefix names the configuration that this release has last put in the table. Release 770dcd6 does not update it.
	adoptionStatePrefix = "supervisor/adoption/"
)

// restoreWatermarks runs after the table is loaded. An entry that an earlier release has saved stands for its watermark.
func (s *Supervisor) restoreWatermarks() error {
	s.watermarks = map[keyspace.Prefix]ring.Ref{}
	for _, name := range s.store.StateNames(watermarkStatePrefix) {
		var ref ring.Ref
		if err := s.readState(name, &ref); err != nil {
			return err
		}
		s.watermarks[ref.Prefix] = ref
	}
	for _, g := range s.groups {
		var adopted ring.Ref
		if err := s.readState(adoptionStatePrefix+g.prefix().String(), &adopted); err != nil {
			return err
		}
		if adopted != g.ref {
			s.raiseWatermark(g.ref)
		}
	}
	return nil
}

func (s *Supervisor) raiseWatermark(ref ring.Ref) {
	if watermark, found := s.watermarks[ref.Prefix]; !found || ref.Compare(watermark) > 0 {
		s.watermarks[ref.Prefix] = ref
		s.writeState(watermarkStatePrefix+ref.Prefix.String(), &ref)
	}
}

// recordWriters raises the watermark if the finished probe p shows that its configuration accepts writes.
func (s *Supervisor) recordWriters(p *healthProbe) {
	if p.writerCount >= p.config.Quorum() || !p.isFull() && p.hasPassed() {
		s.raiseWatermark(p.config.Ref)
	}
}

// hasWatermark reports whether a watermark that shares a key with prefix satisfies condition. Like findReplacement, it tries the
// first few groups of a wide prefix.
func (s *Supervisor) hasWatermark(prefix keyspace.Prefix, condition func(ring.Ref) bool) bool {
	isSatisfiedAt := func(key keyspace.Key) bool {
		for length := range uint8(ring.MaxDepth + 1) {
			if watermark, found := s.watermarks[key.Prefix(length)]; found && watermark.Prefix.Overlaps(prefix) && condition(watermark) {
				return true
			}
		}
		return false
	}
	overlapping, _ := s.groups.findOverlapping(prefix)
	overlapping = overlapping[:min(len(overlapping), ring.MaxPredecessors)]
	return isSatisfiedAt(prefix.FirstKey()) || slices.ContainsFunc(overlapping, func(g *group) bool { return isSatisfiedAt(g.prefix().FirstKey()) })
}

// isBelowWatermark reports whether a watermark supersedes ref.
func (s *Supervisor) isBelowWatermark(ref ring.Ref) bool {
	if g := s.groups.find(ref.Prefix); g != nil && g.ref == ref {
		return false
	}
	return s.hasWatermark(ref.Prefix, func(watermark ring.Ref) bool { return watermark.Supersedes(ref) })
}

// mayBeSuperseded reports whether Reopen runs for a key of ref, whose draft may have a generation from before the present.
// A supervisor from its keys has no watermark, and first waits until a newer group has registered.
func (s *Supervisor) mayBeSuperseded(ref ring.Ref) bool {
	for prefix := range s.reopenings {
		if prefix.Overlaps(ref.Prefix) {
			return true
		}
	}
	return s.mayHaveUnknownReplacement(ref) && !s.hasWatermark(ref.Prefix, func(ring.Ref) bool { return true })
}
