package collection_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// addLoginReader returns a reader without routes, whose only bootstrap peer holds proofs.
func addLoginReader(c *static.Cluster, proofs []*ring.Proof) *static.Peer {
	bootstrap := c.AddClient(routing.Options{})
	for _, proof := range proofs {
		bootstrap.Router.Add(proof)
	}
	c.Parameters.Bootstrap = []ring.Contact{{ID: bootstrap.Endpoint.Self(), Address: bootstrap.Address()}}
	reader := c.AddReader()
	bootstrap.Delay, reader.Delay = time.Millisecond, time.Millisecond
	return reader
}

// startLogin reads one key of each group, and counts the reads that have succeeded.
func startLogin(t *testing.T, reader *static.Peer, proofs []*ring.Proof) (doneCount *int) {
	doneCount = new(int)
	for _, proof := range proofs {
		reader.Client.Get(proof.Config().Prefix.FirstKey(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			*doneCount++
		})
	}
	return doneCount
}

func TestLoginWaitsForAcknowledgementsOfItsFirstReads(t *testing.T) {
	c := static.New(t)
	proofs, groups := c.StartRing(7)
	for _, member := range slices.Concat(groups...) {
		member.Delay = 60 * time.Millisecond
	}
	reader := addLoginReader(c, proofs)
	doneCount := startLogin(t, reader, proofs)
	// No acknowledgement can arrive within 120 ms.
	c.RunFor(110 * time.Millisecond)
	require.EqualValues(t, 32, reader.Endpoint.Stats().Sent["shared_read"].Messages)
	c.RunFor(2 * time.Second)
	require.Equal(t, len(proofs), *doneCount)
}

func TestBacklogOfALoginDelaysTheReplacementOfADeadEntryOnce(t *testing.T) {
	const backlog = 400 * time.Millisecond
	c := static.New(t)
	proofs, groups := c.StartRing(7)
	for index := 0; index < len(groups); index += 8 {
		first := routing.BuildRow(proofs[index], nil).Entries[0]
		groups[index][proofs[index].Config().FindSlot(first.ID)].Kill()
	}
	reader := addLoginReader(c, proofs)
	doneCount := startLogin(t, reader, proofs)
	c.RunFor(20 * time.Millisecond)
	reader.SetReceiveDelay(backlog)
	c.RunFor(backlog)
	require.Less(t, *doneCount, len(proofs))
	c.RunFor(3 * backlog)
	require.Equal(t, len(proofs), *doneCount)
}

func TestReadsOfALoginInOneGroupShareTheirDelegation(t *testing.T) {
	const keysPerGroup = 3
	c := static.New(t)
	c.Parameters.GenesisDepth = 6
	proofs, _ := c.StartRing(6)
	reader, doneCount := addLoginReader(c, proofs), 0
	for index := range byte(keysPerGroup) {
		for _, proof := range proofs {
			key := proof.Config().Prefix.FirstKey()
			key[len(key)-1] = index
			reader.Client.Get(key, lookup.GetOptions{}, func(result lookup.GetResult) {
				require.NoError(t, result.Err)
				doneCount++
			})
		}
	}
	c.RunFor(2 * time.Second)
	require.Equal(t, keysPerGroup*len(proofs), doneCount)
	require.LessOrEqual(t, reader.Endpoint.Stats().Sent["shared_read"].Messages, uint64(2*len(proofs)))
}

func TestOnlyEntryOfALoginCannotPostponeItsHedge(t *testing.T) {
	c := static.New(t)
	proofs, groups := c.StartRing(7)
	config := proofs[len(proofs)-1].Config()
	first := routing.BuildRow(proofs[len(proofs)-1], nil).Entries[0]
	groups[len(groups)-1][config.FindSlot(first.ID)].Intercept = func(request *rpc.Request) bool {
		_, isRead := request.Message.(*message.SharedRead)
		if isRead {
			request.Reply(&message.ReadAck{IsMember: true, Ref: config.Ref, ResultMillis: math.MaxUint16})
		}
		return isRead
	}
	doneCount := startLogin(t, addLoginReader(c, proofs), proofs)
	c.RunFor(message.MaxResultTime)
	require.Equal(t, len(proofs), *doneCount)
}
