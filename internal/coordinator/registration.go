package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/admission"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// handlePuzzleRequest refuses nothing for overload, because a retry would cost more than the reply.
func (s *Supervisor) handlePuzzleRequest(request *rpc.Request, puzzleRequest *message.PuzzleRequest) {
	if !request.Address.IsValid() {
		return
	}
	reply := &message.PuzzleReply{Puzzle: *s.gate.IssuePuzzle(request.From, request.Address, s.env.Now())}
	if puzzleRequest.NeedsSeedPeers {
		reply.SeedPeers = s.registry.SampleSeedPeers(message.MaxSeedPeers, s.env.Random(), s.env.Now())
	}
	if index := slices.IndexFunc(puzzleRequest.Known, s.groups.isNew); index >= 0 {
		reply.Missing = &puzzleRequest.Known[index]
	}
	s.firstContactAt = cmp.Or(s.firstContactAt, s.env.Now())
	reply.MayBeReplaced, reply.UnixMilliseconds = s.mayBeReplaced(puzzleRequest.Known), uint64(max(0, s.env.WallTime().UnixMilli()))
	reply.IsSuperseded, reply.IsBeingReopened = slices.ContainsFunc(puzzleRequest.Known, s.isBelowWatermark), slices.ContainsFunc(puzzleRequest.Known, s.isBeingReopened)
	request.Reply(reply)
	s.dismissRegistrant(request, puzzleRequest.Known)
}

// maxFreshGenerationAge is how long before the start of a restored supervisor a group may have been restored with it.
const maxFreshGenerationAge = time.Minute

// mayBeReplaced reports whether the members of a configuration in known must not resume their writes.
func (s *Supervisor) mayBeReplaced(known []ring.Ref) bool {
	return slices.ContainsFunc(known, func(ref ring.Ref) bool { return s.mayHaveUnknownReplacement(ref) || s.findReplacement(ref) != nil })
}

// mayHaveUnknownReplacement reports whether a restored supervisor must wait until every peer has named its configurations.
// For a generation that is as new as its own start, it waits only for the announcements of the other restored groups.
func (s *Supervisor) mayHaveUnknownReplacement(ref ring.Ref) bool {
	if s.relearningSince == 0 || s.env.Now() >= max(s.ringLearnedAt, s.firstContactAt+s.network.Timing.Lease/2) {
		return s.genesis.isAllowed
	}
	elapsed := s.env.Now() - s.relearningSince
	return elapsed < s.network.Timing.Heartbeat || ref.Generation < ring.ChooseClockGeneration(0, s.env.WallTime().Add(-elapsed-maxFreshGenerationAge))
}

func (s *Supervisor) handleRegistration(request *rpc.Request, registration *message.Registration) {
	if !request.Address.IsValid() || registration.Contact.ID != request.From {
		return
	}
	err := s.gate.Admit(registration.Contact, request.Address, &registration.Puzzle, registration.Nonce, s.env.Now())
	// A replay is normally the retransmission of a registration whose reply was lost.
	isAccepted := err == nil || errors.Is(err, admission.ErrReplayed)
	request.Reply(&message.RegistrationReply{Accepted: isAccepted, Source: request.Address})
	if !isAccepted {
		s.counters.RefusedRegistrations++
	}
	if err != nil {
		return
	}
	s.registry.Find(request.From).SetBuild(registration.Build)
	s.counters.Registrations++
	s.refill.noteRegistration(s.env.Now())
	if registration.Proof != nil {
		s.verifyAndLearn(s.offload, request, registration.Proof, func() {})
	}
}

func (s *Supervisor) handleDeregistration(request *rpc.Request, deregistration *message.Deregistration) {
	s.gate.Deregister(request.From, deregistration.PuzzleIssuedAt)
}
