package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

func (f *fixture) signValue(name string, sequence uint64) *record.Record {
	return f.sign(record.Record{Name: name, Sequence: sequence, Value: fmt.Append(nil, sequence)})
}

func (f *fixture) buildPromise(signed *record.Record, role record.Role) *record.Record {
	promise, err := signed.BuildPromise([32]byte{}, role, 1)
	require.NoError(f.t, err)
	return promise
}

// getReply returns the vote on query, and its attachment.
func (f *fixture) getReply(query message.Query) (message.Vote, *record.Record) {
	replies := f.send(query)
	require.True(f.t, len(*replies) > 0 || f.RunUntil(time.Second, func() bool { return len(*replies) > 0 }))
	voteReply, attachment := message.UnpackVoteReply((*replies)[0])
	return voteReply.Vote, attachment
}

func (f *fixture) voteOn(r *record.Record, terms message.WriteTerms) (message.Vote, *record.Record) {
	return f.getReply(&message.Write{Records: []*record.Record{r}, WriteTerms: terms})
}

func TestStandingOfAWriteAmongTheRegistersOfItsName(t *testing.T) {
	signer := newFixture(t)
	older, own, newer := signer.signValue("name", 4), signer.signValue("name", 5), signer.signValue("name", 6)
	tie := signer.sign(record.Record{Name: "name", Sequence: 5})
	if tie.Version().Compare(own.Version()) > 0 {
		own, tie = tie, own
	}
	revocation := signer.sign(record.Record{Kind: record.KindRevocation, Name: "name", Sequence: record.RevocationSequence})
	promise := func(r *record.Record) *record.Record { return signer.buildPromise(r, record.RolePromise) }
	fence := func(r *record.Record) *record.Record { return signer.buildPromise(r, record.RoleFence) }
	foreignFence, err := own.BuildPromise([32]byte{}, record.RoleFence, 2)
	require.NoError(t, err)
	strict, allowsNewer, defers := message.WriteTerms{}, message.WriteTerms{AllowsNewer: true}, message.WriteTerms{Yields: true}
	const latest, accepted, contested = message.StandingLatest, message.StandingAccepted, message.StandingContested
	for name, test := range map[string]struct {
		stored, written *record.Record
		terms           message.WriteTerms
		expected        message.Standing
	}{
		"promise above a record":               {older, promise(own), strict, accepted},
		"promise of the stored record":         {own, promise(own), strict, latest},
		"promise above a tie":                  {tie, promise(own), strict, contested},
		"promise below a promise":              {promise(newer), promise(own), strict, contested},
		"promise below a fence":                {fence(newer), promise(own), strict, contested},
		"promise below a record":               {newer, promise(own), strict, contested},
		"later promise below a record":         {newer, promise(own), allowsNewer, accepted},
		"later promise below a fence":          {fence(newer), promise(own), allowsNewer, contested},
		"later promise below a revocation":     {revocation, promise(own), allowsNewer, contested},
		"record below a promise":               {promise(newer), own, strict, contested},
		"put below a promise":                  {promise(newer), own, allowsNewer, accepted},
		"put below a fence":                    {fence(newer), own, allowsNewer, contested},
		"put below the fence of a tie":         {fence(own), tie, allowsNewer, contested},
		"put at its own fence":                 {fence(own), own, allowsNewer, accepted},
		"fence below a promise":                {promise(newer), fence(own), strict, accepted},
		"fence again":                          {fence(own), fence(own), defers, accepted},
		"fence below a fence":                  {fence(newer), fence(own), strict, contested},
		"fence of another device":              {foreignFence, fence(own), strict, contested},
		"fence above a tie":                    {tie, fence(own), strict, contested},
		"fence that yields to an unseen write": {promise(older), fence(own), defers, contested},
		"fence above a seen write":             {fence(older), fence(own), message.WriteTerms{Yields: true, Seen: older.Version()}, accepted},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.voteOn(test.stored, strict)
			write := &message.Write{Records: []*record.Record{test.written}, WriteTerms: test.terms}
			vote, attachment := f.getReply(write)
			require.Equal(t, message.VoteSaved, vote.Status)
			require.Equal(t, test.expected, vote.Standing)
			if test.expected != contested {
				require.Nil(t, attachment)
				require.Equal(t, -1, write.FindContested(test.stored))
				return
			}
			require.Equal(t, test.stored.Version(), vote.Version)
			require.Equal(t, vote.Version, attachment.Version())
			require.True(t, len(attachment.Value) == 0 || test.written.Role == record.RoleFence)
			require.NoError(t, record.VerifyAll([]*record.Record{attachment}, [32]byte{}))
			require.Zero(t, write.FindContested(attachment))
		})
	}
}

func TestAcceptedFenceGetsARecordAboveItsBase(t *testing.T) {
	f := newFixture(t)
	base, stored, fence := f.signValue("name", 1), f.signValue("name", 2), f.buildPromise(f.signValue("name", 3), record.RoleFence)
	f.voteOn(stored, message.WriteTerms{})
	vote, attachment := f.voteOn(fence, message.WriteTerms{Base: base.Version()})
	require.Equal(t, message.Vote{Status: message.VoteSaved, Standing: message.StandingAccepted, Version: stored.Version()}, vote)
	require.Equal(t, stored, attachment)
	_, attachment = f.voteOn(fence, message.WriteTerms{Base: stored.Version()})
	require.Nil(t, attachment)
}

func TestPromiseNeitherRefusesNorHidesARecord(t *testing.T) {
	for _, role := range []record.Role{record.RolePromise, record.RoleFence} {
		f := newFixture(t)
		lower, promise := f.signValue("name", 1), f.buildPromise(f.signValue("name", 2), role)
		f.voteOn(promise, message.WriteTerms{})
		vote, attachment := f.getReply(&message.Read{Key: lower.Key(), NeedsValue: true})
		require.Zero(t, vote.Version)
		require.Nil(t, attachment)

		f.voteOn(lower, message.WriteTerms{})
		_, attachment = f.getReply(&message.Read{Key: lower.Key(), NeedsValue: true})
		require.Equal(t, lower, attachment)
		vote, attachment = f.getReply(&message.Read{Key: lower.Key(), NeedsValue: true, IncludesPromises: true})
		require.Equal(t, promise.Version(), vote.Version)
		require.Equal(t, promise, attachment)
	}
}

func TestReadOfTheHighestVersionGetsNoValue(t *testing.T) {
	f := newFixture(t)
	stored := f.signValue("name", 1)
	f.voteOn(stored, message.WriteTerms{})
	_, attachment := f.getReply(&message.Read{Key: stored.Key(), NeedsValue: true, IncludesPromises: true})
	require.Equal(t, record.RolePromise, attachment.Role)
	require.Equal(t, stored.Version(), attachment.Version())
}

func TestReaderCannotAddAPromiseOfAStoredRecord(t *testing.T) {
	f := newFixture(t)
	stored := f.signValue("name", 2)
	f.voteOn(stored, message.WriteTerms{})
	for _, r := range []*record.Record{f.signValue("name", 1), stored} {
		f.voteOn(f.buildPromise(r, record.RolePromise), message.WriteTerms{})
		f.voteOn(f.buildPromise(r, record.RoleFence), message.WriteTerms{})
	}
	require.Len(t, slices.Collect(f.voter.store.Entries(keyspace.Prefix{})), 1)
}
