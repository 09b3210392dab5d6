// Package knownbug marks the check of an open bug as expected to fail. Each test that uses it is named in
// the known issues of README.md or, for a limit of the design, in docs/guarantees.md.
package knownbug

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/stretchr/testify/require"
)

const fixedMessage = "the known bug did not show: assert the correct behavior, and remove it from the known issues"

// Test is the part of testing.TB that ExpectMiss needs.
type Test interface {
	require.TestingT
	Logf(format string, args ...any)
}

// recorder is the require.TestingT of a check.
type recorder struct{ failures []string }

func (r *recorder) Errorf(format string, args ...any) {
	r.failures = append(r.failures, fmt.Sprintf(format, args...))
}

func (r *recorder) FailNow() { runtime.Goexit() }

// ExpectFailure runs check, which asserts the correct behavior. It fails t if check passes, or if the message of
// one of its failures does not match the regular expression messagePattern. It then runs bound, which asserts what
// holds in spite of the bug, such as when an outage ends or which records stay intact.
func ExpectFailure(t require.TestingT, messagePattern string, check func(t require.TestingT), bound func()) {
	var r recorder
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(&r)
	}()
	<-done
	require.NotEmpty(t, r.failures, fixedMessage)
	for _, failure := range r.failures {
		require.Regexp(t, messagePattern, failure, "the check failed for another reason than the known bug")
	}
	bound()
}

// ExpectMiss is ExpectFailure for a measurement: value must be worse than target, and no worse than bound.
// Higher values are worse if bound exceeds target.
func ExpectMiss[T cmp.Ordered](t Test, name string, value, target, bound T) {
	t.Logf("%s: %v, with target %v and bound %v", name, value, target, bound)
	worseSign := cmp.Compare(bound, target)
	require.NotZero(t, worseSign, "bound must differ from target")
	require.Equal(t, worseSign, cmp.Compare(value, target), "%s is %v, so "+fixedMessage, name, value)
	require.NotEqual(t, worseSign, cmp.Compare(value, bound), "%s is %v: the known bug has grown beyond %v", name, value, bound)
}
