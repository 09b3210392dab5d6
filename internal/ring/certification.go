package ring

import (
	"cmp"
	"fmt"
	"time"

	"pollen.example/pollen/internal/wire"
)

const (
	// DefaultCertificateLifetime suits a network that selects certified reads. It covers a period and a round
	// on congested uplinks, and leaves a write 1.5 s to be stored if it is to be saved within 5 s.
	DefaultCertificateLifetime = 3500 * time.Millisecond
	// MaxCertificateLifetime keeps the commit wait well below the timeout of a write.
	MaxCertificateLifetime = 6 * time.Second

	certificationTag = 1
	// driftDivisor bounds the rate error of a running monotonic clock: 200 ppm, in either direction.
	driftDivisor = 4999
)

// AddDrift returns an upper bound of a duration that was measured, or is to be, on a monotonic clock.
func AddDrift(duration time.Duration) time.Duration { return duration + duration.Abs()/driftDivisor }

// SubtractDrift returns a lower bound of a duration that was measured on a monotonic clock.
func SubtractDrift(duration time.Duration) time.Duration {
	return duration - duration.Abs()/driftDivisor
}

// ValidateCertification checks the intervals of certified reads.
func (t Timing) ValidateCertification() error {
	lifetime, period := t.CertificateLifetime, t.CertificatePeriod
	if lifetime != 0 && (lifetime < time.Second || lifetime > MaxCertificateLifetime) {
		return fmt.Errorf("certificate_lifetime is %s, expected 0, or 1s to %s", lifetime, MaxCertificateLifetime)
	}
	if period != 0 && (period < lifetime/10 || period > lifetime*3/4) {
		return fmt.Errorf("certificate_period is %s, expected 10%% to 75%% of certificate_lifetime (%s)", period, lifetime)
	}
	return nil
}

// GetCertificatePeriod returns the time between two certificates of a group whose L is lifetime.
func (t Timing) GetCertificatePeriod(lifetime time.Duration) time.Duration {
	return cmp.Or(t.CertificatePeriod, lifetime*2/5)
}

// certification is the extension of a Config with certified reads.
type certification struct{ lifetimeMilliseconds, commitWaitMilliseconds uint16 }

// Code implements wire.Value.
func (x *certification) Code(c *wire.Codec) {
	wire.Uint(c, &x.lifetimeMilliseconds)
	wire.Uint(c, &x.commitWaitMilliseconds)
}

func (c *Config) getCertification() (x certification) {
	c.Extensions.Get(certificationTag, &x)
	return x
}

func (c *Config) setCertification(x certification) {
	if x != c.getCertification() {
		c.Extensions = c.Extensions.With(certificationTag, &x)
	}
}

// CertificateLifetime returns L: how long a state certificate can remain valid after a signer has
// stored a version that it lacks. It is zero without certified reads.
func (c *Config) CertificateLifetime() time.Duration {
	return time.Duration(c.getCertification().lifetimeMilliseconds) * time.Millisecond
}

// CommitWait returns W plus the clock drift: the time from a quorum of acknowledgements in c until
// the write is saved, because every certificate that lacks it has expired.
func (c *Config) CommitWait() time.Duration {
	return AddDrift(time.Duration(c.getCertification().commitWaitMilliseconds) * time.Millisecond)
}

// SetCertificateLifetime sets L in the draft c, and W to the higher of the old and the new L. That lowers
// W if HasInheritedCommitWait holds.
func (c *Config) SetCertificateLifetime(lifetime time.Duration) {
	milliseconds := uint16(min(lifetime, MaxCertificateLifetime).Milliseconds())
	c.setCertification(certification{milliseconds, max(milliseconds, c.getCertification().lifetimeMilliseconds)})
}

// HasInheritedCommitWait reports whether W exceeds L, because of the certificates of an earlier configuration.
func (c *Config) HasInheritedCommitWait() bool {
	x := c.getCertification()
	return x.commitWaitMilliseconds > x.lifetimeMilliseconds
}

// InheritCommitWait raises W in the draft c to that of predecessor, whose certificates, or those of
// its own predecessors, may still be valid when c acknowledges its first write.
func (c *Config) InheritCommitWait(predecessor *Config) {
	x := c.getCertification()
	x.commitWaitMilliseconds = max(x.commitWaitMilliseconds, predecessor.getCertification().commitWaitMilliseconds)
	c.setCertification(x)
}

// codeOrders codes Resize and CertificateLifetime. Without a lifetime, the encoding is that of format version 1.
func (l *CandidateList) codeOrders(c *wire.Codec) {
	orders := uint32(l.CertificateLifetime.Milliseconds())<<8 | uint32(l.Resize)
	if wire.Uint(c, &orders); c.IsDecoding() {
		l.CertificateLifetime, l.Resize = time.Duration(orders>>8)*time.Millisecond, Resize(orders)
	}
}
