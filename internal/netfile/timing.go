package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/ring"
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
	// The intervals of certified reads are absent if they are zero.
	CertificateLifetime string `toml:"certificate_lifetime,omitempty"`
	CertificatePeriod   string `toml:"certificate_period,omitempty"`
}

func describeTiming(t ring.Timing) Timing {
	formatOptional := func(duration time.Duration) string {
		if duration == 0 {
			return ""
		}
		return duration.String()
	}
	return Timing{
		t.ListInterval.String(), t.Lease.String(), t.Probation.String(), t.ResizeDelay.String(), t.Heartbeat.String(),
		formatOptional(t.CertificateLifetime), formatOptional(t.CertificatePeriod),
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
	timing := ring.Timing{
		ListInterval: parse("list_interval", t.ListInterval, minHeartbeat),
		Lease:        parse("lease", t.Lease, minHeartbeat),
		Probation:    parse("probation", t.Probation, 0),
		ResizeDelay:  parse("resize_delay", t.ResizeDelay, 0),
		Heartbeat:    parse("heartbeat", t.Heartbeat, minHeartbeat),

		CertificateLifetime: parse("certificate_lifetime", cmp.Or(t.CertificateLifetime, "0"), 0),
		CertificatePeriod:   parse("certificate_period", cmp.Or(t.CertificatePeriod, "0"), 0),
	}
	v.err = errors.Join(v.err, timing.ValidateCertification())
	return timing
}

// LocalTiming returns intervals for a network on one machine, which forms and heals in seconds.
func LocalTiming() ring.Timing {
	return ring.Timing{ListInterval: 30 * time.Second, Lease: 30 * time.Second, ResizeDelay: 5 * time.Minute, Heartbeat: 2 * time.Second}
}
