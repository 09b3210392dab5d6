package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The two nearest entries lead no round. They send only claim, again and again.
func TestClaimsOfForwardersCostNoMoreThanSilence(t *testing.T) {
	slowtest.Skip(t)
	measure := func(claim func(own message.Vote) message.Message) time.Duration {
		c, members, proof, saved := static.StartHomeGroup(t)
		reader := c.AddIdleReader(proof, 0)
		for _, entry := range reader.Router.ListEntries(saved.Key())[:2] {
			p := members[proof.Config().FindSlot(entry.ID)]
			p.Delay = time.Millisecond
			p.Intercept = func(request *rpc.Request) bool {
				read, isRead := request.Message.(*message.SharedRead)
				if isRead && claim != nil {
					own := message.Vote{Status: message.VoteVersion, Ref: read.Ref, Version: saved.Version()}
					env.Repeat(p, 50*time.Millisecond, func() { request.Reply(claim(own)) })
				}
				_, isRelayed := request.Message.(*message.RelayedRead)
				return isRead || isRelayed
			}
		}
		return c.MeasureLatency(reader, saved)
	}
	forge := func(vote message.Vote) message.Message {
		const voters = ring.Slots(1<<63 | 1<<62)
		round, items := new(voteauth.Round), make([]voteauth.Item, 1)
		for slot := range voters.All() {
			round.Add(slot, 1, voteauth.NewSigner(static.MakeKey(999), [32]byte{}).Authenticate(items))
		}
		return &message.ReadResult{Ref: vote.Ref, Base: []message.Vote{vote}, Sets: []message.VoterSet{{Voters: voters}}, Proof: round.Prove(0)}
	}
	silence := measure(nil)
	require.Less(t, silence, time.Second)
	for name, claim := range map[string]func(message.Vote) message.Message{
		"empty result": func(own message.Vote) message.Message {
			return &message.ReadResult{Ref: own.Ref, Base: []message.Vote{own}}
		},
		"held": func(own message.Vote) message.Message {
			return &message.ReadAck{IsMember: true, Ref: own.Ref, ResultMillis: 60_000}
		},
		"no member":    func(message.Vote) message.Message { return &message.ReadAck{} },
		"busy":         func(message.Vote) message.Message { return &message.Busy{} },
		"hot key":      func(message.Vote) message.Message { return &message.KeyHot{} },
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
		colluder := groups[home^1][3:]
		colluder[0].Delay = time.Millisecond
		colluder[0].Intercept = func(request *rpc.Request) bool {
			m, isRequest := request.Message.(*message.ReferralRequest)
			if isRequest {
				row := message.Row{Prefix: m.Targets[0]}
				for index := 0; isLying && index < message.MaxRowEntries; index++ {
					row.Entries = append(row.Entries, ring.Contact{ID: static.MakeKey(uint64(1000 + index)).ID(), Address: virtual.MakeAddress(1 << 19)})
				}
				request.Reply(&message.Referral{Rows: []message.Row{row}})
			}
			return isRequest
		}
		reader := c.AddReader(proofs[home^1])
		reader.Endpoint.Call(proofs[home^1].Config().Contact(3), &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
		c.RunFor(time.Second)
		latency := c.MeasureLatency(reader, saved)
		require.NotZero(t, static.CountSent(colluder, "referral"))
		return latency
	}
	require.LessOrEqual(t, measure(true), measure(false)+rpc.TimeoutMargin)
}
