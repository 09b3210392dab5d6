package former

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/statesync"
)

// A member that a rollback has missed may hold the last copy of a saved write: from before its absence, or from a group that
// went on behind a partition. So it writes what the new group lacks before it deletes anything. These are ordinary writes of
// an earlier era, which anyone could send, and which replace nothing that was written after the rollback.

const (
	// writeBackBatchSize is the number of records between two comparisons, which show what other members have written meanwhile.
	writeBackBatchSize = 128
	// maxRefusalCount gives a second attempt to a record that has preceded the control record of its account.
	maxRefusalCount = 2
)

// writeBack is the progress of one sealed membership.
type writeBack struct {
	isRunning bool
	// refusalCounts is maxRefusalCount also for a key that is saved, so that a faulty member cannot ask for it for ever.
	refusalCounts map[keyspace.Key]int
}

// hasMissedRollback reports whether current serves a later era than m, and its loader has not reached this member.
func (s *Sealed) hasMissedRollback(m *sealedMembership, current *ring.Config) bool {
	return current.Era > m.getConfig().Era && !slices.ContainsFunc(s.committed, func(first *ring.Proof) bool {
		return first.Config().Prefix.Overlaps(current.Prefix) && first.Config().Era == current.Era
	})
}

// writeBackRecords runs onDone once current has or refuses each valid record of prefix. After any failure it ends without that.
func (s *Sealed) writeBackRecords(m *sealedMembership, prefix keyspace.Prefix, current *ring.Config, onDone func()) {
	if m.isRunning {
		return
	}
	m.isRunning = true
	if m.refusalCounts == nil {
		m.refusalCounts = map[keyspace.Key]int{}
	}
	tag, transfers := message.NewTag(current.Hash()), s.options.Transfers
	comparison := statesync.Comparison{
		Source: current.Contact(transfers.NewPicker(current).PickSlot(0)), Scope: statesync.Scope{Source: tag, Successor: tag},
		// The difference can be the whole range, so the timeout is that of a late attempt.
		Prefix: prefix, Base: s.options.Store.Snapshot(), FailureCount: 4,
	}
	transfers.Compare(comparison, func(difference statesync.Difference, err error) {
		records, isReadable := s.selectLackingRecords(m, current, difference.Changes)
		s.writeRecords(m, records, func(isAvailable bool) {
			m.isRunning = false
			switch {
			case isAvailable && len(records) > 0:
				s.writeBackRecords(m, prefix, current, onDone)
			case isAvailable && isReadable && err == nil:
				onDone()
			}
		})
	})
}

// selectLackingRecords returns a random batch of the records that are newer than changes, those without a refusal first.
func (s *Sealed) selectLackingRecords(
	m *sealedMembership, current *ring.Config, changes []statesync.Entry,
) (records []*record.Record, isReadable bool) {
	s.options.Env.Random().Shuffle(len(changes), func(a, b int) { changes[a], changes[b] = changes[b], changes[a] })
	slices.SortStableFunc(changes, func(a, b statesync.Entry) int { return m.refusalCounts[a.Key] - m.refusalCounts[b.Key] })
	for _, change := range changes {
		held, isHeld := s.options.Store.Lookup(change.Key)
		if !isHeld || held.Pruned || held.Version.Compare(change.Version) <= 0 || m.refusalCounts[change.Key] >= maxRefusalCount {
			continue
		}
		r, err := s.options.Store.Get(change.Key)
		if err != nil {
			return records, false
		}
		// Members refuse the entries of an earlier era, so an inbox's later floor would only retire the restored ones.
		if r.Role == record.RoleRecord && !r.IsInInbox() && r.IsValidIn(current.GetEras()) {
			records = append(records, r)
		}
		if len(records) == writeBackBatchSize {
			break
		}
	}
	return records, true
}

// writeRecords writes one record at a time, and stops at the first whose range is unavailable or full.
func (s *Sealed) writeRecords(m *sealedMembership, records []*record.Record, onDone func(isAvailable bool)) {
	if len(records) == 0 {
		onDone(true)
		return
	}
	s.options.WriteRecord(records[0], func(isSaved, isRefused bool) {
		switch {
		case isSaved:
			m.refusalCounts[records[0].Key()] = maxRefusalCount
		case isRefused:
			m.refusalCounts[records[0].Key()]++
		default:
			onDone(false)
			return
		}
		s.writeRecords(m, records[1:], onDone)
	})
}
