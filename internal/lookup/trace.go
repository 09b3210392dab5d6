package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
)

// TraceKind classifies a TraceEvent.
type TraceKind string

// The kinds of TraceEvent.
const (
	// TraceRoute is a routing request, a hop, or the choice of a configuration.
	TraceRoute TraceKind = "route"
	// TraceQuery is a set of queries, or a request for the value.
	TraceQuery TraceKind = "query"
	// TraceRecord is a verified record.
	TraceRecord TraceKind = "record"
	// TraceTimeout is an overdue reply.
	TraceTimeout TraceKind = "timeout"
	// TraceRejected is an answer that failed verification or is of no use.
	TraceRejected TraceKind = "rejected"
	// TraceQuorum is the decision.
	TraceQuorum TraceKind = "quorum"
)

// TraceEvent is one step of a lookup.
type TraceEvent struct {
	// Elapsed is the time since the lookup began.
	Elapsed time.Duration
	Kind    TraceKind
	// Peer is zero if the event concerns no single peer.
	Peer   identity.ID
	Detail string
}

// tracer reports the steps of one operation. The nil tracer discards them.
type tracer func(kind TraceKind, peer identity.ID, detail string)

func newTracer(e env.Env, onEvent func(TraceEvent)) tracer {
	if onEvent == nil {
		return nil
	}
	start := e.Now()
	return func(kind TraceKind, peer identity.ID, detail string) {
		onEvent(TraceEvent{e.Now() - start, kind, peer, detail})
	}
}

func (t tracer) emit(kind TraceKind, peer identity.ID, format string, arguments ...any) {
	if t != nil {
		t(kind, peer, fmt.Sprintf(format, arguments...))
	}
}
