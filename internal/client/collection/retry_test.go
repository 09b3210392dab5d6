package collection_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// The read keeps the old votes of its first round, which are no quorum, and every later vote is newer.
func TestRetryFetchesVersionWrittenAfterFirstRound(t *testing.T) {
	const runningCount = 46
	for _, oldVoteCount := range []int{9, 20, 30, 39, 42} {
		t.Run(fmt.Sprint(oldVoteCount, " old votes"), func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(64)
			reader := c.AddReader(c.StartGroup("*", 1, members))
			older, newer := c.SignValue("name", 1), c.SignValue("name", 2)
			c.StoreRecord(older, members)
			static.KillPeers(members[runningCount:])
			late := members[oldVoteCount:runningCount]
			for _, p := range late {
				p.Intercept = func(*rpc.Request) bool { return true }
			}
			reader.After(2*time.Second, func() {
				c.StoreRecord(newer, members[:runningCount])
				for _, p := range late {
					p.Intercept = nil
				}
			})
			c.RequireRecord(reader, newer)
		})
	}
}

func TestForgedResultsOfTwoEntriesEndTheAttempt(t *testing.T) {
	const claimedMillis = 1000
	c, members, proof, saved := static.StartHomeGroup(t)
	reader := c.AddReader(proof)
	static.ForgeTags(members)
	withholding := reader.Router.ListEntries(saved.Key())[2].ID
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			if _, isRead := request.Message.(*message.SharedRead); isRead {
				sendReply := request.Reply
				request.Reply = func(reply message.Message) {
					if ack, isAck := reply.(*message.ReadAck); isAck {
						ack.ResultMillis = claimedMillis
					} else if p.Endpoint.Self() == withholding {
						return
					}
					sendReply(reply)
				}
			}
			return false
		}
		p.After(100*time.Millisecond, func() { p.Intercept, p.InterceptRound = nil, nil })
	}
	require.Less(t, c.MeasureLatency(reader, saved), claimedMillis*time.Millisecond)
}

func TestRetryInAConfirmedRouteStartsNoSearch(t *testing.T) {
	c, members, proof, saved := static.StartHomeGroup(t)
	bootstrap := c.AddReader(proof)
	c.Parameters.Bootstrap = []ring.Contact{{ID: bootstrap.Endpoint.Self(), Address: bootstrap.Address()}}
	reader := c.AddReader()
	reader.Router.Add(proof)
	for _, p := range members {
		static.WithholdBatches(p)
		p.After(900*time.Millisecond, func() { p.Intercept = nil })
	}
	require.Greater(t, c.MeasureLatency(reader, saved), time.Second)
	require.Zero(t, static.CountSent([]*static.Peer{reader}, "referral_request"))
}
