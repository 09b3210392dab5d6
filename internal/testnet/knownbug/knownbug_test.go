package knownbug

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// failureLog records failures, and lets the caller continue.
type failureLog struct{ recorder }

func (*failureLog) FailNow()            {}
func (*failureLog) Logf(string, ...any) {}

func TestExpectFailureAcceptsOnlyTheNamedFailure(t *testing.T) {
	for name, testCase := range map[string]struct {
		check    func(require.TestingT)
		expected string
	}{
		"named failure": {check: func(t require.TestingT) {
			require.Fail(t, "stale value")
			require.Fail(t, "unreachable")
		}},
		"no failure":    {func(require.TestingT) {}, "did not show"},
		"other failure": {func(t require.TestingT) { require.Fail(t, "timeout") }, "another reason"},
		"both failures": {func(t require.TestingT) {
			assert.Fail(t, "stale value")
			assert.Fail(t, "timeout")
		}, "another reason"},
	} {
		t.Run(name, func(t *testing.T) {
			var log failureLog
			isBoundChecked := false
			ExpectFailure(&log, "stale value", testCase.check, func() { isBoundChecked = true })
			require.True(t, isBoundChecked)
			if testCase.expected == "" {
				require.Empty(t, log.failures)
			} else {
				require.Len(t, log.failures, 1)
				require.Contains(t, log.failures[0], testCase.expected)
			}
		})
	}
}

func TestExpectMissAcceptsOnlyValuesBetweenTargetAndBound(t *testing.T) {
	for _, testCase := range []struct {
		value, target, bound float64
		expected             string
	}{
		{3, 2, 5, ""}, {5, 2, 5, ""}, {2, 2, 5, "did not show"}, {6, 2, 5, "has grown"},
		{3, 5, 2, ""}, {2, 5, 2, ""}, {6, 5, 2, "did not show"}, {1, 5, 2, "has grown"},
		{2, 2, 2, "must differ"}, {math.NaN(), 5, 2, "has grown"},
	} {
		var log failureLog
		ExpectMiss(&log, "latency", testCase.value, testCase.target, testCase.bound)
		require.Equal(t, testCase.expected == "", len(log.failures) == 0, "%+v", testCase)
		require.Contains(t, strings.Join(log.failures, ""), testCase.expected)
	}
}
