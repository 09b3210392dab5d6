package coordinator

import (
	"maps"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// maxPendingConfirmations limits the rejected configurations about which members are being asked.
const maxPendingConfirmations = 128

// confirmByMembers learns config, whose proof from sender has failed verification, if known members confirm it.
//
// After a revocation, a genuine proof can depend on a countersignature that a restored directory lacks, or on an
// order. The thief can sign those too, so the signature counts for nothing. But an honest member holds only proofs that were
// valid when it received them. So config is learned if more than FaultLimit members of a genuine configuration hold
// its proof, unless more members of a known one vote on the range without holding it. A thief must therefore have
// taken the group over before the revocation reached it, which candidate lists would also have allowed.
//
// certified is the newest genuine configuration in the proof, or nil if the proof contains no known one.
func (s *Supervisor) confirmByMembers(sender identity.ID, config, certified *ring.Config) {
	known := s.listKnownConfigs(config.Prefix)
	overlapping, _ := s.groups.findOverlapping(config.Prefix)
	if len(known) > ring.MaxPredecessors || slices.ContainsFunc(overlapping, func(g *group) bool { return g.health.diagnosis.isServing() }) {
		return
	}
	for _, g := range overlapping {
		g.health.proofRejectedAt = s.env.Now()
	}
	genuine := known
	if certified != nil {
		genuine = []*ring.Config{certified}
	}
	// Each sender gets one confirmation at a time, so the faulty members cannot crowd out the others.
	index, hash := slices.IndexFunc(genuine, func(c *ring.Config) bool { return c.FindSlot(sender) >= 0 }), config.Hash()
	_, isBusy := s.confirming[sender]
	if index < 0 || isBusy || len(s.confirming) >= maxPendingConfirmations || slices.Contains(slices.Collect(maps.Values(s.confirming)), hash) {
		return
	}
	witnesses := genuine[index]
	s.confirming[sender] = hash
	isConfirmed, pendingCount := true, 1+len(known)
	finish := func(hasPassed bool) {
		isConfirmed = isConfirmed && hasPassed
		pendingCount--
		if pendingCount > 0 {
			return
		}
		delete(s.confirming, sender)
		if isConfirmed && s.groups.isNew(config.Ref) {
			s.env.Logger().Info("members confirmed a configuration whose proof has a revoked signature", "config", config.Ref, "witnesses", witnesses.Ref)
			s.learnConfig(config)
		}
	}
	s.listHolders(witnesses, hash, func(holders ring.Slots) { finish(holders.Count() > witnesses.FaultLimit()) })
	for _, predecessor := range known {
		s.checkDisagreement(predecessor, config, func(isContested bool) { finish(!isContested) })
	}
}

// listHolders passes to onDone the members of group that hold a proof of the configuration hash.
func (s *Supervisor) listHolders(group *ring.Config, hash ring.Hash, onDone func(ring.Slots)) {
	s.filterMembers(group, &message.Describe{Tag: message.NewTag(hash)}, func(reply message.Message) bool {
		description, isDescription := reply.(*message.Description)
		return isDescription && description.Proof != nil && description.Config.Hash() == hash
	}, onDone)
}

// checkDisagreement reports whether more than FaultLimit members of known vote on the range of config without
// holding its proof, and are at least as many as those that hold it.
func (s *Supervisor) checkDisagreement(known, config *ring.Config, onDone func(isContested bool)) {
	shared := config.Ref
	if known.Prefix.Length > shared.Prefix.Length {
		shared.Prefix = known.Prefix
	}
	s.filterMembers(known, &message.VoteProbe{Ref: shared}, func(reply message.Message) bool {
		probeReply, isProbeReply := reply.(*message.VoteProbeReply)
		return isProbeReply && probeReply.CanRead
	}, func(voters ring.Slots) {
		s.listHolders(known, config.Hash(), func(holders ring.Slots) {
			disagreeingCount := (voters &^ holders).Count()
			onDone(disagreeingCount > known.FaultLimit() && disagreeingCount >= holders.Count())
		})
	})
}
