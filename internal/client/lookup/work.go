package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// workSliceSize is the number of hashes, about 2 ms, between two returns to the event loop.
	workSliceSize  = 1 << 14
	workSliceDelay = time.Millisecond
	// A demand that may come from faulty members only is met up to minUnbackedBits plus one bit
	// for each failed round, and never beyond maxUnbackedBits.
	minUnbackedBits = 10
	maxUnbackedBits = 16
)

// solver searches for the proof of work of one round.
type solver struct {
	challenge ring.Hash
	candidate uint64
	// bits is the current goal, or zero while the solver is idle.
	bits uint8
	// isQueued is set while the round waits in the workQueue, and mayRun once its turn has come.
	isQueued, mayRun bool
}

// workQueue gives the rounds of a client one slice each in turn, and leaves the event loop workSliceDelay between two.
type workQueue struct {
	waiting   []*round
	isRunning bool
}

func (q *workQueue) add(r *round) {
	r.solver.isQueued, q.waiting = true, append(q.waiting, r)
	if !q.isRunning {
		q.isRunning = true
		r.client.env.After(0, q.runSlice)
	}
}

func (q *workQueue) runSlice() {
	q.waiting = slices.DeleteFunc(q.waiting, func(r *round) bool { return r.call.IsDone() })
	q.isRunning = len(q.waiting) > 0
	if !q.isRunning {
		return
	}
	r := q.waiting[0]
	r.solver.isQueued, r.solver.mayRun, q.waiting = false, true, q.waiting[1:]
	r.call.Advance()
	// The time is constant during a callback, so only a later one can count the delay from the end of the slice.
	r.client.env.After(0, func() { r.client.env.After(workSliceDelay, q.runSlice) })
}

// advanceWork runs one slice of the proof of work that a quorum needs, if any, and has the call
// ask again once it is solved. The call goes on meanwhile.
func (r *round) advanceWork() {
	s := &r.solver
	if s.bits == 0 {
		s.bits = r.findDemandedBits()
		if s.bits == 0 {
			return
		}
		s.challenge = message.DeriveWorkChallenge(r.call.GetTarget().Config().Ref, r.call.GetDigest())
	}
	for index := 0; s.mayRun && index < workSliceSize; index++ {
		s.candidate++
		if message.CountWorkBits(s.challenge, s.candidate) >= s.bits {
			r.write.Work, s.bits, s.mayRun = s.candidate, 0, false
			r.call.StartRound(r.call.GetTarget().Config().Size())
			return
		}
	}
	s.mayRun = false
	if !s.isQueued {
		r.client.work.add(r)
	}
}

// findDemandedBits returns the work that completes a quorum, as far as honest members can have
// demanded it, or zero if more work is of no use.
func (r *round) findDemandedBits() uint8 {
	t := r.call.GetTarget()
	demanding := t.FilterStatus(message.VoteNeedsWork)
	isBacked := t.IncludesHonestMember(demanding)
	if demanding == 0 || !isBacked && r.call.GetRound() == 0 {
		return 0
	}
	var demands []uint8
	for slot := range demanding.All() {
		demands = append(demands, min(t.GetVote(slot).WorkBits, message.MaxWorkBits))
	}
	slices.Sort(demands)
	limit := uint8(min(minUnbackedBits+r.call.GetRound(), maxUnbackedBits))
	if isBacked {
		limit = max(limit, demands[len(demands)-1-t.Config().FaultLimit()])
	}
	// A round that has a quorum may still need a further clock.
	missingCount := max(t.Config().Quorum()-t.SelectCountable(r.ListUseful(t)).Count(), 1)
	bits := min(limit, demands[min(missingCount, len(demands))-1])
	if bits < demands[0] || bits <= message.CountWorkBits(message.DeriveWorkChallenge(t.Config().Ref, r.call.GetDigest()), r.write.Work) {
		return 0
	}
	// One more bit allows for a demand that is still rising.
	return min(bits+1, message.MaxWorkBits)
}
