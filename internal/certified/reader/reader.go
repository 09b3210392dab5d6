// Package reader makes certified reads: it fetches a record and its proof from one untrusted peer,
// and checks the certificate's expiry time. Package certified gives the rules.
package reader

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/certified/addresstoken"
	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

// The reasons for which a read has no answer.
var (
	ErrDisabled = errors.New("the group does not certify its state")
	ErrNoAnswer = errors.New("no server has a valid certificate")
	ErrBusy     = errors.New("the servers are overloaded")
	ErrNoBounds = errors.New("the age of the certificate's origin is unknown")
	ErrTimeout  = errors.New("no certified answer before the timeout")
)

// maxRanges limits the groups that a Reader remembers.
const maxRanges = 1024

// Request describes one read.
type Request struct {
	Key keyspace.Key
	// Known is a verified record of Key, which the server need not send, or nil.
	Known   *record.Record
	Timeout time.Duration
	Trace   tracing.Tracer
	// OnRefusal, if set, receives the number of servers that were busy so far.
	OnRefusal func(refusalCount int)
	// OnOverload, if set, runs while most of the servers that have replied are busy or have named caches.
	OnOverload func(isKeyHot bool)
	// OnVerdictOverdue, if set, runs once if an answer has waited verdictTimeout for the witnesses.
	OnVerdictOverdue func()
	// isForCache asks for a complete reply without a time check, for a cache of cacheTier. The roots ask the
	// monitors, and the leaves follow referrals to the roots, so the monitors' load has a fixed bound.
	isForCache bool
	cacheTier  message.Tier
}

// Answer is a version that is no older than any write that was saved before the read began.
type Answer struct {
	// Record is nil for an absent key.
	Record *record.Record
	// Statement tells the era of the range and bounds the wall clocks of its members.
	Statement *certificate.Statement
	reply     *message.CertifiedReply
}

// Reader makes the certified reads of one client.
type Reader struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	router    timesync.Router
	ranker    *fanout.Ranker
	time      *timesync.Service
	// tokens is nil for a client.
	tokens    *addresstoken.Service
	referrals *lru.Cache[keyspace.Key, *namedCaches]

	runningCount int
	ranges       *lru.Cache[keyspace.Prefix, *rangeState]
}

// rangeState is what a Reader remembers of one group.
type rangeState struct {
	// signers are those of the last verified reply, or nil.
	signers *knownSigners
	// revision is that of the network, which may revoke the endorsement of signers.
	revision uint64
	failures
	refreshedAt time.Duration
}

// knownSigners is what a reply need not repeat. It is immutable.
type knownSigners struct {
	header certificate.Header
	// absent holds keys of header. In a stressed group, they are half of a reply, and seldom change.
	absent certificate.KeyProof
}

// New returns a Reader.
func New(e env.Env, t rpc.Transport, network *ring.Network, router timesync.Router, ranker *fanout.Ranker, timeService *timesync.Service, tokens *addresstoken.Service) *Reader {
	return &Reader{
		env: e, transport: t, network: network, router: router, time: timeService,
		tokens: tokens, referrals: lru.New[keyspace.Key, *namedCaches](maxCachedKeys),
		ranker: ranker, ranges: lru.New[keyspace.Prefix, *rangeState](maxRanges),
	}
}

// Read passes an Answer or one of this package's errors to onDone, never from inside the call.
func (r *Reader) Read(request Request, onDone func(Answer, error)) env.Cancel {
	d := &read{reader: r, request: request, onDone: onDone}
	r.runningCount++
	d.cancelStep = r.env.After(0, d.findRoute)
	d.cancelTimeout = r.env.After(request.Timeout, func() { d.finish(Answer{}, ErrTimeout) })
	return d.stop
}

func (r *Reader) getRangeState(prefix keyspace.Prefix) *rangeState {
	state, found := r.ranges.Get(prefix)
	if !found || state.revision != r.network.Revision {
		state = &rangeState{revision: r.network.Revision}
		r.ranges.Add(prefix, state)
	}
	return state
}
