package replica

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/wire"
)

const (
	// acknowledgementSize is the approximate size of a datagram with one vote.
	acknowledgementSize = 100
	// After an invalid signature, a member ignores the writes of its sender for forgeryPenalty. It remembers maxForgers.
	forgeryPenalty = time.Minute
	maxForgers     = 256
)

// handleWrite votes on write and forwards it. A write that no member can accept gets no reply:
// honest clients and forwarders verify what they send.
func (v *Replica) handleWrite(request *rpc.Request, write *message.Write) {
	if forgedAt, found := v.forgedAt.Get(request.From); found && v.env.Now()-forgedAt < forgeryPenalty {
		return
	}
	if !request.Admit(describeWrite(write, v.authority.FindConfig(write.Ref))) {
		request.Reply(&message.Busy{})
		return
	}
	if !isWellFormed(write) {
		return
	}
	if record.VerifyAll(write.Records, v.networkID) != nil {
		v.forgedAt.Add(request.From, v.env.Now())
		return
	}
	key := write.Records[0].Key()
	if write.RequiresLive && v.networkClock != nil && v.authority.FindConfig(write.Ref) != nil {
		v.networkClock.AwaitMeasurement(key, func() { v.answerWrite(request, write) })
	} else {
		v.answerWrite(request, write)
	}
	v.forward(request, write, key)
}

func (v *Replica) answerWrite(request *rpc.Request, write *message.Write) {
	vote, conflict := v.voteOnWrite(write)
	switch {
	case request.IsOneWay:
		// Nothing is acknowledged, so the records can share a later commit.
	case vote.Status == message.VoteSaved || vote.Status == message.VoteSuperseded || vote.Continuing != 0:
		v.store.Sync(func() { v.sendVote(request, write, vote, conflict) })
	default:
		v.sendVote(request, write, vote, conflict)
	}
}

// describeWrite returns the cost of the forwarded copies of write. Its vote is no larger than a refusal.
// config may be nil. Where a quorum is reachable, readers ask the members themselves and need the
// monitors' votes too, so the copies get a smaller share.
func describeWrite(write *message.Write, config *ring.Config) overload.Work {
	work := overload.Work{Class: overload.ClassWrite, Level: write.ShedLevel, IgnoresUplink: write.Forward == 0}
	if write.Forward != 0 {
		work.Bytes = write.Forward.Count() * len(wire.Encode(write))
		if config != nil && config.Reachable().Count() >= config.Quorum() {
			work.Class = overload.ClassDirectWrite
		}
	}
	return work
}

// isWellFormed reports whether all records of write are complete and in the range that it names. A
// record that needed no secret key is not forwarded, but repair must still be able to copy a stored one.
func isWellFormed(write *message.Write) bool {
	usesForwarder := write.Forward != 0 || write.IsForwarded()
	return !slices.ContainsFunc(write.Records, func(r *record.Record) bool {
		return r.Pruned || !write.Ref.Prefix.Contains(r.Key()) || usesForwarder && r.Owner.HasSmallOrder()
	})
}

// voteOnWrite stores all records of write or none. It also returns the stored record that prevents
// the write, if any. The caller sends an acknowledgement only after the store is synchronized.
func (v *Replica) voteOnWrite(write *message.Write) (message.Vote, *record.Record) {
	membership, found := v.authority.SelectMembership(write.Records[0].Key(), write.Ref)
	if found {
		vote, conflict := v.storeWrite(membership, write)
		if membership.Joint != nil {
			membership.Joint.convertVote(&vote, write)
		}
		return vote, conflict
	}
	// A member that fell further behind with each write would have to compare it with every source.
	if membership.Writable {
		v.storeWrite(membership, write)
	}
	return message.Vote{}, nil
}

// convertVote turns an acknowledgement of write into a joint one.
func (j *Joint) convertVote(vote *message.Vote, write *message.Write) {
	switch vote.Status {
	case message.VoteSaved:
		vote.Status = message.VoteJointSaved
	case message.VoteSuperseded:
		vote.Status = message.VoteJointSuperseded
	default:
		return
	}
	vote.Continuing = j.Continuing
	for _, r := range write.Records {
		j.Keys[r.Key()] = true
	}
}

func (v *Replica) storeWrite(membership Membership, write *message.Write) (message.Vote, *record.Record) {
	vote := message.Vote{Ref: membership.Config.Ref, Status: v.checkRecords(membership, write.Records), IsPartial: membership.IsPartial}
	if vote.Status != message.VoteSaved {
		return vote, nil
	}
	change, conflicting := v.planChange(write.Records)
	if conflicting != nil {
		vote.Status = message.VoteSuperseded
		if stored, _ := v.store.Lookup(conflicting.Key()); stored.Version.Sequence == conflicting.Sequence {
			vote.Status = message.VoteConflict
		}
		return vote, v.loadRecord(conflicting.Key())
	}
	if write.RequiresLive && slices.ContainsFunc(change.records, v.mayHaveExpired) {
		vote.Status = message.VotePaused
		return vote, nil
	}
	if vote.Status, vote.WorkBits = v.checkQuota(membership, write, &change); vote.Status == message.VoteSaved {
		vote.Status = v.applyChange(membership, change)
	}
	return vote, nil
}

func (v *Replica) mayHaveExpired(r *record.Record) bool {
	return v.hasPassed(r.ExpiresAt) || r.ExpiresAt != 0 && v.networkClock != nil && v.networkClock.MayHavePassed(r.ExpiresAt)
}

// checkRecords returns VoteSaved if the checks that need no stored record pass.
func (v *Replica) checkRecords(membership Membership, records []*record.Record) message.VoteStatus {
	isOutside := func(r *record.Record) bool { return !membership.Config.Prefix.Contains(r.Key()) }
	isInvalid := func(r *record.Record) bool { return !r.IsValidInEra(membership.Config.Era) }
	switch {
	case !membership.Writable && membership.Joint == nil || v.store.Err() != nil || slices.ContainsFunc(records, isOutside):
		return message.VotePaused
	case slices.ContainsFunc(records, isInvalid):
		return message.VoteInvalid
	}
	return message.VoteSaved
}

// change is the part of a write that the store lacks.
type change struct {
	records     []*record.Record
	newKeyCount int
	// growth is the number of bytes that records add. A new key counts for at least recordCost.
	growth int
}

// planChange returns the records that are new, or else the first record whose sequence number
// is not above that of a different stored record. The member may have acknowledged the rival of a contested one.
func (v *Replica) planChange(records []*record.Record) (planned change, conflicting *record.Record) {
	for _, r := range records {
		entry, exists := v.store.Lookup(r.Key())
		switch {
		case r.Sequence > entry.Version.Sequence:
			planned.records = append(planned.records, r)
			if !exists {
				planned.newKeyCount++
			}
			planned.growth += computeGrowth(r, entry)
		case r.Version() != entry.Version || entry.IsContested:
			return change{}, r
		}
	}
	return planned, nil
}

// computeGrowth returns the bytes that r adds in place of stored, which is zero for a new key. It
// ignores the length of the integers, which is bounded and which the owner cannot reduce.
func computeGrowth(r *record.Record, stored store.Entry) int {
	if stored.Size == 0 {
		return computeCost(r)
	}
	normalized := *r
	normalized.Sequence, normalized.ExpiresAt = stored.Version.Sequence, stored.ExpiresAt
	return max(len(wire.Encode(&normalized))-int(stored.Size), 0)
}

// checkQuota returns VoteSaved, VoteFull, or VoteNeedsWork and the demanded bits. It removes a free ballot from the counts of planned.
func (v *Replica) checkQuota(membership Membership, write *message.Write, planned *change) (message.VoteStatus, uint8) {
	if len(planned.records) == 0 {
		return message.VoteSaved, 0
	}
	fill := v.quota.computeFill(v.env.Now(), v.store, membership.Config.Prefix, planned.newKeyCount)
	if fill > freeFill && planned.isNewBallot() && v.quota.takeFreeBallot(v.env.Now(), membership.Config.Prefix) {
		planned.newKeyCount, planned.growth = 0, 0
	}
	if planned.isRefusedAt(fill) {
		return message.VoteFull, 0
	}
	bits := v.quota.computeWorkBits(v.env.Now(), membership.Config.Prefix, fill, *planned)
	if bits > 0 && message.CountWorkBits(message.DeriveWorkChallenge(membership.Config.Ref, write.Digest()), write.Work) < bits {
		return message.VoteNeedsWork, bits
	}
	return message.VoteSaved, 0
}

// applyChange stores the planned records, and notifies their subscribers.
func (v *Replica) applyChange(membership Membership, planned change) message.VoteStatus {
	for _, r := range planned.records {
		if _, err := v.store.Put(r); err != nil {
			v.env.Logger().Warn("store record failed", "key", r.Key(), "error", err)
			return message.VotePaused
		}
		v.scheduleNotifications(r)
	}
	v.quota.charge(v.env.Now(), membership.Config.Prefix, planned.records)
	v.quota.chargeKeys(v.env.Now(), v.store, membership.Config.Prefix, planned.newKeyCount)
	return message.VoteSaved
}
