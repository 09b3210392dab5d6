package scale

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/addresstoken"
	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/reader"
	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
)

// These values replace the certification protocol, which the members do not run.
const (
	// One signer in absentSignerDivisor is absent from a certificate.
	absentSignerDivisor = 8
	// boundsError is the distance of a peer's bounds from the age of a new origin.
	boundsError = 50 * time.Millisecond
	// A round of certification takes the lifetime divided by roundDivisor.
	roundDivisor = 5
	originCount  = 3
)

// signerModel makes certificates of the real size. Every slot of every group has the same key, so one
// signature gives all shares.
type signerModel struct {
	key   *bls.SecretKey
	table *certificate.KeyTable
}

func newSignerModel(key *identity.Key, groupSize int) (*signerModel, error) {
	m := &signerModel{key: bls.DeriveKey(key.Seed())}
	config := &ring.Config{Members: slices.Repeat([]ring.Member{{ID: key.ID()}}, groupSize)}
	credentials := map[identity.ID]*certificate.Credential{key.ID(): certificate.NewCredential(key, m.key)}
	update, table := new(certificate.KeyTable).BuildUpdate(config, credentials)
	header, err := update.Apply(new(certificate.Header), config)
	if err != nil {
		return nil, err
	}
	table.Chain, m.table = &certificate.Chain{Base: *header}, table
	return m, nil
}

// readClock returns the bounds of a long-running peer, the youngest origin first.
func (s *study) readClock() (reading timebound.Reading) {
	now, interval := s.clock.Now(), s.network.Timing.Lease/2
	for index := range originCount {
		age, bounds := now%interval+time.Duration(index)*interval, timebound.Bounds{Latest: 2 * boundsError}
		binary.BigEndian.PutUint64(bounds.Origin[:], uint64(now/interval)-uint64(index))
		reading = append(reading, bounds.Advance(age, age))
	}
	return reading
}

// buildCertifiedReply proves the record of m.Key, with a Merkle path as long as in a full range.
func (s *study) buildCertifiedReply(config *ring.Config, m *message.CertifiedRead) *message.CertifiedReply {
	version := s.records[m.Key].Version()
	entries := []statesync.Entry{{Key: m.Key, Version: version}}
	for level := range int(math.Log2(s.countRecords()/float64(s.Groups))) + 1 {
		sibling, depth := m.Key, int(config.Prefix.Length)+level
		sibling[depth/8] ^= 0x80 >> (depth % 8)
		entries = append(entries, statesync.Entry{Key: sibling, Version: version})
	}
	state, bounds, lifetime := statesync.ApplyChanges(store.Index{}, entries), s.readClock()[1], config.CertificateLifetime()
	statement := certificate.NewStatement(certificate.Claim{
		Ref: config.Ref, Root: state.Digest(config.Prefix), Origin: bounds.Origin, WallTime: uint64(s.clock.WallTime().Unix()),
		ExpiresAt: (bounds.Earliest + lifetime - lifetime/roundDivisor - s.drawDuration(s.network.Timing.GetCertificatePeriod(lifetime))).Truncate(time.Millisecond),
	}, config)
	var signers ring.Slots
	for _, slot := range s.random.Perm(config.Size())[config.Size()/absentSignerDivisor:] {
		signers = signers.With(slot)
	}
	shares := slices.Repeat([]bls.Share{s.signers.key.Sign(statement.BuildSignedMessage(s.network.ID))}, signers.Count())
	reply := &message.CertifiedReply{
		Path:        state.Prove(config.Prefix, m.Key),
		Certificate: certificate.Certificate{Statement: statement, Signature: s.signers.table.BuildMultisignature(signers, bls.Aggregate(shares...))},
	}
	header := *s.signers.table.GetHeader()
	if header.Ref = config.Ref; m.KnownHeader == nil || *m.KnownHeader != header.ComputeTag() {
		reply.Chain = &certificate.Chain{Base: header, Endorsement: s.supervisorKey.Sign(certificate.BuildEndorsementMessage(s.network.ID, &header))}
	}
	reply.OmitKnownSigners(m, header.ComputeTag())
	if m.Known != version {
		reply.Record = s.records[m.Key]
	}
	return reply
}

// serveCertifiedReads makes the member p a server and a witness.
func (p *peer) serveCertifiedReads(messenger rpc.Transport, mux *rpc.Mux) {
	s, e := p.study, chargingEnv{p.host, p}
	timeService := timesync.New(e, messenger, s.network, nil)
	tokens := addresstoken.New(e, messenger, s.network, timeService)
	rpc.Handle(mux, func(request *rpc.Request, m *message.ClockRequest) {
		request.Reply(&message.ClockReply{Nonce: m.Nonce, Reading: s.readClock(), WallTime: uint32(s.clock.WallTime().Unix())})
	})
	rpc.Handle(mux, func(request *rpc.Request, m *message.CertifiedRead) {
		if membership, isMember := p.findMembership(); isMember && p.group.prefix.Contains(m.Key) && s.records[m.Key] != nil {
			for _, bounds := range s.readClock() {
				timeService.Clock.Narrow(bounds, e.Now())
			}
			tokens.RedeemToken(request, m.Token)
			request.Reply(s.buildCertifiedReply(membership.Config, m))
		} else {
			request.Reply(&message.Ack{})
		}
	})
}

// startCertifiedReads gives the client p the product's reader. A peer gets its upper bounds from the
// supervisor, for the origins that are younger than itself.
func (p *peer) startCertifiedReads(messenger rpc.Transport, isPeer bool) {
	s, e, router := p.study, chargingEnv{p.host, p}, &witnessRouter{Router: p.node.Router, study: p.study}
	service, startedAt := timesync.New(e, messenger, s.network, router), s.clock.Now()
	var tokens *addresstoken.Service
	if isPeer {
		tokens = addresstoken.New(e, messenger, s.network, service)
	}
	p.node.Client.UseCertifiedReads(reader.New(e, messenger, s.network, p.node.Router, p.node.Router.Ranker(), service, tokens))
	env.Repeat(e, time.Second, func() {
		if router.group != nil {
			router.group.sendHeartbeats()
		}
		for _, bounds := range s.readClock() {
			if isPeer && bounds.Latest < s.clock.Now()-startedAt {
				service.Clock.Narrow(bounds, e.Now())
			}
		}
	})
}

// witnessRouter notes the group of a client's witnesses, whose relays need heartbeats.
type witnessRouter struct {
	*routing.Router
	study *study
	group *history
}

// FindRoute implements timesync.Router.
func (r *witnessRouter) FindRoute(key keyspace.Key) *routing.Route {
	r.group = r.study.getGroup(key)
	r.group.sendHeartbeats()
	return r.Router.FindRoute(key)
}
