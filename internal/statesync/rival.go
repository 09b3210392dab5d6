package statesync

import (
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// rivalCheckCost is the share of replyRate that the verification of one header takes.
const rivalCheckCost = 64 << 10

// sendRivals sends a random sample of the rivals in prefix to partner. No comparison covers them, so a
// member that has copied only the winner learns of the tie in no other way.
func (s *Service) sendRivals(partner ring.Contact, prefix keyspace.Prefix) {
	keys, notice := s.Store.ListContestedKeys(prefix), &message.RivalNotice{}
	s.Env.Random().Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	for _, key := range keys[:min(len(keys), message.MaxRivalCount)] {
		if header := s.Store.GetRival(key); header != nil {
			notice.Headers = append(notice.Headers, header)
		}
	}
	if len(notice.Headers) > 0 {
		s.Transport.Send(partner, notice)
	}
}

// handleRivalNotice accepts headers from any sender, because only the owner can sign one.
func (s *Service) handleRivalNotice(request *rpc.Request, notice *message.RivalNotice) {
	if !s.admitReply(request) {
		return
	}
	s.chargeReply(request, len(notice.Headers)*rivalCheckCost)
	for _, header := range notice.Headers {
		if s.Store.NeedsRival(header) && header.VerifySignature(s.NetworkID) == nil {
			s.Store.AddRival(header)
		}
	}
}
