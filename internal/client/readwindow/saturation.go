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
	// minSaturatedWait is the wait for the processor at which members refuse many reads. Any wait prolongs a
	// saturation, because the pauses shorten it.
	minSaturatedWait = 200 * time.Millisecond
	// saturationLifetime outlasts two of the longest pauses.
	saturationLifetime = 30 * time.Second
	// maxStallDuration is the duration up to which a saturation ends as soon as the members are idle. Later, the pauses may be the cause of that.
	maxStallDuration = 10 * time.Second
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
	// detectedAt is the first saturatedAt of the present saturation.
	detectedAt time.Duration
	// onEnded runs when the pongs show that the saturation is over.
	onEnded func()
}

// probe pings random monitors, unless the load signal is zero or it has just done so. One suffices to renew a lasting saturation.
func (s *saturation) probe() {
	if s.transport.GetLoadDelay() == 0 || !env.TryStartInterval(s.env, &s.probedAt, saturationProbeInterval) {
		return
	}
	if s.isSaturated() && !s.mayBeStall() {
		s.pingMonitors(1)
	} else {
		s.pingMonitors(len(s.waits))
	}
}

// scheduleStallProbe probes while the saturation may be a stall. No round would do so during a pause.
func (s *saturation) scheduleStallProbe() {
	s.env.After(saturationProbeInterval, func() {
		if s.isSaturated() && s.mayBeStall() {
			s.probedAt = s.env.Now()
			s.pingMonitors(len(s.waits))
			s.scheduleStallProbe()
		}
	})
}

func (s *saturation) mayBeStall() bool { return s.saturatedAt-s.detectedAt < maxStallDuration }

func (s *saturation) pingMonitors(count int) {
	monitors := slices.Collect(s.route.Monitors.All())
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
		s.reviewMedian(slices.Sorted(slices.Values(s.waits[:]))[len(s.waits)/2])
	})
}

// reviewMedian ends a short saturation if the members are idle again, so that a short stall causes no long pauses.
func (s *saturation) reviewMedian(wait time.Duration) {
	switch now := s.env.Now(); {
	case !s.isSaturated():
		if wait > minSaturatedWait {
			s.detectedAt, s.saturatedAt = now, now
			s.scheduleStallProbe()
		}
	case wait > rpc.TimeoutMargin:
		s.saturatedAt = now
	case s.mayBeStall():
		s.saturatedAt = 0
		s.onEnded()
	}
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
