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
)

// solver searches for the proof of work of one batch.
type solver struct {
	challenge ring.Hash
	candidate uint64
	// bits is the current goal, or zero while the solver is idle.
	bits uint8
	// resumeAt is when the next slice may run.
	resumeAt time.Duration
}

// reviewWork runs one slice of the proof of work that a quorum needs, if any, and starts the next
// round once it is solved. It returns the time of the next slice.
func (b *batch) reviewWork() time.Duration {
	s := &b.solver
	if s.bits == 0 {
		if s.bits = b.findDemandedBits(); s.bits == 0 {
			return 0
		}
		s.challenge, b.nextRoundAt = message.DeriveWorkChallenge(b.target.config.Ref, b.digest), 0
	}
	if b.env.Now() < s.resumeAt {
		return s.resumeAt
	}
	for range workSliceSize {
		if s.candidate++; message.CountWorkBits(s.challenge, s.candidate) >= s.bits {
			b.write.Work, s.bits, b.nextRoundAt = s.candidate, 0, b.env.Now()
			return 0
		}
	}
	s.resumeAt = b.env.Now() + workSliceDelay
	return s.resumeAt
}

// findDemandedBits returns the least work that completes a quorum, or zero if more work is of
// no use. Demands that may all come from faulty members count only after a round has failed.
func (b *batch) findDemandedBits() uint8 {
	t := b.target
	demanding, saved := t.filterStatus(message.VoteNeedsWork), b.listUseful(t)
	if !t.isQuorum(demanding|saved) || !t.includesHonestMember(demanding) && b.nextRoundAt == 0 {
		return 0
	}
	var demands []uint8
	for slot := range demanding.All() {
		demands = append(demands, t.votes[slot].WorkBits)
	}
	slices.Sort(demands)
	// The highest demands may be false. One more bit allows for a demand that is still rising.
	index := min(t.config.Quorum()-saved.Count()-1, len(demands)-1)
	if b.nextRoundAt == 0 {
		index = min(index, len(demands)-1-t.config.FaultLimit())
	}
	bits := min(demands[index], message.MaxWorkBits)
	if bits <= message.CountWorkBits(message.DeriveWorkChallenge(t.config.Ref, b.digest), b.write.Work) {
		return 0
	}
	return min(bits+1, message.MaxWorkBits)
}
