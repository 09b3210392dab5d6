package coordinator

import (
	"errors"
	"slices"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

// handlePuzzleRequest refuses nothing for overload, because a retry would cost more than the reply.
func (s *Supervisor) handlePuzzleRequest(request *rpc.Request, puzzleRequest *message.PuzzleRequest) {
	if !request.Address.IsValid() {
		return
	}
	reply := &message.PuzzleReply{Puzzle: *s.gate.IssuePuzzle(request.From, request.Address, s.env.Now()), Source: request.Address}
	if puzzleRequest.NeedsSeedPeers {
		reply.SeedPeers = s.registry.SampleSeedPeers(message.MaxSeedPeers, s.env.Random(), s.env.Now())
	}
	if index := slices.IndexFunc(puzzleRequest.Known, s.isMissing); index >= 0 {
		reply.Missing = &puzzleRequest.Known[index]
	}
	if s.network.Update != nil {
		reply.Revision = s.network.Revision
	}
	reply.WriteLease = s.grantWriteLease()
	request.Reply(reply)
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
	s.contactedAt = s.env.Now()
	s.refill.noteRegistration(s.env.Now())
}

func (s *Supervisor) handleProofOffer(request *rpc.Request, offer *message.ProofOffer) {
	s.verifyAndLearn(s.offload, request, offer.Proof, func() { request.Reply(&message.Ack{}) })
}

func (s *Supervisor) handleDeregistration(request *rpc.Request, deregistration *message.Deregistration) {
	s.gate.Deregister(request.From, deregistration.PuzzleIssuedAt)
}
