package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The two nearest monitors vote correctly. As forwarders they send only claim, again and again.
func TestClaimsOfForwardersCostNoMoreThanSilence(t *testing.T) {
	slowtest.Skip(t)
	measure := func(claim func(own message.Vote) message.Message) time.Duration {
		c, members, proof, saved := static.StartHomeGroup(t)
		reader := c.AddReader(proof)
		for _, p := range members[:2] {
			p.Delay = time.Millisecond
			reader.Client.GetRanker().AddForwardingOutcome(p.Endpoint.Self(), true)
			p.Intercept = func(request *rpc.Request) bool {
				if read, isRead := request.Message.(*message.Read); isRead && read.VoteCount > 0 {
					if read.Forward = 0; claim != nil {
						own := message.Vote{Status: message.VoteVersion, Ref: read.Ref, Version: saved.Version()}
						env.Repeat(p, 50*time.Millisecond, func() { request.Reply(claim(own)) })
					}
				}
				return false
			}
		}
		return c.MeasureLatency(reader, saved)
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
		c := static.New(t)
		proofs, groups := c.StartRing(1)
		saved := c.SignValue("presence", 1)
		home := int(saved.Key()[0] >> 7)
		c.StoreRecord(saved, groups[home])
		// The colluder answers first, and names absent members of a range that is closer than any real one.
		colluder := groups[home^1][:1]
		static.ServeReferral(colluder, func(target keyspace.Prefix) *message.Referral {
			referral := &message.Referral{Prefix: target}
			for index := 0; isLying && index < message.MaxReferralMonitors; index++ {
				referral.Monitors = append(referral.Monitors, ring.Contact{ID: static.MakeKey(uint64(1000 + index)).ID(), Address: virtual.MakeAddress(1 << 19)})
			}
			return referral
		})
		reader := c.AddReader(proofs[home^1])
		reader.Endpoint.Call(proofs[home^1].Config().Contact(0), &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
		c.RunFor(time.Second)
		latency := c.MeasureLatency(reader, saved)
		require.NotZero(t, static.CountSent(colluder, "referral"))
		return latency
	}
	require.LessOrEqual(t, measure(true), measure(false)+rpc.TimeoutMargin)
}
