package readwindow

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
)

const (
	// saturationProbeInterval separates the pings of one client to one range.
	saturationProbeInterval = 2 * time.Second
	// minSaturatedWait is the wait for the processor at which members refuse many reads. Any wait prolongs a
	// saturation, because the pauses shorten it.
	minSaturatedWait = 200 * time.Millisecond
	// saturationLifetime outlasts two of the longest pauses.
	saturationLifetime = 30 * time.Second
)

// saturation tells whether the processors of a range's members are the cause of failed rounds. The load signal
// cannot: jitter on the client's own link raises it too. So the client asks, and each pong has the member's wait.
type saturation struct {
	env       env.Env
	transport rpc.Transport
	route     *routing.Route
	// waits are those of the latest pongs. saturatedAt is when their median last showed a saturation.
	waits                 [3]time.Duration
	probedAt, saturatedAt time.Duration
}

// probe pings random monitors, unless the load signal is zero or it has just done so. One suffices to renew a known saturation.
func (s *saturation) probe() {
	if s.transport.GetLoadDelay() == 0 || !env.TryStartInterval(s.env, &s.probedAt, saturationProbeInterval) {
		return
	}
	monitors, count := slices.Collect(s.route.Monitors.All()), len(s.waits)
	if s.isSaturated() {
		count = 1
	}
	for _, index := range s.env.Random().Perm(len(monitors))[:min(count, len(monitors))] {
		s.pingMonitor(monitors[index])
	}
}

func (s *saturation) pingMonitor(slot int) {
	rpc.Call(s.transport, s.route.Config.Contact(slot), &message.Ping{}, rpc.CallOptions{Timeout: saturationLifetime, Once: true}, func(pong *message.Pong, err error) {
		if err != nil {
			return
		}
		copy(s.waits[1:], s.waits[:])
		s.waits[0] = time.Duration(pong.DelayMillis) * time.Millisecond
		if median := slices.Sorted(slices.Values(s.waits[:]))[len(s.waits)/2]; median > minSaturatedWait || median > rpc.TimeoutMargin && s.isSaturated() {
			s.saturatedAt = s.env.Now()
		}
	})
}

func (s *saturation) isSaturated() bool {
	return env.IsRecent(s.saturatedAt, s.env.Now(), saturationLifetime)
}

// getDelay returns the load signal if the members are saturated, and else zero.
func (s *saturation) getDelay() time.Duration {
	if !s.isSaturated() {
		return 0
	}
	return s.transport.GetLoadDelay()
}
