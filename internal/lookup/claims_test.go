package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// measureLatency returns the virtual duration of one read.
func (c *cluster) measureLatency(reader *testPeer, expected *record.Record) time.Duration {
	startedAt := c.Now()
	c.requireRecord(reader, expected)
	return c.Now() - startedAt
}

// The two nearest monitors vote correctly. As forwarders they send only claim, again and again.
func TestClaimsOfForwardersCostNoMoreThanSilence(t *testing.T) {
	measure := func(claim func(own message.Vote) message.Message) time.Duration {
		c, members, proof, saved := startHomeGroup(t)
		reader := c.addReader(proof)
		for _, p := range members[:2] {
			p.delay = time.Millisecond
			reader.client.ranker.AddForwardingOutcome(p.endpoint.Self(), true)
			p.intercept = func(request *rpc.Request) bool {
				if read, isRead := request.Message.(*message.Read); isRead && read.VoteCount > 0 {
					if read.Forward = 0; claim != nil {
						own := message.Vote{Status: message.VoteVersion, Ref: read.Ref, Version: saved.Version()}
						env.Repeat(p, 50*time.Millisecond, func() { request.Reply(claim(own)) })
					}
				}
				return false
			}
		}
		return c.measureLatency(reader, saved)
	}
	forge := func(vote message.Vote) message.Message {
		return &message.VoteBatch{Sets: []message.VoteSet{{Vote: vote, Voters: 1<<63 | 1<<62, MACs: make([]message.VoteMAC, 2)}}}
	}
	silence := measure(nil)
	require.Less(t, silence, time.Second)
	for name, claim := range map[string]func(message.Vote) message.Message{
		"empty batch":  func(message.Vote) message.Message { return &message.VoteBatch{Sets: []message.VoteSet{{}}} },
		"final batch":  func(message.Vote) message.Message { return &message.VoteBatch{IsFinal: true} },
		"busy":         func(message.Vote) message.Message { return &message.Busy{} },
		"hot key":      func(message.Vote) message.Message { return &message.KeyHot{} },
		"own vote":     func(own message.Vote) message.Message { return &message.VoteReply{Vote: own} },
		"forged votes": forge,
		"votes in an unknown configuration": func(own message.Vote) message.Message {
			own.Ref.Epoch++
			return forge(own)
		},
	} {
		// The margin covers the choice of another honest forwarder.
		require.LessOrEqual(t, measure(claim), silence+rpc.AssumedRTT, name)
	}
}

func TestFalseReferralsDoNotOutrankHonestOnes(t *testing.T) {
	measure := func(isLying bool) time.Duration {
		c := newCluster(t)
		proofs, groups := c.startRing(1)
		saved := c.signValue("presence", 1)
		home := int(saved.Key()[0] >> 7)
		c.storeRecord(saved, groups[home])
		// The colluder answers first, and names absent members of a range that is closer than any real one.
		colluder := groups[home^1][:1]
		serveReferral(colluder, func(target keyspace.Prefix) *message.Referral {
			referral := &message.Referral{Prefix: target}
			for index := 0; isLying && index < message.MaxReferralMonitors; index++ {
				referral.Monitors = append(referral.Monitors, ring.Member{ID: makeKey(uint64(1000 + index)).ID(), Address: virtual.MakeAddress(1 << 19)})
			}
			return referral
		})
		reader := c.addReader(proofs[home^1])
		reader.endpoint.Call(proofs[home^1].Config().Contact(0), &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
		c.RunFor(time.Second)
		latency := c.measureLatency(reader, saved)
		require.NotZero(t, countSent(colluder, "referral"))
		return latency
	}
	require.LessOrEqual(t, measure(true), measure(false)+rpc.TimeoutMargin)
}
