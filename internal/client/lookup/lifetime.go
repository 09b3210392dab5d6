package lookup

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
)

// The votes of a write carry the members' clocks if its record has an expiry to check. A writer that is paused after its
// prepare may still deliver an expired value, but every write that began later outranks that.

func computeExpiry(now time.Time, lifetime time.Duration) uint64 {
	return uint64(max(now.Add(lifetime).Round(time.Second).Unix(), 1))
}

// isLiveAt reports whether r has an expiry time, and that is after now.
func isLiveAt(r *record.Record, now time.Time) bool { return r.ExpiresAt > uint64(max(now.Unix(), 0)) }

// expiresBetween reports whether one of records is live at start, and not at end.
func expiresBetween(records []*record.Record, start, end time.Time) bool {
	return slices.ContainsFunc(records, func(r *record.Record) bool { return isLiveAt(r, start) && !isLiveAt(r, end) })
}

func newLifetimeError(r *record.Record) error {
	return fmt.Errorf("%w: the lifetime of record %q ended before a quorum had stored it", ErrUnavailable, r.Name)
}

// needsExpiryCheck reports whether checkExpiry can fail for r.
func (c *Client) needsExpiryCheck(r *record.Record, options WriteOptions) bool {
	return r.ExpiresAt != 0 && options.RequiresLive || isLiveAt(r, c.env.WallTime())
}

// decideExpiry returns the state of r that a majority of the clocks supports. s may be zero.
func (s timeSample) decideExpiry(r *record.Record) quorum.Expiry {
	if s.time.IsZero() && r.ExpiresAt != 0 {
		return quorum.ExpiryUnknown
	}
	return s.median.DecideExpiry(r.ExpiresAt)
}

// checkExpiry fails if r is not live by measured, which may be zero, against the expectation of its writer. It would
// replace a value by an expired one.
func (c *Client) checkExpiry(r *record.Record, options WriteOptions, measured timeSample) error {
	switch state := measured.decideExpiry(r); {
	case measured.time.IsZero() || !c.needsExpiryCheck(r, options) || state == quorum.ExpiryLive:
		return nil
	case options.RequiresLive:
		return newLifetimeError(r)
	case state == quorum.ExpiryUnknown:
		return fmt.Errorf("%w: the clocks of the members disagree on whether record %q has expired", ErrUnavailable, r.Name)
	}
	return fmt.Errorf("%w: record %q expired at %s, and the local clock is %s behind the network; set the clock, or give a lifetime",
		record.ErrInvalid, r.Name, time.Unix(int64(r.ExpiresAt), 0).UTC().Format(time.RFC3339),
		measured.time.Sub(c.env.WallTime()).Round(time.Second))
}
