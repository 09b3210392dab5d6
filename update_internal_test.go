package pollen

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdateContinuesAfterAnUnknownOutcomeOnlyIfIdempotent(t *testing.T) {
	unknown, conflict := errors.Join(ErrUnavailable, ErrOutcomeUnknown), &preconditionError{error: ErrPreconditionFailed}
	for _, test := range []struct {
		isIdempotent bool
		// writeErrors are the results of all writes that the update may make.
		writeErrors, expected []error
	}{
		{false, []error{conflict, conflict, nil}, nil},
		{false, []error{conflict, unknown}, []error{ErrUnavailable, ErrOutcomeUnknown}},
		{true, []error{conflict, ErrUnavailable}, []error{ErrUnavailable}},
		{true, []error{unknown, conflict, unknown, nil}, nil},
		{true, []error{unknown, conflict, ErrQuota}, []error{ErrQuota, ErrOutcomeUnknown}},
		{true, []error{errors.Join(ErrQuota, ErrOutcomeUnknown)}, []error{ErrQuota, ErrOutcomeUnknown}},
	} {
		writeCount := 0
		_, err := update{
			read:   func() (*Record, error) { return &Record{Kind: KindTombstone}, ErrDeleted },
			change: func(current *Record) ([]byte, error) { require.Nil(t, current); return nil, nil },
			write: func([]byte, WriteOption) (*Record, error) {
				writeCount++
				return nil, test.writeErrors[writeCount-1]
			},
			isIdempotent: test.isIdempotent,
		}.run()
		require.Len(t, test.writeErrors, writeCount)
		var matched []error
		for _, cause := range []error{ErrUnavailable, ErrQuota, ErrPreconditionFailed, ErrOutcomeUnknown} {
			if errors.Is(err, cause) {
				matched = append(matched, cause)
			}
		}
		require.Equal(t, test.expected, matched, "%v", test)
	}
}

func TestOnlyIfAbsentForgoesAReservation(t *testing.T) {
	for expected, option := range map[bool]WriteOption{true: IfAbsent(), false: IfVersion(Hash{})} {
		chosen, err := applyOptions([]WriteOption{option}, KindValue, false)
		require.NoError(t, err)
		require.Equal(t, expected, chosen.toInternal().RequiresAbsence)
	}
}
