package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

const expiresAt = 1000

// testRef is the lower half of the ring, which contains the zero key.
var testRef = ring.Ref{Prefix: keyspace.Prefix{Length: 1}, Epoch: 7}

// step makes count peers cast vote, starting at the index first. Indexes from 64 are no members.
type step struct {
	first, count int
	vote         message.Vote
}

func runScript(era uint16, script []step) *Tally {
	config := &ring.Config{Ref: testRef, Era: era}
	for slot := range ring.MaxGroupSize {
		config.Members = append(config.Members, ring.Member{ID: identity.ID{byte(slot)}})
	}
	tally := NewTally(config)
	for _, s := range script {
		for offset := range s.count {
			tally.Add(identity.ID{byte(s.first + offset)}, s.vote)
		}
	}
	return tally
}

func makeCandidate(sequence, expiresAt uint64, isPruned bool) Candidate {
	return NewCandidate(&record.Record{Name: "presence", Sequence: sequence, ExpiresAt: expiresAt, Pruned: isPruned})
}

func makeVote(status message.VoteStatus) message.Vote {
	return message.Vote{Status: status, Ref: testRef}
}

func voteFor(held Candidate) message.Vote {
	return message.Vote{Status: message.VoteVersion, Ref: testRef, Version: held.Version}
}

func markPartial(vote message.Vote) message.Vote {
	vote.IsPartial = true
	return vote
}

func voteExpired(held Candidate) message.Vote {
	return message.Vote{Status: message.VoteVersion, Ref: testRef, Version: held.Version, Expired: true}
}

func voteOnDeadline(deadline uint64, isPast bool) message.Vote {
	return message.Vote{Status: message.VoteVersion, Ref: testRef, Deadline: deadline, IsPastDeadline: isPast}
}

func TestReadRule(t *testing.T) {
	absent, old, latest := Candidate{}, makeCandidate(1, 0, false), makeCandidate(2, 0, false)
	expiring, pruned := makeCandidate(3, expiresAt, false), makeCandidate(3, expiresAt, true)
	nextEra := makeCandidate(1<<record.EraShift, 0, false)
	otherEpoch := voteFor(old)
	otherEpoch.Ref.Epoch++
	for _, test := range []struct {
		name     string
		era      uint16
		read     Read
		script   []step
		expected ReadOutcome
	}{
		{"43 equal votes decide", 0, Read{Held: old}, []step{{0, 43, voteFor(old)}}, ReadLive},
		{"42 votes do not decide", 0, Read{Held: old}, []step{{0, 42, voteFor(old)}}, ReadUndecided},
		{"43 votes prove absence", 0, Read{}, []step{{0, 43, voteFor(absent)}}, ReadLive},
		{"42 votes do not prove absence", 0, Read{}, []step{{0, 42, voteFor(absent)}, {42, 22, voteFor(old)}}, ReadUndecided},
		{"22 complete and 21 partial votes decide", 0, Read{Held: old}, []step{{0, 21, markPartial(voteFor(absent))}, {21, 22, voteFor(old)}}, ReadLive},
		{"21 complete votes do not decide", 0, Read{}, []step{{0, 43, markPartial(voteFor(absent))}, {43, 21, voteFor(absent)}}, ReadUndecided},
		{"newer complete votes do not count", 0, Read{}, []step{{0, 22, markPartial(voteFor(absent))}, {22, 21, voteFor(absent)}, {43, 21, voteFor(old)}}, ReadUndecided},
		{"a newer partial vote does not count", 0, Read{Held: old}, []step{{0, 42, voteFor(old)}, {42, 1, markPartial(voteFor(latest))}}, ReadUndecided},
		{"a complete vote replaces a partial one", 0, Read{Held: old}, []step{{0, 43, markPartial(voteFor(absent))}, {0, 22, voteFor(old)}}, ReadLive},
		{"it does not make the lower version complete", 0, Read{}, []step{{0, 43, markPartial(voteFor(absent))}, {0, 22, voteFor(old)}}, ReadUndecided},
		{"older votes count", 0, Read{Held: latest}, []step{{0, 21, voteFor(absent)}, {21, 22, voteFor(old)}}, ReadLive},
		{"a newer vote does not count", 0, Read{Held: old}, []step{{0, 42, voteFor(old)}, {42, 1, voteFor(latest)}}, ReadUndecided},
		{"21 newer votes do not block", 0, Read{Held: old}, []step{{0, 43, voteFor(old)}, {43, 21, voteFor(latest)}}, ReadLive},
		{"a member counts once", 0, Read{Held: old}, []step{{0, 42, voteFor(old)}, {0, 42, voteFor(old)}}, ReadUndecided},
		{"a non-member does not count", 0, Read{Held: old}, []step{{22, 50, voteFor(old)}}, ReadUndecided},
		{"another configuration does not count", 0, Read{Held: old}, []step{{0, 42, voteFor(old)}, {42, 22, otherEpoch}}, ReadUndecided},
		{"another status does not count", 0, Read{Held: old}, []step{{0, 42, voteFor(old)}, {42, 22, makeVote(message.VoteSaved)}}, ReadUndecided},
		{"the lower version of a member stays", 0, Read{Held: old}, []step{{0, 43, voteFor(old)}, {0, 43, voteFor(latest)}}, ReadLive},
		{"a lower version replaces a higher one", 0, Read{Held: old}, []step{{0, 43, voteFor(latest)}, {0, 43, voteFor(old)}}, ReadLive},
		{"the range must contain the key", 0, Read{Key: keyspace.Key{0x80}}, []step{{0, 64, voteFor(absent)}}, ReadUndecided},
		{"no version below MinVersion", 0, Read{Held: old, MinVersion: latest.Version}, []step{{0, 64, voteFor(old)}}, ReadUndecided},
		{"MinVersion itself is returned", 0, Read{Held: latest, MinVersion: latest.Version}, []step{{0, 43, voteFor(old)}}, ReadLive},
		{"an earlier era is not returned", 1, Read{Held: old}, []step{{0, 43, voteFor(old)}}, ReadReopened},
		{"absence is not returned in a later era", 1, Read{}, []step{{0, 43, voteFor(absent)}}, ReadReopened},
		{"the current era is returned", 1, Read{Held: nextEra}, []step{{0, 43, voteFor(old)}}, ReadLive},
		{"a later era is not returned", 0, Read{Held: nextEra}, []step{{0, 43, voteFor(old)}}, ReadUndecided},
		{"21 holders do not decide the expiry", 0, Read{Held: expiring}, []step{{0, 21, voteFor(expiring)}, {21, 43, voteFor(old)}}, ReadNeedsExpiry},
		{"KnownExpiry completes the votes", 0, Read{Held: expiring, KnownExpiry: ExpiryLive}, []step{{0, 43, voteFor(old)}}, ReadLive},
		{"an expired record stays expired", 0, Read{Held: expiring, KnownExpiry: ExpiryPassed}, []step{{0, 64, voteFor(expiring)}}, ReadExpired},
		{"a live record needs its value", 0, Read{Held: pruned}, []step{{0, 43, voteFor(pruned)}, {43, 21, voteExpired(pruned)}}, ReadUndecided},
		{"an expired record needs no value", 0, Read{Held: pruned, KnownExpiry: ExpiryLive}, []step{{0, 43, voteExpired(pruned)}}, ReadExpired},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expected, runScript(test.era, test.script).DecideRead(test.read))
		})
	}
}

func TestWriteRule(t *testing.T) {
	saved, paused := makeVote(message.VoteSaved), makeVote(message.VotePaused)
	invalid, joint := makeVote(message.VoteInvalid), message.Vote{Status: message.VoteJointSaved, Ref: testRef, Continuing: 1<<56 - 1}
	otherJoint, accepted, contested, aboveBase := joint, saved, saved, saved
	otherJoint.Continuing, accepted.Standing, contested.Standing = 1<<60-1, message.StandingAccepted, message.StandingContested
	aboveBase.Standing, aboveBase.Version = message.StandingAccepted, record.Version{Sequence: 1}
	jointContested := joint
	jointContested.Standing = message.StandingContested
	for _, test := range []struct {
		name    string
		script  []step
		isSaved bool
	}{
		{"43 joint acknowledgements save", []step{{0, 13, otherJoint}, {13, 43, joint}}, true},
		{"joint acknowledgements replace ordinary ones", []step{{0, 42, saved}, {0, 43, joint}, {0, 43, saved}}, true},
		{"joint and ordinary ones do not add up", []step{{0, 42, saved}, {42, 14, joint}}, false},
		{"joint ones of departing members do not count", []step{{14, 50, joint}}, false},
		{"joint ones with other slots do not add up", []step{{0, 42, joint}, {42, 14, otherJoint}}, false},
		{"21 joint ones do not hide an ordinary quorum", []step{{0, 21, joint}, {21, 43, saved}}, true},
		{"contested joint ones do not count", []step{{0, 42, joint}, {42, 14, jointContested}}, false},
		{"22 complete and 21 partial ones save", []step{{0, 21, markPartial(saved)}, {21, 22, saved}}, true},
		{"21 complete ones do not save", []step{{0, 31, markPartial(saved)}, {31, 21, saved}, {52, 12, contested}}, false},
		{"a complete one replaces a partial one for good", []step{{0, 43, markPartial(saved)}, {0, 22, saved}, {0, 43, markPartial(saved)}}, true},
		{"43 acknowledgements save", []step{{0, 20, saved}, {20, 23, accepted}, {43, 21, invalid}}, true},
		{"42 acknowledgements do not save", []step{{0, 42, saved}, {42, 22, paused}}, false},
		{"a contested one does not count", []step{{0, 42, saved}, {42, 22, contested}}, false},
		{"one for a record above the base does not count", []step{{0, 42, accepted}, {42, 22, aboveBase}}, false},
		{"another configuration does not count", []step{{0, 42, saved}, {42, 22, message.Vote{Status: message.VoteSaved}}}, false},
		{"an acknowledgement is final", []step{{0, 43, saved}, {0, 43, paused}, {0, 43, contested}}, true},
		{"an acknowledgement replaces a refusal", []step{{0, 43, paused}, {0, 43, saved}}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			tally := runScript(0, test.script)
			require.Equal(t, test.isSaved, tally.IsDecisive(tally.ListAccepting(record.Version{})))
		})
	}
}

func TestCommonVersionIgnoresPartialVotes(t *testing.T) {
	held := makeCandidate(1, 0, false)
	tally := runScript(0, []step{{0, 31, markPartial(voteFor(Candidate{}))}, {31, 1, voteFor(Candidate{})}, {32, 22, voteFor(held)}})
	require.Equal(t, held.Version, tally.FindCommonVersion())
}

func TestExpiryRule(t *testing.T) {
	held, other := makeCandidate(2, expiresAt, false), makeCandidate(1, expiresAt, false)
	for _, test := range []struct {
		name     string
		script   []step
		expected Expiry
	}{
		{"33 holders prove a live record", []step{{0, 33, voteFor(held)}, {33, 31, voteExpired(held)}}, ExpiryLive},
		{"33 holders prove an expiry", []step{{0, 33, voteExpired(held)}, {33, 31, voteFor(held)}}, ExpiryPassed},
		{"32 holders prove no live record", []step{{0, 32, voteFor(held)}}, ExpiryUnknown},
		{"the larger side of a quorum proves nothing", []step{{0, 11, voteFor(held)}, {11, 32, voteExpired(held)}}, ExpiryUnknown},
		{"a tie proves nothing", []step{{0, 32, voteFor(held)}, {32, 32, voteExpired(held)}}, ExpiryUnknown},
		{"another version proves nothing", []step{{0, 32, voteFor(other)}, {32, 32, voteExpired(other)}}, ExpiryUnknown},
		{"an equal deadline that has passed", []step{{0, 33, voteOnDeadline(expiresAt, true)}}, ExpiryPassed},
		{"an equal deadline that has not passed", []step{{0, 33, voteOnDeadline(expiresAt, false)}}, ExpiryLive},
		{"an earlier deadline that has passed", []step{{0, 64, voteOnDeadline(expiresAt-1, true)}}, ExpiryUnknown},
		{"a later deadline that has not passed", []step{{0, 64, voteOnDeadline(expiresAt+1, false)}}, ExpiryUnknown},
	} {
		t.Run(test.name, func(t *testing.T) { require.Equal(t, test.expected, runScript(0, test.script).DecideExpiry(held)) })
	}
}

func TestPrunedRecordDoesNotDisplaceValue(t *testing.T) {
	complete, pruned := makeCandidate(2, 0, false), makeCandidate(3, expiresAt, true)
	var held Candidates
	for _, added := range []Candidate{complete, pruned, makeCandidate(1, 0, false), {}} {
		held.Add(added.Record)
	}
	require.Equal(t, []Candidate{complete, pruned}, held.List())
}
