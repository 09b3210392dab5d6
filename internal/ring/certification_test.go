package ring

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestZeroLifetimeAddsNoExtension(t *testing.T) {
	var config Config
	config.SetCertificateLifetime(0)
	config.InheritCommitWait(new(Config))
	require.Empty(t, config.Extensions)
	require.Zero(t, config.CommitWait())
}

func TestCommitWaitOutlastsEveryEarlierLifetime(t *testing.T) {
	var lowered, successor Config
	lowered.SetCertificateLifetime(4 * time.Second)
	lowered.SetCertificateLifetime(0)
	successor.SetCertificateLifetime(time.Second)
	successor.InheritCommitWait(&lowered)
	successor.InheritCommitWait(new(Config))
	require.Equal(t, time.Second, successor.CertificateLifetime())
	require.GreaterOrEqual(t, successor.CommitWait(), 4*time.Second+800*time.Microsecond, "4 s on a clock that is 200 ppm fast")
}
