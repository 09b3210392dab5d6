package certifier

import (
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// The supervisor's budgets for the pairings of header requests. A pairing takes about 2 ms, so all
// requests together get one core.
const (
	totalPairingInterval     = 2 * time.Millisecond
	maxTotalBacklog          = time.Second
	requesterPairingInterval = 2 * time.Second
	maxRequesterBacklog      = 4 * time.Minute
	maxRequesters            = 32 << 10
)

// endorser is the supervisor's part: it signs the headers of the newest configurations.
type endorser struct {
	env       env.Env
	offload   env.Offload
	network   *ring.Network
	key       *identity.Key
	findRoute func(keyspace.Key) *ring.Proof

	totalBucket      ratelimit.Bucket
	requesterBuckets *lru.Cache[identity.ID, ratelimit.Bucket]
}

// ServeEndorsements answers header requests at the supervisor. findRoute returns the newest proven
// configuration of a key, or nil.
func ServeEndorsements(e env.Env, offload env.Offload, mux *rpc.Mux, network *ring.Network, key *identity.Key, findRoute func(keyspace.Key) *ring.Proof) {
	s := &endorser{env: e, offload: offload, network: network, key: key, findRoute: findRoute, requesterBuckets: lru.New[identity.ID, ratelimit.Bucket](maxRequesters)}
	rpc.Handle(mux, s.handleHeaderRequest)
}

func (s *endorser) handleHeaderRequest(request *rpc.Request, m *message.HeaderRequest) {
	var reply message.Message
	network, route := *s.network, s.findRoute(m.Ref.Prefix.FirstKey())
	isAllowed := route != nil && route.Config().Ref == m.Ref && route.Config().Monitors().Has(route.Config().FindSlot(request.From))
	if !isAllowed || !s.takeBudget(request.From, m) || !s.offload(func() { reply = s.endorseHeader(&network, route.Config(), m) }, func() { request.Reply(reply) }) {
		request.Reply(&message.Ack{})
	}
}

// endorseHeader may run on any thread, so it needs a copy of the network.
func (s *endorser) endorseHeader(network *ring.Network, config *ring.Config, m *message.HeaderRequest) message.Message {
	refusal, previous := &message.Ack{}, new(certificate.Header)
	if m.Previous != nil {
		// A header of another range could come from a captured group, and name false keys for these members.
		if previous = m.Previous.GetHeader(); !previous.Ref.Prefix.Covers(config.Prefix) || m.Previous.Verify(network) != nil {
			return refusal
		}
	}
	header, err := m.Update.Apply(previous, config)
	if err != nil {
		return refusal
	}
	return &message.HeaderEndorsement{Chain: certificate.Chain{Base: *header, Endorsement: s.key.Sign(certificate.BuildEndorsementMessage(network.ID, header))}}
}

func (s *endorser) takeBudget(requester identity.ID, m *message.HeaderRequest) bool {
	now, pairingCount := s.env.Now(), 1+len(m.Update.Credentials)
	if m.Previous != nil {
		pairingCount += len(m.Previous.Steps)
	}
	bucket, _ := s.requesterBuckets.Get(requester)
	if bucket.GetBacklog(now) > maxRequesterBacklog || s.totalBucket.GetBacklog(now) > maxTotalBacklog {
		return false
	}
	bucket.Charge(now, time.Duration(pairingCount)*requesterPairingInterval)
	s.totalBucket.Charge(now, time.Duration(pairingCount)*totalPairingInterval)
	s.requesterBuckets.Add(requester, bucket)
	return true
}
