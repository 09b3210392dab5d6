package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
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

// solver searches for the proof of work of one batch.
type solver struct {
	challenge ring.Hash
	candidate uint64
	// bits is the current goal, or zero while the solver is idle.
	bits uint8
	// isQueued is set while the batch waits in the workQueue, and mayRun once its turn has come.
	isQueued, mayRun bool
}

// workQueue gives the batches of a client one slice each in turn, and leaves the event loop workSliceDelay between two.
type workQueue struct {
	waiting   []*batch
	isRunning bool
}

func (q *workQueue) add(b *batch) {
	b.solver.isQueued, q.waiting = true, append(q.waiting, b)
	if !q.isRunning {
		q.isRunning = true
		b.client.env.After(0, q.runSlice)
	}
}

func (q *workQueue) runSlice() {
	q.waiting = slices.DeleteFunc(q.waiting, func(b *batch) bool { return b.call.IsDone() })
	if q.isRunning = len(q.waiting) > 0; !q.isRunning {
		return
	}
	b := q.waiting[0]
	b.solver.isQueued, b.solver.mayRun, q.waiting = false, true, q.waiting[1:]
	b.call.Advance()
	// The time is constant during a callback, so only a later one can count the delay from the end of the slice.
	b.client.env.After(0, func() { b.client.env.After(workSliceDelay, q.runSlice) })
}

// reviewWork runs one slice of the proof of work that a quorum needs, if any, and starts the next
// round once it is solved. Rounds go on meanwhile.
func (b *batch) reviewWork() {
	s := &b.solver
	if s.bits == 0 {
		if s.bits = b.findDemandedBits(); s.bits == 0 {
			return
		}
		s.challenge = message.DeriveWorkChallenge(b.call.GetTarget().Config().Ref, b.call.GetDigest())
	}
	for index := 0; s.mayRun && index < workSliceSize; index++ {
		if s.candidate++; message.CountWorkBits(s.challenge, s.candidate) >= s.bits {
			b.write.Work, s.bits, s.mayRun = s.candidate, 0, false
			b.call.StartRound(b.call.GetTarget().Config().Size())
			return
		}
	}
	if s.mayRun = false; !s.isQueued {
		b.client.work.add(b)
	}
}

// findDemandedBits returns the work that completes a quorum, as far as honest members can have
// demanded it, or zero if more work is of no use.
func (b *batch) findDemandedBits() uint8 {
	t := b.call.GetTarget()
	demanding := t.FilterStatus(message.VoteNeedsWork)
	isBacked := t.IncludesHonestMember(demanding)
	if demanding == 0 || !isBacked && b.call.GetRound() == 0 {
		return 0
	}
	var demands []uint8
	for slot := range demanding.All() {
		demands = append(demands, min(t.GetVote(slot).WorkBits, message.MaxWorkBits))
	}
	slices.Sort(demands)
	limit := uint8(min(minUnbackedBits+b.call.GetRound(), maxUnbackedBits))
	if isBacked {
		limit = max(limit, demands[len(demands)-1-t.Config().FaultLimit()])
	}
	bits := min(limit, demands[min(t.Config().Quorum()-t.SelectCountable(b.ListUseful(t)).Count(), len(demands))-1])
	if bits < demands[0] || bits <= message.CountWorkBits(message.DeriveWorkChallenge(t.Config().Ref, b.call.GetDigest()), b.write.Work) {
		return 0
	}
	// One more bit allows for a demand that is still rising.
	return min(bits+1, message.MaxWorkBits)
}
