package readwindow

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// saturationProbeInterval separates the pings of one client to one range.
	saturationProbeInterval = 2 * time.Second
	// minSaturatedWait is the wait of a member for its processor that explains a failed round.
	minSaturatedWait = 50 * time.Millisecond
	// maxIdlePercent is the utilization of a member below which the pauses are too long.
	maxIdlePercent = 80
	// minOverloadDelay is the load signal that does, and that the jitter of a home link does not reach.
	minOverloadDelay = 400 * time.Millisecond
	// saturationLifetime outlasts two of the longest pauses.
	saturationLifetime = 30 * time.Second
)

// rangeWindows are the windows of one range. They are separate, because a range serves reads while a handoff pauses its writes.
//
// Pings tell an overload from an outage: a saturated member drops requests without an answer, but not pings, and each pong has
// its wait for the processor. The pauses of all clients end that wait, so only a low utilization shows the end of the overload.
type rangeWindows struct {
	reads, writes semaphore
	env           env.Env
	transport     rpc.Transport
	route         *routing.Route
	// saturatedAt is when the latest pong arrived, or zero if that showed no saturation.
	probedAt, saturatedAt time.Duration
	// unanswered holds the slots of route whose latest ping has had no pong.
	unanswered ring.Slots
}

// probe pings a random monitor, unless it has just done so, and goes on while a window pauses. It skips those that have not
// answered, since each ping to a dead one prolongs the pause, but never more than half, since the rest could be faulty.
func (w *rangeWindows) probe() {
	if 2*(w.unanswered&w.route.Monitors).Count() > w.route.Monitors.Count() {
		w.unanswered = 0
	}
	monitors := slices.Collect((w.route.Monitors &^ w.unanswered).All())
	if len(monitors) == 0 || !env.TryStartInterval(w.env, &w.probedAt, saturationProbeInterval) {
		return
	}
	w.env.After(saturationProbeInterval, func() {
		if w.env.Now() < max(w.reads.resumesAt, w.writes.resumesAt)+saturationProbeInterval && w.reads.pause+w.writes.pause > 0 {
			w.probe()
		}
	})
	slot := monitors[w.env.Random().IntN(len(monitors))]
	w.unanswered = w.unanswered.With(slot)
	options := rpc.CallOptions{Timeout: saturationLifetime, Once: true}
	rpc.Call(w.transport, w.route.Config.Contact(slot), &message.Ping{}, options, func(pong *message.Pong, err error) {
		if err != nil {
			return
		}
		w.unanswered = w.unanswered.Without(slot)
		switch {
		case time.Duration(pong.DelayMillis)*time.Millisecond > minSaturatedWait:
			w.saturatedAt = w.env.Now()
		case pong.UtilizationPercent < maxIdlePercent:
			w.saturatedAt = 0
			w.reads.shortenPause()
			w.writes.shortenPause()
		default:
			w.saturatedAt = 0
		}
	})
}

func (w *rangeWindows) isSaturated() bool {
	return env.IsRecent(w.saturatedAt, w.env.Now(), saturationLifetime) || w.transport.GetLoadDelay() > minOverloadDelay
}
