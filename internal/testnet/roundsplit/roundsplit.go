// Package roundsplit lets code that falsifies the answers to single reads act on the votes of a shared round.
package roundsplit

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/serving/rounds"
)

// Answer passes each key of m to handleRead as a direct read that is never shed. Once all have a vote, it
// answers request with these votes, correctly authenticated by server.
func Answer(server *rounds.Server, request *rpc.Request, m *message.Round, handleRead func(*rpc.Request)) {
	subjects := server.ResolveSubjects(m)
	if subjects == nil {
		request.Reply(&message.RoundReply{NeedsKeys: true})
		return
	}
	votes, missingCount := make([][]message.Vote, len(subjects)), 0
	for index, subject := range subjects {
		votes[index], missingCount = make([]message.Vote, len(subject.Keys)), missingCount+len(subject.Keys)
	}
	for readIndex, subject := range subjects {
		for keyIndex, key := range subject.Keys {
			hasVoted := false
			read := subject.BuildRead(key, m.Ref)
			handleRead(&rpc.Request{From: request.From, IsLocal: true, Verified: true, Message: read, Reply: func(reply message.Message) {
				voteReply, _ := message.UnpackVoteReply(reply)
				if voteReply == nil || hasVoted {
					return
				}
				votes[readIndex][keyIndex], hasVoted = voteReply.Vote, true
				missingCount--
				if missingCount == 0 {
					request.Reply(server.BuildReply(m, subjects, votes))
				}
			}})
		}
	}
}
