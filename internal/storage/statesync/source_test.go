package statesync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

// Each reply covers a part of the range, so a source vouches only for the least that any reply claims.
func TestComparisonReportsTheLowestStateOfItsSource(t *testing.T) {
	for _, states := range [][2]uint8{{statesync.SourceRestarted, statesync.SourceRunning}, {statesync.SourceRunning, statesync.SourceRestarted}} {
		g, replyCount := syncgroup.New(t, 1), 0
		source := g.AddPeer(syncgroup.SignRecords(t, 500, 1, 0)...)
		source.EditReply = func(_, reply message.Message) message.Message {
			reply.(*message.Summary).SourceState = states[min(replyCount, 1)]
			replyCount++
			return reply
		}
		difference, err := runComparison(g, g.AddPeer(), source, statesync.Comparison{})
		require.NoError(t, err)
		require.Greater(t, replyCount, 1)
		require.EqualValues(t, statesync.SourceRestarted, difference.SourceState)
	}
}

// The first reply was lost, and the source has acknowledged a write and frozen before the request is repeated.
func TestSnapshotKeepsTheStateOfItsSource(t *testing.T) {
	g := syncgroup.New(t, 1)
	source, local := g.AddPeer(), g.AddPeer()
	requestState := func() (sourceState uint8) {
		request := &message.SummaryRequest{SymbolEnd: 1}
		rpc.Call(local.Transport, source.Contact, request, rpc.CallOptions{}, func(summary *message.Summary, err error) {
			require.NoError(t, err)
			sourceState = summary.SourceState
		})
		g.RunFor(time.Second)
		return sourceState
	}
	source.SourceState = statesync.SourceRefused
	requestState()
	syncgroup.PutRecords(peers{source}, syncgroup.SignRecords(t, 1, 1, 0)...)
	source.SourceState = statesync.SourceRunning
	require.EqualValues(t, statesync.SourceRefused, requestState())
}

func TestStrangersAndFaultyMembersLeaveSnapshotsForOtherMembers(t *testing.T) {
	for _, isFaultyMember := range []bool{false, true} {
		source := syncgroup.New(t, 1).AddPeer()
		member, faulty := identity.ID{1}, identity.ID{2}
		source.IsKnownSender = func(id identity.ID) bool { return id == member || id == faulty }
		requestDigest := func(from identity.ID, salt int) (digest message.Fingerprint) {
			request := &message.SummaryRequest{SymbolEnd: 1, Salt: [8]byte{byte(salt), byte(salt >> 8)}}
			source.Mux.Dispatch(&rpc.Request{From: from, Message: request, Reply: func(reply message.Message) { digest = reply.(*message.Summary).Digest }})
			return digest
		}
		fillSnapshots := func(firstSalt int) {
			for salt := firstSalt; salt < firstSalt+1000; salt++ {
				if isFaultyMember {
					requestDigest(faulty, salt)
				} else {
					requestDigest(identity.ID{3, byte(salt), byte(salt >> 8)}, salt)
				}
			}
		}
		fillSnapshots(0)
		expected := requestDigest(member, 0)
		fillSnapshots(1000)
		syncgroup.PutRecords(peers{source}, syncgroup.SignRecords(t, 1, 1, 0)...)
		require.Equal(t, expected, requestDigest(member, 0), "faulty member: %t", isFaultyMember)
	}
}
