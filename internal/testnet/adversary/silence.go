package adversary

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

func init() {
	registerTactic(tactic{strategy: "drop", name: "drop_reply", onReply: dropReply})
	registerTactic(tactic{strategy: "delay", name: "delay_reply", onReply: delayReply})
	registerTactic(tactic{strategy: "selective_response", name: "ignore_client", precondition: "client request", onReply: combineHooks(ignoreClient, withholdAttestation)})
	registerTactic(tactic{strategy: "replay", name: "replayed_reply", onReply: replayReply})
	registerTactic(tactic{strategy: "replay", name: "replayed_message", onTick: replayMessage})
}

// isAdmission reports whether request decides if the colluder gets a slot. It answers those
// promptly under every strategy, as the transport does for pings.
func isAdmission(request *rpc.Request) bool {
	switch request.Message.(type) {
	case *message.Invitation, *message.Challenge:
		return true
	}
	return false
}

func dropReply(_ *Colluder, request *rpc.Request, _ message.Message) bool {
	return !isAdmission(request)
}

func delayReply(c *Colluder, request *rpc.Request, reply message.Message) bool {
	if isAdmission(request) {
		return false
	}
	delay := time.Duration(c.plan.DelayMilliseconds.Draw(c.env.Random()) * float64(time.Millisecond))
	c.env.After(delay, func() { request.Reply(reply) })
	return true
}

// ignoreClient takes part in the group protocol and ignores reads, writes and route requests.
func ignoreClient(_ *Colluder, request *rpc.Request, _ message.Message) bool {
	switch request.Message.(type) {
	case message.Query, *message.SharedRead, *message.Subscribe, *message.RouteRequest:
		return true
	}
	return false
}

// withholdRequest returns a replacement for a request, whose reply the honest node takes for an error.
func withholdRequest() message.Message { return &message.Ping{} }

// replayReply answers with an earlier reply of the same kind: old votes, routes and summaries.
func replayReply(c *Colluder, request *rpc.Request, reply message.Message) bool {
	old := c.oldReplies[message.GetType(reply).Kind]
	if len(old) == 0 || isAdmission(request) {
		return false
	}
	request.Reply(pickRandom(c, old))
	return true
}

// replayMessage sends one member old statements of other members, under their own tag and
// under the current one, and an old countersigned configuration.
func replayMessage(c *Colluder) bool {
	return len(c.oldUpdates) > 0 && len(c.oldProofs) > 0 && c.forEachOpenMembership(func(s *membership) bool {
		to, update := s.config.Contact(c.env.Random().IntN(s.config.Size())), pickRandom(c, c.oldUpdates)
		c.transport.Send(to, update)
		c.transport.Send(to, s.buildUpdate(update.Statements...))
		c.transport.Send(to, &message.Assignment{Proof: pickRandom(c, c.oldProofs)})
		return true
	})
}
