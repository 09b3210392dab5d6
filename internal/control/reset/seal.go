package reset

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// Source is a configuration that may have served a range or may still do so, and its members that never act there
// again.
type Source struct {
	Config *ring.Config
	Sealed ring.Slots
	// Declined are the members that have dropped the configuration, and with it perhaps their records.
	Declined ring.Slots
	// IsOutdated is set if a proven configuration shows that Config has handed the range over. Its members may still
	// hold records that no later group can supply.
	IsOutdated bool
}

// Sources are the configurations from which the loader must read a range. With a quorum of sealed members in each,
// those members hold every saved write, and no earlier configuration can answer or save another.
type Sources struct {
	Groups []Source
	// IsComplete is false if no configuration is known for a part of the range.
	IsComplete bool
	// RequiredPrefix is the range, or a wider one if a split or merge has bound it to a neighbour. Unless the reset
	// covers it, a further one must: the neighbour's members may be sealed in a common configuration, or wait for one.
	RequiredPrefix keyspace.Prefix
	// Proofs are those of Groups, as far as they have one, for the Seal of such a reset.
	Proofs []*ring.Proof
}

// candidate is a configuration that a search has met.
type candidate struct {
	message.Description
	tag                message.Tag
	isActive, isPolled bool
	sealed, declined   ring.Slots
}

// search is one run of Seal.
type search struct {
	*Driver
	prefix     keyspace.Prefix
	starts     []*ring.Proof
	candidates []*candidate
	onDone     func(Sources)
}

// Seal finds and seals the sources of prefix. It begins with starts, which may be outdated, and follows every successor
// that a sealed member names. It also seals the predecessors of a configuration that may not have completed its
// handoff.
func (d *Driver) Seal(prefix keyspace.Prefix, starts []*ring.Proof, onDone func(Sources)) {
	s := &search{Driver: d, prefix: prefix, onDone: onDone}
	for _, start := range starts {
		if start.Config().Prefix.Overlaps(prefix) && start.VerifySignatures(d.network) == nil {
			s.starts = append(s.starts, start)
		}
	}
	d.env.After(0, s.pollNext)
}

// addStarts adds the starts that count. A loading group opens only after the members before it have stored its first
// configuration, so it counts once they have named that, or if another loader may have forced it open. All members of
// the first configuration may have left since.
func (s *search) addStarts() {
	for _, start := range s.starts {
		isSameReset := func(c *candidate) bool { return c.Config.ResetNumber() == start.Config().ResetNumber() }
		if !start.Config().IsLoading() || slices.ContainsFunc(s.candidates, isSameReset) || s.isForcedByOther(start.Config()) {
			s.addCandidate(message.DescribeProof(start))
		}
	}
}

func (s *search) isForcedByOther(config *ring.Config) bool {
	isOwn := func(r ring.Reset) bool { return r.Number == config.ResetNumber() && r.LoaderKey == s.key.ID() }
	return s.network.Resets.IsForcedOpen(config.ResetNumber()) && !slices.ContainsFunc(s.network.Resets.GetResets(), isOwn)
}

// addCandidate merges a verified description into the candidates, unless it is of another range or of the loader's own
// groups.
func (s *search) addCandidate(description *message.Description) {
	config := description.Config
	if !config.Prefix.Overlaps(s.prefix) || s.network.Resets.Check(config.Ref) == nil {
		return
	}
	tag := message.NewTag(config.Hash())
	c := s.findCandidate(tag)
	if c == nil {
		c = &candidate{Description: *description, tag: tag, isActive: len(config.Predecessors) == 0}
		s.candidates = append(s.candidates, c)
	}
	if c.Proof == nil {
		c.Proof = description.Proof
	}
	if description.IsComplete() {
		c.Predecessors = description.Predecessors
	}
}

func (s *search) findCandidate(tag message.Tag) *candidate {
	for _, c := range s.candidates {
		if c.tag == tag {
			return c
		}
	}
	return nil
}

// restrictToRange returns the part of the range that the overlapping config holds.
func (s *search) restrictToRange(config *ring.Config) keyspace.Prefix {
	if s.prefix.Covers(config.Prefix) {
		return config.Prefix
	}
	return s.prefix
}

// isReplaced reports whether active configurations have taken over all that c held of the range. A loading one stands
// only for its own predecessors, because its loader may not have finished.
func (s *search) isReplaced(c *candidate) bool {
	var taken []keyspace.Prefix
	for _, other := range s.candidates {
		isSameLoad := c.Config.IsLoading() && c.Config.ResetNumber() == other.Config.ResetNumber()
		if other.isActive && other.Config.Supersedes(c.Config.Ref) && (!other.Config.IsLoading() || isSameLoad) {
			taken = append(taken, other.Config.Prefix)
		}
	}
	return s.restrictToRange(c.Config).IsCoveredBy(taken)
}

// isOutdated reports whether proven configurations that do not take over from c have succeeded it in the range. A lost
// group cannot show its activation, so an outdated route or a returning peer would otherwise bind it to any ancestor.
func (s *search) isOutdated(c *candidate) bool {
	var taken []keyspace.Prefix
	hash := c.Config.Hash()
	for _, other := range s.candidates {
		isLater := other.Proof != nil && other.Config.Supersedes(c.Config.Ref) && !other.Config.IsLoading()
		if isLater && !slices.Contains(other.Config.Predecessors, hash) {
			taken = append(taken, other.Config.Prefix)
		}
	}
	return s.restrictToRange(c.Config).IsCoveredBy(taken)
}

// findBoundPrefix returns the range of config, or its parent during a merge.
func (s *search) findBoundPrefix(config *ring.Config) keyspace.Prefix {
	isMerging := config.MergePrepared || config.Origin == ring.OriginMergeRelease
	if isMerging && !s.network.Resets.HasEndedMerge(config) {
		return config.Prefix.Parent()
	}
	return config.Prefix
}

// pollNext polls the newest candidate that is left, whose activation may spare the older ones.
func (s *search) pollNext() {
	s.addStarts()
	var next *candidate
	for _, c := range s.candidates {
		if !c.isPolled && !s.isReplaced(c) && (next == nil || c.Config.Compare(next.Config.Ref) > 0) {
			next = c
		}
	}
	if next == nil {
		s.onDone(s.buildSources())
		return
	}
	next.isPolled = true
	sealMember := func(slot int, finish func(bool)) { s.sealMember(next, slot, finish) }
	forEachMember(next.Config, sealMember, func(sealed ring.Slots) {
		next.sealed = sealed
		if !next.isActive {
			for _, predecessor := range next.Predecessors {
				s.addCandidate(&message.Description{Succession: ring.Succession{Config: predecessor}})
			}
		}
		s.pollNext()
	})
}

// forEachMember runs start for each slot of config, and passes to onDone those that have finished with true.
func forEachMember(config *ring.Config, start func(slot int, finish func(bool)), onDone func(ring.Slots)) {
	var succeeded ring.Slots
	pendingCount := config.Size()
	for slot := range config.Members {
		start(slot, func(hasSucceeded bool) {
			if hasSucceeded {
				succeeded = succeeded.With(slot)
			}
			pendingCount--
			if pendingCount == 0 {
				onDone(succeeded)
			}
		})
	}
}

// sealMember finishes with true if the member is sealed in c, and has proven each successor that it names.
func (s *search) sealMember(c *candidate, slot int, finish func(isSealed bool)) {
	member, request := c.Config.Contact(slot), &message.Seal{Config: c.Config}
	callInformed(s.Driver, member, request, callTimeout, func(reply *message.SealReply, err error) {
		if err != nil {
			finish(false)
			return
		}
		if reply.HasNoSlot {
			c.declined = c.declined.With(slot)
		}
		s.describeAll(member, reply.Successors, func(isProven bool) {
			s.completeCandidate(c, member, func() {
				c.isActive = c.isActive || c.IsActivatedBy(reply.Activation)
				finish(reply.IsSealed && isProven)
			})
		})
	})
}

// findPredecessors takes the predecessors of c from the other candidates, if all are there. Colluders may be the only
// members that know c, and omit them.
func (s *search) findPredecessors(c *candidate) {
	var predecessors []*ring.Config
	for _, hash := range c.Config.Predecessors {
		predecessor := s.findCandidate(message.NewTag(hash))
		if predecessor == nil || predecessor.Config.Hash() != hash {
			return
		}
		predecessors = append(predecessors, predecessor.Config)
	}
	c.Predecessors = predecessors
}

// hasOwnHalf reports whether c is a merge, and the range lies in a half whose predecessor is a candidate. The other
// predecessor holds none of its keys, and colluders may be the only members that know c.
func (s *search) hasOwnHalf(c *candidate) bool {
	return c.Config.Origin == ring.OriginMerge && slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		return other.Config.Prefix.Covers(s.prefix) && slices.Contains(c.Config.Predecessors, other.Config.Hash())
	})
}

// completeCandidate asks member for the predecessors of c if they are unknown. Their hashes in c vouch for them.
func (s *search) completeCandidate(c *candidate, member ring.Contact, onDone func()) {
	if c.IsComplete() {
		onDone()
		return
	}
	s.describe(member, c.tag, func(description *message.Description) {
		if description != nil {
			s.addCandidate(description)
		}
		onDone()
	})
}

// describeAll adds the configurations in tags, and reports whether member has proven all that were unknown.
func (s *search) describeAll(member ring.Contact, tags []message.Tag, onDone func(isProven bool)) {
	index := slices.IndexFunc(tags, func(tag message.Tag) bool { return s.findCandidate(tag) == nil })
	if index < 0 {
		onDone(true)
		return
	}
	s.describe(member, tags[index], func(description *message.Description) {
		if description == nil || description.VerifySignatures(s.network) != nil {
			onDone(false)
			return
		}
		s.addCandidate(description)
		if description.Config.Origin == ring.OriginSplit {
			other := ring.Succession{Config: description.Config.OtherHalf(), Predecessors: description.Predecessors}
			s.addCandidate(&message.Description{Succession: other})
		}
		s.describeAll(member, tags[index+1:], onDone)
	})
}

// describe passes to onDone the unverified description of the configuration tag, or nil.
func (s *search) describe(member ring.Contact, tag message.Tag, onDone func(*message.Description)) {
	request, options := &message.Describe{Tag: tag}, rpc.CallOptions{Timeout: callTimeout, ReplySize: certificateSize}
	rpc.Call(s.transport, member, request, options, func(description *message.Description, err error) {
		if err != nil || message.NewTag(description.Config.Hash()) != tag {
			description = nil
		}
		onDone(description)
	})
}

func (s *search) buildSources() Sources {
	sources := Sources{IsComplete: true, RequiredPrefix: s.prefix}
	var held []keyspace.Prefix
	for _, c := range slices.DeleteFunc(slices.Clone(s.candidates), s.isReplaced) {
		s.findPredecessors(c)
		isOutdated := s.isOutdated(c)
		if required := s.findBoundPrefix(c.Config); !isOutdated && required.Covers(sources.RequiredPrefix) {
			sources.RequiredPrefix = required
		}
		if !c.Config.IsLoading() {
			held = append(held, c.Config.Prefix)
		}
		if c.Proof != nil {
			sources.Proofs = append(sources.Proofs, c.Proof)
		}
		sources.IsComplete = sources.IsComplete && (c.isActive || c.IsComplete() || s.hasOwnHalf(c))
		sources.Groups = append(sources.Groups, Source{c.Config, c.sealed, c.declined, isOutdated})
	}
	sources.IsComplete = sources.IsComplete && s.prefix.IsCoveredBy(held)
	return sources
}

// Commit has the members of sources store the configurations in first as their successors. onDone receives sources with
// the members that have done so. With a quorum of those, the loader of any later reset hears of first, so they may
// open.
func (d *Driver) Commit(sources Sources, first []*ring.Proof, onDone func(Sources)) {
	groups, pendingCount := slices.Clone(sources.Groups), len(sources.Groups)+1
	finishOne := func() {
		pendingCount--
		if pendingCount == 0 {
			sources.Groups = groups
			onDone(sources)
		}
	}
	for index, source := range groups {
		config := source.Config
		isElsewhere := func(p *ring.Proof) bool { return !p.Config().Prefix.Overlaps(config.Prefix) }
		successors := slices.DeleteFunc(slices.Clone(first), isElsewhere)
		commit := func(slot int, finish func(bool)) { d.commitMember(config, slot, successors, finish) }
		forEachMember(config, commit, func(committed ring.Slots) {
			groups[index].Sealed = committed
			finishOne()
		})
	}
	d.env.After(0, finishOne)
}

func (d *Driver) commitMember(config *ring.Config, slot int, successors []*ring.Proof, finish func(isCommitted bool)) {
	if len(successors) == 0 {
		finish(true)
		return
	}
	request := &message.Seal{Config: config, Commit: successors[0]}
	callInformed(d, config.Contact(slot), request, callTimeout, func(reply *message.SealReply, err error) {
		if err != nil || !reply.IsSealed {
			finish(false)
			return
		}
		d.commitMember(config, slot, successors[1:], finish)
	})
}
