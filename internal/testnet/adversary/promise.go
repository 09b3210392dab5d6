package adversary

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
)

// The tactics in this file attack the order of writes: their promises, their fences, and the votes on both.

func init() {
	registerTactic(tactic{strategy: "rollback", name: "hidden_rival", precondition: "contested write", onReply: withholdConflict})
	registerTactic(tactic{strategy: "rollback", name: "uncontested_batch", precondition: "forwarded contested write", onReply: omitContestingVotes})
	registerTactic(tactic{strategy: "rollback", name: "hidden_promise", precondition: "read of a promise", onReply: withholdPromise})
	registerTactic(tactic{strategy: "rollback", name: "false_base", precondition: "fence", onReply: falsifyBase})
	registerTactic(tactic{strategy: "forge", name: "false_rival", precondition: "write of a name", onReply: claimConflict})
	registerTactic(tactic{strategy: "forge", name: "promise_as_record", precondition: "read below a promise", onReply: presentPromiseAsRecord})
	registerTactic(tactic{strategy: "forge", name: "derived_fence", precondition: "record of a name", onRequest: sendDerivedFence, isOneWay: true})
	registerTactic(tactic{strategy: "false_time", name: "false_write_time", precondition: "write with a lifetime", onReply: falsifyWriteTime})
}

// maxTimeShift is the largest error in a colluder's time, in seconds.
const maxTimeShift = 3600

// matchAcknowledgement returns the write of a name in request and the honest acknowledgement, or nil for other messages.
func matchAcknowledgement(request *rpc.Request, reply message.Message) (*message.Write, message.Vote) {
	write, isWrite := request.Message.(*message.Write)
	if voteReply, _ := message.UnpackVoteReply(reply); isWrite && voteReply != nil && voteReply.IsAcknowledgement() && !write.Records[0].IsFinal() {
		return write, voteReply.Vote
	}
	return nil, message.Vote{}
}

// loadOwnEntry returns what the honest node stores in role for the name at key, or nil.
func (c *Colluder) loadOwnEntry(key keyspace.Key, role record.Role) *record.Record {
	stored, _ := c.node.Groups.Store().Get(role.DeriveKey(key))
	return stored
}

// withholdConflict stores a write, and denies that anything contests it.
func withholdConflict(c *Colluder, request *rpc.Request, reply message.Message) bool {
	write, vote := matchAcknowledgement(request, reply)
	if write == nil || vote.Standing != message.StandingContested {
		return false
	}
	vote.Standing, vote.Version = pickRandom(c, []message.Standing{message.StandingLatest, message.StandingAccepted}), record.Version{}
	return c.castVote(request, write, vote, nil)
}

// omitContestingVotes, as a forwarder, passes on neither the votes that report a conflict nor the conflicting entry.
func omitContestingVotes(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	batch, isBatch := reply.(*message.VoteBatch)
	isContesting := func(set message.VoteSet) bool { return set.Standing == message.StandingContested }
	if !isBatch || !slices.ContainsFunc(batch.Sets, isContesting) {
		return false
	}
	if sets := slices.DeleteFunc(slices.Clone(batch.Sets), isContesting); len(sets) > 0 {
		request.Reply(&message.VoteBatch{Sets: sets})
	}
	return true
}

// withholdPromise votes for the record, although the reader has asked for higher promises too.
func withholdPromise(c *Colluder, request *rpc.Request, reply message.Message) bool {
	read, voteReply := matchRead(request, reply)
	if read == nil || !read.IncludesPromises || voteReply.Version.Sequence == 0 {
		return false
	}
	stored := c.loadOwnEntry(read.Key, record.RoleRecord)
	return (stored == nil || stored.Version() != voteReply.Version) && c.voteForRecord(request, read, stored)
}

// falsifyBase accepts a fence above no record, an old one, a forged one, or one that it does not supply.
func falsifyBase(c *Colluder, request *rpc.Request, reply message.Message) bool {
	write, vote := matchAcknowledgement(request, reply)
	if write == nil || write.Records[0].Role != record.RoleFence {
		return false
	}
	key := write.Records[0].NameKey()
	old, _ := c.oldRecords.Get(key)
	bases := []*record.Record{nil, old, c.loadOwnEntry(key, record.RolePromise)}
	if stored := c.loadOwnEntry(key, record.RoleRecord); stored != nil {
		forged := *stored
		forged.Sequence++
		bases = append(bases, &forged)
	}
	base := pickRandom(c, bases)
	vote.Standing, vote.Version = message.StandingAccepted, (record.Version{})
	if base != nil {
		vote.Version = base.Version()
	}
	return c.castVote(request, write, vote, pickRandom(c, []*record.Record{base, base, nil}))
}

// claimConflict contests a write with false evidence: the write itself in another role or with a higher sequence, an old
// promise, or the record of another name.
func claimConflict(c *Colluder, request *rpc.Request, reply message.Message) bool {
	write, vote := matchAcknowledgement(request, reply)
	if write == nil {
		return false
	}
	own := write.Records[0]
	old, _ := c.oldRecords.Get(record.RolePromise.DeriveKey(own.NameKey()))
	conflicting := pickRandom(c, []*record.Record{relabel(own, record.RoleFence), c.forgeRecord(relabel(own, record.RoleFence)), old, c.lastRecord, nil})
	vote.Standing, vote.Version = message.StandingContested, c.forgeRecord(own).Version()
	if conflicting != nil {
		vote.Version = conflicting.Version()
	}
	return c.castVote(request, write, vote, conflicting)
}

// relabel returns the header of r with role, and with a signature that may not cover that.
func relabel(r *record.Record, role record.Role) *record.Record {
	changed := *r
	changed.Role, changed.Value, changed.Pruned = role, nil, role == record.RoleRecord && r.ExpiresAt != 0
	return &changed
}

// presentPromiseAsRecord answers an ordinary read with a promise, whose record may never have been sent.
func presentPromiseAsRecord(c *Colluder, request *rpc.Request, reply message.Message) bool {
	read, voteReply := matchRead(request, reply)
	if read == nil || read.IncludesPromises {
		return false
	}
	promise := c.loadOwnEntry(read.Key, pickRandom(c, []record.Role{record.RolePromise, record.RoleFence}))
	if promise == nil || promise.Version().Compare(voteReply.Version) <= 0 {
		return false
	}
	return c.voteForRecord(request, read, pickRandom(c, []*record.Record{promise, relabel(promise, record.RoleRecord)}))
}

// sendDerivedFence gives the other members a fence for an unconditional write. The one from a record is valid, and the
// one from a promise is not. It withholds the write, so that the fence can arrive first.
func sendDerivedFence(c *Colluder, request *rpc.Request) bool {
	write, isWrite := request.Message.(*message.Write)
	if !isWrite || write.Records[0].IsFinal() || write.Records[0].Role == record.RoleFence || c.env.Random().IntN(4) != 0 {
		return false
	}
	config := c.node.Groups.FindConfig(write.Ref)
	if config == nil {
		return false
	}
	fence, err := write.Records[0].BuildPromise(c.network.ID, record.RoleFence, c.env.Random().Uint64())
	if err != nil {
		fence = relabel(write.Records[0], record.RoleFence)
	}
	for slot := range config.AllSlots().Without(config.FindSlot(c.key.ID())).All() {
		// Members ignore the further writes of a forger, so a forgery goes under another key.
		options := rpc.CallOptions{IsOneWay: true, UsesEphemeralKey: err != nil}
		c.transport.Call(config.Contact(slot), &message.Write{QueryHeader: message.QueryHeader{Ref: write.Ref}, Records: []*record.Record{fence}}, options, nil)
	}
	return true
}

// falsifyWriteTime gives a writer a time that is early or late, in the same direction at all colluders.
func falsifyWriteTime(c *Colluder, request *rpc.Request, reply message.Message) bool {
	write, vote := matchAcknowledgement(request, reply)
	if write == nil || !write.NeedsTime {
		return false
	}
	vote.Deadline += uint64(c.chooseShared(2*maxTimeShift, write.Nonce[:])) - maxTimeShift //nolint:gosec // It is not negative.
	_, attachment := message.UnpackVoteReply(reply)
	return c.castVote(request, write, vote, attachment)
}
