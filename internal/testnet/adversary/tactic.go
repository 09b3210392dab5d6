package adversary

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// tactic is one faulty behaviour. Each hook may be nil, and reports whether it acted. A hook that
// acts takes the message over: the colluder does not pass it on.
type tactic struct {
	strategy, name string
	// onRequest gets a request or one-way message before the honest node does.
	onRequest func(c *Colluder, request *rpc.Request) bool
	// onReply gets the honest node's reply to request.
	onReply func(c *Colluder, request *rpc.Request, reply message.Message) bool
	// onSend gets a one-way message of the honest node.
	onSend func(c *Colluder, to ring.Contact, m message.Message) bool
	// onCall returns the request to send in place of one of the honest node, or nil if it does not act.
	onCall func(c *Colluder, to ring.Contact, m message.Message) message.Message
	// onDatagram gets an incoming datagram before the transport does.
	onDatagram func(c *Colluder, d *datagram) bool
	// onTick runs ticksPerHeartbeat times in each heartbeat, or once in each floodInterval.
	onTick func(c *Colluder) bool
	// floodInterval, if positive, is the mean time between the calls of onTick in all colluders together.
	floodInterval time.Duration
	// isOneWay says that onRequest takes only messages whose reply says nothing, so it never yields to reply hooks.
	isOneWay bool
	// precondition names what the tactic needs and not every run has, such as a handoff. Tactics with
	// one occasion compete for the same messages. Without an occasion, the tactic must act in every run.
	precondition string
	// isBroadcast says that the tactic acts once for each member at one occasion.
	isBroadcast bool
}

// allTactics is constant after the initialization of the package.
var allTactics []*tactic

// registerTactic adds t to its strategy. The init function of the file that implements t calls it.
func registerTactic(t tactic) { allTactics = append(allTactics, &t) }

// ListTactics returns the names of all tactics.
func ListTactics() (names []string) {
	for _, t := range allTactics {
		names = append(names, t.name)
	}
	return names
}

// IsKnownName reports whether name is a strategy or a tactic.
func IsKnownName(name string) bool { return len(selectTactics([]string{name})) > 0 }

// SelectsTactic reports whether names include the tactic tacticName or its strategy.
func SelectsTactic(names []string, tacticName string) bool {
	return slices.ContainsFunc(selectTactics(names), func(t *tactic) bool { return t.name == tacticName })
}

// minActionsPerTactic is the mean count of actions, among the tactics of one occasion, from which
// each of them has all but certainly had the first rank.
const minActionsPerTactic = 100

// broadcastActionDivisor makes minActionsPerTactic about six broadcasts in a full group.
const broadcastActionDivisor = 4

// ListRequiredActions returns the keys that must be positive in counts, the sum of Colluder.Counts
// after a run with the strategies or tactics in names: those names, and each of their tactics whose
// precondition was frequent.
func ListRequiredActions(names []string, counts map[string]uint64) []string {
	tactics, required := selectTactics(names), slices.Clone(names)
	actionCounts, tacticCounts := map[string]uint64{}, map[string]uint64{}
	for _, t := range tactics {
		if t.isBroadcast {
			actionCounts[t.precondition] += counts[t.name] / broadcastActionDivisor
		} else {
			actionCounts[t.precondition] += counts[t.name]
		}
		tacticCounts[t.precondition]++
	}
	for _, t := range tactics {
		isFrequent := t.precondition == "" || actionCounts[t.precondition] >= minActionsPerTactic*tacticCounts[t.precondition]
		if isFrequent && !slices.Contains(required, t.name) {
			required = append(required, t.name)
		}
	}
	return required
}

func selectTactics(names []string) []*tactic {
	return slices.DeleteFunc(slices.Clone(allTactics), func(t *tactic) bool {
		return !slices.Contains(names, t.strategy) && !slices.Contains(names, t.name)
	})
}
