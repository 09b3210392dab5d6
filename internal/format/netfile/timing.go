package netfile

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/format/ring"
)

// minHeartbeat keeps the timers that derive from the heartbeat above the clock resolution.
const minHeartbeat = 10 * time.Millisecond

// Timing is the [timing] table: ring.Timing as Go duration strings.
type Timing struct {
	ListInterval string `toml:"list_interval"`
	Lease        string `toml:"lease"`
	Probation    string `toml:"probation"`
	ResizeDelay  string `toml:"resize_delay"`
	Heartbeat    string `toml:"heartbeat"`
	// These keys are decoded only for the error that rejects them.
	CertificateLifetime string `toml:"certificate_lifetime,omitempty"`
	CertificatePeriod   string `toml:"certificate_period,omitempty"`
}

func describeTiming(t ring.Timing) Timing {
	return Timing{
		ListInterval: t.ListInterval.String(), Lease: t.Lease.String(), Probation: t.Probation.String(),
		ResizeDelay: t.ResizeDelay.String(), Heartbeat: t.Heartbeat.String(),
	}
}

func (t Timing) convert(v *validator) ring.Timing {
	parse := func(key, text string, minimum time.Duration) time.Duration {
		return parseField(v, "timing."+key, text, func(text string) (time.Duration, error) {
			duration, err := time.ParseDuration(text)
			if err != nil || duration < minimum {
				return 0, fmt.Errorf("%.80q is not a duration of at least %s, such as \"30s\" or \"15m\"", text, minimum)
			}
			return duration, nil
		})
	}
	rejectRemovedKey(v, "certificate_lifetime", t.CertificateLifetime)
	rejectRemovedKey(v, "certificate_period", t.CertificatePeriod)
	return ring.Timing{
		ListInterval: parse("list_interval", t.ListInterval, minHeartbeat),
		Lease:        parse("lease", t.Lease, minHeartbeat),
		Probation:    parse("probation", t.Probation, 0),
		ResizeDelay:  parse("resize_delay", t.ResizeDelay, 0),
		Heartbeat:    parse("heartbeat", t.Heartbeat, minHeartbeat),
	}
}

func rejectRemovedKey(v *validator, key, text string) {
	if text != "" {
		err := fmt.Errorf("certified reads no longer exist: remove the line %s = %.80q from [timing]", key, text)
		v.err = errors.Join(v.err, err)
	}
}

// LocalTiming returns intervals for a network on one machine, which forms and heals in seconds.
func LocalTiming() ring.Timing {
	return ring.Timing{ListInterval: 30 * time.Second, Lease: 30 * time.Second, ResizeDelay: 5 * time.Minute, Heartbeat: 2 * time.Second}
}
