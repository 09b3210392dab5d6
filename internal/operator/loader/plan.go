package loader

import (
	"cmp"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

const (
	keyName       = "loader-key"
	planName      = "plan"
	conflictName  = "conflict"
	formatVersion = 1
	maxRangeCount = 1 << ring.MaxDepth
)

// Workspace holds the state of an unfinished reset.
type Workspace interface {
	// Read returns nil if name was never written.
	Read(name string) ([]byte, error)
	// Write is atomic and durable.
	Write(name string, data []byte) error
}

// MemoryWorkspace is a Workspace for simulations.
type MemoryWorkspace map[string][]byte

// Read implements Workspace.
func (w MemoryWorkspace) Read(name string) ([]byte, error) { return w[name], nil }

// Write implements Workspace.
func (w MemoryWorkspace) Write(name string, data []byte) error {
	w[name] = data
	return nil
}

func addFormatVersion(value wire.Value) wire.Func {
	return func(c *wire.Codec) {
		c.Version(formatVersion, "state was written by another release")
		value.Code(c)
	}
}

func writeState(workspace Workspace, name string, value wire.Value) error {
	return workspace.Write(name, wire.Encode(addFormatVersion(value)))
}

// readState reports whether workspace has name.
func readState(workspace Workspace, name string, value wire.Value) (bool, error) {
	data, err := workspace.Read(name)
	if err == nil && data != nil {
		err = wire.Decode(data, addFormatVersion(value))
	}
	if err != nil {
		return false, fmt.Errorf("%w: read %q: %w", ErrInvalidState, name, err)
	}
	return data != nil, nil
}

// LoadKey returns the loader key in workspace. Without one, it saves and returns newKey.
func LoadKey(workspace Workspace, newKey *identity.Key) (*identity.Key, error) {
	seed := newKey.Seed()
	codeSeed := wire.Func(func(c *wire.Codec) { c.Fixed(seed[:]) })
	exists, err := readState(workspace, keyName, codeSeed)
	if err == nil && !exists {
		err = writeState(workspace, keyName, codeSeed)
	}
	return identity.NewKey(seed), err
}

// plannedRange is a range of a round, and the first era whose records are valid in it.
type plannedRange struct {
	prefix keyspace.Prefix
	era    uint16
	// isNewEra is set if an earlier round has waited for the members, and has decided to discard the records.
	isNewEra bool
}

func (r *plannedRange) Code(c *wire.Codec) {
	r.prefix.Code(c)
	wire.Uint(c, &r.era)
	c.Flags(&r.isNewEra)
}

// plan is the saved state of a round.
type plan struct {
	// requested are the prefixes that the operator has named.
	requested []keyspace.Prefix
	// resets ends with the reset of the round.
	resets *ring.ResetList
	// ranges are disjoint. With isPartitioned, each gets one new group.
	ranges        []plannedRange
	isPartitioned bool
	// proofs are those of the old configurations, from which the search for sealed members starts.
	proofs map[ring.Ref]*ring.Proof
}

func (p *plan) Code(c *wire.Codec) {
	wire.Slice(c, &p.requested, maxRangeCount)
	wire.Ref(c, &p.resets)
	wire.Slice(c, &p.ranges, maxRangeCount)
	c.Flags(&p.isPartitioned)
	proofs := p.listProofs(keyspace.Prefix{})
	wire.SliceFunc(c, &proofs, maxRangeCount, wire.Ref[ring.Proof])
	if c.IsDecoding() {
		p.addProofs(proofs)
	}
}

func (l *loader) savePlan() error { return writeState(l.Workspace, planName, &l.plan) }

func (p *plan) getNumber() uint32 { return p.resets.GetLastNumber() }

func (p *plan) addProofs(proofs []*ring.Proof) {
	if p.proofs == nil {
		p.proofs = map[ring.Ref]*ring.Proof{}
	}
	for _, proof := range proofs {
		p.proofs[proof.Config().Ref] = proof
	}
}

// listProofs returns the proofs that overlap prefix and precede the reset of the round, oldest first.
func (p *plan) listProofs(prefix keyspace.Prefix) (proofs []*ring.Proof) {
	for ref, proof := range p.proofs {
		if ref.Prefix.Overlaps(prefix) && ref.ResetNumber() != p.getNumber() {
			proofs = append(proofs, proof)
		}
	}
	slices.SortFunc(proofs, func(a, b *ring.Proof) int {
		return cmp.Or(a.Config().Compare(b.Config().Ref), a.Config().Prefix.Compare(b.Config().Prefix))
	})
	return proofs
}

// partitionByNewest cuts prefix at the borders of the newest old configurations.
func (p *plan) partitionByNewest(prefix keyspace.Prefix) []ring.Part {
	var configs []*ring.Config
	for _, proof := range p.listProofs(prefix) {
		configs = append(configs, proof.Config())
	}
	return ring.PartitionByNewest(prefix, configs)
}

// partitionRanges gives the new groups the prefixes of the old ones, or else those of the archive.
func (l *loader) partitionRanges() (groups []plannedRange) {
	for _, r := range l.plan.ranges {
		for _, part := range l.plan.partitionByNewest(r.prefix) {
			prefixes := []keyspace.Prefix{part.Prefix}
			if part.Config == nil {
				prefixes = keyspace.Partition(part.Prefix, l.listDefaultPrefixes(part.Prefix))
			}
			for _, r.prefix = range prefixes {
				groups = append(groups, r)
			}
		}
	}
	return groups
}

// splitRange replaces r by its parts between boundaries.
func (p *plan) splitRange(r plannedRange, boundaries []keyspace.Prefix) (parts []plannedRange) {
	index := slices.Index(p.ranges, r)
	for _, r.prefix = range keyspace.Partition(r.prefix, boundaries) {
		parts = append(parts, r)
	}
	p.ranges = slices.Replace(p.ranges, index, index+1, parts...)
	return parts
}

// listDefaultPrefixes returns the ranges that overlap prefix in the archive, or at the genesis of a new ring.
func (l *loader) listDefaultPrefixes(prefix keyspace.Prefix) (prefixes []keyspace.Prefix) {
	for _, archived := range l.listArchivedRanges(prefix) {
		prefixes = append(prefixes, archived.Prefix)
	}
	for index := uint64(0); l.IsNewRing && index < 1<<l.Network.GenesisDepth; index++ {
		prefixes = append(prefixes, keyspace.Prefix{}.Extend(index, l.Network.GenesisDepth))
	}
	return prefixes
}

// joinRanges shortens ranges, which are disjoint and in key order. Every process keeps the list of resets for ever.
func joinRanges(ranges []plannedRange) (joined []plannedRange) {
	for _, r := range ranges {
		for len(joined) > 0 && joined[len(joined)-1] == (plannedRange{r.prefix.Sibling(), r.era, r.isNewEra}) {
			joined, r.prefix = joined[:len(joined)-1], r.prefix.Parent()
		}
		joined = append(joined, r)
	}
	return joined
}

// assignEras returns the keys of ranges, which may overlap, as disjoint ranges in key order. Each key gets the era that
// known gives to it, or that of a range that contains it. So no era spreads to a neighbour.
func assignEras(known *ring.ResetList, ranges []plannedRange) (disjoint []plannedRange) {
	prefixes := listPrefixes(ranges)
	boundaries := slices.Concat(prefixes, listResetPrefixes(known))
	for _, whole := range keyspace.Union(prefixes) {
		for _, prefix := range keyspace.Partition(whole, boundaries) {
			part := plannedRange{prefix: prefix, era: known.GetMinEra(prefix)}
			for _, r := range ranges {
				if r.prefix.Covers(prefix) {
					part.era, part.isNewEra = max(part.era, r.era), part.isNewEra || r.isNewEra
				}
			}
			disjoint = append(disjoint, part)
		}
	}
	return joinRanges(disjoint)
}

func listPrefixes(ranges []plannedRange) (prefixes []keyspace.Prefix) {
	for _, r := range ranges {
		prefixes = append(prefixes, r.prefix)
	}
	return prefixes
}

func listResetPrefixes(known *ring.ResetList) (prefixes []keyspace.Prefix) {
	for _, earlier := range known.GetResets() {
		for _, listed := range earlier.Ranges {
			prefixes = append(prefixes, listed.Prefix)
		}
	}
	return prefixes
}
