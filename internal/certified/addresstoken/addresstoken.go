// Package addresstoken lets a server send a whole certified reply to a reader that it has never met,
// without padding or a challenge. The supervisor attests the reader's address in its place.
package addresstoken

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	domain = "pollen address token v1\x00"
	// requestInterval separates the requests of one reader.
	requestInterval = time.Minute
	// replyCredit covers a reply with the largest record, in bytes.
	replyCredit = 8 << 10
	// lifetimeLeases is the age of a token's origin, in leases, at which servers reject the token.
	lifetimeLeases = 2
)

// buildSignedMessage omits the port, which a symmetric NAT changes for each destination.
func buildSignedMessage(network *ring.Network, request *rpc.Request, origin timebound.OriginID) []byte {
	address := request.Address.Addr().As16()
	return slices.Concat([]byte(domain), network.ID[:], request.From[:], origin[:], address[:])
}

// ServeTokens issues tokens at the supervisor, to the peers that isAdmitted accepts.
func ServeTokens(mux *rpc.Mux, network *ring.Network, key *identity.Key, isAdmitted func(identity.ID) bool) {
	rpc.Handle(mux, func(request *rpc.Request, m *message.TokenRequest) {
		if !request.Verified || !request.Address.IsValid() || !isAdmitted(request.From) || !request.Admit(overload.Work{Class: overload.ClassRead}) {
			request.Reply(&message.Ack{})
			return
		}
		request.Reply(&message.AddressToken{Origin: m.Origin, Signature: key.Sign(buildSignedMessage(network, request, m.Origin))})
	})
}

// Service holds the token of one peer, and checks those of others.
type Service struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	time      *timesync.Service

	token       *message.AddressToken
	requestedAt time.Duration
}

// New returns a Service without a token.
func New(e env.Env, t rpc.Transport, network *ring.Network, timeService *timesync.Service) *Service {
	return &Service{env: e, transport: t, network: network, time: timeService}
}

func (s *Service) getRemainingLifetime(token *message.AddressToken) time.Duration {
	if token != nil {
		if bounds, found := s.time.Clock.Read().Find(token.Origin); found {
			return lifetimeLeases*s.network.Timing.Lease - bounds.Earliest
		}
	}
	return 0
}

// GetToken returns a valid token, or nil. It requests the next one ahead of time, so idle peers cost
// the supervisor nothing. A nil Service, which is that of a client, has no token.
func (s *Service) GetToken() *message.AddressToken {
	if s == nil {
		return nil
	}
	remaining := s.getRemainingLifetime(s.token)
	if remaining < s.network.Timing.Lease/2 {
		s.requestToken()
	}
	if remaining <= 0 {
		return nil
	}
	return s.token
}

func (s *Service) requestToken() {
	bounds, found := s.time.ChooseOrigin()
	if !found || env.IsRecent(s.requestedAt, s.env.Now(), requestInterval) {
		return
	}
	s.requestedAt = s.env.Now()
	rpc.Call(s.transport, s.network.Supervisor, &message.TokenRequest{Origin: bounds.Origin}, rpc.CallOptions{Once: true}, func(token *message.AddressToken, err error) {
		if err == nil {
			s.token = token
		}
	})
}

// RedeemToken lets one reply go to the unverified source of request, if token is valid for it. token may be nil.
func (s *Service) RedeemToken(request *rpc.Request, token *message.AddressToken) {
	isNeeded := !request.Verified && request.Address.IsValid() && request.Admission != nil
	if isNeeded && s.getRemainingLifetime(token) > 0 && s.network.VerifySupervisorSignature(buildSignedMessage(s.network, request, token.Origin), token.Signature) {
		request.Admission.GrantCredit(replyCredit)
	}
}
