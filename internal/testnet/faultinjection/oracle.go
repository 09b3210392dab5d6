package faultinjection

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

func (r *run) reportKeyViolation(key keyspace.Key, format string, arguments ...any) {
	r.monitor.ReportViolation(key.Prefix(ring.MaxDepth), format, arguments...)
}

// checkResult checks the authenticity and the expiry of the result of a read that started at
// startedAt, and returns its version.
func (r *run) checkResult(key keyspace.Key, result lookup.GetResult, startedAt time.Time) record.Version {
	found := result.Record
	r.result.OutcomeCounts[describeOutcome(result)]++
	if found == nil {
		return record.Version{}
	}
	hasExpiredBy := func(at time.Time) bool { return found.ExpiresAt != 0 && uint64(at.Unix()) >= found.ExpiresAt }
	switch {
	case !r.attempted[found.Version()] || found.Key() != key || found.Verify(r.ring.ID) != nil:
		r.monitor.ReportDefect("forged read: key %.8s returned sequence %d, which its owner did not write", key, found.Sequence)
	case (result.Expired || found.Pruned) && !hasExpiredBy(r.network.WallTime()):
		r.reportKeyViolation(key, "false expiry: key %.8s has the expiry time %d", key, found.ExpiresAt)
	case !result.Expired && (found.Pruned || hasExpiredBy(startedAt)):
		r.reportKeyViolation(key, "late expiry: key %.8s is live after its expiry time %d", key, found.ExpiresAt)
	}
	return found.Version()
}

func describeOutcome(result lookup.GetResult) string {
	if result.Record != nil && result.Record.Kind == record.KindBlob {
		return "blob"
	}
	if result.Record != nil && result.Record.Kind == record.KindRevocation {
		return "revoked"
	}
	return [...]string{
		lookup.OutcomeLive: "live", lookup.OutcomeDeleted: "deleted", lookup.OutcomeExpired: "expired", lookup.OutcomeNotFound: "not_found",
	}[result.Classify()]
}

// watch checks each change of key that c is told about. The audit requires that the last one arrives.
func (r *run) watch(c *client, key keyspace.Key) {
	startedAt := r.network.WallTime()
	r.watched[key] = record.Version{}
	c.Node.Client.Watch(key, func(result lookup.GetResult) {
		if errors.Is(result.Err, lookup.ErrUnavailable) {
			return
		}
		if result.Err != nil {
			r.reportKeyViolation(key, "watch failed: key %.8s: %v", key, result.Err)
			return
		}
		version, previous := r.checkResult(key, result, startedAt), r.watched[key]
		if version.Compare(previous) < 0 {
			r.monitor.ReportDefect("non-monotonic watch: key %.8s reported sequence %d after %d", key, version.Sequence, previous.Sequence)
		}
		r.result.OutcomeCounts["watched"]++
		r.watched[key] = version
	})
}
