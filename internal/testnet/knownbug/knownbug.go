// Package knownbug marks the check of an open bug as expected to fail. The README's known issues name each test that uses it.
package knownbug

import (
	"fmt"
	"runtime"

	"github.com/stretchr/testify/require"
)

// recorder is the require.TestingT of a check.
type recorder struct{ failures []string }

func (r *recorder) Errorf(format string, args ...any) {
	r.failures = append(r.failures, fmt.Sprintf(format, args...))
}

func (r *recorder) FailNow() { runtime.Goexit() }

// ExpectFailure runs check, which asserts the correct behavior. It fails t if check passes, or if the message of
// one of its failures does not match the regular expression messagePattern.
func ExpectFailure(t require.TestingT, messagePattern string, check func(t require.TestingT)) {
	var r recorder
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(&r)
	}()
	<-done
	require.NotEmpty(t, r.failures, "the known bug did not show: remove ExpectFailure, and the entry in the README's known issues")
	for _, failure := range r.failures {
		require.Regexp(t, messagePattern, failure, "the check failed for another reason than the known bug")
	}
}
