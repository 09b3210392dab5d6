package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/former"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/serving/replica"
)

func TestUnsavedRecordsAreKeptOnceALaterConfigurationUsesTheStore(t *testing.T) {
	manager, lower := &Manager{sealed: new(former.Sealed)}, keyspace.Prefix{Length: 1}
	addMembership := func(prefix keyspace.Prefix, epoch uint64, state lifecycle.State) *membership {
		m := &membership{manager: manager, view: &view{config: &ring.Config{Ref: ring.Ref{Prefix: prefix, Epoch: epoch}}}}
		m.state, manager.memberships = state, append(manager.memberships, m)
		return m
	}
	addMembership(lower, 1, lifecycle.TookOver)
	addMembership(lower.Sibling(), 9, lifecycle.TookOver)
	frozen, successor := addMembership(lower, 2, lifecycle.TookOver), addMembership(lower.Extend(0, 1), 3, 0)
	frozen.successors = []*view{successor.view}
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}), "an earlier process may have acknowledged the key jointly")

	frozen.joint = &replica.Joint{Keys: map[keyspace.Key]bool{{1}: true}}
	require.True(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}))
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{1}))

	manager.sealed.Add(&stored.Membership{Own: &message.Description{Succession: ring.Succession{Config: new(ring.Config)}}})
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}), "the loader of a reset may not have read the key yet")
	manager.sealed = new(former.Sealed)

	successor.state = lifecycle.TookOver
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}), "the member may have acknowledged the key in the successor")

	successor.state = 0
	addMembership(lower.Extend(1, 1), 4, 0)
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}), "a later takeover may have counted the key as stored")
}
