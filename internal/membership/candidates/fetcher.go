package candidates

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
)

// fastRequestCount is the number of failed requests after which a Fetcher waits for the member's next tick. A new ring
// waits minutes for its first lists.
const fastRequestCount = 4

// Fetcher copies a candidate list from another member.
type Fetcher struct {
	options    MemberOptions
	isFetching bool
	// failed holds the members that have not supplied a newer list since failuresResetAt.
	failed          ring.Slots
	failuresResetAt time.Duration
}

// NewFetcher returns an idle Fetcher.
func NewFetcher(options MemberOptions) *Fetcher { return &Fetcher{options: options} }

// Fetch requests the list from one of holders, unless a request is pending, and passes the unverified reply to onList.
func (f *Fetcher) Fetch(holders ring.Slots, onList func(*ring.CandidateList)) {
	o, held := f.options, f.options.FindList()
	// Up to FaultLimit claims of a newer list may be false.
	retryInterval := o.Timing.Heartbeat
	if held != nil && f.failed.Count() <= o.Config.FaultLimit() {
		retryInterval = o.Timing.Retention
	}
	holders &^= f.failed
	if holders == 0 && env.TryStartInterval(o.Env, &f.failuresResetAt, retryInterval) {
		f.failed = 0
	}
	holders = cmp.Or(holders&o.Config.Reachable(), holders)
	// While few members hold the list, only a share requests it, so that their uplinks are not flooded.
	if holders == 0 || f.isFetching || o.Env.Random().IntN(o.Config.Size()) > 4*holders.Count() {
		return
	}
	f.isFetching = true
	slot, options := holders.Pick(o.Env.Random()), rpc.CallOptions{Timeout: timing.CallTimeout}
	rpc.Call(o.Transport, o.Config.Contact(slot), &message.ListRequest{Tag: o.Tag, HeldNumber: held.GetNumber()}, options, func(reply *message.ListReply, err error) {
		f.isFetching = false
		if err == nil {
			onList(reply.List)
		}
		if o.FindList() != held {
			return
		}
		f.failed = f.failed.With(slot)
		if f.failed.Count() < fastRequestCount {
			o.ScheduleTick(timing.FastTick)
		}
	})
}
