package gossip

import (
	"cmp"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// Forward passes on what the pool has just accepted.
func (c *Channel) Forward(accepted Accepted) {
	pool := c.options.Pool
	for _, certificate := range accepted.Certificates {
		c.sendToShards(certificate.Claim, accepted.shard, c.packCertificate(certificate))
	}
	for _, statement := range slices.Concat(accepted.Statements, accepted.repeated) {
		if c.isBatchedNow(statement) {
			c.addToBatch(statement, accepted.hop, accepted.shard)
		} else if certificate := pool.Certify(statement.Claim, c.options.Config.Quorum()); pool.isNewerCertificate(certificate) {
			pool.addCertificate(certificate)
			c.sendToDistributors(certificate.Claim, c.packCertificate(certificate))
			c.sendToShards(certificate.Claim, 0, c.packCertificate(certificate))
		}
	}
}

func (c *Channel) packCertificate(certificate *ring.Certificate) []*message.Update {
	return []*message.Update{{Tag: c.tag, Certificates: []*ring.Certificate{certificate}}}
}

// sendToDistributors also has a random signer serve each shard whose distributors may have failed.
func (c *Channel) sendToDistributors(claim ring.Claim, updates []*message.Update) {
	o, roles := c.options, c.buildTree(claim)
	for _, update := range updates {
		update.Hop = message.HopDistributor
	}
	substitutes := o.Pool.ListPresent(claim.Kind).Without(o.Slot)
	for _, slot := range roles.listDistributors() {
		c.send(o.Config, slot, updates)
		substitutes = substitutes.Without(slot)
	}
	for _, shard := range c.listUnconfirmedShards(roles, claim.Kind) {
		choices := slices.Collect(cmp.Or(substitutes&o.Config.Reachable(), substitutes).All())
		if len(choices) == 0 {
			return
		}
		slot := choices[o.Env.Random().IntN(len(choices))]
		substitutes = substitutes.Without(slot)
		for _, update := range updates {
			request := *update
			request.Shard = uint8(shard + 1)
			c.send(o.Config, slot, []*message.Update{&request})
		}
	}
}

// listUnconfirmedShards returns the shards of which no distributor has signed a statement of kind. It
// returns all if the member collects from retries, because the earlier collectors have then failed.
func (c *Channel) listUnconfirmedShards(roles tree, kind ring.ClaimKind) (shards []int) {
	distributors, signers := roles.listDistributors(), c.options.Pool.ListPresent(kind)
	if slices.Index(roles.listCollectors(), c.options.Slot) > getRedundancy(kind) {
		signers = 0
	}
	for shard, first := range distributors {
		if last := distributors[(shard+getRedundancy(kind)-1)%len(distributors)]; !signers.Has(first) && !signers.Has(last) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// sendToShards sends updates to the recipients whose distributor is the member, and to
// extraShard, which is an Update.Shard.
func (c *Channel) sendToShards(claim ring.Claim, extraShard uint8, updates []*message.Update) {
	o := c.options
	distributors := c.buildTree(claim).listDistributors()
	if !slices.Contains(distributors, o.Slot) && extraShard == 0 {
		return
	}
	recipients, skipped := append([]*ring.Config{o.Config}, o.Host.ListRecipients(claim.Kind)...), c.listSkippedSlots(claim.Kind)
	for offset := range getRedundancy(claim.Kind) {
		for config, slot := range ListMembers(recipients, o.Transport.Self()) {
			isDistributor := config == o.Config && slices.Contains(distributors, slot)
			shard := (slot + offset) % len(distributors)
			isRecipient := distributors[shard] == o.Slot && !isDistributor || shard+1 == int(extraShard) && offset == 0
			if isRecipient && (config != o.Config || !skipped.Has(slot)) {
				c.send(config, slot, updates)
			}
		}
	}
}

// listSkippedSlots returns the members that get no statements of kind, because a partition probably drops them. They pull after it.
func (c *Channel) listSkippedSlots(kind ring.ClaimKind) ring.Slots {
	if host := c.options.Host; kind == ring.ClaimReport && host.SuspectsPartition() {
		return host.ListUnavailable(kind)
	}
	return 0
}
