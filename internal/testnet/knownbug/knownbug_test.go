package knownbug

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// failureLog records failures, and lets the caller continue.
type failureLog struct{ recorder }

func (*failureLog) FailNow() {}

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
			ExpectFailure(&log, "stale value", testCase.check)
			if testCase.expected == "" {
				require.Empty(t, log.failures)
			} else {
				require.Len(t, log.failures, 1)
				require.Contains(t, log.failures[0], testCase.expected)
			}
		})
	}
}
