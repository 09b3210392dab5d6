package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/collection"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
)

const (
	// maxEstimateAge limits the drift of an estimate, and the effect of a pause that stops all local clocks.
	maxEstimateAge = 10 * time.Minute
	// maxClockStep is the difference between the wall and the monotonic clock that shows a step or a suspend.
	maxClockStep = 500 * time.Millisecond
	// maxTimeVoteAge limits the duration of a query whose result counts as the present time.
	maxTimeVoteAge = 2 * time.Second
)

// clockReading is one reading of both local clocks.
type clockReading struct {
	monotonic time.Duration
	wall      time.Time
}

func (c *Client) readClocks() clockReading { return clockReading{c.env.Now(), c.env.WallTime()} }

// since includes a suspend, which stops only the monotonic clock, and a step forward of the wall clock.
func (r clockReading) since(earlier clockReading) time.Duration {
	return max(r.monotonic-earlier.monotonic, r.wall.Sub(earlier.wall))
}

// timeSample is the result of one query: the network time at endedAt, from votes that were cast after startedAt.
type timeSample struct {
	time               time.Time
	median             quorum.MedianTime
	startedAt, endedAt clockReading
}

func (s timeSample) getDuration() time.Duration { return s.endedAt.since(s.startedAt) }

func (s timeSample) extrapolate(now clockReading) time.Time { return s.time.Add(now.since(s.endedAt)) }

// estimateNetworkTime extrapolates the latest measurement, and reports whether that is still
// valid. It misses a slew and a pause of all local clocks, so a write uses it only as a guess.
func (c *Client) estimateNetworkTime() (now time.Time, isRecent bool) {
	local, measured := c.readClocks(), c.latestTimeSample.endedAt
	if measured.wall.IsZero() {
		return local.wall, false
	}
	age, wallAge := local.monotonic-measured.monotonic, local.wall.Sub(measured.wall)
	return c.latestTimeSample.time.Add(wallAge), age <= maxEstimateAge && (wallAge-age).Abs() <= maxClockStep
}

// extrapolateTime returns measured, advanced to the present. If that is zero, it returns a guess from the local clock and
// its last known offset.
func (c *Client) extrapolateTime(measured timeSample) timeSample {
	local := c.readClocks()
	// Only monotonic time is added, because the wall clock may have stepped forward.
	now := measured.time.Add(local.monotonic - measured.endedAt.monotonic)
	if measured.time.IsZero() {
		now, _ = c.estimateNetworkTime()
	}
	return timeSample{time: now, startedAt: local, endedAt: local}
}

// GetNetworkTime passes the median time of the group of key to onDone. That was true, to within about a second, at some
// moment of the call.
func (c *Client) GetNetworkTime(key keyspace.Key, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
	return c.timeQueries.awaitSample(key, c.computeDeadline(timeout), func(s timeSample, err error) { onDone(s.time, err) })
}

// GetTimeOfAnyGroup is GetNetworkTime, and also asks other groups while that of key does not answer.
func (c *Client) GetTimeOfAnyGroup(key keyspace.Key, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
	return c.timeQueries.awaitSampleOfAnyGroup(key, c.computeDeadline(timeout), func(s timeSample, err error) { onDone(s.time, err) })
}

// sampleNetworkTime queries the group until a majority of its clocks support their median. The result is earlier than the
// true time by up to the duration of the last query. It is much later only if the median is not exact.
func (c *Client) sampleNetworkTime(key keyspace.Key, deadline time.Duration, onDone func(timeSample, error)) env.Cancel {
	var cancel env.Cancel
	var startAttempt func(attempt int)
	startAttempt = func(attempt int) {
		cancel = c.queryNetworkTime(key, deadline, attempt, func(sample timeSample, err error) {
			if err == nil && !sample.median.IsUsable() {
				startAttempt(attempt + 1)
				return
			}
			if err != nil && attempt > 0 {
				err = fmt.Errorf("%w; the clocks of the members that answer disagree", err)
			}
			onDone(sample, err)
		})
	}
	startAttempt(0)
	return func() { cancel() }
}

// queryNetworkTime makes one query. It asks more members than a quorum unless their median is exact. The median of the
// result may be unusable.
func (c *Client) queryNetworkTime(key keyspace.Key, deadline time.Duration, attempt int, onDone func(timeSample, error)) env.Cancel {
	query := &clockQuery{attempt: attempt, deadline: message.DeadlineNow, isDecisive: func(t *collection.Tally) bool {
		return t.IsQuorum(t.Voted()) && t.FindMedianTime(t.Voted()).IsExact()
	}}
	query.onDone = func() {
		onDone(c.buildTimeSample(query.result.FindMedianTime(query.result.Voted()), query.startedAt, true), nil)
	}
	query.createCall(c, key, deadline, nil).StartBeforeReads()
	query.call.FailAtDeadline(func(err error) { onDone(timeSample{}, err) })
	return query.call.Stop
}

// buildTimeSample returns the result of votes that were cast since startedAt. A good one becomes the client's estimate.
// isComplete says that all members have had the time to vote.
func (c *Client) buildTimeSample(median quorum.MedianTime, startedAt clockReading, isComplete bool) timeSample {
	sample := timeSample{median: median, startedAt: startedAt, endedAt: c.readClocks()}
	// The votes are rounded down. A local clock that fits them is more exact.
	width := time.Second + min(sample.getDuration(), maxTimeVoteAge)
	sample.time = sample.endedAt.wall
	if sample.time.Before(median.Time) || sample.time.After(median.Add(width)) {
		sample.time = median.Add(width / 2)
	}
	if (median.IsExact() || isComplete && median.IsUsable()) && sample.getDuration() <= maxTimeVoteAge {
		c.latestTimeSample = sample
	}
	return sample
}
