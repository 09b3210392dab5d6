package certified_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/timebound"
)

// After a long outage of the supervisor, drift takes the whole lifetime of a certificate under the last origin before it.
func TestSignerRefusesAnOriginThatIsTooOldForReaders(t *testing.T) {
	f := newSignerFixture(t)
	f.supervisor.Suspend()
	f.RunFor(3 * time.Hour)
	oldOrigin := f.buildClaim(lifetime).Origin
	f.signer.time.Clock.Narrow(timebound.Bounds{Origin: timebound.OriginID{7}, Latest: time.Second}, f.signer.Now())
	f.RunFor(f.network.Timing.Lease / 2)
	claim := f.buildClaim(lifetime)
	f.requireSigned(claim)
	bounds, found := f.signer.time.Clock.Read().Find(oldOrigin)
	require.True(t, found)
	require.Greater(t, bounds.ComputeDrift(), lifetime)
	claim.Origin, claim.ExpiresAt = oldOrigin, bounds.Earliest+lifetime
	require.Nil(t, f.proposeClaim(claim).Share)
}
