package adversary

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"pollen.example/pollen/internal/format/message"
)

// periodsPerHeartbeat makes a period longer than most lookups, so that a reader hears one lie from
// all colluders, and short enough that a run of a few heartbeats gives each tactic the first rank.
const periodsPerHeartbeat = 8

// ranking orders the tactics for one group and period. All colluders derive the same ranking, and
// the first tactic that applies to a message takes it.
type ranking struct {
	tactics []*tactic
	// prefersReplies disables the request hooks, which would always preempt the reply hooks.
	prefersReplies bool
}

// getRanking returns the current ranking for the group that m concerns. Messages that name no
// group share one ranking.
func (c *Colluder) getRanking(m message.Message) ranking {
	if period := c.env.WallTime().UnixNano() / int64(c.network.Timing.Heartbeat/periodsPerHeartbeat); period != c.period {
		c.period = period
		clear(c.rankings)
	}
	var group string
	switch m := m.(type) {
	case message.Query:
		group = m.Header().Ref.Prefix.String()
	case *message.Update:
		group = string(m.Tag[:])
	}
	r, isCached := c.rankings[group]
	if !isCached {
		random := rand.New(rand.NewChaCha8(c.hashShared([]byte(group), strconv.AppendInt(nil, c.period, 10))))
		r.tactics = slices.Clone(c.tactics)
		random.Shuffle(len(r.tactics), func(a, b int) { r.tactics[a], r.tactics[b] = r.tactics[b], r.tactics[a] })
		r.prefersReplies = random.IntN(2) == 0 && slices.ContainsFunc(r.tactics, func(t *tactic) bool { return t.onReply != nil })
		c.rankings[group] = r
	}
	return r
}

// applyFirstTactic offers a message to the tactics of r until one takes it.
func (c *Colluder) applyFirstTactic(r ranking, offer func(*tactic) bool) bool {
	index := slices.IndexFunc(r.tactics, offer)
	if index >= 0 {
		c.countAction(r.tactics[index])
	}
	return index >= 0
}
