package reconcile

import (
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// maxFrozenDigests limits the digests that wait for their merge. A lost one costs a request.
const maxFrozenDigests = 256

type digestKey struct {
	source identity.ID
	scope  Scope
}

func (s *Service) handleFrozenDigest(request *rpc.Request, m *message.FrozenDigest) {
	if m.Grade == GradeRefused {
		return
	}
	s.frozenDigests.Add(digestKey{request.From, m.Scope}, m)
	for _, job := range slices.Clone(s.merges) {
		if job.BuildScope() == m.Scope {
			job.advance()
		}
	}
}

// compareDigests completes each source whose pushed digest equals the local one, and returns
// the others that have pushed one.
func (j *merge) compareDigests() (differing ring.Slots) {
	scope, localDigest := j.BuildScope(), j.store.Digest(j.Prefix)
	for slot := range (j.Sources.AllSlots() &^ j.compared).All() {
		switch pushed, exists := j.frozenDigests.Peek(digestKey{j.Sources.Members[slot].ID, scope}); {
		case !exists:
		case pushed.Digest == localDigest:
			j.resetSource(slot)
			j.markCompared(slot, pushed.Grade)
		default:
			differing = differing.With(slot)
		}
	}
	return differing
}
