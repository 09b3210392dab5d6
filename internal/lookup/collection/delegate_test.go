package collection_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup/collection"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestDelegatedReadAsksLittleMoreThanQuorum(t *testing.T) {
	c, _, proof, saved := static.StartHomeGroup(t)
	reader := c.AddReader(proof)
	c.RequireRecord(reader, saved)
	c.RunFor(time.Second)
	require.LessOrEqual(t, reader.Endpoint.Stats().Sent["read"].Datagrams, uint64(collection.MaxProbeCount+1))
	require.LessOrEqual(t, c.MeasureRead(reader, saved), 2*(proof.Config().Quorum()+7))
}

func TestForwarderAvoidsFailedMembers(t *testing.T) {
	c, members, proof, saved := static.StartHomeGroup(t)
	faulty, reader := members[54:], c.AddReader(proof)
	static.Corrupt(faulty, static.ClaimRecord(nil))
	query := &message.Read{QueryHeader: message.QueryHeader{Forward: message.AllOtherSlots, VoteCount: ring.MaxGroupSize}, Key: saved.Key()}
	for range 4 {
		reader.Endpoint.Call(proof.Config().Contact(0), query, rpc.CallOptions{}, func(message.Message, error) {})
		c.RunFor(time.Second)
	}
	require.NotZero(t, static.CountSent(faulty, "vote_reply"))
	for index := range faulty {
		require.LessOrEqual(t, static.CountSent(faulty[index:index+1], "vote_reply"), uint64(1))
	}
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
	for _, p := range members[43:] {
		p.Delay = time.Millisecond
		p.Intercept = func(request *rpc.Request) bool {
			if read, isRead := request.Message.(*message.Read); isRead {
				read.Nonce[0]++
			}
			return false
		}
	}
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
