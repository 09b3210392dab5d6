package adversary

import (
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

// The tactics in this file feign progress as a forwarder, to keep a reader from asking another one.

func init() {
	registerTactic(tactic{strategy: "selective_response", name: "empty_batch", occasion: "forwarding", onRequest: sendEmptyBatches})
	registerTactic(tactic{strategy: "delay", name: "false_queue", occasion: "forwarding", onRequest: reportFalseQueue})
}

const (
	emptyBatchInterval = 100 * time.Millisecond
	emptyBatchCount    = 60
	falseQueueMillis   = 100
	// Each batch after a false queue report is sent shortly before a timeout that trusts the report.
	firstBatchDelay = 470 * time.Millisecond
	finalBatchDelay = 1030 * time.Millisecond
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

func (c *Colluder) scheduleEmptyBatch(request *rpc.Request, delay time.Duration, isFinal bool) {
	c.env.After(delay, func() { request.Reply(&message.VoteBatch{Sets: []message.VoteSet{{}}, IsFinal: isFinal}) })
}

// sendEmptyBatches sends a batch without voters in every emptyBatchInterval.
func sendEmptyBatches(c *Colluder, request *rpc.Request) bool {
	if !c.voteWithoutForwarding(request) {
		return false
	}
	for index := range emptyBatchCount {
		c.scheduleEmptyBatch(request, time.Duration(index)*emptyBatchInterval, false)
	}
	return true
}

// reportFalseQueue reports a queue, and then sends two late batches without voters.
func reportFalseQueue(c *Colluder, request *rpc.Request) bool {
	if !c.voteWithoutForwarding(request) {
		return false
	}
	request.Reply(&message.Busy{QueueMillis: falseQueueMillis})
	c.scheduleEmptyBatch(request, firstBatchDelay, false)
	c.scheduleEmptyBatch(request, finalBatchDelay, true)
	return true
}
