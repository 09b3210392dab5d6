package eventloop

import (
	"testing"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCoreTimesAreThoseOfTheAllowedCores(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(0)
	allowed.Set(10)
	text := "cpu  9 9 9 9 9 9\ncpu0 1 200 3 450 500 6 7\ncpu1 9 9 9 9 9 9\ncpu10 1 0 3 100 0"
	require.Equal(t, []cpu.TimesStat{{Nice: 2, Idle: 4.5, Iowait: 5}, {Idle: 1}}, parseCoreTimes([]byte(text), &allowed))

	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	require.Len(t, readAllowedCores(), allowed.Count())
	require.Len(t, readAllowedCores(), allowed.Count())
}
