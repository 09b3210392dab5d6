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
// requests together get a third of its thread.
const (
	totalPairingInterval     = 6 * time.Millisecond
	maxTotalBacklog          = 3 * time.Second
	requesterPairingInterval = 2 * time.Second
	maxRequesterBacklog      = 4 * time.Minute
	maxRequesters            = 32 << 10
)

// endorser is the supervisor's part: it signs the headers of the newest configurations.
type endorser struct {
	env       env.Env
	network   *ring.Network
	key       *identity.Key
	findRoute func(keyspace.Key) *ring.Proof

	totalBucket      ratelimit.Bucket
	requesterBuckets *lru.Cache[identity.ID, ratelimit.Bucket]
}

// ServeEndorsements answers header requests at the supervisor. findRoute returns the newest proven
// configuration of a key, or nil.
func ServeEndorsements(e env.Env, mux *rpc.Mux, network *ring.Network, key *identity.Key, findRoute func(keyspace.Key) *ring.Proof) {
	s := &endorser{env: e, network: network, key: key, findRoute: findRoute, requesterBuckets: lru.New[identity.ID, ratelimit.Bucket](maxRequesters)}
	rpc.Handle(mux, func(request *rpc.Request, m *message.HeaderRequest) { request.Reply(s.endorseHeader(request.From, m)) })
}

func (s *endorser) endorseHeader(requester identity.ID, m *message.HeaderRequest) message.Message {
	refusal, route := &message.Ack{}, s.findRoute(m.Ref.Prefix.FirstKey())
	if route == nil {
		return refusal
	}
	config, previous := route.Config(), new(certificate.Header)
	if config.Ref != m.Ref || !config.Monitors().Has(config.FindSlot(requester)) || !s.takeBudget(requester, m) {
		return refusal
	}
	if m.Previous != nil {
		// A header of another range could come from a captured group, and name false keys for these members.
		if previous = m.Previous.GetHeader(); !previous.Ref.Prefix.Covers(config.Prefix) || m.Previous.Verify(s.network) != nil {
			return refusal
		}
	}
	header, err := m.Update.Apply(previous, config)
	if err != nil {
		return refusal
	}
	return &message.HeaderEndorsement{Chain: certificate.Chain{Base: *header, Endorsement: s.key.Sign(certificate.BuildEndorsementMessage(s.network.ID, header))}}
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
