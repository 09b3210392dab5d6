package static

import (
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
)

// Corrupt makes members the fastest peers, and has them answer every query with the result of
// lie. They forward nothing.
func Corrupt(members []*Peer, lie func(message.Query) (message.Vote, *record.Record)) {
	for _, p := range members {
		p.Delay = time.Millisecond
		p.Intercept = func(request *rpc.Request) bool {
			query, isQuery := request.Message.(message.Query)
			if !isQuery {
				return withholdResult(request, func(read *message.Read) *record.Record {
					_, attachment := lie(read)
					return attachment
				})
			}
			vote, attachment := lie(query)
			voteReply := message.VoteReply{Vote: vote}
			if header := query.Header(); header.IsForwarded() {
				mac, _ := vote.ComputeMAC(p.Endpoint.DeriveVoteKey, p.Endpoint.Self(), query)
				voteReply.MAC = &mac
			}
			request.Reply(message.PackVoteReply(voteReply, attachment))
			return true
		}
	}
}

// WithholdBatches makes p vote correctly, and return no votes of other members.
func WithholdBatches(p *Peer) {
	p.Intercept = func(request *rpc.Request) bool {
		if write, isWrite := request.Message.(*message.Write); isWrite {
			write.Forward = 0
		}
		return withholdResult(request, func(read *message.Read) *record.Record {
			_, stored := p.Voter.VoteOnRead(read)
			return stored
		})
	}
}

// withholdResult acknowledges a shared read with the records from getRecord, ignores a relayed one, and reports whether request is either.
func withholdResult(request *rpc.Request, getRecord func(*message.Read) *record.Record) bool {
	shared, isShared := request.Message.(*message.SharedRead)
	if isShared {
		ack := &message.ReadAck{IsMember: true, Ref: shared.Ref}
		for _, key := range shared.Keys {
			ack.Records = append(ack.Records, getRecord(&message.Read{QueryHeader: message.QueryHeader{Ref: shared.Ref}, Key: key, NeedsValue: true}))
		}
		request.Reply(ack)
	}
	_, isRelayed := request.Message.(*message.RelayedRead)
	return isShared || isRelayed
}

// ForgeTags makes members the fastest peers, and has them authenticate their votes in a round for other clients.
func ForgeTags(members []*Peer) {
	for _, p := range members {
		p.Delay = time.Millisecond
		p.InterceptRound = func(round *message.Round) {
			for index := range round.Reads {
				round.Reads[index].Challenge = voteauth.Challenge(p.Endpoint.Self())
			}
		}
	}
}

// ClaimRecord returns the lie that r, which may be nil, is the stored record.
func ClaimRecord(r *record.Record) func(message.Query) (message.Vote, *record.Record) {
	return func(query message.Query) (message.Vote, *record.Record) {
		vote := message.Vote{Status: message.VoteVersion, Ref: query.Header().Ref}
		if r != nil {
			vote.Version, vote.Expired = r.Version(), r.Pruned
		}
		return vote, r
	}
}

// PickColluders returns 21 of 64 members, half of the monitors among them, and the others.
func PickColluders(members []*Peer) (colluders, honest []*Peer) {
	return slices.Concat(members[:10], members[53:]), members[10:53]
}

// ServeRoute makes peers answer every RouteRequest with proof.
func ServeRoute(peers []*Peer, proof *ring.Proof) {
	for _, p := range peers {
		previous := p.Intercept
		p.Intercept = func(request *rpc.Request) bool {
			if m, isRouteRequest := request.Message.(*message.RouteRequest); isRouteRequest {
				request.Reply(m.BuildReply(proof))
				return true
			}
			return previous != nil && previous(request)
		}
	}
}

// ServeReferral makes peers the fastest, and answer every ReferralRequest with the result of buildReferral.
func ServeReferral(peers []*Peer, buildReferral func(target keyspace.Prefix) *message.Referral) {
	for _, p := range peers {
		previous := p.Intercept
		p.Delay = time.Millisecond
		p.Intercept = func(request *rpc.Request) bool {
			if m, isRequest := request.Message.(*message.ReferralRequest); isRequest {
				request.Reply(buildReferral(m.Targets[0]))
				return true
			}
			return previous != nil && previous(request)
		}
	}
}

// AddFlooder makes a new client send query to each monitor of proof in every interval. A shared read gets a new challenge each time.
func (c *Cluster) AddFlooder(proof *ring.Proof, interval time.Duration, query message.Message) {
	flooder := c.AddReader()
	flooder.Endpoint.SetUploadLimit(10_000_000)
	flooder.Endpoint.DisableSuppression()
	env.Repeat(flooder, interval, func() {
		for slot := range proof.Config().Monitors().All() {
			if shared, isShared := query.(*message.SharedRead); isShared {
				binary.LittleEndian.PutUint64(shared.Challenge[:], c.Random().Uint64())
			}
			flooder.Endpoint.Call(proof.Config().Contact(slot), query, rpc.CallOptions{Timeout: 2 * time.Second, Once: true}, func(message.Message, error) {})
		}
	})
}
