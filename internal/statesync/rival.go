package statesync

import (
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// rivalCheckCost is the share of replyRate that the verification of one header takes.
	rivalCheckCost = 64 << 10
	// maxEarlyRivals covers the batches of several concurrent fetches.
	maxEarlyRivals = 1024
)

// sendRivals sends a random sample of the rivals in prefix to partner. No comparison covers them, so a
// member that has got the winner without its rival learns of the tie in no other way.
func (s *Service) sendRivals(partner ring.Contact, prefix keyspace.Prefix) {
	keys := s.Store.ListContestedKeys(prefix)
	s.Env.Random().Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	s.sendRivalsOf(keys[:min(len(keys), message.MaxRivalCount)], partner)
}

func (s *Service) sendRivalsOf(keys []keyspace.Key, receiver ring.Contact) {
	for chunk := range slices.Chunk(keys, message.MaxRivalCount) {
		notice := &message.RivalNotice{}
		for _, key := range chunk {
			if header := s.Store.GetRival(key); header != nil {
				notice.Headers = append(notice.Headers, header)
			}
		}
		if len(notice.Headers) > 0 {
			s.Transport.Send(receiver, notice)
		}
	}
}

// handleRivalNotice accepts headers from any sender, because only the owner can sign one.
func (s *Service) handleRivalNotice(request *rpc.Request, notice *message.RivalNotice) {
	if !s.admitReply(request) {
		return
	}
	s.chargeReply(request, len(notice.Headers)*rivalCheckCost)
	for _, header := range notice.Headers {
		entry, _ := s.Store.Lookup(header.Key())
		isEarly := entry.Version.Sequence < header.Sequence
		switch {
		case !isEarly && !s.Store.NeedsRival(header) || header.VerifySignature(s.NetworkID) != nil:
		case isEarly:
			s.earlyRivals.Add(header.Key(), header.Prune())
		default:
			s.Store.AddRival(header)
		}
	}
}

// applyEarlyRival marks fetched as contested if its supplier has sent a rival ahead of it.
func (s *Service) applyEarlyRival(fetched *record.Record) {
	if s.earlyRivals.Len() == 0 {
		return
	}
	if header, exists := s.earlyRivals.Peek(fetched.Key()); exists && header.Sequence == fetched.Sequence {
		s.earlyRivals.Remove(fetched.Key())
		s.Store.AddRival(header)
	}
}
