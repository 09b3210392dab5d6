package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/replica"
	"pollen.example/pollen/internal/ring"
)

func TestUnsavedRecordsAreKeptOnceALaterConfigurationUsesTheStore(t *testing.T) {
	manager, lower := new(Manager), keyspace.Prefix{Length: 1}
	addMembership := func(prefix keyspace.Prefix, epoch uint64, isReady bool) *membership {
		m := &membership{manager: manager, view: &view{config: &ring.Config{Ref: ring.Ref{Prefix: prefix, Epoch: epoch}}}}
		m.ready, manager.memberships = isReady, append(manager.memberships, m)
		return m
	}
	addMembership(lower, 1, true)
	addMembership(lower.Sibling(), 9, true)
	frozen, successor := addMembership(lower, 2, true), addMembership(lower.Extend(0, 1), 3, false)
	frozen.successors = []*view{successor.view}
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}), "an earlier process may have acknowledged the key jointly")

	frozen.joint = &replica.Joint{Keys: map[keyspace.Key]bool{{1}: true}}
	require.True(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}))
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{1}))

	successor.ready = true
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}), "the member may have acknowledged the key in the successor")

	successor.ready = false
	addMembership(lower.Extend(1, 1), 4, false)
	require.False(t, frozen.mayDiscardUnsavedRecord(keyspace.Key{}), "a later takeover may have counted the key as stored")
}
