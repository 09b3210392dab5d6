package gossip

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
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

// sendToDistributors also has random signers distribute updates if the member collected them from
// retries. The earlier collectors have then failed, and so may the distributors.
func (c *Channel) sendToDistributors(claim ring.Claim, updates []*message.Update) {
	o, roles := c.options, c.buildTree(claim)
	distributors := roles.listDistributors()
	for _, update := range updates {
		update.Hop = message.HopDistributor
	}
	for _, slot := range distributors {
		c.send(o.Config, slot, updates)
	}
	if slices.Index(roles.listCollectors(), o.Slot) <= getRedundancy(claim.Kind) {
		return
	}
	signers := slices.Collect(o.Pool.ListPresent(claim.Kind).Without(o.Slot).All())
	for shard, index := range o.Env.Random().Perm(len(signers))[:min(len(signers), len(distributors))] {
		for _, update := range updates {
			request := *update
			request.Shard = uint8(shard + 1)
			c.send(o.Config, signers[index], []*message.Update{&request})
		}
	}
}

// sendToShards sends updates to the recipients whose distributor is the member, and to
// extraShard, which is an Update.Shard.
func (c *Channel) sendToShards(claim ring.Claim, extraShard uint8, updates []*message.Update) {
	o := c.options
	distributors := c.buildTree(claim).listDistributors()
	if !slices.Contains(distributors, o.Slot) && extraShard == 0 {
		return
	}
	recipients := append([]*ring.Config{o.Config}, o.Host.ListRecipients(claim.Kind)...)
	for offset := range getRedundancy(claim.Kind) {
		for config, slot := range ListMembers(recipients, o.Transport.Self()) {
			isDistributor := config == o.Config && slices.Contains(distributors, slot)
			shard := (slot + offset) % len(distributors)
			if distributors[shard] == o.Slot && !isDistributor || shard+1 == int(extraShard) && offset == 0 {
				c.send(config, slot, updates)
			}
		}
	}
}
