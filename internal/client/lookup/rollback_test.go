package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// rollBack replaces the group of proof by one of the next era, in which members hold only restored.
func rollBack(c *static.Cluster, proof *ring.Proof, members []*static.Peer, restored *record.Record) *ring.Proof {
	static.RemoveMemberships(proof, members)
	for _, p := range members {
		p.Store.DeleteOutside(nil)
	}
	c.StoreRecord(restored, members)
	next := c.Certify(proof.Config().Prefix.String(), 2, members, func(config *ring.Config) { config.Era, config.KeptEraCount = 1, 1 })
	static.AddMemberships(next, members, true)
	return next
}

// The members answer each check of the watch, and none has a newer version.
func TestWatchWithdrawsALostVersionWithoutAnOutage(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	proof := c.StartGroup("*", 1, members)
	c.StoreRecord(c.SignValue("presence", 2), members)
	reader := c.AddReader(proof)
	results := c.StartWatch(reader)
	reader.Router.Add(rollBack(c, proof, members, c.SignValue("presence", 1)))
	c.RunFor(15 * time.Second)
	require.Len(t, *results, 2)
	require.ErrorIs(t, (*results)[1].Err, lookup.ErrVersionLost)
}

func TestAggregatorsKeepNoLostVersion(t *testing.T) {
	h, lost := static.NewHotRing(t, func(c *static.Cluster) *record.Record { return c.SignValue("presence", 2) })
	static.ShedAllReads(h.Members)
	running := h.AddReader(h.Proofs...)
	h.RequireRecord(running, lost)

	restored := h.SignValue("presence", 1)
	h.Proofs[0] = rollBack(h.Cluster, h.Proofs[0], h.Members, restored)
	for _, p := range append(h.Aggregators, running) {
		p.Router.Add(h.Proofs[0])
	}
	require.ErrorIs(t, h.Get(running, lost.Key()).Err, lookup.ErrVersionLost)
	h.RequireRecord(h.AddReader(h.Proofs...), restored)
}
