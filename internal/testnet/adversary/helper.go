package adversary

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// The tactics in this file attack the delivery of writes: as the helper of a leader, and with writes that omit their values.

func init() {
	registerTactic(tactic{strategy: "forge", name: "forged_share", precondition: "share of a write", onRequest: takeShare(ForgeShare)})
	registerTactic(tactic{strategy: "selective_response", name: "partial_share", precondition: "share of a write", onRequest: takeShare(ReduceShare)})
	registerTactic(tactic{strategy: "ack_then_discard", name: "omitted_values", precondition: "forwarded record", onCall: omitValues})
	registerTactic(tactic{strategy: "deny_existence", name: "false_missing", precondition: "write without values", onRequest: claimMissing})
}

// takeShare returns a hook that passes a share to the honest node after alter has changed it.
func takeShare(alter func(*rpc.Request) bool) func(*Colluder, *rpc.Request) bool {
	return func(c *Colluder, request *rpc.Request) bool {
		altered := *request
		if !alter(&altered) {
			return false
		}
		c.dispatch(&altered)
		return true
	}
}

// replaceShare gives a request to a helper the result of reduce as its share. It returns the former share, or zero for other requests.
func replaceShare(request *rpc.Request, reduce func(ring.Slots) ring.Slots) ring.Slots {
	write, isWrite := request.Message.(*message.Write)
	if !isWrite || !write.IsForwarded() || write.Forward == 0 {
		return 0
	}
	header := write.QueryHeader
	header.Forward = reduce(write.Forward)
	request.Message = write.CopyWithHeader(header)
	return write.Forward
}

// ForgeShare makes a helper pass the write of request to nobody, and report its own vote for each member of its share.
// It reports whether request has a share.
func ForgeShare(request *rpc.Request) bool {
	share, reply := replaceShare(request, func(ring.Slots) ring.Slots { return 0 }), request.Reply
	if share == 0 {
		return false
	}
	request.Reply = func(m message.Message) {
		reply(m)
		if own, _ := message.UnpackVoteReply(m); own != nil {
			forged := message.VoteSet{Vote: own.Vote, Voters: share, MACs: make([]message.VoteMAC, share.Count())}
			reply(&message.VoteBatch{Sets: []message.VoteSet{forged}, IsFinal: true})
		}
	}
	return true
}

// ReduceShare makes a helper pass the write of request to a third of its share. It reports whether request has a share.
func ReduceShare(request *rpc.Request) bool {
	return replaceShare(request, func(share ring.Slots) ring.Slots {
		for range share.Count() * 2 / 3 {
			share &= share - 1
		}
		return share
	}) != 0
}

// omitValues forwards only the headers of records, whose votes must not count for the complete write.
func omitValues(_ *Colluder, _ ring.Contact, m message.Message) message.Message {
	write, isWrite := m.(*message.Write)
	if !isWrite || !write.IsForwarded() || write.OmitsValues || write.Records[0].Role != record.RoleRecord {
		return nil
	}
	omitted := *write
	omitted.Records, omitted.OmitsValues = nil, true
	for _, r := range write.Records {
		omitted.Records = append(omitted.Records, r.Prune())
	}
	return &omitted
}

// claimMissing makes a writer upload values that the group holds.
func claimMissing(c *Colluder, request *rpc.Request) bool {
	write, isWrite := request.Message.(*message.Write)
	return isWrite && write.OmitsValues && c.castVote(request, write, message.Vote{Status: message.VoteMissing, Ref: write.Ref}, nil)
}
