package replica

import (
	"time"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// mappingRate limits the NAT mappings that a member opens to aggregators: 188 in 5 minutes.
var mappingRate = ratelimit.Rate{Interval: 5 * time.Second, Burst: 128}

// signer answers root aggregators. One signed vote serves all readers of a batch.
type signer struct {
	replica  *Replica
	key      *identity.Key
	mappings ratelimit.Bucket
}

// ServeHotKeys registers in mux the handler that signs votes with key, and makes the replica send the
// readers of hot keys to the aggregators that buildHint names; see package aggregation.
func (v *Replica) ServeHotKeys(mux *rpc.Mux, key *identity.Key, buildHint HintFunc) {
	v.reads.buildHint, v.reads.sharedKeys = buildHint, lru.New[keyspace.Key, popularity](maxMeteredKeys)
	rpc.Handle(mux, (&signer{replica: v, key: key}).handleRequest)
}

func (s *signer) handleRequest(request *rpc.Request, m *message.SignRequest) {
	if !request.Admit(overload.Work{Class: overload.ClassVote, Bytes: signedVoteSize}) {
		return
	}
	s.replica.reads.countSignRequest(m.Read.Key, s.replica.env.Now())
	vote, stored := s.replica.VoteOnRead(&m.Read)
	// The signature would not say that the version may be that of a promise.
	if vote.Status == message.VoteAbstain || m.Read.IncludesPromises {
		return
	}
	signature := s.key.Sign(vote.EncodeForSigning(s.replica.networkID, m.Read.Key, m.Root))
	request.Reply(&message.SignedVoteReply{Vote: vote, Signature: signature, Record: stored})
	if isRelayed := !request.Address.IsValid(); isRelayed && m.Address.IsValid() {
		s.openMapping(ring.Contact{ID: request.From, Address: m.Address}, s.replica.authority.FindConfig(vote.Ref))
	}
}

// openMapping sends one heartbeat to aggregator, which then reaches the member directly. The
// address is only a claim, so it may be private only if those of the members of config are.
func (s *signer) openMapping(aggregator ring.Contact, config *ring.Config) {
	if config == nil || config.Reachable() == 0 {
		return
	}
	for slot := range config.Reachable().All() {
		if !rpc.IsInScope(config.Members[slot].Address.Addr(), aggregator.Address.Addr()) {
			return
		}
	}
	if s.mappings.Take(s.replica.env.Now(), mappingRate) {
		s.replica.transport.Send(aggregator, &message.Heartbeat{})
	}
}
