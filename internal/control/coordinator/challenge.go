package coordinator

import (
	"errors"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

var errOtherAddress = errors.New("peer is no longer at its registered address")

// challengeToken is the secret of one pending challenge of a peer behind NAT.
type challengeToken struct {
	entry *admission.Entry
	value uint64
}

// probeEntry checks that the peer can be reached through its contact, and that it receives at
// its registered address. An answer through a relay alone would let a peer keep the weight of
// an address that it has left.
func (s *sampler) probeEntry(entry *admission.Entry, onDone func(error)) {
	if entry.IsDirect() && entry.Contact.IsReachable() {
		s.pingEntry(entry, onDone)
	} else {
		s.challengeEntry(entry, onDone)
	}
}

func (s *sampler) challengeEntry(entry *admission.Entry, onDone func(error)) {
	id, token := entry.Contact.ID, challengeToken{entry, s.env.Random().Uint64() | 1}
	s.tokens[id] = token
	rpc.Call(s.transport, *entry.Contact, &message.Challenge{}, rpc.CallOptions{Timeout: challengeTimeout}, func(reply *message.ChallengeReply, err error) {
		if s.tokens[id] == token {
			delete(s.tokens, id)
		}
		if err == nil && reply.Token != token.value {
			err = errOtherAddress
		}
		onDone(err)
	})
}

func (s *sampler) handleTokenRequest(request *rpc.Request, _ *message.ChallengeTokenRequest) {
	reply := &message.ChallengeToken{Observed: request.Address}
	if token, found := s.tokens[request.From]; found && admission.IsSameAddress(request.Address.Addr(), token.entry.Source.Addr()) {
		reply.Token = token.value
	}
	request.Reply(reply)
}

func (s *sampler) pingEntry(entry *admission.Entry, onDone func(error)) {
	contact := *entry.Contact
	rpc.Call(s.transport, contact, &message.Ping{}, rpc.CallOptions{Timeout: challengeTimeout}, func(pong *message.Pong, err error) {
		if err == nil && !pong.Observed.IsValid() {
			// A relay has delivered the ping.
			s.challengeEntry(entry, onDone)
			return
		}
		// The transport follows a peer that has moved, so the reply may come from elsewhere.
		if current := s.transport.GetLink(contact.ID).Address; err == nil && current.IsValid() && !admission.IsSameAddress(current.Addr(), contact.Address.Addr()) {
			err = errOtherAddress
		}
		onDone(err)
	})
}
