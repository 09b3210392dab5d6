package coordinator

import (
	"fmt"
	"slices"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// The supervisor samples the first configurations of a reset and countersigns them, but remembers nothing that the
// reset depends on: the loader chooses one draft for each range, and the sealed members record which one may open.

var errRefilling = fmt.Errorf("%w: the registry is still filling", ErrTooFewPeers)

// applyResets removes the groups that the resets of the network have invalidated.
func (s *Supervisor) applyResets() {
	if s.network.Resets == nil {
		return
	}
	s.forbidGenesis()
	previous := slices.Clone(s.groups)
	s.groups = slices.DeleteFunc(s.groups, func(g *group) bool { return s.network.Resets.IsReplaced(g.ref) })
	for _, g := range previous {
		if !s.network.Resets.IsReplaced(g.ref) {
			continue
		}
		s.env.Logger().Warn("range reset", "config", g.ref, "reset", s.network.Resets.FindLatest(g.prefix()).Number)
		s.learnSealed(g.config())
		s.deleteGroupState(g)
	}
	s.router.DropRevokedRoutes()
}

// lacksSealed reports whether the invalidated configuration ref may help a loader to find the records of its range.
func (s *Supervisor) lacksSealed(ref ring.Ref) bool {
	isAsNew := func(anchor *ring.Config) bool { return anchor.Prefix == ref.Prefix && anchor.Compare(ref) >= 0 }
	return !s.groups.isCovered(ref) && !slices.ContainsFunc(s.anchors, isAsNew)
}

// learnSealed keeps an invalidated configuration as an anchor until its range serves again. A loading one has nothing that
// the configuration before it lacks.
func (s *Supervisor) learnSealed(config *ring.Config) {
	if !config.IsLoading() && config.Origin != ring.OriginMergeRelease && s.lacksSealed(config.Ref) {
		s.addAnchor(config)
	}
}

func (s *Supervisor) handleResetRequest(request *rpc.Request, m *message.ResetRequest) {
	finish := func(reply *message.ResetReply, err error) {
		if err != nil {
			reply = &message.ResetReply{Refusal: err.Error()}
		}
		s.store.Sync(func() { request.Reply(reply) })
	}
	if !s.network.Resets.HasLoader(request.From) && !request.Admit(overload.Work{Class: overload.ClassRead}) {
		return
	}
	started, _ := s.groups.findOverlapping(m.Prefix)
	switch {
	case m.Step == message.ResetCheckReady:
		s.checkReadyForReset(request, m.Prefix)
	case m.Step == message.ResetProbeGroup:
		s.probeGroupForReset(request, started)
	case m.Step == message.ResetCheckSuccessors:
		request.Reply(s.checkSuccessors(m.Prefix))
	case !s.network.Resets.IsLoader(request.From, m.Prefix):
		request.Reply(&message.ResetReply{Refusal: fmt.Sprintf("the sender is not the loader of the latest reset of %s", m.Prefix)})
	case m.Step == message.ResetListSealed:
		s.confirmResets()
		s.hasResetWholeRing = s.hasResetWholeRing || s.network.Resets.FindLatest(m.Prefix).Covers(keyspace.Prefix{})
		finish(s.listSealed(m.Prefix), nil)
	case m.Step == message.ResetSample && len(started) > 0:
		finish(nil, fmt.Errorf("the reset has already started %s", started[0].ref))
	case m.Step == message.ResetProbe && m.Draft != nil:
		reset.Probe(s.env, s.Transport, s.network.Timing, m.Draft, m.Source, func(result message.ResetProbeResult) {
			request.Reply(&message.ResetReply{Probe: result})
		})
	case m.Step == message.ResetSample || m.Step == message.ResetSampleWitnesses:
		s.sampleFirstConfig(m.Prefix, func(draft *ring.Config, err error) { finish(&message.ResetReply{Draft: draft}, err) })
	case m.Step == message.ResetStart && m.Draft != nil && m.Draft.Prefix == m.Prefix:
		proof, err := s.startFirstConfig(m.Draft)
		finish(&message.ResetReply{Proofs: []*ring.Proof{proof}}, err)
	}
}

func (s *Supervisor) listSealed(prefix keyspace.Prefix) *message.ResetReply {
	reply := &message.ResetReply{WallTime: uint64(s.env.WallTime().Unix())}
	for _, anchor := range s.anchors {
		if !anchor.Prefix.Overlaps(prefix) || !s.network.Resets.IsReplaced(anchor.Ref) {
			continue
		}
		reply.HasMore = len(reply.Proofs) == message.MaxResetProofs
		if reply.HasMore {
			break
		}
		reply.Proofs = append(reply.Proofs, ring.Countersign(s.key, anchor))
	}
	return reply
}

// findResetRange returns the range whose eras a first configuration of prefix has.
func (s *Supervisor) findResetRange(prefix keyspace.Prefix) (*ring.ResetRange, error) {
	latest := s.network.Resets.FindLatest(prefix)
	listed := latest.FindRange(prefix)
	if listed == nil || prefix.Length > ring.MaxDepth {
		return nil, fmt.Errorf("%s is not a group within one range of reset %d", prefix, latest.Number)
	}
	for _, known := range s.listKnownConfigs(prefix) {
		if known.Era > listed.Era {
			return nil, fmt.Errorf("reset %d gives era %d to %s, but %s has era %d", latest.Number, listed.Era, prefix, known.Ref, known.Era)
		}
	}
	return listed, nil
}

// sampleFirstConfig runs onDone with a draft, unless a sample of prefix is in progress: that request was a retransmission.
func (s *Supervisor) sampleFirstConfig(prefix keyspace.Prefix, onDone func(*ring.Config, error)) {
	if !s.prepareResetSample() {
		onDone(nil, errRefilling)
		return
	}
	if s.sampledResets[prefix] {
		return
	}
	s.sampledResets[prefix] = true
	s.drawSample(s.network.GroupSize, message.SampleForReset, func(drawn sample) {
		delete(s.sampledResets, prefix)
		onDone(s.draftFirstConfig(prefix, drawn))
	})
}

// prepareResetSample reports whether the registry is complete enough for the groups of the latest reset.
func (s *Supervisor) prepareResetSample() bool {
	latest := s.network.Resets.FindLatest(keyspace.Prefix{})
	hasServingGroup := latest != nil && slices.ContainsFunc(s.groups, func(g *group) bool { return g.ref.ResetNumber() < latest.Number })
	if !s.maySampleForReset(hasServingGroup) {
		return false
	}
	if s.hasResetWholeRing {
		// It is then so for their lists too, without which none can be recovered.
		s.endRefill()
	}
	return true
}

// maySampleForReset reports whether the registry is complete. A refill ends only beside serving groups, whose members can be probed.
func (s *Supervisor) maySampleForReset(hasServingGroup bool) bool {
	firstAt := s.refill.firstRegistrationAt
	return !s.refill.isActive || !hasServingGroup && firstAt != 0 && s.env.Now()-firstAt > s.network.Timing.Lease/2+s.network.Timing.Probation
}

func (s *Supervisor) draftFirstConfig(prefix keyspace.Prefix, drawn sample) (*ring.Config, error) {
	listed, err := s.findResetRange(prefix)
	if err != nil {
		return nil, err
	}
	config := s.draftConfig(prefix, drawn.contacts)
	config.Origin, config.Epoch = ring.OriginReset, 1
	config.Era, config.KeptEraCount = listed.Era, listed.KeptEraCount
	config.Generation = s.network.Resets.FindLatest(prefix).GetFirstGeneration()
	config.SetLoading(true)
	for _, known := range s.listKnownConfigs(prefix) {
		config.Epoch = max(config.Epoch, known.Epoch+1)
		if extraCount := int(known.Prefix.Length) - int(prefix.Length); extraCount >= 0 {
			// The group can merge with its sibling only if it has the same splits.
			config.SplitEpochs = known.SplitEpochs[:max(0, len(known.SplitEpochs)-extraCount)]
		}
	}
	if err := s.checkFirstSize(prefix, config.Size()); err != nil {
		return nil, err
	}
	return config, nil
}

// checkFirstSize fails if size members are too few for a first configuration of prefix. A ring of one group shrinks as far
// as in a handoff. Any other group is as large as its predecessor, or as one of genesis.
func (s *Supervisor) checkFirstSize(prefix keyspace.Prefix, size int) error {
	minSize, minSuccessorSize := s.network.GenesisPeers, 1
	for _, known := range s.listKnownConfigs(prefix) {
		minSize, minSuccessorSize = max(minSize, known.Size()), max(minSuccessorSize, s.network.GetMinSuccessorSize(known))
	}
	minSize = min(minSize, s.network.GroupSize)
	if prefix.Length == 0 {
		minSize = minSuccessorSize
	}
	if size < minSize {
		return fmt.Errorf("%w: %d answered, and the group of %s needs %d", ErrTooFewPeers, size, prefix, minSize)
	}
	return nil
}

// startFirstConfig countersigns draft, and tells its members once that is durable.
func (s *Supervisor) startFirstConfig(draft *ring.Config) (*ring.Proof, error) {
	listed, err := s.findResetRange(draft.Prefix)
	if err != nil {
		return nil, err
	}
	isFirst := draft.Origin == ring.OriginReset && draft.IsLoading() && len(draft.Predecessors) == 0
	generation := s.network.Resets.FindLatest(draft.Prefix).GetFirstGeneration()
	if !isFirst || draft.NetworkID != s.network.ID || draft.GetEras() != listed.GetEras() || draft.Generation != generation {
		return nil, fmt.Errorf("%s is no first configuration of the latest reset", draft.Ref)
	}
	for _, known := range s.listKnownConfigs(draft.Prefix) {
		if known.Origin == ring.OriginReset && known.Generation == generation && known.Hash() != draft.Hash() {
			return nil, fmt.Errorf("the reset has already started %s with other members", known.Ref)
		}
	}
	s.learnConfig(draft)
	if g := s.groups.find(draft.Prefix); g != nil {
		s.shareProof(g)
	}
	return ring.Countersign(s.key, draft), nil
}

// diagnoseLoading describes a group whose loader has not opened it.
func diagnoseLoading(p *healthProbe) Diagnosis {
	return Diagnosis{
		HealthUnavailable,
		fmt.Sprintf("Reset %d is loading the range, and %d of %d members answer.", p.config.ResetNumber(), p.answerCount, p.config.Size()),
		fmt.Sprintf("Wait for the command. If it has stopped, repeat it: pollen ring reset '%s'", p.config.Prefix),
	}
}
