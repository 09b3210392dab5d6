package collection_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestDelegatedReadAsksLittleMoreThanQuorum(t *testing.T) {
	c, members, proof, saved := static.StartHomeGroup(t)
	reader := c.AddReader(proof)
	c.RequireRecord(reader, saved)
	c.RunFor(time.Second)
	require.LessOrEqual(t, reader.Endpoint.Stats().Sent["shared_read"].Datagrams, uint64(5), "four entries, and the request for the record")
	before := static.CountSent(members, "round")
	// Each of the four entries takes up to five datagrams.
	require.LessOrEqual(t, c.MeasureRead(reader, saved), 2*(proof.Config().Quorum()+7)+4*5)
	require.LessOrEqual(t, static.CountSent(members, "round")-before, uint64(proof.Config().Quorum()+7))
}

func TestReadReplacesForwardersThatWithholdVotes(t *testing.T) {
	for _, colluderCount := range []int{1, 2, 3, ring.MaxMonitors - 1} {
		t.Run(fmt.Sprint(colluderCount, " monitors"), func(t *testing.T) {
			c, members, proof, saved := static.StartHomeGroup(t)
			for _, p := range members[:colluderCount] {
				p.Delay = time.Millisecond
				static.WithholdBatches(p)
			}
			c.RequireRecord(c.AddReader(proof), saved)
		})
	}
}

func TestReadSurvivesInvalidMACsOfNearestMembers(t *testing.T) {
	c, members, proof, saved := static.StartHomeGroup(t)
	static.ForgeTags(members[43:])
	c.RequireRecord(c.AddReader(proof), saved)
}

func TestVotesOfNewMembersWaitForTheirConfiguration(t *testing.T) {
	c, members, outdated, saved := static.StartHomeGroup(t)
	newcomers := c.AddMembers(30)
	c.StoreRecord(saved, newcomers)
	static.RemoveMemberships(outdated, members)
	c.StartGroup("*", 2, slices.Concat(members[:34], newcomers))
	c.RequireRecord(c.AddReader(outdated), saved)
}

func TestLateRepliesCauseFewExtraDatagrams(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond} {
		c, members, proof, saved := static.StartHomeGroup(t)
		normal := c.MeasureRead(c.AddReader(proof), saved)
		for _, p := range members {
			p.Delay += delay
		}
		late := c.MeasureRead(c.AddReader(proof), saved)
		t.Log("datagrams:", normal, late)
		require.LessOrEqual(t, late, normal*3/2)
	}
}
