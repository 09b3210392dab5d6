package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup/collection"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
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

func (s timeSample) extrapolate(now clockReading) time.Time { return s.time.Add(now.since(s.endedAt)) }

// estimateNetworkTime extrapolates the latest result of GetNetworkTime, and reports whether that is still
// valid. It misses a slew and a pause of all local clocks, so no write may depend on it.
func (c *Client) estimateNetworkTime() (now time.Time, isRecent bool) {
	local, measured := c.readClocks(), c.latestTimeSample.endedAt
	if measured.wall.IsZero() {
		return local.wall, false
	}
	age, wallAge := local.monotonic-measured.monotonic, local.wall.Sub(measured.wall)
	return c.latestTimeSample.time.Add(wallAge), age <= maxEstimateAge && (wallAge-age).Abs() <= maxClockStep
}

// GetNetworkTime passes the median time of the group of key to onDone, to within about a
// second. It repeats a query that took too long for that.
func (c *Client) GetNetworkTime(key keyspace.Key, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
	return c.GetTimeForLifetime(key, 0, timeout, onDone)
}

// GetTimeForLifetime is GetNetworkTime, whose result may be earlier by as much as lifetime allows.
func (c *Client) GetTimeForLifetime(key keyspace.Key, lifetime, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
	return c.measureNetworkTime(c.expiryTimeQueries.awaitSample, key, lifetime, timeout, onDone)
}

// GetTimeOfAnyGroup is GetTimeForLifetime, and also asks other groups while that of key does not answer.
func (c *Client) GetTimeOfAnyGroup(key keyspace.Key, lifetime, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
	return c.measureNetworkTime(c.expiryTimeQueries.awaitSampleOfAnyGroup, key, lifetime, timeout, onDone)
}

// computeMaxVoteAge returns the age of the time votes from which lifetime may count.
func computeMaxVoteAge(lifetime time.Duration) time.Duration {
	return max(maxTimeVoteAge, lifetime/lifetimeDivisor)
}

func (c *Client) measureNetworkTime(awaitSample timeQuery, key keyspace.Key, lifetime, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
	var cancel env.Cancel
	var handleSample func(timeSample, error)
	deadline := c.computeDeadline(timeout)
	handleSample = func(sample timeSample, err error) {
		duration := sample.endedAt.since(sample.startedAt)
		if err == nil && duration > computeMaxVoteAge(lifetime) {
			cancel = awaitSample(key, deadline, handleSample)
			return
		}
		if err == nil && duration <= maxTimeVoteAge {
			c.latestTimeSample = sample
		}
		onDone(sample.time, err)
	}
	cancel = awaitSample(key, deadline, handleSample)
	return func() { cancel() }
}

// sampleNetworkTime queries the group until a majority of its clocks support their median. The result is
// never much later than the true time, but earlier by up to the duration of the last query.
func (c *Client) sampleNetworkTime(key keyspace.Key, deadline time.Duration, onDone func(timeSample, error)) env.Cancel {
	var cancel env.Cancel
	var startAttempt func(attempt int)
	startAttempt = func(attempt int) {
		cancel = c.queryNetworkTime(key, deadline, attempt, quorum.MedianTime.IsExact, func(sample timeSample, err error) {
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

// queryNetworkTime makes one query. It asks more members than a quorum unless isSufficient holds for their
// median. The median of the result may be unusable.
func (c *Client) queryNetworkTime(key keyspace.Key, deadline time.Duration, attempt int, isSufficient func(quorum.MedianTime) bool, onDone func(timeSample, error)) env.Cancel {
	query := &clockQuery{attempt: attempt, deadline: message.DeadlineNow, isDecisive: func(t *collection.Tally) bool { return t.IsQuorum(t.Voted()) && isSufficient(t.FindMedianTime()) }}
	query.onDone = func() {
		// The votes are rounded down, and were cast during the query. A local clock that fits them is more exact.
		earliest, startedAt, endedAt := query.result.FindMedianTime(), query.startedAt, c.readClocks()
		width, now := time.Second+min(endedAt.since(startedAt), maxTimeVoteAge), endedAt.wall
		if now.Before(earliest.Time) || now.After(earliest.Add(width)) {
			now = earliest.Add(width / 2)
		}
		onDone(timeSample{now, earliest, startedAt, endedAt}, nil)
	}
	query.createCall(c, key, deadline, nil).StartNamedRead()
	query.call.FailAtDeadline(func(err error) { onDone(timeSample{}, err) })
	return query.call.Stop
}

// isLiveAt reports whether r has an expiry time, and that is after now.
func isLiveAt(r *record.Record, now time.Time) bool { return r.ExpiresAt > uint64(max(now.Unix(), 0)) }

// checkExpiry fails if r is live by the local clock only. It would replace a value by an expired one.
func (c *Client) checkExpiry(r *record.Record, networkTime time.Time) error {
	if local := c.env.WallTime(); isLiveAt(r, local) && !isLiveAt(r, networkTime) {
		return fmt.Errorf("%w: record %q expired at %s, and the local clock is %s behind the network; set the clock, or give a lifetime",
			record.ErrInvalid, r.Name, time.Unix(int64(r.ExpiresAt), 0).UTC().Format(time.RFC3339), networkTime.Sub(local).Round(time.Second))
	}
	return nil
}

// needsExpiryCheck reports whether checkExpiry or reviewLifetime can fail for r.
func (c *Client) needsExpiryCheck(r *record.Record, options WriteOptions) bool {
	return r.ExpiresAt != 0 && options.RequiresLive || isLiveAt(r, c.env.WallTime())
}
