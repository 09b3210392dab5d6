package pollen

import (
	"context"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/network/tracing"
)

// TraceEvent is one step of a lookup.
type TraceEvent struct {
	// Elapsed is the time since the lookup began.
	Elapsed time.Duration
	// Kind is "route", "query", "record", "timeout", "rejected" or "quorum".
	Kind string
	// Peer is the id of the peer that the step concerns, or empty.
	Peer   string
	Detail string
}

type traceContextKey struct{}

// WithTrace returns a context whose lookups pass each step to trace. It is called one event at a
// time from the client's network code, so it must return quickly and not call the client.
func WithTrace(ctx context.Context, trace func(TraceEvent)) context.Context {
	return context.WithValue(ctx, traceContextKey{}, trace)
}

// findTracer returns the adapted trace function of ctx, or nil.
func findTracer(ctx context.Context) func(tracing.Event) {
	trace, _ := ctx.Value(traceContextKey{}).(func(TraceEvent))
	if trace == nil {
		return nil
	}
	return func(step tracing.Event) {
		event := TraceEvent{Elapsed: step.Elapsed, Kind: string(step.Kind), Detail: step.Detail}
		if step.Peer != (identity.ID{}) {
			event.Peer = step.Peer.String()
		}
		trace(event)
	}
}
