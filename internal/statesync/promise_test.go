package statesync_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

func buildPromise(t *testing.T, member *syncgroup.Peer, signed *record.Record, role record.Role) *record.Record {
	promise, err := signed.BuildPromise(member.NetworkID, role, 0)
	require.NoError(t, err)
	return promise
}

// Three honest members and two colluders have acknowledged a promise. Two of them did so because they held a newer record.
func TestCatchUpKeepsASavedPromiseWhoseHoldersHaveDifferentKeys(t *testing.T) {
	g := syncgroup.New(t, 1)
	sources, member := g.AddPeers(7), g.AddPeer()
	promise, newer := buildPromise(t, member, syncgroup.SignRecords(t, 1, 1, 0)[0], record.RolePromise), syncgroup.SignRecords(t, 1, 2, 0)[0]
	syncgroup.PutRecords(sources[:1], promise)
	syncgroup.PutRecords(sources[1:3], newer)
	runMerge(g, member, describeCatchUp(sources))
	require.Positive(t, member.CountRecords())
}
