package testseed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// failedTest is a test that has failed, and whose cleanups and log the caller inspects.
type failedTest struct {
	testing.TB
	cleanups []func()
	log      string
}

func (*failedTest) Failed() bool             { return true }
func (*failedTest) Name() string             { return "TestPut/owner's_key_(new)" }
func (f *failedTest) Cleanup(cleanup func()) { f.cleanups = append(f.cleanups, cleanup) }
func (f *failedTest) Log(values ...any)      { f.log += fmt.Sprintln(values...) }

func TestVariableSelectsDistinctSeeds(t *testing.T) {
	t.Setenv(Variable, "")
	require.EqualValues(t, 7, Get(t, 7))
	seeds := map[uint64]bool{}
	for variant := range 3 {
		t.Setenv(Variable, fmt.Sprint(variant))
		seeds[Get(t, 1)], seeds[Get(t, 2)] = true, true
	}
	require.Len(t, seeds, 6)
}

func TestFailedTestLogsItsCommandOnce(t *testing.T) {
	t.Setenv(Variable, "5")
	failed := &failedTest{TB: t}
	Get(failed, 1)
	Get(failed, 2)
	require.Len(t, failed.cleanups, 1)
	failed.cleanups[0]()
	require.Equal(t, `reproduce with: POLLEN_TEST_SEED=5 go test -count=1 -run '^TestPut$/^owner\x27s_key_\(new\)$' `+
		"pollen.example/pollen/internal/testnet/testseed\n", failed.log)
}
