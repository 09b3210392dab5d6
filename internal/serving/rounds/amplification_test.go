package rounds_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// collectChallenges returns a set that receives the challenge of each later attempt of any client.
func (g *testGroup) collectChallenges() map[voteauth.Challenge]bool {
	challenges := map[voteauth.Challenge]bool{}
	for _, member := range g.members {
		next := member.Intercept
		member.Intercept = func(request *rpc.Request) bool {
			if read, isRead := request.Message.(*message.SharedRead); isRead {
				challenges[read.Challenge] = true
			}
			return next != nil && next(request)
		}
	}
	return challenges
}

func TestEntriesReplaceAForgingLeaderWithoutARetryOfTheClient(t *testing.T) {
	g, index := startBusyGroup(t)
	alterResults(g.members[index], g.Parameters.ID, func(result *message.ReadResult) bool {
		result.Base[0].Version = record.Version{}
		return true
	})
	challenges := g.collectChallenges()
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Len(t, challenges, warmUpReadCount)
	require.Zero(t, g.countRoundQueries(g.members[index]))
}

func TestOneInvalidTagCausesNoRetryOfAPooledRead(t *testing.T) {
	g, _ := startBusyGroup(t)
	for slot, member := range g.members {
		member.Delay += time.Duration(slot) * 100 * time.Microsecond
	}
	static.ForgeTags(g.members[21:22])
	challenges := g.collectChallenges()
	g.runReads(1, 0)
	require.Len(t, challenges, 1)
}

// The first entries withhold the result of one key.
func TestLateReadStartsNoRoundBesideAWorkingLeader(t *testing.T) {
	g, _ := startBusyGroup(t)
	for _, entry := range g.addReader().Router.ListEntries(g.records[0].Key())[:3] {
		g.members[g.proof.Config().FindSlot(entry.ID)].Intercept = func(request *rpc.Request) bool {
			read, isRead := request.Message.(*message.SharedRead)
			isRead = isRead && read.Keys[0] == g.records[7].Key()
			if isRead {
				request.Reply(&message.ReadAck{IsMember: true, Ref: g.proof.Config().Ref, ResultMillis: 700})
			}
			return isRead
		}
	}
	g.runReads(20, 200*time.Millisecond)
	require.Equal(t, 1, g.countLeaders())
}

func TestLateRecordCausesNoFurtherRound(t *testing.T) {
	g, _ := startBusyGroup(t)
	for _, member := range g.members {
		member.Intercept = func(request *rpc.Request) bool {
			read, isRead := request.Message.(*message.SharedRead)
			reply := request.Reply
			if _, isDirect := request.Message.(*message.Read); isDirect && !request.IsLocal {
				request.Reply = func(m message.Message) { member.After(60*time.Millisecond, func() { reply(m) }) }
			}
			return isRead && read.NeedsValues
		}
	}
	challenges := g.collectChallenges()
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Len(t, challenges, warmUpReadCount)
}

func TestIdleRoundRepeatsLostQueriesIfNoMemberIsLeft(t *testing.T) {
	g := startGroup(t)
	for _, member := range g.members[38:] {
		hasDropped := false
		member.Intercept = func(request *rpc.Request) bool {
			_, isVote := request.Message.(*message.Read)
			isFirst := isVote && !hasDropped
			hasDropped = hasDropped || isVote
			return isFirst
		}
	}
	challenges := g.collectChallenges()
	g.runReads(1, 0)
	require.Len(t, challenges, 1)
	require.Equal(t, 1, g.countLeaders())
}
