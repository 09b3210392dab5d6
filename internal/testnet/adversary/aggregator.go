package adversary

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

// The hooks in this file act only while a key is hot, so each shares a tactic with its
// counterpart for ordinary reads.

// replyHook is the type of tactic.onReply.
type replyHook = func(c *Colluder, request *rpc.Request, reply message.Message) bool

// combineHooks returns a hook that runs second unless first acts.
func combineHooks(first, second replyHook) replyHook {
	return func(c *Colluder, request *rpc.Request, reply message.Message) bool {
		return first(c, request, reply) || second(c, request, reply)
	}
}

// withholdAttestation, as an aggregator, accepts a request and never answers it.
func withholdAttestation(_ *Colluder, _ *rpc.Request, reply message.Message) bool {
	_, isAttestation := reply.(*message.Attestation)
	return isAttestation
}

// forgeAttestation, as an aggregator, changes the members' votes to "absent" and keeps their signatures.
func forgeAttestation(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	honest, isAttestation := reply.(*message.Attestation)
	if !isAttestation {
		return false
	}
	forged := &message.Attestation{Path: honest.Path, Sets: slices.Clone(honest.Sets)}
	for index, set := range forged.Sets {
		forged.Sets[index].Vote = message.Vote{Status: message.VoteVersion, Ref: set.Ref}
	}
	request.Reply(forged)
	return true
}

// rollBackHotKey replays an earlier attestation as an aggregator, and signs for absence as a member.
func rollBackHotKey(c *Colluder, request *rpc.Request, reply message.Message) bool {
	switch honest := reply.(type) {
	case *message.Attestation:
		return replayReply(c, request, reply)
	case *message.SignedVoteReply:
		queried, vote := request.Message.(*message.SignRequest), message.Vote{Status: message.VoteVersion, Ref: honest.Ref}
		request.Reply(&message.SignedVoteReply{Vote: vote, Signature: c.key.Sign(vote.EncodeForSigning(c.network.ID, queried.Read.Key, queried.Root))})
		return true
	}
	return false
}
