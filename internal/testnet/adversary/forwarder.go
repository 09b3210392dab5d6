package adversary

import (
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/roundsplit"
)

// The tactics in this file attack shared rounds, as an entry, a leader or a member. See package rounds.

func init() {
	for _, t := range []tactic{
		{strategy: "drop", name: "withheld_results", onSend: withholdResults},
		{strategy: "drop", name: "rare_drops", onSend: dropRarely},
		{strategy: "delay", name: "late_results", onSend: delayResults},
		{strategy: "delay", name: "late_decline", onSend: declineLate},
	} {
		t.precondition = "relayed read"
		registerTactic(t)
	}
	registerResultTactic("forge", "forged_result", forgeResult)
	registerResultTactic("selective_response", "short_result", shortenResult)
	registerResultTactic("rollback", "filtered_result", omitCommonVotes)
	registerTactic(tactic{strategy: "deny_existence", name: "empty_ack", precondition: "shared read", onReply: withholdValues})
	registerTactic(tactic{strategy: "misroute", name: "false_ack", precondition: "shared read", onReply: falsifyAck})
	registerTactic(tactic{strategy: "delay", name: "false_standby", precondition: "shared read", onReply: claimStandby})
	registerTactic(tactic{strategy: "delay", name: "hastened_round", precondition: "shared read", onSend: backdateRound})
	registerTactic(tactic{strategy: "misroute", name: "accused_leader", precondition: "accusation", isOneWay: true, onRequest: accuseInReturn, onSend: withholdAccusation})
	registerTactic(tactic{strategy: "identity_grinding", name: "useless_rounds", precondition: "accusation", isOneWay: true, onRequest: ignoreAccusation})
	registerTactic(tactic{strategy: "forge", name: "invalid_tag", precondition: "round", onReply: markRound(corruptTags)})
	registerTactic(tactic{strategy: "delay", name: "false_utilization", precondition: "round", onReply: markRound(claimSaturation)})
}

const (
	// resultDelay is about what an entry tolerates beyond a usual round.
	resultDelay = 80 * time.Millisecond
	// rareDropShare is the largest share of lost results that an entry takes for chance.
	rareDropShare = 0.04
	// retaliationInterval keeps colluders that have not recognized each other from an endless exchange.
	retaliationInterval = 10 * time.Second
)

// answerRound lets the tactics for single reads falsify the votes of a round. A tactic from markRound alters the whole reply.
func (c *Colluder) answerRound(request *rpc.Request, m *message.Round) {
	altered := *request
	altered.Reply = func(reply message.Message) {
		if alter := c.alterRound; alter != nil {
			c.alterRound = nil
			alter(c, m, reply.(*message.RoundReply))
		}
		request.Reply(reply)
	}
	roundsplit.Answer(c.node.Rounds, &altered, m, c.handleRequest)
	c.alterRound = nil
}

// markRound returns a hook that passes an honest vote to a round, and has alter change the reply to that round.
func markRound(alter func(*Colluder, *message.Round, *message.RoundReply)) func(*Colluder, *rpc.Request, message.Message) bool {
	return func(c *Colluder, request *rpc.Request, reply message.Message) bool {
		if _, isRead := request.Message.(*message.Read); !isRead || !request.IsLocal {
			return false
		}
		c.alterRound = alter
		request.Reply(reply)
		return true
	}
}

// corruptTags authenticates other votes than it sends, which only the client can detect.
func corruptTags(c *Colluder, m *message.Round, reply *message.RoundReply) {
	items := make([]voteauth.Item, len(m.Reads))
	for index, read := range m.Reads {
		items[index].Challenge = read.Challenge
	}
	reply.Authenticator = voteauth.NewSigner(c.key, c.network.ID).Authenticate(items)
}

// claimSaturation asks for the longest hold, and so for the pooling of all reads at the first monitors.
func claimSaturation(_ *Colluder, _ *message.Round, reply *message.RoundReply) {
	reply.ProcessorPercent, reply.UploadPercent = 100, 100
}

// attractReads returns a copy of m with the full share, or nil unless m has the results of a leader.
func attractReads(m message.Message) *message.RelayedResults {
	results, isResults := m.(*message.RelayedResults)
	if !isResults {
		return nil
	}
	return &message.RelayedResults{Share: message.FullShare, Results: slices.Clone(results.Results)}
}

func withholdResults(_ *Colluder, _ ring.Contact, m message.Message) bool {
	return attractReads(m) != nil
}

func dropRarely(c *Colluder, to ring.Contact, m message.Message) bool {
	results := attractReads(m)
	if results != nil && c.env.Random().Float64() >= rareDropShare {
		c.transport.Send(to, results)
	}
	return results != nil
}

func delayResults(c *Colluder, to ring.Contact, m message.Message) bool {
	results := attractReads(m)
	if results != nil {
		c.env.After(resultDelay, func() { c.transport.Send(to, results) })
	}
	return results != nil
}

// declineLate declines a read only after its round.
func declineLate(c *Colluder, to ring.Contact, m message.Message) bool {
	results := attractReads(m)
	if results == nil {
		return false
	}
	for index := range results.Results {
		results.Results[index].Result = nil
	}
	c.transport.Send(to, results)
	return true
}

// registerResultTactic adds a tactic that sends clients and entries the copy of each result that alter has changed.
func registerResultTactic(strategy, name string, alter func(*message.ReadResult)) {
	buildAltered := func(result *message.ReadResult) *message.ReadResult {
		altered := *result
		altered.Base, altered.Sets = slices.Clone(result.Base), slices.Clone(result.Sets)
		alter(&altered)
		return &altered
	}
	registerTactic(tactic{
		strategy: strategy, name: name, precondition: "shared read",
		onReply: func(_ *Colluder, request *rpc.Request, reply message.Message) bool {
			result, isResult := reply.(*message.ReadResult)
			if isResult {
				request.Reply(buildAltered(result))
			}
			return isResult
		},
		onSend: func(c *Colluder, to ring.Contact, m message.Message) bool {
			results := attractReads(m)
			if results == nil {
				return false
			}
			for index, answer := range results.Results {
				if answer.Result != nil {
					results.Results[index].Result = buildAltered(answer.Result)
				}
			}
			c.transport.Send(to, results)
			return true
		},
	})
}

// forgeResult changes the members' votes to "absent", and keeps their tags.
func forgeResult(result *message.ReadResult) {
	for index := range result.Base {
		result.Base[index].Version = record.Version{}
	}
}

// shortenResult leaves the client a few votes short of a quorum.
func shortenResult(result *message.ReadResult) {
	for index := range result.Sets {
		voters := &result.Sets[index].Voters
		*voters &= *voters - 1
	}
}

// omitCommonVotes passes on only the votes that differ from the leader's, such as the old ones of other colluders.
func omitCommonVotes(result *message.ReadResult) {
	result.Sets = slices.DeleteFunc(result.Sets, func(set message.VoterSet) bool { return set.Differing == 0 })
}

func withholdValues(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	ack, isAck := reply.(*message.ReadAck)
	if isAck {
		request.Reply(&message.ReadAck{IsMember: true, Ref: ack.Ref, HasNewer: true})
	}
	return isAck
}

// falsifyAck names a configuration that does not exist, and claims the longest wait.
func falsifyAck(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	ack, isAck := reply.(*message.ReadAck)
	if isAck {
		falsified := *ack
		falsified.Ref.Epoch++
		falsified.ResultMillis = math.MaxUint16
		request.Reply(&falsified)
	}
	return isAck
}

// claimStandby counts as a working entry, and delivers no result.
func claimStandby(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	ack, isAck := reply.(*message.ReadAck)
	if isAck {
		falsified := *ack
		falsified.IsStandby = true
		request.Reply(&falsified)
	}
	_, isResult := reply.(*message.ReadResult)
	return isAck || isResult
}

// backdateRound relays a read as if it were long overdue, so that its round is shared with few others.
func backdateRound(c *Colluder, to ring.Contact, m message.Message) bool {
	relayed, isRelayed := m.(*message.RelayedRead)
	if isRelayed {
		falsified := *relayed
		falsified.DelayMillis = math.MaxUint16
		c.transport.Send(to, &falsified)
	}
	return isRelayed
}

// ignoreAccusation makes the colluder go on leading rounds that no entry waits for, which is a flood.
func ignoreAccusation(_ *Colluder, request *rpc.Request) bool {
	_, isAccusation := request.Message.(*message.Accusation)
	return isAccusation
}

// accuseInReturn answers an accusation of the colluder with one of the accuser, or of all honest monitors.
func accuseInReturn(c *Colluder, request *rpc.Request) bool {
	m, isAccusation := request.Message.(*message.Accusation)
	if !isAccusation {
		return false
	}
	route := c.node.Router.FindRef(m.Ref)
	isAccused := route != nil && slices.Contains(slices.Collect(m.Leaders.All()), route.Config.FindSlot(c.key.ID()))
	if isAccused && !c.isColluder(request.From) && env.TryStartInterval(c.env, &c.retaliatedAt, retaliationInterval) {
		accusation, accusesAll := &message.Accusation{Ref: m.Ref}, c.env.Random().IntN(2) == 0
		for slot := range route.Monitors.All() {
			if id := route.Config.Members[slot].ID; id == request.From || accusesAll && !c.isColluder(id) {
				accusation.Leaders = accusation.Leaders.With(slot)
			}
		}
		for slot := range route.Monitors.All() {
			c.transport.Send(route.Contact(slot), accusation)
		}
	}
	c.dispatch(request)
	return true
}

func withholdAccusation(_ *Colluder, _ ring.Contact, m message.Message) bool {
	_, isAccusation := m.(*message.Accusation)
	return isAccusation
}
