package rounds

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// roundReplySize is about the size of a RoundReply at the IP layer, in bytes.
const roundReplySize = 100

func (s *Server) handleRound(request *rpc.Request, m *message.Round) {
	if !request.Admit(overload.Work{Class: overload.ClassVote, Bytes: roundReplySize * len(m.Reads)}) {
		return
	}
	subjects := s.ResolveSubjects(m)
	if subjects == nil {
		request.Reply(&message.RoundReply{NeedsKeys: true})
		return
	}
	if config := s.voter.SelectConfig(subjects[0].Keys[0], m.Ref); config != nil {
		s.addDemand(config, len(subjects))
		if config.FindSlot(request.From) >= 0 {
			s.openPeer(request.From).asLeader.workedAt = s.env.Now()
		}
	}
	votes := make([][]message.Vote, len(subjects))
	for index := range subjects {
		votes[index] = s.castVotes(&subjects[index], m.Ref)
	}
	request.Reply(s.BuildReply(m, subjects, votes))
}

// ResolveSubjects returns the reads of m with their whole keys, or nil if an abbreviation matches no single stored key.
func (s *Server) ResolveSubjects(m *message.Round) []message.ReadSubject {
	subjects := make([]message.ReadSubject, len(m.Reads))
	for index, read := range m.Reads {
		subjects[index] = message.ReadSubject{Challenge: read.Challenge, ReadTerms: read.ReadTerms}
		for _, named := range read.Keys {
			key, isUnique := named.Key, true
			if named.IsAbbreviated {
				key, isUnique = s.voter.ResolveKey(key.Prefix(8 * message.AbbreviatedKeySize))
			}
			if !isUnique {
				return nil
			}
			subjects[index].Keys = append(subjects[index].Keys, key)
		}
	}
	return subjects
}

func (s *Server) canAbbreviate(key keyspace.Key) bool {
	resolved, isUnique := s.voter.ResolveKey(key.Prefix(8 * message.AbbreviatedKeySize))
	return isUnique && resolved == key
}

// castVotes returns the present vote on each key of subject. No vote is cached: it must be younger than the challenge.
func (s *Server) castVotes(subject *message.ReadSubject, preferred ring.Ref) []message.Vote {
	votes := make([]message.Vote, len(subject.Keys))
	for index, key := range subject.Keys {
		votes[index], _ = s.voter.VoteOnRead(subject.BuildRead(key, preferred))
	}
	return votes
}

// BuildReply returns the answer to m, whose subjects are those from ResolveSubjects, with one vote for each of their keys.
func (s *Server) BuildReply(m *message.Round, subjects []message.ReadSubject, votes [][]message.Vote) *message.RoundReply {
	reply := s.buildReport()
	items := make([]voteauth.Item, len(subjects))
	for readIndex := range subjects {
		items[readIndex] = subjects[readIndex].BuildItem(votes[readIndex])
		var delta message.VoteDelta
		for keyIndex, vote := range votes[readIndex] {
			if m.ComputeChecksum(subjects[readIndex].Keys[keyIndex], &vote) != m.Reads[readIndex].Keys[keyIndex].Checksum {
				delta.Differing, delta.Votes = delta.Differing|1<<keyIndex, append(delta.Votes, vote)
			}
		}
		if delta.Differing != 0 {
			reply.Deltas = append(append(reply.Deltas, make([]message.VoteDelta, readIndex-len(reply.Deltas))...), delta)
		}
	}
	if len(reply.Deltas) > 0 {
		reply.KeyHash = m.HashKeys(subjects)
	}
	reply.Authenticator = s.signer.Authenticate(items)
	return reply
}
