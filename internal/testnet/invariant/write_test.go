package invariant_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/invariant"
)

// writeScript drives the writes of one key.
type writeScript struct{ *invariant.Monitor }

func buildVersion(sequence uint64) record.Version { return record.Version{Sequence: sequence} }

func (s writeScript) begin() *invariant.Write { return s.BeginWrite(keyspace.Key{}) }

// beginConditional requires that the name is absent.
func (s writeScript) beginConditional() *invariant.Write {
	w := s.begin()
	w.RecordBase(record.Version{})
	return w
}

func (s writeScript) fail(w *invariant.Write, sequence uint64, hasNoEffect bool) {
	w.RecordSent(buildVersion(sequence))
	w.RecordFailure(hasNoEffect)
}

func TestWriteChecksFindPlantedViolations(t *testing.T) {
	for name, test := range map[string]struct {
		expected string
		run      func(writeScript)
	}{
		"overlapping writes in any order": {"^$", func(s writeScript) {
			first, second := s.begin(), s.begin()
			s.fail(first, 2, false)
			second.RecordSaved(buildVersion(1))
		}},
		"conditional write above a failed one": {"^$", func(s writeScript) {
			s.fail(s.begin(), 1, false)
			s.beginConditional().RecordSaved(buildVersion(2))
		}},
		"failed write above a later one": {"misordered write", func(s writeScript) {
			s.fail(s.begin(), 2, false)
			s.begin().RecordSaved(buildVersion(1))
		}},
		"two records of one call": {"second effect", func(s writeScript) {
			w := s.begin()
			w.RecordSent(buildVersion(1))
			w.RecordSaved(buildVersion(2))
		}},
		"record after a cancellation": {"late effect", func(s writeScript) {
			w := s.begin()
			w.RecordFailure(false)
			w.RecordSent(buildVersion(1))
		}},
		"read of a write without an effect": {"denied effect", func(s writeScript) {
			s.fail(s.begin(), 1, true)
			s.BeginRead(keyspace.Key{})(buildVersion(1))
		}},
		"put saved below a failed conditional write": {"skipped write", func(s writeScript) {
			put := s.begin()
			s.fail(s.beginConditional(), 2, false)
			put.RecordSaved(buildVersion(1))
		}},
		"equal conditional writes": {"two conditional writes", func(s writeScript) {
			first, second := s.beginConditional(), s.beginConditional()
			first.RecordSaved(buildVersion(1))
			second.RecordSaved(buildVersion(1))
		}},
		"tie of published records": {"saved tie", func(s writeScript) {
			for index := range byte(2) {
				w := s.begin()
				w.RequireUniqueSequence()
				w.RecordSaved(record.Version{Sequence: 1, Hash: [16]byte{index}})
			}
		}},
	} {
		monitor := invariant.NewMonitor(func() time.Duration { return 0 })
		test.run(writeScript{monitor})
		require.Regexp(t, test.expected, monitor.Findings().Violation, name)
	}
}
