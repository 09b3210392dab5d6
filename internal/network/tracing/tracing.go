// Package tracing reports the steps of one lookup to its caller.
package tracing

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
)

// Kind classifies an Event.
type Kind string

// The kinds of Event.
const (
	// Route is a routing request, a hop, or the choice of a configuration.
	Route Kind = "route"
	// Query is a set of queries, or a request for the value.
	Query Kind = "query"
	// Record is a verified record.
	Record Kind = "record"
	// Timeout is an overdue reply.
	Timeout Kind = "timeout"
	// Rejected is an answer that failed verification or is of no use.
	Rejected Kind = "rejected"
	// Quorum is the decision.
	Quorum Kind = "quorum"
)

// Event is one step of a lookup.
type Event struct {
	// Elapsed is the time since the lookup began.
	Elapsed time.Duration
	Kind    Kind
	// Peer is zero if the event concerns no single peer.
	Peer   identity.ID
	Detail string
}

// Tracer reports the steps of one operation. The nil Tracer discards them.
type Tracer func(kind Kind, peer identity.ID, detail string)

// New returns a Tracer that passes each step to onEvent, which may be nil.
func New(e env.Env, onEvent func(Event)) Tracer {
	if onEvent == nil {
		return nil
	}
	start := e.Now()
	return func(kind Kind, peer identity.ID, detail string) {
		onEvent(Event{e.Now() - start, kind, peer, detail})
	}
}

// Emit reports one step. peer is zero if the step concerns no single peer.
func (t Tracer) Emit(kind Kind, peer identity.ID, format string, arguments ...any) {
	if t != nil {
		t(kind, peer, fmt.Sprintf(format, arguments...))
	}
}
