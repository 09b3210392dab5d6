// Package checkpoint passes the records of a frozen configuration on to its successor.
//
// A frozen member signs a Merkle root only if it holds each version that the member had at its
// freeze, or a newer one. A quorum of signatures on one root is a checkpoint. That quorum shares an
// honest member with the quorum of every saved write, so the root holds them all, and a successor
// can take the difference to it from any one peer.
//
// Each member first signs its own root. If no quorum of those is equal, a proposer merges the frozen
// states and asks for signatures on the result. Several checkpoints of one handoff can exist, and
// each is safe, so proposers need no agreement and run side by side.
package checkpoint

import (
	"time"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
)

// maxEarlySignatures limits the signatures that wait for the local peer to learn of their handoff.
const maxEarlySignatures = 4 * ring.MaxGroupSize

// Options are the dependencies of a Service.
type Options struct {
	Sync *statesync.Service
	Key  *identity.Key
	// RestartDelay is how long a member that has not caught up leaves the signing to those that have.
	RestartDelay time.Duration
	// Retention is how long a peer serves a checkpoint after its own part in the handoff.
	Retention time.Duration
}

// Service runs the handoffs of one peer.
type Service struct {
	options         Options
	handoffs        map[message.Scope]*handoff
	earlySignatures *lru.Cache[earlySignatureKey, *message.CheckpointSignature]
}

type earlySignatureKey struct {
	scope  message.Scope
	signer identity.ID
}

// New returns a Service and registers its handlers.
func New(options Options) *Service {
	s := &Service{options, map[message.Scope]*handoff{}, lru.New[earlySignatureKey, *message.CheckpointSignature](maxEarlySignatures)}
	rpc.Handle(options.Sync.Mux, s.handleProposal)
	rpc.Handle(options.Sync.Mux, s.handleSignature)
	rpc.Handle(options.Sync.Mux, s.handleRequest)
	rpc.Handle(options.Sync.Mux, s.handleCheckpoint)
	rpc.Handle(options.Sync.Mux, s.handleFilterRequest)
	return s
}

// BuildScope names the handoff from predecessor to successor. The halves of a split share one.
func BuildScope(predecessor, successor *ring.Config) message.Scope {
	return message.Scope{Source: message.NewTag(predecessor.Hash()), Successor: message.NewTag(successor.DecisionHash())}
}

// acquireHandoff returns the state of a handoff, which lives until Retention after each release.
func (s *Service) acquireHandoff(predecessor, successor *ring.Config) (h *handoff, release func()) {
	scope := BuildScope(predecessor, successor)
	h = s.handoffs[scope]
	if h == nil {
		h = newHandoff(s.options, predecessor, successor)
		s.handoffs[scope] = h
	}
	h.referenceCount++
	return h, func() {
		h.env.After(s.options.Retention, func() {
			h.referenceCount--
			if h.referenceCount == 0 {
				h.unpublishRoots()
				delete(s.handoffs, scope)
			}
		})
	}
}

// findSigner returns the local signer of scope and the slot of sender there, or nil.
func (s *Service) findSigner(scope message.Scope, sender identity.ID) (*signer, int) {
	if h := s.handoffs[scope]; h != nil && h.predecessor.FindSlot(sender) >= 0 {
		return h.signer, h.predecessor.FindSlot(sender)
	}
	return nil, -1
}

func (s *Service) handleProposal(request *rpc.Request, m *message.CheckpointProposal) {
	if signer, slot := s.findSigner(m.Scope, request.From); signer != nil {
		signer.handleProposal(slot, m, request.Reply)
	} else {
		request.Reply(&message.Ack{})
	}
}

func (s *Service) handleSignature(request *rpc.Request, m *message.CheckpointSignature) {
	if signer, slot := s.findSigner(m.Scope, request.From); signer != nil {
		signer.collector.addSignature(slot, m)
	} else {
		s.earlySignatures.Add(earlySignatureKey{m.Scope, request.From}, m)
	}
}

func (s *Service) handleRequest(request *rpc.Request, m *message.CheckpointRequest) {
	var reply message.Message = &message.Ack{}
	if h := s.handoffs[m.Scope]; h != nil {
		if checkpoint := h.selectCheckpoint(); checkpoint != nil {
			reply = checkpoint
		}
	}
	request.Reply(reply)
}

func (s *Service) handleCheckpoint(request *rpc.Request, m *message.Checkpoint) {
	if h := s.handoffs[m.Scope]; h != nil && h.predecessor.FindSlot(request.From) >= 0 {
		h.acceptCheckpoint(m, h.predecessor.Contact(h.predecessor.FindSlot(request.From)))
	}
}

// handleFilterRequest answers only for a running member, because one that has not caught up may lack saved keys.
func (s *Service) handleFilterRequest(request *rpc.Request, m *message.KeyFilterRequest) {
	if signer, _ := s.findSigner(m.Scope, request.From); signer != nil && signer.updateFrozenState() && signer.sourceState == statesync.SourceRunning {
		request.Reply(&message.KeyFilter{Bits: buildKeyFilter(signer.frozen, m.Prefix, m.Salt).bits})
	} else {
		request.Reply(&message.Ack{})
	}
}
