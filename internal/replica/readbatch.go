package replica

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// A forwarder starts its reads in rounds. The reads of a round ask the same members, and share one
// datagram to each. Rounds are further apart under load, when a read would wait in a queue anyway.
const (
	minRoundInterval = 10 * time.Millisecond
	// Members send heartbeats to monitors, so one that is silent for maxSilence has probably left.
	maxSilence = 30 * time.Second
)

// memberBatch holds the reads for one slot of one configuration.
type memberBatch struct {
	slot       int
	collectors []*collector
}

// addRead starts c in the next round.
func (f *forwarder) addRead(c *collector) {
	switch f.waiting = append(f.waiting, c); len(f.waiting) {
	case 1:
		// The client's timeouts allow for this wait.
		interval := minRoundInterval + f.transport.GetQueueDelay()/2 + fanout.ComputeLoadExtension(f.transport)
		f.cancelRound = f.env.After(max(f.roundAt+interval-f.env.Now(), 0), f.startRound)
	case message.MaxBatchedReads:
		f.cancelRound()
		f.startRound()
	}
}

func (f *forwarder) startRound() {
	rankings := map[ring.Ref][]int{}
	for _, c := range f.waiting {
		if rankings[c.config.Ref] == nil {
			rankings[c.config.Ref] = f.rankMembers(c.config)
		}
		c.start(rankings[c.config.Ref])
	}
	f.waiting, f.roundAt = nil, f.env.Now()
}

func (f *forwarder) rankMembers(config *ring.Config) []int {
	return f.ranker.Rank(config, config.AllSlots(), func(slot int) time.Duration {
		if env.IsRecent(f.transport.GetLink(config.Members[slot].ID).LastReceived, f.env.Now(), maxSilence) {
			return 0
		}
		return 2 * fanout.Penalty
	})
}

func (f *forwarder) queueRead(c *collector, slot int) {
	if len(f.unsent) == 0 {
		f.env.After(0, func() {
			for _, batch := range f.unsent {
				f.sendBatch(batch)
			}
			f.unsent = nil
		})
	}
	index := slices.IndexFunc(f.unsent, func(b *memberBatch) bool {
		return b.slot == slot && b.collectors[0].config.Ref == c.config.Ref && len(b.collectors) < message.MaxBatchedReads
	})
	if index < 0 {
		index, f.unsent = len(f.unsent), append(f.unsent, &memberBatch{slot: slot})
	}
	f.unsent[index].collectors = append(f.unsent[index].collectors, c)
}

func (f *forwarder) sendBatch(b *memberBatch) {
	// The batch uses the upload share of its least demanding source, so that a flood cannot delay the others.
	owner := slices.MinFunc(b.collectors, func(x, y *collector) int { return f.load.bySource[x.source] - f.load.bySource[y.source] })
	var request message.Message = owner.query
	if len(b.collectors) > 1 {
		batch := new(message.ReadBatch)
		for _, c := range b.collectors {
			batch.Reads = append(batch.Reads, c.query.(*message.Read))
		}
		request = batch
	}
	options := rpc.CallOptions{Timeout: readForwardTimeout, Once: true, OnBehalfOf: owner.request}
	f.transport.Call(owner.config.Contact(b.slot), request, options, func(reply message.Message, _ error) {
		for index, c := range b.collectors {
			voteReply, _ := message.UnpackVoteReply(reply)
			if list, isList := reply.(*message.VoteList); isList && index < len(list.Votes) {
				voteReply = &list.Votes[index]
			}
			c.addAnswer(b.slot, voteReply)
		}
	})
}

// SplitBatch passes each read of batch to handleRead, and answers request with the votes that this
// casts at once. If there are none, it sends nothing.
func SplitBatch(request *rpc.Request, batch *message.ReadBatch, handleRead func(*rpc.Request, *message.Read)) {
	if !request.Admit(overload.Work{Class: overload.ClassRead, Bytes: len(batch.Reads) * voteSize}) {
		return
	}
	list, hasVote := &message.VoteList{Votes: make([]message.VoteReply, len(batch.Reads))}, false
	for index, read := range batch.Reads {
		handleRead(&rpc.Request{From: request.From, Address: request.Address, Verified: request.Verified, Message: read, Reply: func(reply message.Message) {
			if voteReply, _ := message.UnpackVoteReply(reply); voteReply != nil {
				list.Votes[index], hasVote = *voteReply, true
			}
		}}, read)
	}
	if hasVote {
		request.Reply(list)
	}
}
