// Package gossip spreads the signed statements of a configuration with a number of messages that
// is linear in its size.
//
// A signer sends its statement to a few collectors. They pass a certificate, or a batch of statements,
// to the distributors, and each distributor passes it to its shard of the recipients. A faulty
// collector or distributor can only withhold. A signer that sees no result therefore tries the next
// collector, and pulls from one random member. No step has all members send to all.
package gossip

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// attemptsPerDoubling is the number of attempts after which a signer doubles its timeout.
	attemptsPerDoubling = 3
	maxRetryInterval    = time.Minute
)

// Host is the membership that a Channel serves.
type Host interface {
	// ListRecipients returns the other configurations whose members wait for the statements of kind.
	ListRecipients(kind ring.ClaimKind) []*ring.Config
	// ListUnavailable returns the members that would probably forward no statement of kind.
	ListUnavailable(kind ring.ClaimKind) ring.Slots
	// LacksSupport reports whether the member still waits for others to sign what it signed in own.
	LacksSupport(own *ring.Statement) bool
	// SummarizeReports returns a value that changes when the reports in the pool allow a new conclusion.
	// It is zero while they allow none.
	SummarizeReports() uint64
	// SuspectsPartition reports whether reports can probably lead to no successor at present.
	SuspectsPartition() bool
	// PullFrom asks the member in slot for the statements of kind.
	PullFrom(slot int, kind ring.ClaimKind)
}

// Options are the dependencies of a Channel.
type Options struct {
	Env       env.Env
	Transport rpc.Transport
	Host      Host
	Config    *ring.Config
	// Slot is that of the local peer in Config.
	Slot int
	Pool *Pool
	// ReportDelay is the time for which a collector gathers reports.
	ReportDelay time.Duration
	// ForwardsAllReady also spreads the ready statements that arrive after their certificate.
	ForwardsAllReady bool
}

// Channel is one member's part as a signer, collector and distributor in one configuration.
type Channel struct {
	options  Options
	tag      message.Tag
	isClosed bool
	batches  map[batchKey]*batch
	// reportSummary is the result of SummarizeReports at the latest batch of reports.
	reportSummary uint64
}

// NewChannel returns the channel of one membership.
func NewChannel(options Options) *Channel {
	return &Channel{options: options, tag: message.NewTag(options.Config.Hash()), batches: map[batchKey]*batch{}}
}

// Close ends all transmissions.
func (c *Channel) Close() { c.isClosed = true }

// Publish adds the member's own statement to the pool and sends it. It retries while the statement
// lacks support, first after timeout.
func (c *Channel) Publish(own *ring.Statement, timeout time.Duration) {
	c.options.Pool.Add(own)
	c.Forward(Accepted{Statements: []*ring.Statement{own}})
	if c.options.Pool.findCertificate(own.Claim) == nil || c.isBatchedNow(own) {
		c.sendToCollectors(own, timeout, 0)
	}
}

// sendToCollectors advances by one collector for each attempt, so a lost datagram is sent again.
func (c *Channel) sendToCollectors(own *ring.Statement, timeout time.Duration, attempt int) {
	o := c.options
	collectors, updates := c.buildTree(own.Claim).listCollectors(), c.packStatements([]*ring.Statement{own})
	updates[0].Hop = message.HopCollector
	for offset := range min(getRedundancy(own.Kind)+1, len(collectors)) {
		if slot := collectors[(attempt+offset)%len(collectors)]; slot == o.Slot {
			c.addToBatch(own, message.HopCollector, 0)
		} else {
			c.send(o.Config, slot, updates)
		}
	}
	delay := ratelimit.ComputeBackoff(timeout, maxRetryInterval, attempt/attemptsPerDoubling)
	overload.StartTimer(o.Env, o.Transport, delay, overload.Reply*3, func() {
		isCurrent := o.Pool.Get(own.Kind, o.Slot).Claim == own.Claim
		if !c.isClosed && isCurrent && o.Pool.findCertificate(own.Claim) == nil && o.Host.LacksSupport(own) {
			c.pull(own.Claim, attempt)
			c.sendToCollectors(own, timeout, attempt+1)
		}
	})
}

// pull alternates between the distributors, which have a result first, and all members, of which most are honest.
func (c *Channel) pull(claim ring.Claim, attempt int) {
	roles := c.buildTree(claim)
	sources := roles.listDistributors()
	if attempt%2 == 1 {
		sources = roles.listCollectors()
	}
	sources = slices.DeleteFunc(sources, func(slot int) bool { return slot == c.options.Slot })
	if len(sources) > 0 {
		c.options.Host.PullFrom(sources[c.options.Env.Random().IntN(len(sources))], claim.Kind)
	}
}

func (c *Channel) buildTree(claim ring.Claim) tree {
	return buildTree(c.options.Config, claim, c.options.Host.ListUnavailable(claim.Kind).Without(c.options.Slot))
}

// packStatements names the subject of a promise, so that the receiver fetches that recovery.
func (c *Channel) packStatements(statements []*ring.Statement) []*message.Update {
	updates := message.PackStatements(c.tag, statements)
	for _, update := range updates {
		if first := update.Statements[0]; first.Kind == ring.ClaimPromise {
			update.Related = []message.Tag{message.NewTag(first.Subject)}
		}
	}
	return updates
}

func (c *Channel) send(config *ring.Config, slot int, updates []*message.Update) {
	if c.isClosed || config.Members[slot].ID == c.options.Transport.Self() {
		return
	}
	for _, update := range updates {
		c.options.Transport.Send(config.Contact(slot), update)
	}
}
