package replica

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

const (
	// maxForwardingBytes limits the forwarded queries that await an answer, and maxSourceBytes the
	// share of one source. For each member, a read counts as readBytes, and a write as at least minWriteBytes.
	maxForwardingBytes = 1 << 20
	maxSourceBytes     = maxForwardingBytes / 4
	readBytes          = 256
	minWriteBytes      = 1 << 10

	readForwardTimeout  = 3 * time.Second
	writeForwardTimeout = 5 * time.Second
)

// forwardingLoad counts the bytes of forwarded queries that await an answer.
type forwardingLoad struct {
	total    int
	bySource map[netip.Prefix]int
}

func (l *forwardingLoad) hasCapacity(source netip.Prefix, byteCount int) bool {
	return l.total+byteCount <= maxForwardingBytes && l.bySource[source]+byteCount <= maxSourceBytes
}

func (l *forwardingLoad) add(source netip.Prefix, byteCount int) {
	l.total += byteCount
	if l.bySource[source] += byteCount; l.bySource[source] == 0 {
		delete(l.bySource, source)
	}
}

// forwarder passes the queries of clients on to other members.
type forwarder struct {
	env       env.Env
	transport rpc.Transport
	networkID [32]byte
	ranker    *fanout.Ranker
	load      forwardingLoad

	// waiting holds the reads of the next round, which cancelRound has scheduled. The previous round
	// began at roundAt.
	waiting     []*collector
	cancelRound env.Cancel
	roundAt     time.Duration
	// unsent holds the reads for each member that leave after the current callback.
	unsent []*memberBatch
}

func newForwarder(e env.Env, t rpc.Transport, networkID [32]byte) *forwarder {
	return &forwarder{env: e, transport: t, networkID: networkID, ranker: fanout.NewRanker(e, t), load: forwardingLoad{bySource: map[netip.Prefix]int{}}}
}

// forward passes query, which concerns key, to the slots that its header names. It uses the
// holders of those slots in the configuration in which it votes itself.
func (v *Replica) forward(request *rpc.Request, query message.Query, key keyspace.Key) {
	header := query.Header()
	if header.Forward == 0 {
		return
	}
	config := v.authority.FindConfig(header.Ref)
	if membership, found := v.authority.SelectMembership(key, header.Ref); found {
		config = membership.Config
	}
	if config == nil {
		request.Reply(&message.VoteBatch{IsFinal: true})
		return
	}
	c := &collector{
		forwarder: v.forwarder, request: request, source: ratelimit.GetSource(request.Address), config: config,
		query: query.CopyWithHeader(message.QueryHeader{Ref: header.Ref, Client: request.From, Nonce: header.Nonce}), size: readBytes,
		slots: header.Forward & config.AllSlots(), voteCount: min(int(header.VoteCount), config.Quorum()-1),
	}
	if slot := config.FindSlot(v.transport.Self()); slot >= 0 {
		c.slots = c.slots.Without(slot)
	}
	write, isWrite := query.(*message.Write)
	if isWrite {
		c.size = max(minWriteBytes, message.CountValueBytes(write.Records))
	}
	if !v.forwarder.load.hasCapacity(c.source, c.slots.Count()*c.size) {
		request.Reply(&message.Busy{})
		return
	}
	v.forwarder.load.add(c.source, c.slots.Count()*c.size)
	if isWrite {
		c.start(slices.Collect(c.slots.All()))
	} else {
		v.forwarder.addRead(c)
	}
}

// askMember passes the query of c to slot, and the answer, or nil after a timeout, to c.addAnswer.
func (f *forwarder) askMember(c *collector, slot int) {
	write, isWrite := c.query.(*message.Write)
	if !isWrite {
		f.queueRead(c, slot)
		return
	}
	f.transport.Call(c.config.Contact(slot), write, rpc.CallOptions{Timeout: writeForwardTimeout, OnBehalfOf: c.request}, func(reply message.Message, _ error) {
		voteReply, attached := message.UnpackVoteReply(reply)
		if attached != nil && f.isBetterAttachment(write, attached, c.attachment) {
			c.attachment = attached
		}
		c.addAnswer(slot, voteReply)
	})
}

// isBetterAttachment reports whether the client of write needs attached, which is not verified, more than kept.
func (f *forwarder) isBetterAttachment(write *message.Write, attached, kept *record.Record) bool {
	return (kept == nil || attached.Version().Compare(kept.Version()) > 0) &&
		(write.FindContested(attached) >= 0 || write.IsNewerBase(attached)) &&
		record.VerifyAll([]*record.Record{attached}, f.networkID) == nil
}
