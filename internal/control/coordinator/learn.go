package coordinator

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// invalidProofPenalty is how long proofs from a socket address are ignored after an invalid one.
	invalidProofPenalty = 10 * time.Second
	maxPenalizedSenders = 4096
	maxPendingCrawls    = 16
	// silentListCount is the number of list intervals without a new configuration or an
	// announcement after which a group counts as silent.
	silentListCount = 3
)

// learn countersigns the configuration of a verified proof, if it is the newest of its range.
func (s *Supervisor) learn(proof *ring.Proof) {
	s.learnConfig(proof.Config())
}

// isLearnable reports whether config is new. A yield is a decision of the upper half, but never a configuration that serves.
func (s *Supervisor) isLearnable(config *ring.Config) bool {
	return config.Origin != ring.OriginMergeRelease && s.isMissing(config.Ref)
}

// isMissing reports whether ref is the newest configuration of its range, or the newest one that a reset has invalidated.
func (s *Supervisor) isMissing(ref ring.Ref) bool {
	if s.network.Resets.IsReplaced(ref) {
		return s.lacksSealed(ref)
	}
	return s.groups.isNew(ref)
}

func (s *Supervisor) learnConfig(config *ring.Config) {
	if !s.isLearnable(config) {
		return
	}
	if s.network.Resets.IsReplaced(config.Ref) {
		s.learnSealed(config)
		return
	}
	s.forbidGenesis()
	g, displaced := s.adopt(config)
	if config.Origin == ring.OriginSplit && s.groups.isNew(config.OtherHalf().Ref) && !s.network.Resets.IsReplaced(config.OtherHalf().Ref) {
		sibling, _ := s.adopt(config.OtherHalf())
		sibling.inheritLoad(displaced)
		sibling.memberSources = g.memberSources
	}
	g.inheritLoad(displaced)
	if config.Origin == ring.OriginReset {
		g.list, g.nextListAt, g.firstListNumber = nil, 0, config.ListNumber
		s.syncGroup(g, func() {
			if g.config() == config {
				s.deliverToAll(g)
			}
		})
	}
}

// adopt countersigns config, and saves it as the newest of its range. The countersignature leaves only once
// config is durable: members replace their proof by it, and after a revocation nothing else would prove config.
func (s *Supervisor) adopt(config *ring.Config) (g *group, displaced table) {
	proof := ring.Countersign(s.key, config)
	g = s.groups.find(config.Prefix)
	isRepaired := g != nil && (g.ref.Generation < config.Generation || g.config().IsLoading() && !config.IsLoading())
	if isRepaired && g.health.diagnosis.isOutage() {
		// The advice is to repair a group that has just been repaired.
		g.health.lastProbe, g.health.diagnosis, g.health.nextProbeAt = nil, Diagnosis{}, 0
	}
	g, displaced = s.storeProof(proof)
	s.writeState(groupStatePrefix+config.Prefix.String(), config)
	s.saveMemberSources(g)
	for _, old := range displaced {
		s.deleteGroupState(old)
		s.addAnchor(old.config())
	}
	s.removeAnchors(func(anchor *ring.Config) bool { return s.groups.isCovered(anchor.Ref) })
	s.counters.Countersignatures++
	s.syncGroup(g, func() { s.router.Add(proof) })
	return g, displaced
}

// learnFromPeer is verifyAndLearn on the event loop.
func (s *Supervisor) learnFromPeer(request *rpc.Request, proof *ring.Proof) {
	s.verifyAndLearn(env.RunInline, request, proof, func() {})
}

// verifyAndLearn learns proof, unless it is invalid, has nothing new or the supervisor is overloaded. It then runs onDone.
func (s *Supervisor) verifyAndLearn(offload env.Offload, request *rpc.Request, proof *ring.Proof, onDone func()) {
	config, sender := proof.Config(), request.Address
	isUnknownReset := errors.Is(s.network.CheckValidity(config.Ref), ring.ErrUnknownReset)
	if isUnknownReset || !s.isLearnable(config) || s.verifying[sender] || s.isPenalized(sender) || !request.Admit(overload.Work{Class: overload.ClassRead}) {
		onDone()
		return
	}
	// An update may change s.network meanwhile.
	network, trimmed := *s.network, s.trimKnownSteps(proof)
	var err error
	var certified *ring.Config
	verify := func() {
		err = cmp.Or(trimmed, proof).VerifySignatures(&network)
		if err != nil && trimmed != nil {
			certified = trimmed.FindLastCertified(&network)
		}
	}
	finish := func() {
		delete(s.verifying, sender)
		onDone()
	}
	s.verifying[sender] = true
	isAccepted := offload(verify, func() {
		if s.recordVerification(sender, err) {
			// The steps before trimmed are not verified.
			s.learn(cmp.Or(trimmed, proof))
		} else {
			s.confirmByMembers(request.From, config, certified)
		}
		finish()
	})
	if !isAccepted {
		finish()
	}
}

// verifyFromPeer reports whether verify succeeds. It does not run it for a sender that has recently failed.
func (s *Supervisor) verifyFromPeer(request *rpc.Request, verify func(*ring.Network) error) bool {
	return !s.isPenalized(request.Address) && s.recordVerification(request.Address, verify(s.network))
}

func (s *Supervisor) isPenalized(sender netip.AddrPort) bool {
	failedAt, _ := s.invalidProofs.Peek(sender)
	return !sender.IsValid() || env.IsRecent(failedAt, s.env.Now(), invalidProofPenalty)
}

// recordVerification penalizes sender unless err is nil.
func (s *Supervisor) recordVerification(sender netip.AddrPort, err error) (isValid bool) {
	if err != nil {
		s.invalidProofs.Add(sender, s.env.Now())
		s.counters.InvalidProofs++
		s.env.Logger().Debug("proof rejected", "address", sender, "error", err)
	}
	return err == nil
}

// trimKnownSteps returns proof from its last earlier configuration that the supervisor knows, or nil if there
// is none. That saves verifying old steps, and accepts a proof whose base has the signature of a revoked key.
func (s *Supervisor) trimKnownSteps(proof *ring.Proof) *ring.Proof {
	for stepCount := len(proof.Steps) - 1; stepCount >= 0; stepCount-- {
		if known := s.findKnownProof(proof.Truncate(stepCount).Config()); known != nil {
			return &ring.Proof{Base: known.Base, Signature: known.Signature, Steps: proof.Steps[stepCount:]}
		}
	}
	return nil
}

func (s *Supervisor) handleAnnouncement(request *rpc.Request, announcement *message.Announcement) {
	s.verifyAndLearn(s.offload, request, announcement.Proof, func() { s.answerAnnouncement(request, announcement) })
}

// answerAnnouncement replies with the current list and never draws a new one, so a member cannot
// choose among samples.
func (s *Supervisor) answerAnnouncement(request *rpc.Request, announcement *message.Announcement) {
	announced := announcement.Proof.Config()
	overlapping, _ := s.groups.findOverlapping(announced.Prefix)
	index := slices.IndexFunc(overlapping, func(g *group) bool { return g.config().Compare(announced.Ref) >= 0 })
	if index < 0 {
		return
	}
	g := overlapping[index]
	s.shareProof(g)
	assignment := &message.Assignment{Proof: g.proof}
	if g.signer != (identity.ID{}) && !s.isSigner(g) {
		assignment.Signer = new(g.signer)
	}
	if slot := g.config().FindSlot(request.From); slot >= 0 {
		if g.config().Ref == announced.Ref {
			g.announcedAt = s.env.Now()
			g.recordUsage(slot, usage{announcement.RecordCount, announcement.ByteCount})
		}
		if g.list != nil && g.list.Number > announcement.ListNumber {
			assignment.List = g.expandList()
		}
	}
	s.sendWhenDurable(g, func() { request.Reply(assignment) })
}

func (s *Supervisor) isSilent(g *group) bool {
	return s.env.Now()-max(g.learnedAt, g.announcedAt) > silentListCount*s.network.Timing.ListInterval
}

// crawlRing asks the network about ranges that are unknown or silent.
func (s *Supervisor) crawlRing() {
	gaps := s.groups.listGaps(keyspace.Prefix{})
	for _, index := range s.env.Random().Perm(len(gaps)) {
		s.crawlRange(gaps[index])
	}
	for _, g := range s.groups {
		if s.isSilent(g) && s.env.Now()-g.crawledAt > s.network.Timing.ListInterval && s.crawlRange(g.prefix()) {
			g.crawledAt = s.env.Now()
		}
	}
}

// crawlRange starts a search for prefix, and reports whether the limit allowed it.
func (s *Supervisor) crawlRange(prefix keyspace.Prefix) bool {
	if s.crawlCount >= maxPendingCrawls {
		return false
	}
	s.crawlCount++
	s.router.Resolve(prefix.FirstKey(), true, func(proof *ring.Proof, err error) {
		s.crawlCount--
		if err == nil {
			s.learn(proof)
		}
	})
	return true
}
