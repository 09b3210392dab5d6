package cluster

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// SendToRange sends m from the client to each peer that holds key.
func (c *Cluster) SendToRange(key keyspace.Key, m message.Message) {
	for _, peer := range c.Peers {
		if slices.ContainsFunc(peer.Groups.Proofs(), func(proof *ring.Proof) bool { return proof.Config().Prefix.Contains(key) }) {
			c.Client.Transport.Send(peer.Status().Contact, m)
		}
	}
}

// SignList returns a new list for config, which repeats candidates.
func (c *Cluster) SignList(config *ring.Config, resize ring.Resize, candidates []*Peer) *ring.CandidateList {
	list := &ring.CandidateList{Prefix: config.Prefix, Number: uint64(c.WallTime().UnixMilli()), Size: uint8(config.Size()), Resize: resize}
	for index := range list.ReserveStart() + len(candidates) {
		peer := candidates[index%len(candidates)]
		list.Candidates = append(list.Candidates, ring.Contact{ID: peer.Key.ID(), Address: peer.Host.Address()})
	}
	list.Sign(c.Parameters.ID, c.SupervisorKey)
	return list
}

// SendList gives the members of config a list from SignList.
func (c *Cluster) SendList(config *ring.Config, resize ring.Resize, candidates []*Peer) *ring.CandidateList {
	list := c.SignList(config, resize, candidates)
	c.SendToRange(config.Prefix.FirstKey(), &message.Assignment{Proof: ring.Countersign(c.SupervisorKey, config), List: list})
	return list
}

// OrderMerges sends each group a list that orders a merge.
func (c *Cluster) OrderMerges(configs []*ring.Config) {
	for _, config := range configs {
		c.SendList(config, ring.ResizeMerge, c.ListMembers(config))
	}
}

// SignAsMembers returns the statement of every member of config for claim.
func (c *Cluster) SignAsMembers(config *ring.Config, claim ring.Claim) (statements []*ring.Statement) {
	for _, peer := range c.ListMembers(config) {
		statements = append(statements, ring.SignStatement(peer.Key, config.Hash(), config.FindSlot(peer.Key.ID()), claim))
	}
	return statements
}

// BuildCertificate combines statements of one claim, which it sorts by slot.
func BuildCertificate(statements []*ring.Statement) *ring.Certificate {
	slices.SortFunc(statements, func(a, b *ring.Statement) int { return cmp.Compare(a.Slot, b.Slot) })
	certificate := &ring.Certificate{}
	for _, statement := range statements {
		certificate.Claim, certificate.Signers = statement.Claim, certificate.Signers.With(int(statement.Slot))
		certificate.Signatures = append(certificate.Signatures, statement.Signature)
	}
	return certificate
}

// SendDecision tells the members of current that they have decided to keep their slots for another epoch.
func (c *Cluster) SendDecision(current *ring.Config, adjust ...func(*ring.Config)) *ring.Config {
	next := *current
	next.Origin, next.Epoch, next.Predecessors = ring.OriginChange, next.Epoch+1, []ring.Hash{current.Hash()}
	for _, change := range adjust {
		change(&next)
	}
	precommits := BuildCertificate(c.SignAsMembers(current, ring.Claim{Kind: ring.ClaimPrecommit, Round: 1, Subject: next.Hash()}))
	c.SendToRange(next.Prefix.FirstKey(), &message.Description{
		Succession: ring.Succession{Config: &next, Predecessors: []*ring.Config{current}},
		Proof:      ring.Countersign(c.SupervisorKey, current).Extend(ring.Step{Config: &next, Certificate: precommits}),
	})
	return &next
}

// BuildRecovery returns a plan with the range and the members of the first of predecessors.
func BuildRecovery(predecessors ...*ring.Config) ring.Succession {
	successor, last := *predecessors[0], predecessors[len(predecessors)-1]
	successor.Origin, successor.Generation, successor.Epoch, successor.Predecessors = ring.OriginRecovery, last.Generation+1, last.Epoch+1, nil
	for _, predecessor := range predecessors {
		successor.Predecessors = append(successor.Predecessors, predecessor.Hash())
	}
	return ring.Succession{Config: &successor, Predecessors: predecessors}
}

// SignRequest returns a request for plan that every member of stalled has signed.
func (c *Cluster) SignRequest(stalled *ring.Config, plan ring.Succession) *message.OrderRequest {
	reports := BuildCertificate(c.SignAsMembers(stalled, ring.Claim{Kind: ring.ClaimStall, Subject: plan.Config.Hash()}))
	return &message.OrderRequest{RecoveryRequest: ring.RecoveryRequest{Succession: plan, Stalled: ring.Countersign(c.SupervisorKey, stalled), Reports: reports}}
}

// SendOrder sends an order for plan, from the party that its predecessors name, to the members of its range.
func (c *Cluster) SendOrder(plan ring.Succession) {
	order := ring.SignOrder(c.SupervisorKey, plan.Config, 0)
	if plan.Orderers().IncludesArbiter() {
		order = c.ForgeArbiterOrder(plan)
	}
	c.SendToRange(plan.Config.Prefix.FirstKey(), &message.Description{Succession: plan, Order: order})
}

// ForgeArbiterOrder returns the order for plan of an arbiter that the supervisor has countersigned, and that does not run.
func (c *Cluster) ForgeArbiterOrder(plan ring.Succession) *ring.OrderProof {
	arbiter := &ring.Config{
		Ref: ring.Ref{Prefix: plan.Config.Prefix.NextKey().Prefix(ring.MaxDepth)}, NetworkID: c.Parameters.ID,
		Order: plan.BuildOrder(), Members: ToMembers(c.Peers[:1]),
	}
	ready := c.SignAsMembers(arbiter, ring.Claim{Kind: ring.ClaimReady, Subject: arbiter.Hash()})
	return &ring.OrderProof{Arbiter: ring.Countersign(c.SupervisorKey, arbiter), Certificate: BuildCertificate(ready)}
}

// SeparateGroups kills the supervisor, gives each group its own peers, and returns the new configurations.
func (c *Cluster) SeparateGroups() []*ring.Config {
	c.RunFor(time.Minute)
	c.SupervisorHost.Kill()
	for index, config := range c.WaitUntilHealthy(time.Second) {
		members := ToMembers(c.Peers[index*config.Size():][:config.Size()])
		c.SendDecision(config, func(next *ring.Config) { next.Members = members })
	}
	c.RunFor(2 * time.Minute)
	return c.WaitUntilHealthy(time.Second)
}
