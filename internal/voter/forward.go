package voter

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

	readForwardTimeout  = time.Second
	writeForwardTimeout = 5 * time.Second
	// A forwarder sends its first batch when three quarters of the votes are in, or after
	// firstBatchDelay. Each later vote waits at most nextBatchDelay.
	firstBatchDelay = 130 * time.Millisecond
	nextBatchDelay  = 40 * time.Millisecond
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
	*Voter
	request *rpc.Request

	startedAt                   time.Duration
	memberCount, remainingCount int
	// ballots holds the unsent votes of the slots in unsent.
	ballots     map[int]*message.Ballot
	unsent      ring.Slots
	conflict    *record.Record
	hasFlushed  bool
	cancelFlush env.Cancel
}

// forward passes query, which concerns key, to the slots that its header names. For a client
// with an outdated route it uses the current holders of those slots, which are mostly the same.
func (v *Voter) forward(request *rpc.Request, query message.Query, key keyspace.Key) {
	header := query.Header()
	if header.Forward == 0 {
		return
	}
	config := v.authority.FindConfig(header.Ref)
	if seat, found := v.authority.FindSeat(key, header.Ref); config == nil && found {
		config = seat.Config
	}
	forwarded := query.CopyWithHeader(message.QueryHeader{Ref: header.Ref, Client: request.From, Nonce: header.Nonce})
	options, size := rpc.CallOptions{Timeout: readForwardTimeout, Once: true}, minQueryBytes
	if write, isWrite := query.(*message.Write); isWrite {
		options, size = rpc.CallOptions{Timeout: writeForwardTimeout}, max(size, message.CountValueBytes(write.Records))
	}
	count := header.Forward.Count()
	if config == nil || header.Forward&^config.AllSlots() != 0 || !v.forwarding.hasCapacity(request.Address.Addr(), count*size) {
		request.Reply(&message.BallotBatch{})
		return
	}
	c := &collector{
		Voter: v, request: request, startedAt: v.env.Now(), memberCount: count, remainingCount: count,
		ballots: make(map[int]*message.Ballot, count),
	}
	for slot := range header.Forward.All() {
		v.forwarding.add(request.Address.Addr(), size)
		v.transport.Call(config.Contact(slot), forwarded, options, func(reply message.Message, _ error) {
			v.forwarding.add(request.Address.Addr(), -size)
			c.addReply(slot, reply)
		})
	}
}

// addReply handles the reply of slot, which is nil after a timeout.
func (c *collector) addReply(slot int, reply message.Message) {
	c.remainingCount--
	if ballot, attachment := message.UnpackBallot(reply); ballot != nil && ballot.MAC != nil {
		c.ballots[slot], c.unsent = ballot, c.unsent.With(slot)
		if c.conflict == nil && attachment != nil && c.isConflict(attachment) {
			c.conflict = attachment
		}
	}
	switch {
	case c.unsent == 0:
	case c.remainingCount == 0 || !c.hasFlushed && 4*c.remainingCount <= c.memberCount:
		c.flush()
	case c.cancelFlush == nil && c.hasFlushed:
		c.cancelFlush = c.env.After(nextBatchDelay, c.flush)
	case c.cancelFlush == nil:
		c.cancelFlush = c.env.After(max(c.startedAt+firstBatchDelay-c.env.Now(), nextBatchDelay), c.flush)
	}
}

// isConflict reports whether stored proves that a record of the forwarded write is superseded.
func (c *collector) isConflict(stored *record.Record) bool {
	write, isWrite := c.request.Message.(*message.Write)
	return isWrite && write.FindSuperseded(stored) >= 0 && stored.Verify(c.networkID) == nil
}

func (c *collector) flush() {
	batch := &message.BallotBatch{Record: c.conflict}
	for slot := range c.unsent.All() {
		ballot := c.ballots[slot]
		index := slices.IndexFunc(batch.Sets, func(set message.VoteSet) bool { return set.Vote == ballot.Vote })
		if index < 0 {
			index, batch.Sets = len(batch.Sets), append(batch.Sets, message.VoteSet{Vote: ballot.Vote})
		}
		set := &batch.Sets[index]
		set.Voters, set.MACs = set.Voters.With(slot), append(set.MACs, *ballot.MAC)
	}
	c.cancelFlush.Stop()
	c.unsent, c.hasFlushed, c.cancelFlush = 0, true, nil
	c.request.Reply(batch)
}
