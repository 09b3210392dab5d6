package agent

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/network/tracing"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/report"
)

// A traced lookup that takes slowLookupDuration or longer reports its events too.
const slowLookupDuration = 800 * time.Millisecond

// LookupRecorder builds the options and the reply of one lookup, with its stages if it is traced.
type LookupRecorder struct {
	IsTraced bool

	stages                 report.Stages
	events                 []tracing.Event
	elapsed                time.Duration
	hasQueried, hasRetried bool
}

// BuildOptions returns the options of the lookup.
func (r *LookupRecorder) BuildOptions(timeout time.Duration) lookup.GetOptions {
	options := lookup.GetOptions{Timeout: timeout}
	if r.IsTraced {
		options.Trace = r.recordEvent
	}
	return options
}

func (r *LookupRecorder) recordEvent(event tracing.Event) {
	r.events = append(r.events, event)
	r.advanceTo(event.Elapsed)
	r.hasRetried = r.hasRetried || r.hasQueried && event.Kind == tracing.Timeout
	r.hasQueried = r.hasQueried || event.Kind == tracing.Query
}

func (r *LookupRecorder) advanceTo(elapsed time.Duration) {
	switch step := elapsed - r.elapsed; {
	case r.hasRetried:
		r.stages.Retries += step
	case r.hasQueried:
		r.stages.FirstAttempt += step
	default:
		r.stages.BeforeQuery += step
	}
	r.elapsed = elapsed
}

// BuildReply returns the reply for result, without an ID. duration is the lookup's time in the client.
func (r *LookupRecorder) BuildReply(result lookup.GetResult, duration time.Duration) driver.Reply {
	reply := DescribeLookup(result)
	if r.IsTraced {
		r.advanceTo(duration)
		reply.Stages = &r.stages
	}
	if duration >= slowLookupDuration {
		for _, event := range r.events {
			reply.Trace = append(reply.Trace, fmt.Sprintf("%d ms %s %x %s", event.Elapsed.Milliseconds(), event.Kind, event.Peer[:3], event.Detail))
		}
	}
	return reply
}
