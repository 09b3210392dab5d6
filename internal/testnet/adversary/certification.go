package adversary

import (
	"encoding/binary"
	"slices"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// The tactics in this file try to leave a group without a certificate that honest monitors can serve,
// as a signer or as a collector.

func init() {
	registerTactic(tactic{strategy: "forge", name: "invalid_share", occasion: "state proposal", onReply: sendInvalidShare})
	registerTactic(tactic{strategy: "false_accusation", name: "invented_missing_entry", occasion: "state proposal", onReply: demandInventedEntries})
	registerTactic(tactic{strategy: "stall_coordination", name: "false_repair_request", occasion: "state proposal", onReply: demandRepair})
	registerTactic(tactic{strategy: "forge", name: "false_signing_key", occasion: "key request", onReply: replaceSigningKeys})
	registerTactic(tactic{strategy: "stall_coordination", name: "seized_collection", occasion: "honest certificate", onRequest: ignoreCertificate, isOneWay: true})
	registerTactic(tactic{strategy: "stall_coordination", name: "hidden_state", occasion: "proposal to a monitor", onCall: hideStateFromMonitors})
	registerTactic(tactic{strategy: "equivocate", name: "false_changes", occasion: "collection", onCall: sendFalseChanges})
	registerTactic(tactic{strategy: "equivocate", name: "selective_certificate", occasion: "new certificate", onCall: withholdCertificate})
}

// sendInvalidShare sends a point of the curve, which only a pairing tells from a valid share.
func sendInvalidShare(c *Colluder, request *rpc.Request, reply message.Message) bool {
	if _, isVote := reply.(*message.StateVote); !isVote || c.isColluder(request.From) {
		return false
	}
	request.Reply(&message.StateVote{Share: new(c.deriveForeignKey().Sign(nil))})
	return true
}

func (c *Colluder) deriveForeignKey() *bls.SecretKey {
	return bls.DeriveKey(c.hashShared([]byte("foreign key")))
}

// demandInventedEntries refuses to sign without versions that nobody can supply.
func demandInventedEntries(c *Colluder, request *rpc.Request, _ message.Message) bool {
	proposal, isProposal := request.Message.(*message.StateProposal)
	if !isProposal || c.isColluder(request.From) {
		return false
	}
	request.Reply(&message.StateVote{Missing: c.inventEntries(proposal.Claim.Ref, message.MaxMissingEntries)})
	return true
}

// demandRepair claims to lack every entry of a delta, or else its base, so that the collector sends a larger one.
func demandRepair(c *Colluder, request *rpc.Request, _ message.Message) bool {
	proposal, isProposal := request.Message.(*message.StateProposal)
	if !isProposal || c.isColluder(request.From) {
		return false
	}
	vote := &message.StateVote{LacksState: true, Held: []message.ShortTag{proposal.CertifiedTag}}
	if proposal.Delta != nil && len(proposal.Delta.Tags) > 0 {
		vote.Held, vote.Unknown = nil, proposal.Delta.Tags
	}
	request.Reply(vote)
	return true
}

func (c *Colluder) inventEntries(ref ring.Ref, count int) []message.EntrySummary {
	entries := make([]message.EntrySummary, count)
	for index := range entries {
		entries[index] = message.EntrySummary{Key: ref.Prefix.FirstKey(), Version: record.Version{Sequence: 1}}
		binary.BigEndian.PutUint64(entries[index].Key[8:], c.env.Random().Uint64())
	}
	return entries
}

// replaceSigningKeys supplies a key without its proof of possession, as a credential or in a key table.
func replaceSigningKeys(c *Colluder, request *rpc.Request, reply message.Message) bool {
	switch honest := reply.(type) {
	case *message.CredentialReply:
		forged := *honest
		forged.Credential.Key, _ = c.deriveForeignKey().ProvePossession()
		request.Reply(&forged)
	case *message.KeyTableReply:
		forged := *honest
		forged.Signers = slices.Clone(honest.Signers)
		if len(forged.Signers) > 0 {
			forged.Signers[0].Key, _ = c.deriveForeignKey().ProvePossession()
		}
		request.Reply(&forged)
	default:
		return false
	}
	return true
}

// ignoreCertificate makes the honest node believe that the collector is late, so that it takes over. It
// pauses in every second minute, because the colluder needs certificates to act as a server.
func ignoreCertificate(c *Colluder, request *rpc.Request) bool {
	_, isNotice := request.Message.(*message.StateCertificate)
	return isNotice && !c.isColluder(request.From) && c.env.WallTime().Minute()%2 == 0
}

// hideStateFromMonitors collects without the honest monitors. They get a valid certificate, so the
// colluder may stay the collector, but they lack the state from which to serve it.
func hideStateFromMonitors(c *Colluder, to ring.Contact, m message.Message) message.Message {
	proposal, isProposal := m.(*message.StateProposal)
	if isProposal && !c.isColluder(to.ID) && slices.ContainsFunc(c.memberships, func(s *membership) bool {
		slot := s.config.FindSlot(to.ID)
		return s.config.Ref == proposal.Claim.Ref && slot >= 0 && s.config.Monitors().Has(slot)
	}) {
		return withholdRequest()
	}
	return nil
}

// sendFalseChanges makes a quarter of the members, which the quorum can spare, compare whole indexes.
func sendFalseChanges(c *Colluder, to ring.Contact, m message.Message) message.Message {
	proposal, isProposal := m.(*message.StateProposal)
	if !isProposal || c.chooseShared(4, to.ID[:], proposal.Claim.Root[:]) != 0 {
		return nil
	}
	altered := *proposal
	altered.Delta = &message.StateDelta{Base: proposal.CertifiedTag, Changes: c.inventEntries(proposal.Claim.Ref, message.MaxStateChanges/4)}
	return &altered
}

// withholdCertificate divides the monitors into those that follow the colluder and those that take over.
func withholdCertificate(c *Colluder, to ring.Contact, m message.Message) message.Message {
	if notice, isNotice := m.(*message.StateCertificate); isNotice && c.chooseShared(2, to.ID[:], notice.Signature[:]) == 0 {
		return withholdRequest()
	}
	return nil
}
