package eventloop

import (
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"
)

// A restored memory snapshot repeats the kernel's random bytes, unless the kernel reseeds.
func TestEqualKernelBytesGiveDifferentNumbersAtDifferentTimes(t *testing.T) {
	drawNumber := func(elapsed time.Duration) uint64 {
		cryptotest.SetGlobalRandom(t, 1)
		clock := new(steppedClock)
		clock.elapsed.Store(int64(elapsed))
		return New(nil, Options{Clock: clock}).Random().Uint64()
	}
	first := drawNumber(0)
	require.Equal(t, first, drawNumber(0))
	require.NotEqual(t, first, drawNumber(time.Nanosecond))
}
