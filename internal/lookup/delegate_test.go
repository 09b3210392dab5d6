package lookup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup/collection"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// startHomeGroup starts 64 members, 40 of them behind NAT, that hold saved and have measured each other.
func startHomeGroup(t *testing.T) (c *cluster, members []*testPeer, proof *ring.Proof, saved *record.Record) {
	c = newCluster(t)
	members = c.addMembers(64)
	putBehindNAT(members[24:]...)
	proof, saved = c.startGroup("*", 1, members), c.signValue("presence", 1)
	c.storeRecord(saved, members)
	for _, monitor := range members[:ring.MaxMonitors] {
		for slot := range members {
			monitor.endpoint.Call(proof.Config().Contact(slot), &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
		}
	}
	c.RunFor(time.Second)
	return c, members, proof, saved
}

// measureRead returns the datagrams of all peers for one read.
func (c *cluster) measureRead(reader *testPeer, expected *record.Record) int {
	before := countDatagrams(c)
	c.requireRecord(reader, expected)
	c.RunFor(DefaultTimeout)
	return int(countDatagrams(c) - before)
}

func TestDelegatedReadAsksLittleMoreThanQuorum(t *testing.T) {
	c, _, proof, saved := startHomeGroup(t)
	reader := c.addReader(proof)
	c.requireRecord(reader, saved)
	c.RunFor(time.Second)
	require.LessOrEqual(t, reader.endpoint.Stats().Sent["read"].Datagrams, uint64(collection.MaxProbeCount+1))
	require.LessOrEqual(t, c.measureRead(reader, saved), 2*(proof.Config().Quorum()+7))
}

func TestForwarderAvoidsFailedMembers(t *testing.T) {
	c, members, proof, saved := startHomeGroup(t)
	faulty, reader := members[54:], c.addReader(proof)
	corrupt(faulty, claimRecord(nil))
	query := &message.Read{QueryHeader: message.QueryHeader{Forward: message.AllOtherSlots, VoteCount: ring.MaxGroupSize}, Key: saved.Key()}
	for range 4 {
		reader.endpoint.Call(proof.Config().Contact(0), query, rpc.CallOptions{}, func(message.Message, error) {})
		c.RunFor(time.Second)
	}
	require.NotZero(t, countSent(faulty, "vote_reply"))
	for index := range faulty {
		require.LessOrEqual(t, countSent(faulty[index:index+1], "vote_reply"), uint64(1))
	}
}

func TestReadReplacesForwardersThatWithholdVotes(t *testing.T) {
	for _, colluderCount := range []int{1, 2, 3, ring.MaxMonitors - 1} {
		t.Run(fmt.Sprint(colluderCount, " monitors"), func(t *testing.T) {
			c, members, proof, saved := startHomeGroup(t)
			for _, p := range members[:colluderCount] {
				p.delay = time.Millisecond
				withholdBatches(p)
			}
			c.requireRecord(c.addReader(proof), saved)
		})
	}
}

func TestReadSurvivesInvalidMACsOfNearestMembers(t *testing.T) {
	c, members, proof, saved := startHomeGroup(t)
	for _, p := range members[43:] {
		p.delay = time.Millisecond
		p.intercept = func(request *rpc.Request) bool {
			if read, isRead := request.Message.(*message.Read); isRead {
				read.Nonce[0]++
			}
			return false
		}
	}
	c.requireRecord(c.addReader(proof), saved)
}

func TestVotesOfNewMembersWaitForTheirConfiguration(t *testing.T) {
	c, members, outdated, saved := startHomeGroup(t)
	newcomers := c.addMembers(30)
	c.storeRecord(saved, newcomers)
	removeMemberships(outdated, members)
	c.startGroup("*", 2, slices.Concat(members[:34], newcomers))
	c.requireRecord(c.addReader(outdated), saved)
}

func TestLateRepliesCauseFewExtraDatagrams(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond} {
		c, members, proof, saved := startHomeGroup(t)
		normal := c.measureRead(c.addReader(proof), saved)
		for _, p := range members {
			p.delay += delay
		}
		late := c.measureRead(c.addReader(proof), saved)
		t.Log("datagrams:", normal, late)
		require.LessOrEqual(t, late, normal*3/2)
	}
}
