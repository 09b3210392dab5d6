package adversary

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// signingMargin shortens a colluder's certificate, for the members whose bounds are lower than its own.
const signingMargin = 200 * time.Millisecond

func init() {
	registerTactic(tactic{strategy: "false_time", name: "young_origin", occasion: "new origin", onRequest: recertifyWithYoungOrigin, isOneWay: true})
}

// recertifyWithYoungOrigin has the state of an honest certificate signed again, under the youngest origin.
// The new certificate expires later, so monitors serve it, but many readers and witnesses do not know that origin.
func recertifyWithYoungOrigin(c *Colluder, request *rpc.Request) bool {
	honest, isNotice := request.Message.(*message.StateCertificate)
	if !isNotice || c.isColluder(request.From) {
		return false
	}
	clock, isWitness := c.askOwnNode(&message.ClockRequest{}).(*message.ClockReply)
	index := slices.IndexFunc(c.memberships, func(s *membership) bool { return s.config.Ref == honest.Statement.Ref })
	if index < 0 || !isWitness || len(clock.Reading) == 0 || clock.Reading[0].Origin == honest.Statement.Origin {
		return false
	}
	youngest, notice := clock.Reading[0], &message.StateCertificate{Statement: honest.Statement, Header: honest.Header}
	notice.Statement.Origin = youngest.Origin
	notice.Statement.ExpiresAt = (youngest.Earliest + notice.Statement.Lifetime - signingMargin).Truncate(time.Millisecond)
	c.collectCertificate(c.memberships[index].config, honest.Signers, notice)
	// The colluder needs the honest certificate to act as a server.
	c.dispatch(request)
	return true
}

// collectCertificate completes notice with a quorum of signers, and sends it to the monitors of config.
func (c *Colluder) collectCertificate(config *ring.Config, signers ring.Slots, notice *message.StateCertificate) {
	var shares []bls.Share
	proposal, options := &message.StateProposal{Claim: notice.Statement.Claim}, rpc.CallOptions{Timeout: notice.Statement.Lifetime}
	for slot := range (signers & config.AllSlots()).All() {
		rpc.Call(c.transport, config.Contact(slot), proposal, options, func(vote *message.StateVote, err error) {
			if err != nil || vote.Share == nil || len(shares) == config.Quorum() {
				return
			}
			if shares, notice.Signers = append(shares, *vote.Share), notice.Signers.With(slot); len(shares) < config.Quorum() {
				return
			}
			notice.Signature = bls.Aggregate(shares...)
			for monitor := range config.Monitors().All() {
				c.transport.Call(config.Contact(monitor), notice, options, func(message.Message, error) {})
			}
		})
	}
}
