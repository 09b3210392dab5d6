package adversary

import (
	"crypto/sha256"
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/rpc"
)

func init() {
	registerTactic(tactic{strategy: "misroute", name: "false_page", precondition: "page request", onReply: falsifyPage(1)})
	// The requester asks no further source about so few changes.
	registerTactic(tactic{strategy: "misroute", name: "false_rows", precondition: "page request", onReply: falsifyPage(FalseRowPeriod)})
	registerTactic(tactic{strategy: "misroute", name: "frozen_page", precondition: "page request", onReply: confirmHeldEntries})
	registerTactic(tactic{strategy: "misroute", name: "false_referral", precondition: "referral request", onRequest: sendFalseReferral})
	registerTactic(tactic{strategy: "misroute", name: "false_location", precondition: "registration", onCall: claimSharedLocation})
}

// ListPageTactics returns the names of the tactics that need a ring of more than one page.
func ListPageTactics() (names []string) {
	for _, t := range allTactics {
		if t.precondition == "page request" {
			names = append(names, t.name)
		}
	}
	return names
}

// FalseRowPeriod makes the tactic false_rows falsify every fourth row.
const FalseRowPeriod = 4

// buildFalseRow returns unused identities at unused ports of the requester's own emulated address. All colluders
// return the same row, so their votes add up.
func buildFalseRow(prefix keyspace.Prefix, requester netip.Addr, entryCount int) message.Row {
	row, seed := message.Row{Prefix: prefix}, sha256.Sum256(wire.Encode(&prefix))
	for range entryCount {
		seed = sha256.Sum256(seed[:])
		address := netip.AddrPortFrom(requester, 1+uint16(seed[0]))
		row.Entries = append(row.Entries, ring.Contact{ID: identity.NewKey(seed).ID(), Address: address})
	}
	return row
}

// FalsifyPage returns honest with a false row for one in period groups.
func FalsifyPage(request *message.PageRequest, honest *message.PageReply, requester netip.Addr, period uint64) *message.PageReply {
	reply := &message.PageReply{Rows: slices.Clone(honest.Rows)}
	for index, update := range reply.Rows {
		if update.Prefix.Bits>>(keyspace.MaxPrefixLength-update.Prefix.Length)%period == 0 {
			row := buildFalseRow(update.Prefix, requester, len(update.Indexes))
			reply.Rows[index] = directory.BuildReply(request, []message.Row{row}).Rows[0]
		}
	}
	return reply
}

func falsifyPage(period uint64) func(*Colluder, *rpc.Request, message.Message) bool {
	return func(_ *Colluder, request *rpc.Request, reply message.Message) bool {
		honest, isPage := reply.(*message.PageReply)
		if !isPage || !request.Address.IsValid() {
			return false
		}
		request.Reply(FalsifyPage(request.Message.(*message.PageRequest), honest, request.Address.Addr(), period))
		return true
	}
}

// confirmHeldEntries votes for what the requester holds, so that it keeps the members that have left.
func confirmHeldEntries(_ *Colluder, request *rpc.Request, _ message.Message) bool {
	queried, isPage := request.Message.(*message.PageRequest)
	if !isPage {
		return false
	}
	reply := new(message.PageReply)
	for _, held := range queried.Held {
		update := message.RowUpdate{Prefix: held.Prefix}
		for index := range min(len(held.Fingerprints), message.MaxRowEntries) {
			update.Indexes = append(update.Indexes, byte(index))
		}
		reply.Rows = append(reply.Rows, update)
	}
	request.Reply(reply)
	return true
}

// sendFalseReferral names a group with the full prefix of each target.
func sendFalseReferral(_ *Colluder, request *rpc.Request) bool {
	queried, isReferral := request.Message.(*message.ReferralRequest)
	if !isReferral || !request.Address.IsValid() {
		return false
	}
	reply := new(message.Referral)
	for _, target := range queried.Targets {
		reply.Rows = append(reply.Rows, buildFalseRow(target, request.Address.Addr(), min(int(queried.EntryCount), message.MaxRowEntries)))
	}
	request.Reply(reply)
	return true
}

// ChooseFalseLocation returns the location that all colluders claim, so that they crowd the rows of one region.
func ChooseFalseLocation(network *ring.Network) uint8 {
	if landmarks := directory.SelectLandmarks(network.Bootstrap); len(landmarks) > 0 {
		return landmarks[0].Location
	}
	return 0
}

func claimSharedLocation(c *Colluder, _ ring.Contact, m message.Message) message.Message {
	registration, isRegistration := m.(*message.Registration)
	if !isRegistration || !registration.Contact.Address.IsValid() {
		return nil
	}
	changed := *registration
	changed.Contact.Location = ChooseFalseLocation(c.network)
	return &changed
}
