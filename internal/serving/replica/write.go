package replica

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/storage/writedebt"
)

const (
	// acknowledgementSize is the approximate size of a datagram with one vote.
	acknowledgementSize = 100
	// A leader refuses a write that would wait longer for its uplink, because its client would time out and repeat the work
	// elsewhere. The limit is lowest for new writes and highest for helpers, so that begun writes finish.
	maxNewWriteDelay, maxStartedWriteDelay = 50 * time.Millisecond, 200 * time.Millisecond
	// After an invalid signature, a member ignores the writes of its sender for forgeryPenalty. It remembers maxForgers.
	forgeryPenalty = time.Minute
	maxForgers     = 256
	// maxSpreadWrites covers the retries of a busy forwarder's clients.
	maxSpreadWrites = 256
	// minFastUploadRate forwards message.MaxBatchSize in the time that the default limit takes for the largest record.
	minFastUploadRate = transport.DefaultUploadLimit * message.MaxBatchSize / record.MaxValueSize
)

// handleWrite votes on write and forwards it. A write that no member can accept gets no reply:
// honest clients and forwarders verify what they send.
func (v *Replica) handleWrite(request *rpc.Request, write *message.Write) {
	if forgedAt, found := v.forgedAt.Get(request.From); found && v.env.Now()-forgedAt < forgeryPenalty {
		return
	}
	config := v.findForwardingConfig(write.Records[0].Key(), write.Ref)
	reachesAll := v.mustReachAllMembers(request, write, config)
	if reachesAll {
		header := write.QueryHeader
		header.Forward = config.AllSlots()
		write = write.CopyWithHeader(header).(*message.Write)
	}
	if v.forwarder.shouldDecline(write, config) || !request.Admit(describeWrite(write, config)) {
		request.Reply(&message.Busy{})
		return
	}
	complete := v.restoreValues(write)
	if complete == nil {
		// Most writers have sent the values to nobody yet, so a leader asks no further members.
		v.sendVote(request, write, message.Vote{Status: message.VoteMissing, Ref: write.Ref}, nil)
		return
	}
	if !isWellFormed(complete) {
		return
	}
	if record.VerifyAll(complete.Records, v.networkID) != nil {
		v.forgedAt.Add(request.From, v.env.Now())
		return
	}
	vote := v.voteOnWrite(request, complete)
	switch {
	case request.IsOneWay:
		// Nothing is acknowledged, so the records can share a later commit.
		return
	case vote.IsAcknowledgement():
		attachment := v.addStanding(&vote, complete)
		vote.IsWatched = len(v.subscriptions.list(write.Records[0].Key())) > 0
		vote.HasFastUplink = len(write.Records) > 1 && v.transport.GetUploadRate() >= minFastUploadRate
		v.store.Sync(func() { v.sendVote(request, write, vote, attachment) })
	default:
		v.sendVote(request, write, vote, nil)
	}
	if reachesAll {
		v.spreadWrites.Add(write.Digest(), struct{}{})
	}
	if !v.isShareOfDebtor(request, write) {
		v.forwardWrite(request, write)
	}
}

// mustReachAllMembers reports whether write asks for the first forwarding of records on behalf of a peer outside config, which may be nil.
// Members charge the forwarder for those that it omits. So only a member may name a share, and no debtor.
func (v *Replica) mustReachAllMembers(request *rpc.Request, write *message.Write, config *ring.Config) bool {
	isNonMember := write.Forward != 0 && config != nil && config.FindSlot(request.From) < 0
	return isNonMember && hasRecords(write) && !v.spreadWrites.Contains(write.Digest())
}

// hasRecords reports whether write has more than promises.
func hasRecords(write *message.Write) bool {
	return slices.ContainsFunc(write.Records, func(r *record.Record) bool { return r.Role == record.RoleRecord })
}

// isShareOfDebtor reports whether write names a share of the members, although the earlier writes of its sender were incomplete.
func (v *Replica) isShareOfDebtor(request *rpc.Request, write *message.Write) bool {
	if write.Forward == 0 || !hasRecords(write) {
		return false
	}
	membership, found := v.authority.SelectMembership(write.Records[0].Key(), write.Ref)
	return found && write.Forward != membership.Config.AllSlots() &&
		membership.Debts.IsDebtor(writedebt.NewAccount(membership.Config, request.From, request.Address, write.IsForwarded()))
}

// restoreValues returns write with the stored records in place of those whose values it omits, or nil if one is missing.
func (v *Replica) restoreValues(write *message.Write) *message.Write {
	if !write.OmitsValues {
		return write
	}
	complete := *write
	complete.Records = nil
	for _, r := range write.Records {
		stored := v.loadRecord(r.Key())
		if stored == nil || stored.Pruned || stored.Version() != r.Version() {
			return nil
		}
		complete.Records = append(complete.Records, stored)
	}
	return &complete
}

// describeWrite returns the cost of the forwarded copies of write. Its vote is no larger than a refusal.
// config may be nil. Where a quorum is reachable, readers ask the members themselves and need the
// monitors' votes too, so the copies get a smaller share.
func describeWrite(write *message.Write, config *ring.Config) overload.Work {
	work := overload.Work{Class: overload.ClassWrite, Level: write.ShedLevel, IgnoresUplink: write.Forward == 0}
	if write.Forward != 0 {
		work.Bytes = write.Forward.Count() * estimateCopySize(write)
		if write.Records[0].Role != record.RoleRecord {
			work.AnnouncedBytes = write.Forward.Count() * record.MaxValueSize
		}
		switch {
		case write.ShedLevel == overload.MaxLevel:
			work.MaxUplinkDelay = maxNewWriteDelay
		case !write.IsForwarded():
			work.MaxUplinkDelay = maxStartedWriteDelay
		}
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
	if write.Forward != 0 && write.Records[0].Role != record.RoleRecord && hasRecords(write) {
		// A forwarder would take it for a prepare, and send its records to only some members.
		return false
	}
	return !slices.ContainsFunc(write.Records, func(r *record.Record) bool {
		return r.Pruned || !write.Ref.Prefix.Contains(r.Key()) || usesForwarder && r.Owner.HasSmallOrder()
	})
}

// voteOnWrite merges all records of write or none. The caller sends an acknowledgement only after the store is synchronized.
func (v *Replica) voteOnWrite(request *rpc.Request, write *message.Write) message.Vote {
	membership, found := v.authority.SelectMembership(write.Records[0].Key(), write.Ref)
	if !found {
		// A member that fell further behind with each write would have to compare it with every source.
		if membership.Writable {
			v.storeWrite(membership, request, write)
		}
		return message.Vote{}
	}
	vote := v.storeWrite(membership, request, write)
	if joint := membership.Joint; joint != nil && vote.Status == message.VoteSaved {
		vote.Status, vote.Continuing = message.VoteJointSaved, joint.Continuing
		for _, r := range write.Records {
			for role := range record.RoleCount {
				joint.Keys[role.DeriveKey(r.NameKey())] = true
			}
		}
	}
	return vote
}

func (v *Replica) storeWrite(membership Membership, request *rpc.Request, write *message.Write) message.Vote {
	vote := message.Vote{Ref: membership.Config.Ref, Status: v.checkRecords(membership, write.Records), IsPartial: membership.IsPartial}
	if vote.Status != message.VoteSaved {
		return vote
	}
	isPush := request.IsOneWay && !write.IsForwarded()
	if isPush && membership.Debts.HasDebtor(membership.Config.Prefix) {
		return message.Vote{}
	}
	change := v.planChange(write)
	change.sender = writedebt.NewAccount(membership.Config, request.From, request.Address, write.IsForwarded())
	vote.Status, vote.WorkBits = v.checkQuota(membership, write, change)
	if vote.Status == message.VoteSaved {
		vote.Status = v.applyChange(membership, change)
	}
	return vote
}

// checkRecords returns VoteSaved if the checks that need no stored record pass.
func (v *Replica) checkRecords(membership Membership, records []*record.Record) message.VoteStatus {
	isOutside := func(r *record.Record) bool { return !membership.Config.Prefix.Contains(r.Key()) }
	isInvalid := func(r *record.Record) bool { return !r.IsValidIn(membership.Config.GetEras()) }
	switch {
	case !membership.Writable && membership.Joint == nil || v.store.Err() != nil || slices.ContainsFunc(records, isOutside):
		return message.VotePaused
	case slices.ContainsFunc(records, isInvalid):
		return message.VoteInvalid
	}
	return v.checkCollections(records, membership.Config.GetEras())
}

// change is the part of a write that the store lacks.
type change struct {
	sender      writedebt.Account
	records     []*record.Record
	newKeyCount int
	// growth is the number of bytes that records add. A new key counts for at least recordCost.
	growth int
}

// planChange returns the records and promises of write that the store needs. The first one of a name counts as its new
// key. Later promises count for no bytes, so that a full range refuses no write for its promise.
func (v *Replica) planChange(write *message.Write) (planned change) {
	for _, r := range write.Records {
		held := v.findRegisters(r.NameKey())
		if !held.needs(r, write.WriteTerms) {
			continue
		}
		planned.records = append(planned.records, r)
		if held == (registers{}) {
			planned.newKeyCount, planned.growth = planned.newKeyCount+1, planned.growth+recordCost
		}
		if r.Role == record.RoleRecord {
			planned.growth += computeGrowth(r, held[record.RoleRecord])
		}
	}
	return planned
}

// computeGrowth returns the bytes that r adds in place of stored, which is zero for an absent record. It
// ignores the length of the integers, which is bounded and which the owner cannot reduce.
func computeGrowth(r *record.Record, stored store.Entry) int {
	if stored.Size == 0 {
		return len(r.Value)
	}
	normalized := *r
	normalized.Sequence, normalized.ExpiresAt = stored.Version.Sequence, stored.ExpiresAt
	return max(len(wire.Encode(&normalized))-int(stored.Size), 0)
}

// checkQuota returns VoteSaved, VoteFull, or VoteNeedsWork and the demanded bits.
func (v *Replica) checkQuota(membership Membership, write *message.Write, planned change) (message.VoteStatus, uint8) {
	if len(planned.records) == 0 {
		return message.VoteSaved, 0
	}
	fill := v.quota.computeFill(v.env.Now(), v.store, membership.Config.Prefix, planned.newKeyCount)
	if planned.isRefusedAt(fill) || v.quota.exceedsHeaderCap(v.store, membership.Config.Prefix, planned) {
		return message.VoteFull, 0
	}
	bits := v.quota.computeWorkBits(v.env.Now(), membership.Config.Prefix, fill, planned)
	bits = max(bits, computeDebtWorkBits(membership.Debts.GetPressure(planned.sender), planned))
	if bits > 0 && v.CountWorkBits(message.DeriveWorkChallenge(membership.Config.Ref, write.Digest()), write.Work) < bits {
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
	membership.Debts.AddRecords(planned.sender, planned.records)
	v.quota.charge(v.env.Now(), membership.Config.Prefix, planned.records)
	v.quota.chargeKeys(v.env.Now(), v.store, membership.Config.Prefix, planned.newKeyCount)
	return message.VoteSaved
}
