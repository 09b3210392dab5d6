package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

const rareRecordsPerMember = 200

// addRareRecords gives each member records that no other one has, and returns as many further records.
func (f *fixture) addRareRecords(t *testing.T) []*record.Record {
	records := syncgroup.SignRecords(t, (len(f.members)+1)*rareRecordsPerMember, 1, 0)
	for slot := range f.members {
		syncgroup.PutRecords(f.members[slot:slot+1], records[(slot+1)*rareRecordsPerMember:][:rareRecordsPerMember]...)
	}
	return records[:rareRecordsPerMember]
}

// In a group of 16, a saved write has at least 6 honest holders.
func TestPruningDiscardsWhatAQuorumLacksAndNothingElse(t *testing.T) {
	f := newFixture(t, 1, 16)
	saved := f.addRareRecords(t)
	syncgroup.PutRecords(f.members[5:11], saved...)
	require.Less(t, f.runHandoff(f.members), 15*time.Second)
	for _, p := range append(f.members[:15:15], f.newcomer) {
		p.RequireHolds(saved...)
		require.Less(t, p.CountRecords(), len(saved)+rareRecordsPerMember)
	}
}

func TestOnlyRunningMembersRefuteAKey(t *testing.T) {
	slowtest.Skip(t)
	f, records := newFixture(t, 1, 16), syncgroup.SignRecords(t, 2000, 1, 0)
	syncgroup.PutRecords(f.members[:1], records...)
	for _, p := range f.members[11:] {
		p.SourceState = statesync.SourceRestarted
	}
	f.freezeMembers(f.members)
	f.RunFor(5 * time.Minute)
	f.members[0].RequireHolds(records...)

	f.members[11].SourceState = statesync.SourceRunning
	f.WaitUntil(func() bool { return f.members[0].CountRecords() < len(records) })
}

func TestPruningLeavesTheStoreOnceALaterConfigurationUsesIt(t *testing.T) {
	f := newFixture(t, 1, 16)
	f.addRareRecords(t)
	f.forbidsDiscarding = true
	f.freezeMembers(f.members)
	signer := f.services[f.members[15]].handoffs[BuildScope(f.predecessor, f.successor)].signer
	f.RunFor(10 * time.Second)
	frozenCount, _ := signer.frozen.Usage(keyspace.Prefix{})
	require.Less(t, int(frozenCount), rareRecordsPerMember/4)
	require.Equal(t, rareRecordsPerMember, f.members[15].CountRecords())
}

func TestPruningLeavesTheRecordsOfAnEarlierEra(t *testing.T) {
	f, records := newFixture(t, 1, 16), syncgroup.SignRecords(t, rareRecordsPerMember, 1, 0)
	syncgroup.PutRecords(f.members[15:], records...)
	f.predecessor.Era, f.successor.Era = 1, 1
	f.freezeMembers(f.members)
	f.RunFor(10 * time.Second)
	f.members[15].RequireHolds(records...)
}
