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

// pingEntry sends only to the published address, so a reply shows that the peer receives there, whatever the reply says.
// A peer that may be reachable only on another path gets the token challenge next.
func (s *sampler) pingEntry(entry *admission.Entry, onDone func(error)) {
	contact, options := *entry.Contact, rpc.CallOptions{Timeout: challengeTimeout, IsAddressFixed: true}
	hasOtherPath := len(contact.Relays) > 0 || contact.Address != entry.Source
	if hasOtherPath {
		options.Timeout = challengeTimeout / 3
	}
	s.transport.Call(contact, &message.Ping{}, options, func(_ message.Message, err error) {
		if hasOtherPath && errors.Is(err, rpc.ErrTimeout) {
			s.challengeEntry(entry, onDone)
		} else {
			onDone(err)
		}
	})
}
