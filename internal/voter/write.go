package voter

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

func (v *Voter) handleWrite(request *rpc.Request, write *message.Write) {
	vote, conflict := v.voteOnWrite(write)
	if vote.Status == message.VoteSaved {
		v.store.Sync(func() { v.sendVote(request, write, vote, nil) })
	} else {
		v.sendVote(request, write, vote, conflict)
	}
	v.forward(request, write, write.Records[0].Key())
}

// voteOnWrite stores all records of write or none. With VoteSuperseded it returns the stored
// record that conflicts. The caller sends VoteSaved only after the store is synchronized.
func (v *Voter) voteOnWrite(write *message.Write) (message.Vote, *record.Record) {
	seat, found := v.authority.FindSeat(write.Records[0].Key(), write.Ref)
	if !found {
		return message.Vote{}, nil
	}
	vote := message.Vote{Ref: seat.Config.Ref, Status: v.checkRecords(seat, write.Records)}
	if vote.Status != message.VoteSaved {
		return vote, nil
	}
	change, conflicting := v.planChange(write.Records)
	if conflicting != nil {
		vote.Status = message.VoteSuperseded
		return vote, v.loadRecord(conflicting.Key())
	}
	if vote.Status, vote.WorkBits = v.checkQuota(seat, write, change); vote.Status == message.VoteSaved {
		vote.Status = v.applyChange(seat, change)
	}
	return vote, nil
}

// checkRecords returns VoteSaved if the checks that need no stored state and no signature pass.
func (v *Voter) checkRecords(seat Seat, records []*record.Record) message.VoteStatus {
	isOutside := func(r *record.Record) bool { return !seat.Config.Prefix.Contains(r.Key()) }
	isInvalid := func(r *record.Record) bool {
		return r.Pruned || r.Kind != record.KindBlob && r.Era() != seat.Config.Era
	}
	switch {
	case !seat.Writable || v.store.Err() != nil || slices.ContainsFunc(records, isOutside):
		return message.VotePaused
	case slices.ContainsFunc(records, isInvalid):
		return message.VoteInvalid
	}
	return message.VoteSaved
}

// change is the part of a write that the store lacks.
type change struct {
	records []*record.Record
	addsKey bool
}

// planChange returns the records that are new, or else the first record whose sequence number
// is not above that of a different stored record.
func (v *Voter) planChange(records []*record.Record) (planned change, conflicting *record.Record) {
	for _, r := range records {
		entry, exists := v.store.Lookup(r.Key())
		switch {
		case r.Sequence > entry.Version.Sequence:
			planned.records = append(planned.records, r)
			planned.addsKey = planned.addsKey || !exists
		case r.Version() != entry.Version:
			return change{}, r
		}
	}
	return planned, nil
}

// checkQuota returns VoteSaved, VoteFull, or VoteNeedsWork and the demanded bits.
func (v *Voter) checkQuota(seat Seat, write *message.Write, planned change) (message.VoteStatus, uint8) {
	if len(planned.records) == 0 {
		return message.VoteSaved, 0
	}
	fill := v.quota.limits.ComputeFill(v.store.Usage(seat.Config.Prefix))
	if planned.addsKey && fill >= 1 || fill >= maxUpdateFill {
		return message.VoteFull, 0
	}
	bits := v.quota.computeWorkBits(v.env.Now(), seat.Config.Prefix, fill, planned)
	if bits > 0 && message.CountWorkBits(message.DeriveWorkChallenge(seat.Config.Ref, write.Digest()), write.Work) < bits {
		return message.VoteNeedsWork, bits
	}
	return message.VoteSaved, 0
}

// applyChange verifies and stores the planned records, and notifies their subscribers.
func (v *Voter) applyChange(seat Seat, planned change) message.VoteStatus {
	if record.VerifyAll(planned.records, v.networkID) != nil {
		return message.VoteInvalid
	}
	for _, r := range planned.records {
		if _, err := v.store.Put(r); err != nil {
			v.env.Logger().Warn("store record failed", "key", r.Key(), "error", err)
			return message.VotePaused
		}
		v.notifySubscribers(r.Key())
	}
	v.quota.charge(v.env.Now(), seat.Config.Prefix, planned)
	return message.VoteSaved
}
