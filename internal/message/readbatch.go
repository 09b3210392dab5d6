package message

import (
	"pollen.example/pollen/internal/wire"
)

func init() {
	register[ReadBatch](22, "read_batch", PriorityControl)
	register[VoteList](23, "vote_list", PriorityControl)
}

// MaxBatchedReads keeps a ReadBatch, and its VoteList, within one datagram.
const MaxBatchedReads = 14

// ReadBatch carries the forwarded reads of any keys and clients to one member.
type ReadBatch struct {
	Reads []*Read
}

// Code implements wire.Value. Each read omits the fields that equal those of the previous one.
func (m *ReadBatch) Code(c *wire.Codec) {
	previous := new(Read)
	wire.SliceFunc(c, &m.Reads, MaxBatchedReads, func(c *wire.Codec, element **Read) {
		if *element == nil {
			*element = new(*previous)
		}
		read := *element
		hasRef, hasKey, hasClient := read.Ref != previous.Ref, read.Key != previous.Key, read.Client != previous.Client
		c.Flags(&hasRef, &hasKey, &hasClient, &read.IncludesPromises)
		if hasRef {
			read.Ref.Code(c)
		}
		if hasKey {
			read.Key.Code(c)
		}
		if hasClient {
			read.Client.Code(c)
		}
		c.Fixed(read.Nonce[:])
		wire.Uint(c, &read.Deadline)
		c.Require(read.IsForwarded(), "batched read has no client")
		previous = read
	})
}

// VoteList answers a ReadBatch, in the same order. An entry without a MAC is no vote.
type VoteList struct {
	Votes []VoteReply
}

// Code implements wire.Value. An entry omits a vote that equals the previous one.
func (m *VoteList) Code(c *wire.Codec) {
	var previous Vote
	wire.SliceFunc(c, &m.Votes, MaxBatchedReads, func(c *wire.Codec, reply *VoteReply) {
		isRepeated := reply.Vote == previous
		if c.Flags(&isRepeated); isRepeated {
			reply.Vote = previous
		} else {
			reply.Vote.Code(c)
		}
		wire.Optional(c, &reply.MAC)
		previous = reply.Vote
	})
}
