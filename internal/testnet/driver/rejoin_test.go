package driver

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The count of the strategy includes colluders that keep a target slot, so it shows no rejoin.
func TestColludersOutsideTheTargetGroupRejoin(t *testing.T) {
	backend := newFakeBackend(t)
	runScenario(t, steadyScenario+"[attack]\nshare = 0.1\nstrategies = ['targeted_rejoin']\nrejoins_per_identity_h = 100", backend)
	assert.Greater(t, backend.callCounts["DamageDisk"], 20)
}
