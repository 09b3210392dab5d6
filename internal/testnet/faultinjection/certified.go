package faultinjection

import (
	"time"

	"pollen.example/pollen/internal/certified/certifier"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// maxArchivedReplies is the number of replies for each key that the network can replay.
const maxArchivedReplies = 3

// chooseCertificateLifetime turns certified reads on in every fourth seed.
func chooseCertificateLifetime(seed uint64) time.Duration {
	if seed%4 != 0 {
		return 0
	}
	return time.Duration(2+seed/4%4) * time.Second
}

func (p parameters) applyCertification(timing *ring.Timing) {
	if timing.CertificateLifetime = p.certificateLifetime; p.certificateLifetime != 0 {
		// A run then passes through several time origins.
		timing.Lease = faultDuration / 2
	}
}

func (s *supervisor) serveCertifiedReads(mux *rpc.Mux) {
	if s.run.certificateLifetime != 0 {
		s.host.After(2*s.run.maxDelay, timesync.ServeOrigins(s.host, mux, s.run.ring, func(identity.ID) bool { return true }))
		certifier.ServeEndorsements(s.host, env.RunInline, mux, s.run.ring, s.key, s.router.Find)
	}
}

// chooseListLifetime turns certified reads off for a part of some runs, long enough to lower the commit wait.
func (s *supervisor) chooseListLifetime() time.Duration {
	if now := s.run.network.Now(); s.run.result.Seed%3 == 0 && now > faultDuration/4 && now < faultDuration*3/4 {
		return 0
	}
	return s.run.certificateLifetime
}

// replyArchive holds the latest certified replies of each key.
type replyArchive map[keyspace.Key][]*message.CertifiedReply

// replayCertifiedReply returns reply, or an earlier one for the same key. Readers trust no server, so
// any of them may do this without counting as faulty.
func (r *run) replayCertifiedReply(request, reply message.Message) message.Message {
	read, isRead := request.(*message.CertifiedRead)
	fresh, isAnswer := reply.(*message.CertifiedReply)
	if !isRead || !isAnswer || r.isCalm {
		return reply
	}
	archived := r.archivedReplies[read.Key]
	archived = append(archived[max(0, len(archived)+1-maxArchivedReplies):], fresh)
	r.archivedReplies[read.Key] = archived
	chosen := pickRandom(r.random, archived...)
	if chosen != fresh {
		r.result.FaultCounts["replayed_certificate"]++
	}
	return chosen
}
