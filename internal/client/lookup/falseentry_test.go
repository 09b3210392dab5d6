package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// The nearest referrer names hosts of its own, which pose as the entries of the group.
func TestFalseEntriesThatAnswerCostBoundedTime(t *testing.T) {
	ack := &message.ReadAck{IsMember: true, Ref: ring.Ref{Epoch: 9}}
	heldAck := &message.ReadAck{IsMember: true, Ref: ack.Ref, ResultMillis: 60_000, HasNewer: true}
	for name, lie := range map[string]struct {
		reply message.Message
		delay time.Duration
	}{
		"silent": {}, "ack": {ack, 0}, "held ack": {heldAck, 0}, "late held ack": {heldAck, 100 * time.Millisecond}, "very late held ack": {heldAck, 900 * time.Millisecond},
		"busy": {&message.Busy{}, 0}, "hot": {&message.KeyHot{Tier: message.TierLeaf}, 0}, "result": {&message.ReadResult{Ref: ack.Ref}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			proofs, groups := c.StartRing(7)
			saved := c.SignValue("presence", 1)
			home := int(saved.Key()[0] >> 1)
			c.StoreRecord(saved, groups[home])
			impostors := c.AddMembers(6)
			for _, p := range slices.Concat(groups...) {
				p.Delay = 20 * time.Millisecond
			}
			var contacts []ring.Contact
			for _, p := range impostors {
				contacts = append(contacts, ring.Contact{ID: p.Endpoint.Self(), Address: p.Address()})
				p.Delay, p.Intercept = time.Millisecond, func(request *rpc.Request) bool {
					if _, isRead := request.Message.(*message.SharedRead); isRead && lie.reply != nil {
						c.After(lie.delay, func() { request.Reply(lie.reply) })
					}
					return true
				}
			}
			static.ServeReferral(groups[home^1][3:], func(target keyspace.Prefix) *message.Referral {
				return &message.Referral{Rows: []message.Row{{Prefix: target, Entries: contacts}}}
			})
			var latencies []time.Duration
			for range 4 {
				reader := c.AddReader(proofs[home^1])
				reader.Delay = 10 * time.Millisecond
				startedAt := c.Now()
				require.Equal(t, lookup.GetResult{Record: saved}, c.Get(reader, saved.Key()))
				latencies = append(latencies, c.Now()-startedAt)
			}
			require.NotZero(t, static.CountSent(groups[home^1][3:], "referral"))
			require.Less(t, slices.Max(latencies), time.Second)
		})
	}
}
