// Package testseed lets an environment variable vary the seeds of all tests on virtual time.
package testseed

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Variable names the environment variable. Its default value is 0.
const Variable = "POLLEN_TEST_SEED"

// reportingTests holds the running tests that print their command if they fail.
var reportingTests sync.Map

// Get returns baseSeed by default, and another seed for each other value of Variable.
// If t fails, it logs the command that reproduces the failure.
func Get(t testing.TB, baseSeed uint64) uint64 {
	t.Helper()
	variant, err := strconv.ParseUint(cmp.Or(os.Getenv(Variable), "0"), 10, 32)
	require.NoError(t, err, "%s must be an unsigned 32-bit integer", Variable)
	_, isReporting := reportingTests.LoadOrStore(t, true)
	if !isReporting {
		t.Cleanup(func() {
			reportingTests.Delete(t)
			if t.Failed() {
				t.Log("reproduce with:", formatCommand(variant, t.Name()))
			}
		})
	}
	return baseSeed + variant<<32
}

func formatCommand(variant uint64, testName string) string {
	buildInfo, _ := debug.ReadBuildInfo()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	pattern = strings.ReplaceAll(pattern, "'", `\x27`) // The shell quotes must stay balanced.
	packagePath := strings.TrimSuffix(buildInfo.Path, ".test")
	return fmt.Sprintf("%s=%d go test -count=1 -run '%s' %s", Variable, variant, pattern, packagePath)
}
