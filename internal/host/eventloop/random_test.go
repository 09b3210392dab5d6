package eventloop

import (
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
)

// drawNumber repeats the kernel's random bytes, as a restored memory snapshot does unless the kernel reseeds.
func drawNumber(t *testing.T, elapsed time.Duration) uint64 {
	cryptotest.SetGlobalRandom(t, 1)
	clock := new(steppedClock)
	clock.elapsed.Store(int64(elapsed))
	return New(nil, Options{Clock: clock}).Random().Uint64()
}

func TestEqualKernelBytesGiveDifferentNumbersAtDifferentTimes(t *testing.T) {
	require.NotEqual(t, drawNumber(t, 0), drawNumber(t, time.Nanosecond))
}

// It also shows that drawNumber repeats the bytes.
func TestKnownBugEqualKernelBytesAndClocksRepeatNonces(t *testing.T) {
	first, second := drawNumber(t, 0), drawNumber(t, 0)
	knownbug.ExpectFailure(t, "Should not be", func(t require.TestingT) { require.NotEqual(t, first, second) }, func() {})
}
