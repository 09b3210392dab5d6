package collection

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
)

// ListTallies returns the votes so far, for each configuration.
func (c *Call) ListTallies() []*Tally { return c.tallies }

// GetTarget returns the tally whose members c asks, or nil during the route search.
func (c *Call) GetTarget() *Tally { return c.target }

// GetRound returns the number of rounds that have ended.
func (c *Call) GetRound() int { return c.round }

// GetDigest returns the digest of the queries, once one was sent.
func (c *Call) GetDigest() ring.Hash { return c.digest }

// GetDuration returns the time since c got its first target.
func (c *Call) GetDuration() time.Duration { return c.collector.env.Now() - c.startedAt }

// HasQueried reports whether c may have sent a query.
func (c *Call) HasQueried() bool { return c.hasQueried }

// CountVotes returns the number of votes in the target and in unknown configurations.
func (c *Call) CountVotes() int {
	voteCount := len(c.locator.unresolved)
	if c.target != nil {
		voteCount += c.target.Voted().Count()
	}
	return voteCount
}

// BuildTimeoutError returns routing.ErrUnavailable with the progress of the call.
func (c *Call) BuildTimeoutError() error {
	progress := "no route"
	if c.collector.router.FindRoute(c.Key) != nil {
		progress = "no query sent"
	}
	if t := c.target; t != nil {
		progress = fmt.Sprintf("%d usable votes in %s, quorum is %d", t.SelectCountable(c.operation.ListUseful(t)).Count(), t.Config().Ref, t.Config().Quorum())
	}
	return fmt.Errorf("%w: key %.8s: timeout with %s", routing.ErrUnavailable, c.Key, progress)
}
