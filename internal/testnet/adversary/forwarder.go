package adversary

import (
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

// The tactics in this file feign progress as a forwarder, to keep a reader from asking another one.

func init() {
	registerTactic(tactic{strategy: "selective_response", name: "empty_batch", occasion: "forwarded read", onRequest: sendEmptyBatches})
	registerTactic(tactic{strategy: "delay", name: "false_queue", occasion: "forwarded read", onReply: feignQueue})
}

const (
	emptyBatchInterval = 100 * time.Millisecond
	emptyBatchCount    = 60
	// falseQueueDelay is as long as a reader waits for the first batch of an honest forwarder.
	falseQueueDelay = 30 * time.Millisecond
)

// voteWithoutForwarding sends the correct vote if request is a delegated read, and reports whether it is.
func (c *Colluder) voteWithoutForwarding(request *rpc.Request) bool {
	read, isRead := request.Message.(*message.Read)
	if !isRead || read.VoteCount == 0 {
		return false
	}
	direct := *read
	direct.QueryHeader = message.QueryHeader{Ref: read.Ref}
	if reply := c.askOwnNode(&direct); reply != nil {
		request.Reply(reply)
	}
	return true
}

// sendEmptyBatches sends a batch without voters in every emptyBatchInterval.
func sendEmptyBatches(c *Colluder, request *rpc.Request) bool {
	if !c.voteWithoutForwarding(request) {
		return false
	}
	for index := range emptyBatchCount {
		c.env.After(time.Duration(index)*emptyBatchInterval, func() { request.Reply(&message.VoteBatch{Sets: []message.VoteSet{{}}}) })
	}
	return true
}

// feignQueue passes on one authentic vote of each batch, late. That is the longest that a forwarder
// can hold a reader.
func feignQueue(c *Colluder, request *rpc.Request, reply message.Message) bool {
	batch, isBatch := reply.(*message.VoteBatch)
	read, isRead := request.Message.(*message.Read)
	if !isBatch || !isRead || read.VoteCount == 0 || len(batch.Sets) == 0 {
		return false
	}
	set := batch.Sets[0]
	set.Voters, set.MACs = set.Voters&-set.Voters, set.MACs[:1]
	c.env.After(falseQueueDelay, func() { request.Reply(&message.VoteBatch{Sets: []message.VoteSet{set}}) })
	return true
}
