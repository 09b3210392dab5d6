package readwindow

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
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
}

// probe pings a random monitor, unless it has just done so, and goes on while a window pauses.
func (w *rangeWindows) probe() {
	monitors := slices.Collect(w.route.Monitors.All())
	if len(monitors) == 0 || !env.TryStartInterval(w.env, &w.probedAt, saturationProbeInterval) {
		return
	}
	w.env.After(saturationProbeInterval, func() {
		if w.env.Now() < max(w.reads.resumesAt, w.writes.resumesAt)+saturationProbeInterval && w.reads.pause+w.writes.pause > 0 {
			w.probe()
		}
	})
	monitor := w.route.Config.Contact(monitors[w.env.Random().IntN(len(monitors))])
	rpc.Call(w.transport, monitor, &message.Ping{}, rpc.CallOptions{Timeout: saturationLifetime, Once: true}, func(pong *message.Pong, err error) {
		switch {
		case err != nil:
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
