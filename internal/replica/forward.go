package replica

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// maxForwardingBytes limits the forwarded queries that await an answer, and
	// maxSourceBytes the share of one source address. A query counts as at least minQueryBytes.
	maxForwardingBytes = 1 << 20
	maxSourceBytes     = maxForwardingBytes / 4
	minQueryBytes      = 1 << 10

	readForwardTimeout  = 3 * time.Second
	writeForwardTimeout = 5 * time.Second
	// A forwarder sends its first batch when three quarters of the votes are in, or after
	// firstBatchDelay. Each later vote waits at most nextBatchDelay.
	firstBatchDelay = 130 * time.Millisecond
	nextBatchDelay  = 40 * time.Millisecond
	// usualReceiveDelay is the wait for the processor that a forwarder does not report as a queue.
	usualReceiveDelay = 20 * time.Millisecond
)

// forwardingLoad counts the bytes of forwarded queries that await an answer.
type forwardingLoad struct {
	total    int
	bySource map[netip.Addr]int
}

func (l *forwardingLoad) hasCapacity(source netip.Addr, byteCount int) bool {
	return l.total+byteCount <= maxForwardingBytes && l.bySource[source]+byteCount <= maxSourceBytes
}

func (l *forwardingLoad) add(source netip.Addr, byteCount int) {
	if l.bySource == nil {
		l.bySource = map[netip.Addr]int{}
	}
	l.total += byteCount
	if l.bySource[source] += byteCount; l.bySource[source] == 0 {
		delete(l.bySource, source)
	}
}

// collector gathers the votes on one forwarded query and returns them in a few batches.
type collector struct {
	*Replica
	request *rpc.Request
	config  *ring.Config
	// forwarded is the query for the members. It counts as size bytes of the forwarding load.
	forwarded message.Query
	options   rpc.CallOptions
	size      int

	startedAt time.Duration
	// pending holds the members that were asked and have neither answered nor timed out.
	pending ring.Slots
	// vote replies holds the votes by slot, and unsent the slots that the next batch carries.
	voteReplies []*message.VoteReply
	unsent      ring.Slots
	conflict    *record.Record
	hasFlushed  bool
	cancelFlush env.Cancel
}

// forward passes query, which concerns key, to the slots that its header names. It uses the
// holders of those slots in the configuration in which it votes itself.
func (v *Replica) forward(request *rpc.Request, query message.Query, key keyspace.Key) {
	header := query.Header()
	if header.Forward == 0 {
		return
	}
	c := &collector{
		Replica: v, request: request, config: v.authority.FindConfig(header.Ref), startedAt: v.env.Now(),
		forwarded: query.CopyWithHeader(message.QueryHeader{Ref: header.Ref, Client: request.From, Nonce: header.Nonce}),
		options:   rpc.CallOptions{Timeout: readForwardTimeout, Once: true}, size: minQueryBytes,
	}
	if membership, found := v.authority.SelectMembership(key, header.Ref); found {
		c.config = membership.Config
	}
	if write, isWrite := query.(*message.Write); isWrite {
		c.options, c.size = rpc.CallOptions{Timeout: writeForwardTimeout}, max(c.size, message.CountValueBytes(write.Records))
	}
	if c.config != nil && header.Forward == message.AllOtherSlots {
		header.Forward = c.config.AllSlots()
		if slot := c.config.FindSlot(v.transport.Self()); slot >= 0 {
			header.Forward = header.Forward.Without(slot)
		}
	}
	if c.config == nil || header.Forward&^c.config.AllSlots() != 0 || !v.forwarding.hasCapacity(request.Address.Addr(), header.Forward.Count()*c.size) {
		request.Reply(&message.VoteBatch{})
		return
	}
	receiveDelay := max(v.env.GetReceiveDelay()-usualReceiveDelay, 0)
	if millis := (v.transport.GetQueueDelay() + receiveDelay).Milliseconds(); millis > 0 {
		request.Reply(&message.Busy{QueueMillis: uint32(millis)})
	}
	c.voteReplies = make([]*message.VoteReply, c.config.Size())
	if header.VoteCount > 0 {
		c.startSelection(header.Forward, min(int(header.VoteCount), c.config.Quorum()-1))
		return
	}
	for slot := range header.Forward.All() {
		c.askMember(slot, func() { c.scheduleFlush(header.Forward.Count()) })
	}
}

// askMember forwards the query to slot, and runs onDone after its vote or its timeout.
func (c *collector) askMember(slot int, onDone func()) {
	source := c.request.Address.Addr()
	c.pending = c.pending.With(slot)
	c.forwarding.add(source, c.size)
	c.transport.Call(c.config.Contact(slot), c.forwarded, c.options, func(reply message.Message, _ error) {
		c.forwarding.add(source, -c.size)
		c.pending = c.pending.Without(slot)
		if voteReply, attachment := message.UnpackVoteReply(reply); voteReply != nil && voteReply.MAC != nil {
			c.voteReplies[slot], c.unsent = voteReply, c.unsent.With(slot)
			if c.conflict == nil && attachment != nil && c.isConflict(attachment) {
				c.conflict = attachment
			}
		}
		onDone()
	})
}

// scheduleFlush decides when the unsent votes on a query to all of memberCount members leave.
func (c *collector) scheduleFlush(memberCount int) {
	flush := func() {
		c.cancelFlush.Stop()
		c.flush(false)
		c.unsent, c.cancelFlush = 0, nil
	}
	switch {
	case c.unsent == 0:
	case c.pending == 0 || !c.hasFlushed && 4*c.pending.Count() <= memberCount:
		flush()
	case c.cancelFlush == nil && c.hasFlushed:
		c.cancelFlush = c.env.After(nextBatchDelay, flush)
	case c.cancelFlush == nil:
		c.cancelFlush = c.env.After(max(c.startedAt+firstBatchDelay-c.env.Now(), nextBatchDelay), flush)
	}
}

// isConflict reports whether stored proves that a record of the forwarded write is superseded.
func (c *collector) isConflict(stored *record.Record) bool {
	write, isWrite := c.request.Message.(*message.Write)
	return isWrite && write.FindSuperseded(stored) >= 0 && stored.Verify(c.networkID) == nil
}

func (c *collector) flush(isFinal bool) {
	batch := &message.VoteBatch{Record: c.conflict, IsFinal: isFinal}
	for slot := range c.unsent.All() {
		voteReply := c.voteReplies[slot]
		index := slices.IndexFunc(batch.Sets, func(set message.VoteSet) bool { return set.Vote == voteReply.Vote })
		if index < 0 {
			index, batch.Sets = len(batch.Sets), append(batch.Sets, message.VoteSet{Vote: voteReply.Vote})
		}
		set := &batch.Sets[index]
		set.Voters, set.MACs = set.Voters.With(slot), append(set.MACs, *voteReply.MAC)
	}
	c.hasFlushed = true
	c.request.Reply(batch)
}
