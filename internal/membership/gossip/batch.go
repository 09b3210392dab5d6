package gossip

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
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

// batch holds the statements of one kind that the member forwards in one role.
type batch struct {
	pending ring.Slots
	// latest holds the last statement of each signer that was added.
	latest      [ring.MaxGroupSize]*ring.Statement
	startCounts [ring.MaxGroupSize]uint8
	extraShard  uint8
	dueAt       time.Duration
	cancel      env.Cancel
}

type batchKey struct {
	kind ring.ClaimKind
	role message.Hop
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

func (c *Channel) addToBatch(statement *ring.Statement, role message.Hop, extraShard uint8) {
	o, key, signer := c.options, batchKey{statement.Kind, role}, int(statement.Slot)
	if role != message.HopCollector && role != message.HopDistributor || !c.isBatchedNow(statement) {
		return
	}
	if c.batches[key] == nil {
		c.batches[key] = new(batch)
	}
	b := c.batches[key]
	if b.latest[signer] == statement {
		return
	}
	b.latest[signer], b.pending, b.extraShard = statement, b.pending.With(signer), cmp.Or(extraShard, b.extraShard)
	// Most reports change no conclusion. They wait for one that does.
	isIrrelevant := key == batchKey{ring.ClaimReport, message.HopCollector} && o.Host.SummarizeReports() == c.reportSummary
	delay := c.computeBatchDelay(statement.Claim, key.role)
	if b.cancel != nil && b.dueAt <= o.Env.Now()+delay || isIrrelevant || b.startCounts[signer] == maxBatchesPerSigner {
		return
	}
	b.startCounts[signer]++
	b.cancel.Stop()
	b.dueAt, b.cancel = o.Env.Now()+delay, o.Env.After(delay, func() { c.sendBatch(key) })
}

func (c *Channel) computeBatchDelay(claim ring.Claim, role message.Hop) time.Duration {
	switch o := c.options; {
	case role == message.HopDistributor:
		// The batches of two collectors are nearly equal, so a distributor does not wait for the second.
		return 0
	case claim.Kind == ring.ClaimReport && o.Host.SuspectsPartition():
		return overload.ExtendTimeout(o.Transport, 8*o.ReportDelay, overload.Reply)
	case claim.Kind == ring.ClaimReport:
		return overload.ExtendTimeout(o.Transport, o.ReportDelay, overload.Reply)
	case claim.Kind == ring.ClaimReady:
		// Nothing waits for these, so one batch should hold them all.
		return 8 * o.ReportDelay
	case slices.Contains([]int{o.Config.Majority(), o.Config.Quorum()}, o.Pool.ListSigners(claim).Count()):
		return 0
	default:
		return overload.ExtendTimeout(o.Transport, batchDelay, overload.Reply)
	}
}

func (c *Channel) sendBatch(key batchKey) {
	b, claim := c.batches[key], ring.Claim{Kind: key.kind}
	var statements []*ring.Statement
	for slot := range b.pending.All() {
		statements = append(statements, b.latest[slot])
	}
	switch {
	case key.role == message.HopDistributor:
		c.sendToShards(claim, b.extraShard, c.packStatements(statements))
	case slices.Index(c.buildTree(claim).listCollectors(), c.options.Slot) < batchCollectorCount:
		c.sendToDistributors(claim, c.packStatements(statements))
		c.Forward(Accepted{Statements: statements, hop: message.HopDistributor})
		if key.kind == ring.ClaimReport {
			c.reportSummary = c.options.Host.SummarizeReports()
		}
	}
	b.pending, b.extraShard, b.cancel = 0, 0, nil
}
