package adversary

import (
	"net/netip"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

func init() {
	registerTactic(tactic{strategy: "misroute", name: "false_referral", occasion: "referral request", onRequest: sendFalseReferral})
}

const (
	maxFalseMonitors = 6
	// maxUnusedPort is below every port that the link emulation assigns.
	maxUnusedPort = 1000
)

// sendFalseReferral names a group with the full target prefix. Its first monitor is the colluder and
// the others are unused identities, all at unused ports of the requester's own emulated address.
func sendFalseReferral(c *Colluder, request *rpc.Request) bool {
	asked, isReferral := request.Message.(*message.ReferralRequest)
	if !isReferral || !request.Address.IsValid() {
		return false
	}
	referral := &message.Referral{Prefix: asked.Target}
	for index := range min(asked.MonitorCount, maxFalseMonitors) {
		id := c.key.ID()
		if index > 0 {
			id = identity.GenerateKey(c.env.Random()).ID()
		}
		address := netip.AddrPortFrom(request.Address.Addr(), uint16(1+c.env.Random().IntN(maxUnusedPort)))
		referral.Monitors = append(referral.Monitors, ring.Contact{ID: id, Address: address})
	}
	request.Reply(referral)
	return true
}
