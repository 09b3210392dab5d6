package registration

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// The loader of a reset finds sealed groups only through the supervisors, and rolls back a range for which it finds none.
// So each contact gives a restored supervisor all proofs that it lacks, whether or not the peer then registers.

var offerOptions = rpc.CallOptions{Timeout: maxCallTimeout, IsAddressFixed: true}

// listFirstRefs returns the PuzzleRequest.Known that names the first of proofs.
func listFirstRefs(proofs []*ring.Proof) (refs []ring.Ref) {
	for _, proof := range proofs[:min(len(proofs), message.MaxKnownRefs)] {
		refs = append(refs, proof.Config().Ref)
	}
	return refs
}

// offerProofs continues after the reply to listFirstRefs(proofs), whose Missing is missing. It also proceeds past a proof
// that the supervisor rejects.
func (s *session) offerProofs(proofs []*ring.Proof, missing *ring.Ref) {
	s.cancelOffer.Stop()
	refs := listFirstRefs(proofs)
	index := slices.IndexFunc(refs, func(ref ring.Ref) bool { return missing != nil && ref == *missing })
	if index < 0 {
		s.nameProofs(proofs[len(refs):])
		return
	}
	offer := &message.ProofOffer{Proof: proofs[index]}
	s.cancelOffer = rpc.Call(s.transport, s.getSupervisor(), offer, offerOptions, func(*message.Ack, error) { s.nameProofs(proofs[index+1:]) })
}

// nameProofs leaves proofs to the next renewal if the supervisor does not answer.
func (s *session) nameProofs(proofs []*ring.Proof) {
	if len(proofs) == 0 {
		return
	}
	request := &message.PuzzleRequest{Known: listFirstRefs(proofs)}
	s.cancelOffer = rpc.Call(s.transport, s.getSupervisor(), request, offerOptions, func(reply *message.PuzzleReply, err error) {
		if err == nil {
			s.offerProofs(proofs, reply.Missing)
		}
	})
}
