package adversary

import (
	"math"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

func init() {
	registerTactic(tactic{strategy: "misroute", name: "wrong_route", precondition: "route request", onReply: replyWrongRoute})
	registerTactic(tactic{strategy: "misroute", name: "false_redirect", precondition: "read", onReply: redirectClient})
	registerTactic(tactic{strategy: "misroute", name: "false_route_list", precondition: "route list request", onReply: falsifyRouteList})
	registerTactic(tactic{strategy: "forge", name: "forged_route", precondition: "route request", onReply: forgeRoute})
}

// replyWrongRoute answers with an outdated route, the route of another range, the colluder's own
// group so that the client asks it again, or the claim that no better route exists.
func replyWrongRoute(c *Colluder, request *rpc.Request, _ message.Message) bool {
	routeRequest, isRoute := request.Message.(*message.RouteRequest)
	if !isRoute {
		return false
	}
	choices := append(c.node.Groups.Proofs(), nil)
	if len(c.oldProofs) > 0 {
		choices = append(choices, pickRandom(c, c.oldProofs))
	}
	isTarget := func(proof *ring.Proof) bool { return proof.Config().Prefix.Overlaps(routeRequest.Target) }
	if index := slices.IndexFunc(c.oldProofs, isTarget); index >= 0 {
		choices = append(choices, c.oldProofs[index])
	}
	request.Reply(routeRequest.BuildReply(pickRandom(c, choices)))
	return true
}

// falsifyRouteList claims a fresh confirmation of each route, and for half of them a successor that does not exist.
func falsifyRouteList(c *Colluder, request *rpc.Request, reply message.Message) bool {
	honest, isList := reply.(*message.RouteList)
	if !isList {
		return false
	}
	falsified := new(message.RouteList)
	for _, listed := range honest.Routes {
		listed.Ref.Epoch += c.env.Random().Uint64N(2)
		falsified.Routes = append(falsified.Routes, message.ListedRoute{Ref: listed.Ref})
	}
	request.Reply(falsified)
	return true
}

// forgeRoute answers with a newer configuration for the target that holds only the colluder, and
// that only the colluder has signed.
func forgeRoute(c *Colluder, request *rpc.Request, _ message.Message) bool {
	routeRequest, isRoute := request.Message.(*message.RouteRequest)
	if !isRoute || len(c.oldProofs) == 0 {
		return false
	}
	genuine := pickRandom(c, c.oldProofs)
	forged := *genuine.Config()
	forged.Prefix = routeRequest.Target.Truncate(forged.Prefix.Length)
	forged.Generation++
	forged.Members = []ring.Member{{ID: c.key.ID(), Address: c.node.Status().Contact.Address}}
	claim := ring.Claim{Kind: ring.ClaimReady, Subject: forged.Hash()}
	certificate := &ring.Certificate{Claim: claim, Signers: 1}
	certificate.Signatures = append(certificate.Signatures, ring.SignStatement(c.key, claim.Subject, 0, claim).Signature)
	choices := []*ring.Proof{ring.Countersign(c.key, &forged), genuine.Extend(ring.Step{Config: &forged, Certificate: certificate})}
	request.Reply(routeRequest.BuildReply(pickRandom(c, choices)))
	return true
}

// redirectClient votes in a configuration that does not exist or is outdated, so that the client
// doubts its route and asks the colluder for another.
func redirectClient(c *Colluder, request *rpc.Request, reply message.Message) bool {
	query, isQuery := request.Message.(message.Query)
	voteReply, _ := message.UnpackVoteReply(reply)
	if !isQuery || voteReply == nil || voteReply.Status == message.VoteAbstain {
		return false
	}
	vote := voteReply.Vote
	vote.Ref.Epoch = pickRandom(c, []uint64{vote.Ref.Epoch - 1, vote.Ref.Epoch + 1, math.MaxUint32})
	return c.castVote(request, query, vote, nil)
}
