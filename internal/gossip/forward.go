package gossip

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
)

const (
	// batchDelay is the time for which the first statement of a batch waits for others.
	batchDelay = 200 * time.Millisecond
	// batchCollectorCount is the number of members that collect batches. Were it all, a colluder
	// could make each of them forward its statements.
	batchCollectorCount = 6
	// maxBatchesPerSigner limits the batches of one kind that one signer can start. Pulls spread
	// its later statements.
	maxBatchesPerSigner = 32
)

// batch holds the statements of one kind that the member has yet to forward.
type batch struct {
	// collected holds the signers that sent their statement directly, and relayed the others.
	collected, relayed ring.Slots
	extraShard         uint8
	dueAt              time.Duration
	cancel             env.Cancel
	startCounts        [ring.MaxGroupSize]uint8
}

// isBatched reports whether members need the statements of kind one by one, and not just a
// certificate of a quorum.
func isBatched(kind ring.ClaimKind) bool {
	return kind == ring.ClaimReport || kind == ring.ClaimRound || kind == ring.ClaimPromise
}

func (c *Channel) isBatchedNow(statement *ring.Statement) bool {
	if statement.Kind == ring.ClaimReady && c.options.ForwardsAllReady {
		return c.options.Pool.findCertificate(statement.Claim) != nil
	}
	return isBatched(statement.Kind)
}

// Forward passes on what the pool has just accepted from the member in senderSlot, which may be -1.
func (c *Channel) Forward(senderSlot int, accepted Accepted) {
	for _, certificate := range accepted.Certificates {
		c.sendToShards(certificate.Claim, accepted.shard, c.packCertificate(certificate))
	}
	for _, statement := range accepted.Statements {
		if c.isBatchedNow(statement) {
			c.addToBatch(statement, int(statement.Slot) == senderSlot)
			c.batches[statement.Kind].extraShard = cmp.Or(accepted.shard, c.batches[statement.Kind].extraShard)
		} else if certificate := c.options.Pool.Certify(statement.Claim, c.options.Config.Quorum()); c.options.Pool.isNewerCertificate(certificate) {
			c.options.Pool.addCertificate(certificate)
			c.sendToDistributors(certificate.Claim, c.packCertificate(certificate))
			c.sendToShards(certificate.Claim, 0, c.packCertificate(certificate))
		}
	}
}

func (c *Channel) packCertificate(certificate *ring.Certificate) []*message.Update {
	return []*message.Update{{Tag: c.tag, Certificates: []*ring.Certificate{certificate}}}
}

func (c *Channel) addToBatch(statement *ring.Statement, isFromSigner bool) {
	o, b, signer := c.options, &c.batches[statement.Kind], int(statement.Slot)
	if isFromSigner {
		b.collected = b.collected.With(signer)
	} else {
		b.relayed = b.relayed.With(signer)
	}
	// Most reports change no conclusion. They wait for one that does.
	isIrrelevant := isFromSigner && statement.Kind == ring.ClaimReport && o.Host.SummarizeReports() == c.reportSummary
	delay := c.computeBatchDelay(statement.Claim, isFromSigner)
	if b.cancel != nil && b.dueAt <= o.Env.Now()+delay || isIrrelevant || b.startCounts[signer] == maxBatchesPerSigner {
		return
	}
	b.startCounts[signer]++
	b.cancel.Stop()
	b.dueAt, b.cancel = o.Env.Now()+delay, o.Env.After(delay, func() { c.sendBatch(statement.Claim) })
}

func (c *Channel) computeBatchDelay(claim ring.Claim, isFromSigner bool) time.Duration {
	switch o := c.options; {
	case !isFromSigner:
		// The batches of two collectors are nearly equal, so a distributor does not wait for the second.
		return 0
	case claim.Kind == ring.ClaimReport || claim.Kind == ring.ClaimReady:
		return overload.ExtendTimeout(o.Transport, o.ReportDelay, overload.Reply)
	case slices.Contains([]int{o.Config.Majority(), o.Config.Quorum()}, o.Pool.ListSigners(claim).Count()):
		return 0
	default:
		return overload.ExtendTimeout(o.Transport, batchDelay, overload.Reply)
	}
}

func (c *Channel) sendBatch(claim ring.Claim) {
	b := &c.batches[claim.Kind]
	pack := func(signers ring.Slots) []*message.Update {
		var statements []*ring.Statement
		for slot := range signers.All() {
			statements = append(statements, c.options.Pool.Get(claim.Kind, slot))
		}
		return c.packStatements(statements)
	}
	roles := c.buildTree(claim)
	if slices.Index(roles.listCollectors(), c.options.Slot) >= batchCollectorCount {
		b.collected = 0
	}
	c.sendToDistributors(claim, pack(b.collected))
	if b.extraShard != 0 || slices.Contains(roles.listDistributors(), c.options.Slot) {
		c.sendToShards(claim, b.extraShard, pack(b.collected|b.relayed))
	}
	if b.collected, b.relayed, b.extraShard, b.cancel = 0, 0, 0, nil; claim.Kind == ring.ClaimReport {
		c.reportSummary = c.options.Host.SummarizeReports()
	}
}

// sendToDistributors also has random signers distribute updates if the member collected them from
// retries. The earlier collectors have then failed, and so may the distributors.
func (c *Channel) sendToDistributors(claim ring.Claim, updates []*message.Update) {
	o, roles := c.options, c.buildTree(claim)
	distributors := roles.listDistributors()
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
