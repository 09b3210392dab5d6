package group

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/serving/replica"
)

func TestJointSlotsAreAQuorumOfBothConfigurations(t *testing.T) {
	config := new(ring.Config)
	for slot := range ring.MaxGroupSize - 1 {
		config.Members = append(config.Members, ring.Member{ID: identity.ID{byte(slot)}})
	}
	replaceMembers := func(count int) func(*ring.Config) {
		return func(successor *ring.Config) {
			for slot := range count {
				successor.Members[slot].ID[1] = 1
			}
		}
	}
	for name, test := range map[string]struct {
		change   func(*ring.Config)
		expected ring.Slots
	}{
		"8 replacements":   {replaceMembers(8), config.AllSlots() &^ 0xff},
		"20 replacements":  {replaceMembers(20), 0},
		"split":            {func(c *ring.Config) { c.Origin = ring.OriginSplit }, config.AllSlots()},
		"merge":            {func(c *ring.Config) { c.Origin = ring.OriginMerge }, 0},
		"larger successor": {func(c *ring.Config) { c.Members = append(c.Members, ring.Member{ID: identity.ID{255}}) }, 0},
	} {
		successor := &ring.Config{Origin: ring.OriginChange, Members: slices.Clone(config.Members)}
		test.change(successor)
		require.Equal(t, test.expected, listJointSlots(config, successor), name)
	}
}

func TestJointAcknowledgementsEndWhenEitherMembershipMovesOn(t *testing.T) {
	for name, test := range map[string]struct {
		state, successorState lifecycle.State
		isJoint               bool
	}{
		"taking over":               {lifecycle.Frozen, 0, true},
		"ready":                     {lifecycle.Frozen, lifecycle.CaughtUp, true},
		"promised":                  {lifecycle.Promised, lifecycle.CaughtUp, false},
		"frozen in the successor":   {lifecycle.Frozen, lifecycle.Frozen, false},
		"promised in the successor": {lifecycle.Frozen, lifecycle.Promised, false},
	} {
		m := &membership{services: new(services), state: test.state | lifecycle.CaughtUp}
		m.joint, m.successors = &replica.Joint{Continuing: 1}, []*view{{member: &membership{state: test.successorState}}}
		permission := m.state.GetVotePermission(lifecycle.Conditions{IsContinuing: m.isContinuing()})
		require.Equal(t, test.isJoint, permission.Write == lifecycle.WriteJoint, name)
	}
}
