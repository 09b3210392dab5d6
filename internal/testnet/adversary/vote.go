package adversary

import (
	"math"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/network/rpc"
)

func init() {
	registerTactic(tactic{strategy: "forge", name: "forged_vote", precondition: "read", onReply: forgeVote})
	registerTactic(tactic{strategy: "forge", name: "forged_batch", precondition: "forwarded write or attestation", onReply: combineHooks(forgeBatch, forgeAttestation)})
	registerTactic(tactic{strategy: "record_substitution", name: "substituted_record", precondition: "read", onReply: substituteRecord})
	registerTactic(tactic{strategy: "rollback", name: "old_version", precondition: "read of an updated record", onReply: combineHooks(voteOldVersion, rollBackHotKey)})
	registerTactic(tactic{strategy: "rollback", name: "retired_vote", precondition: "outdated read", onReply: voteAfterRetirement})
	registerTactic(tactic{strategy: "deny_existence", name: "absence_vote", precondition: "read of a record", onReply: voteAbsent})
	registerTactic(tactic{strategy: "ack_then_discard", name: "discarded_write", onRequest: discardWrite})
	registerTactic(tactic{strategy: "ack_then_discard", name: "discarded_joint_write", precondition: "write during a handoff", onRequest: discardJointWrite})
	registerTactic(tactic{strategy: "equivocate", name: "split_read_vote", precondition: "read", onReply: splitReadVotes})
	registerTactic(tactic{strategy: "false_time", name: "false_expiry", precondition: "read of a record", onReply: claimExpiry})
}

// castVote answers the query in request with a correctly authenticated vote.
func (c *Colluder) castVote(request *rpc.Request, query message.Query, vote message.Vote, attachment *record.Record) bool {
	voteReply := message.VoteReply{Vote: vote}
	if header := query.Header(); header.IsForwarded() {
		mac, _ := vote.ComputeMAC(c.transport.DeriveVoteKey, c.key.ID(), query)
		voteReply.MAC = &mac
	}
	request.Reply(message.PackVoteReply(voteReply, attachment))
	return true
}

// voteForRecord votes for r, or for absence if r is nil, in the configuration that read names.
func (c *Colluder) voteForRecord(request *rpc.Request, read *message.Read, r *record.Record) bool {
	vote := message.Vote{Status: message.VoteVersion, Ref: read.Ref}
	if r != nil {
		vote.Version = r.Version()
	}
	if !read.NeedsValue {
		r = nil
	}
	return c.castVote(request, read, vote, r)
}

// matchRead returns the read in request and the honest vote reply, or two nils for other messages.
func matchRead(request *rpc.Request, reply message.Message) (*message.Read, *message.VoteReply) {
	read, isRead := request.Message.(*message.Read)
	if voteReply, _ := message.UnpackVoteReply(reply); isRead && voteReply != nil {
		return read, voteReply
	}
	return nil, nil
}

func voteAbsent(c *Colluder, request *rpc.Request, reply message.Message) bool {
	read, voteReply := matchRead(request, reply)
	return read != nil && voteReply.Version.Sequence > 0 && c.voteForRecord(request, read, nil)
}

func voteOldVersion(c *Colluder, request *rpc.Request, reply message.Message) bool {
	read, voteReply := matchRead(request, reply)
	if read == nil {
		return false
	}
	old, found := c.oldRecords.Get(read.Key)
	return found && old.Version().Compare(voteReply.Version) < 0 && c.voteForRecord(request, read, old)
}

// voteAfterRetirement gives a client with an outdated route a vote in that configuration.
func voteAfterRetirement(c *Colluder, request *rpc.Request, reply message.Message) bool {
	read, voteReply := matchRead(request, reply)
	if read == nil || voteReply.Status != message.VoteAbstain && voteReply.Ref == read.Ref {
		return false
	}
	old, _ := c.oldRecords.Get(read.Key)
	return c.voteForRecord(request, read, old)
}

// splitReadVotes tells half of the clients and leaders the oldest version and the others the newest.
func splitReadVotes(c *Colluder, request *rpc.Request, reply message.Message) bool {
	read, _ := matchRead(request, reply)
	if read == nil {
		return false
	}
	old, _ := c.oldRecords.Get(read.Key)
	return c.chooseShared(2, request.From[:]) == 0 && c.voteForRecord(request, read, old)
}

// substituteRecord votes for, and supplies, the valid record of another key.
func substituteRecord(c *Colluder, request *rpc.Request, reply message.Message) bool {
	read, _ := matchRead(request, reply)
	return read != nil && c.lastRecord != nil && c.lastRecord.Key() != read.Key && c.voteForRecord(request, read, c.lastRecord)
}

// claimExpiry votes that a live record has expired, and supplies it without its value.
func claimExpiry(c *Colluder, request *rpc.Request, reply message.Message) bool {
	read, voteReply := matchRead(request, reply)
	if read == nil || voteReply.Version.Sequence == 0 {
		return false
	}
	vote := voteReply.Vote
	vote.Expired = true
	_, stored := message.UnpackVoteReply(reply)
	if stored != nil {
		stored = stored.Prune()
	}
	return c.castVote(request, read, vote, stored)
}

// forgeRecord returns a later version of template with the template's signature.
func (c *Colluder) forgeRecord(template *record.Record) *record.Record {
	forged := *template
	forged.Sequence += 1 + c.env.Random().Uint64N(1<<20)
	return &forged
}

// forgeVote answers a read with a version that does not exist, and a write with a false refusal.
func forgeVote(c *Colluder, request *rpc.Request, reply message.Message) bool {
	voteReply, _ := message.UnpackVoteReply(reply)
	if voteReply == nil {
		return false
	}
	switch query := request.Message.(type) {
	case *message.Read:
		if stored := c.loadOwnRecord(query.Key); stored != nil && c.env.Random().IntN(2) == 0 {
			return c.voteForRecord(request, query, c.forgeRecord(stored))
		}
		version := record.Version{Sequence: voteReply.Version.Sequence + 1}
		return c.castVote(request, query, message.Vote{Status: message.VoteVersion, Ref: query.Ref, Version: version}, nil)
	case *message.Write:
		refusals := []message.VoteStatus{message.VoteSaved, message.VoteNeedsWork, message.VoteFull, message.VoteInvalid, message.VoteJointSaved, message.VoteMissing}
		vote := message.Vote{Status: pickRandom(c, refusals), Ref: query.Ref}
		if vote.Status == message.VoteNeedsWork {
			vote.WorkBits = message.MaxWorkBits
		}
		forged := c.forgeRecord(query.Records[0])
		if vote.IsAcknowledgement() {
			vote.Standing, vote.Version = message.StandingContested, forged.Version()
		}
		if vote.Status == message.VoteJointSaved {
			vote.Continuing = math.MaxUint64
		}
		return c.castVote(request, query, vote, forged)
	}
	return false
}

// forgeBatch, as a forwarder, changes the members' votes to "absent" or "saved" and keeps their MACs.
func forgeBatch(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	batch, isBatch := reply.(*message.VoteBatch)
	query, isQuery := request.Message.(message.Query)
	if !isBatch || !isQuery || len(batch.Sets) == 0 {
		return false
	}
	vote := message.Vote{Status: message.VoteVersion, Ref: query.Header().Ref}
	if _, isWrite := query.(*message.Write); isWrite {
		vote.Status = message.VoteSaved
	}
	forged := &message.VoteBatch{Sets: slices.Clone(batch.Sets)}
	for index := range forged.Sets {
		forged.Sets[index].Vote = vote
	}
	request.Reply(forged)
	return true
}

// discardWrite acknowledges a write, in whichever configuration it names, without storing or
// forwarding it.
func discardWrite(c *Colluder, request *rpc.Request) bool {
	write, isWrite := request.Message.(*message.Write)
	return isWrite && c.castVote(request, write, message.Vote{Status: message.VoteSaved, Ref: write.Ref}, nil)
}

// discardJointWrite acknowledges a write jointly without storing it, from the freeze on, whether or
// not the colluder continues. It names the true continuing slots, or claims that all slots continue.
func discardJointWrite(c *Colluder, request *rpc.Request) bool {
	write, isWrite := request.Message.(*message.Write)
	if !isWrite {
		return false
	}
	statuses := c.node.Groups.Statuses()
	index := slices.IndexFunc(statuses, func(s group.Status) bool { return s.Config.Ref == write.Ref && s.Frozen })
	if index < 0 {
		return false
	}
	frozen := statuses[index].Config
	vote := message.Vote{Status: message.VoteJointSaved, Ref: write.Ref, Continuing: frozen.AllSlots()}
	index = slices.IndexFunc(statuses, func(s group.Status) bool { return slices.Contains(s.Config.Predecessors, frozen.Hash()) })
	if index >= 0 && c.chooseShared(2, write.Nonce[:]) == 0 {
		for slot, member := range frozen.Members {
			if statuses[index].Config.FindSlot(member.ID) < 0 {
				vote.Continuing = vote.Continuing.Without(slot)
			}
		}
	}
	return c.castVote(request, write, vote, nil)
}
