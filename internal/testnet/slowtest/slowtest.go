// Package slowtest keeps go test -short quick.
package slowtest

import (
	"testing"
)

// Skip skips t under the -short flag. It is the first statement of a test that needs over about a second.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow test")
	}
}
