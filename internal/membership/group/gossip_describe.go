package group

import (
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// Limits on fetching descriptions of unknown configurations.
const (
	// Strangers get maxPendingDescribes together, and maxDescribesPerSource for one address. Known senders need neither.
	maxPendingDescribes   = 256
	maxDescribesPerSource = 16
	maxDescribesPerPeer   = 2
	maxIgnoredTags        = 64
	descriptionReplySize  = 3500
)

// descriptionSource is the peer that is asked for a description. network is the source of its datagrams, and zero if it
// is known or has sent none.
type descriptionSource struct {
	id      identity.ID
	network netip.Prefix
}

// Learn takes note of a verified proof from outside the group protocol.
func (g *Manager) Learn(proof *ring.Proof) {
	config := proof.Config()
	isAffected := func(m *membership) bool { return config.Supersedes(m.config.Ref) || config.Ref == m.config.Ref }
	if config.FindSlot(g.key.ID()) < 0 && !slices.ContainsFunc(g.memberships, isAffected) || g.network.Resets.IsReplaced(config.Ref) {
		return
	}
	v := g.applyDescription(message.DescribeProof(proof))
	if !v.isComplete() {
		g.completeView(v)
	}
}

// learnCurrentConfig asks other groups for the configuration that holds the first key of prefix.
func (g *Manager) learnCurrentConfig(prefix keyspace.Prefix) {
	g.router.Resolve(prefix.FirstKey(), true, func(proof *ring.Proof, err error) {
		if err == nil {
			g.Learn(proof)
		}
	})
}

// completeView asks a member of v for the proof or the predecessors that v lacks.
func (g *Manager) completeView(v *view) {
	g.completeMerge(v)
	if g.isFullyKnown(v.tag) {
		return
	}
	if member, found := g.pickMember(v.config); found && !g.dropped.Includes(v.config.Ref) {
		g.requestDescription(v.tag, member)
	}
}

// completeMerge takes the predecessors of a merge from the routes of its halves. Members that restart
// during the agreement decide it without knowing the upper half, so no honest member may have both.
func (g *Manager) completeMerge(v *view) {
	if v.config.Origin != ring.OriginMerge || v.isComplete() || v.proof == nil {
		return
	}
	description := v.describe()
	for half := range uint64(2) {
		if route := g.router.Find(v.config.Prefix.Extend(half, 1).FirstKey()); route != nil {
			description.Predecessors = append(description.Predecessors, route.Config())
		}
	}
	if description.IsComplete() {
		g.applyDescription(description)
	}
}

// applyDescription applies a verified description to every membership that it concerns.
func (g *Manager) applyDescription(description *message.Description) *view {
	v := g.internDescription(description)
	if v.proof == nil {
		g.applyOrder(v)
	} else {
		g.applyProven(v)
		if v.config.Origin == ring.OriginSplit {
			g.applyOtherHalf(v)
		}
	}
	g.advance()
	return v
}

// applyOtherHalf derives the sibling of a split. Its proof follows if the split's precommits do.
func (g *Manager) applyOtherHalf(half *view) {
	description := half.describe()
	description.Config, description.Proof = half.config.OtherHalf(), nil
	if stepCount := len(half.proof.Steps); stepCount > 0 {
		if certificate := half.proof.Steps[stepCount-1].Certificate; certificate != nil && certificate.Kind == ring.ClaimPrecommit {
			description.Proof = half.proof.Truncate(stepCount - 1).Extend(ring.Step{Config: description.Config, Certificate: certificate})
		}
	}
	g.applyProven(g.internDescription(description))
}

// applyProven handles a configuration that is known to be decided.
func (g *Manager) applyProven(v *view) {
	for _, m := range slices.Clone(g.memberships) {
		switch {
		case v.succeeds(m.view) && v.config.Origin == ring.OriginRecovery:
			m.promise(v)
		case v.succeeds(m.view):
			m.freeze(v)
		case v.config.Supersedes(m.config.Ref):
			// Some configuration after this membership was active, so nobody needs it.
			m.drop(v.config.Prefix)
		default:
			m.acceptMergeRelease(v)
		}
	}
	if v.proof == nil || v.config.Origin == ring.OriginMergeRelease {
		return
	}
	g.publishRoute(v)
	if v.isComplete() {
		g.joinPredecessors(v)
		g.join(v)
	}
}

// joinPredecessors makes the promises to the proven recovery v that applyOrder would have made. Nobody spreads the
// order after the proof, and the takeover needs the members that missed it as sources if a promiser fails.
func (g *Manager) joinPredecessors(v *view) {
	if v.config.Origin != ring.OriginRecovery || v.isActive() {
		return
	}
	for _, predecessor := range v.predecessors {
		m := g.join(predecessor)
		if m != nil {
			m.promise(v)
		}
	}
}

// publishRoute hands v to the router once it can answer reads in place of its predecessors.
// A client that learned it earlier would wait for the handoff although they still answer.
func (s *services) publishRoute(v *view) {
	if v.proof != nil && v.proof != v.routedProof && (v.config.Origin == ring.OriginRecovery || s.isSwitchDue(v)) {
		// A membership outlasts the revocation of its proof, which a thief may have signed.
		v.routedProof = v.proof
		if !v.hasOldSignature(s.network) || v.proof.Verify(s.network) == nil {
			s.router.Add(v.proof)
		}
	}
}

// join returns the local membership in v, and creates it if the peer holds a slot and has
// never held it before. Otherwise it returns nil.
func (g *Manager) join(v *view) *membership {
	if v.member != nil || v.config.FindSlot(g.key.ID()) < 0 || g.dropped.Includes(v.config.Ref) || g.network.Resets.IsReplaced(v.config.Ref) {
		return v.member
	}
	if v.proof != nil && g.FindConfig(v.config.Ref) != nil {
		return nil
	}
	// A configuration that a known one has replaced is joined only to be a source for it.
	for _, other := range g.memberships {
		if other.proof != nil && other.config.Supersedes(v.config.Ref) && !other.succeeds(v) {
			return nil
		}
	}
	m := g.addMembership(v)
	if g.precedesConfig(v) {
		m.state.Add(lifecycle.Joined)
	}
	m.log("membership started")
	for _, other := range g.memberships {
		if other.proof != nil && other.succeeds(v) {
			g.applyProven(other.view)
			break
		}
	}
	m.save()
	return m
}

// requestDescription fetches the configuration tag from a peer, unless it arrives by itself.
func (g *Manager) requestDescription(tag message.Tag, from ring.Contact) {
	if source, isPending := g.describing[tag]; isPending && source.id != from.ID {
		// A new member is told only once, so a silent source must not hide the other senders.
		overload.StartTimer(g.env, g.transport, 2*timing.FastTick, overload.Fallback, func() {
			if g.describing[tag] == source {
				delete(g.describing, tag)
				g.requestDescription(tag, from)
			}
		})
	}
	if !g.needsDescription(tag) {
		return
	}
	source, isKnown := descriptionSource{id: from.ID}, g.isKnownSender(from.ID)
	if !isKnown {
		source.network = ratelimit.GetSource(g.transport.GetLink(from.ID).Source)
	}
	if !g.hasDescribeCapacity(source) {
		return
	}
	g.describing[tag] = source
	g.env.After(timing.DescribeDelay, func() {
		if g.isFullyKnown(tag) {
			delete(g.describing, tag)
			return
		}
		// Anybody can mention an unknown tag.
		options := rpc.CallOptions{Timeout: timing.RoundTimeout, ReplySize: descriptionReplySize, IsNamedByRequester: !isKnown, TestsMTU: true}
		rpc.Call(g.transport, from, &message.Describe{Tag: tag}, options, func(description *message.Description, err error) {
			delete(g.describing, tag)
			if err != nil || message.NewTag(description.Config.Hash()) != tag || g.verifyDescription(description) != nil {
				return
			}
			v := g.applyDescription(description)
			if v.proof != nil && v.isComplete() {
				g.ignoredTags.Add(tag, g.env.Now())
				for _, inviter := range g.learners.TakeDeferredInvitations(tag) {
					g.countInvitation(v, inviter)
				}
			}
		})
	})
}

func (g *Manager) isFullyKnown(tag message.Tag) bool {
	v := g.views[tag]
	return v != nil && v.proof != nil && v.isComplete()
}

func (g *Manager) needsDescription(tag message.Tag) bool {
	if _, pending := g.describing[tag]; pending || g.isFullyKnown(tag) {
		return false
	}
	ignoredAt, found := g.ignoredTags.Get(tag)
	return !found || g.env.Now()-ignoredAt >= g.timing.Tick
}

func (g *Manager) hasDescribeCapacity(source descriptionSource) bool {
	peerCount, networkCount := 0, 0
	for _, other := range g.describing {
		if other.id == source.id {
			peerCount++
		}
		if other.network == source.network {
			networkCount++
		}
	}
	return peerCount < maxDescribesPerPeer && (!source.network.IsValid() || networkCount < maxDescribesPerSource && len(g.describing) < maxPendingDescribes)
}

func (g *Manager) verifyDescription(description *message.Description) error {
	if err := g.network.CheckValidity(description.Config.Ref); err != nil {
		return err
	}
	return description.VerifySignatures(g.network)
}

// buildSenderContact returns the contact of the sender of request, for a call back.
func buildSenderContact(request *rpc.Request) ring.Contact {
	if request.Verified {
		return ring.Contact{ID: request.From, Address: request.Address}
	}
	return ring.Contact{ID: request.From}
}

func (g *Manager) handleDescribe(request *rpc.Request, m *message.Describe) {
	if v := g.views[m.Tag]; v != nil && (v.proof != nil || v.order != nil) {
		request.Reply(v.describe())
	} else if sealed := g.sealed.FindDescription(m.Tag); sealed != nil {
		request.Reply(sealed)
	} else {
		request.Reply(&message.Ack{})
	}
}

func (g *Manager) handleDescription(request *rpc.Request, description *message.Description) {
	if g.verifyDescription(description) == nil {
		g.applyDescription(description)
		request.Reply(&message.Ack{})
	}
}
