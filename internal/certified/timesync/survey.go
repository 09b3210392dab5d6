package timesync

import (
	"time"

	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// maxWallTimeAge is how long a process prefers a surveyed wall time to its own clock.
	maxWallTimeAge = time.Hour
	// surveysPerLease and surveyBurst limit the surveys of one process.
	surveysPerLease = 10
	surveyBurst     = 4
)

// surveyState is what a Service keeps between surveys.
type surveyState struct {
	// running is the survey that waits for replies, or nil.
	running *survey
	bucket  ratelimit.Bucket
	// wallTime is the median wall clock of a group at wallTimeAt.
	wallTime   time.Time
	wallTimeAt time.Duration
}

// survey asks all members of the witnesses' group for their bounds. It needs no supervisor.
type survey struct {
	service      *Service
	config       *ring.Config
	startedAt    time.Duration
	replies      []timedReply
	pendingCount int
	// observers run after each reply that may have added bounds, and at the end.
	observers []func()
}

type timedReply struct {
	*message.ClockReply
	arrivedAt time.Duration
}

// GetWallTime returns the median wall clock of the latest survey, which no minority of that group
// can choose, or else the local one. A fifth of all home clocks are too wrong for a certificate.
func (s *Service) GetWallTime() time.Time {
	now, surveyedAt := s.env.Now(), s.surveys.wallTimeAt
	if !env.IsRecent(surveyedAt, now, maxWallTimeAge) || s.Clock.HasPausedSince(surveyedAt) {
		return s.env.WallTime()
	}
	return s.surveys.wallTime.Add(now - surveyedAt)
}

// SuggestSurvey starts a survey, unless one is running or the rate limit forbids it.
func (s *Service) SuggestSurvey() {
	rate := ratelimit.Rate{Interval: s.network.Timing.Lease / surveysPerLease, Burst: surveyBurst}
	if s.surveys.running == nil && s.surveys.bucket.Take(s.env.Now(), rate) {
		s.startSurvey()
	}
}

func (s *Service) startSurvey() {
	v := &survey{service: s}
	s.surveys.running = v
	s.env.After(0, func() { s.resolveWitnesses(v.sendRequests) })
}

// ObserveSurvey runs onProgress once, when the running survey has added bounds or has ended. It
// returns false if none is running.
func (s *Service) ObserveSurvey(onProgress func()) bool {
	v := s.surveys.running
	if v != nil {
		v.observers = append(v.observers, onProgress)
	}
	return v != nil
}

func (v *survey) sendRequests(isResolved bool) {
	s := v.service
	if !isResolved {
		v.notifyObservers()
		return
	}
	s.Clock.Read()
	v.config, v.startedAt, v.pendingCount = s.witnesses.config, s.env.Now(), s.witnesses.config.Size()
	request := &message.ClockRequest{Nonce: s.drawNonce()}
	for slot, member := range v.config.Members {
		rpc.Call(s.transport, v.config.Contact(slot), request, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.ClockReply, err error) {
			v.pendingCount--
			w := s.witnesses.findWitness(member.ID)
			if err == nil && reply.Nonce == request.Nonce {
				v.replies = append(v.replies, timedReply{reply, s.env.Now()})
				if w != nil {
					w.addReplyTime(s.env.Now() - v.startedAt)
				}
			}
			v.applyReplies()
		})
	}
}

func (v *survey) applyReplies() {
	s := v.service
	if len(v.replies) >= v.config.Majority() && !s.Clock.HasPausedSince(v.startedAt) {
		v.narrowBounds()
	} else if v.pendingCount > 0 {
		return
	}
	if v.pendingCount == 0 && len(v.replies) < v.config.Quorum() {
		s.refreshWitnessRoute()
	}
	v.notifyObservers()
}

func (v *survey) narrowBounds() {
	s, now := v.service, v.service.env.Now()
	var readings []timebound.Reading
	var wallTimes []time.Time
	for _, reply := range v.replies {
		readings = append(readings, reply.Reading.Advance(now-reply.arrivedAt, now-v.startedAt))
		wallTimes = append(wallTimes, time.Unix(int64(reply.WallTime), 0).Add(now-reply.arrivedAt))
	}
	for _, bounds := range timebound.Combine(readings, v.config.Majority()) {
		if !s.Clock.HasPausedSince(v.startedAt) {
			s.Clock.Narrow(bounds, now)
		}
	}
	if median := quorum.ComputeMedianTime(wallTimes, v.config); median.IsExact() || median.IsUsable() && v.pendingCount == 0 {
		s.surveys.wallTime, s.surveys.wallTimeAt = median.Time, now
	}
}

func (v *survey) notifyObservers() {
	if v.pendingCount == 0 && v.service.surveys.running == v {
		v.service.surveys.running = nil
	}
	observers := v.observers
	v.observers = nil
	for _, onProgress := range observers {
		onProgress()
	}
}
