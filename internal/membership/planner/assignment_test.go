package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

func buildCandidateID(index int) identity.ID { return identity.ID{2, byte(index)} }

func buildGroup(size int) *ring.Config {
	config := &ring.Config{Ref: ring.Ref{Prefix: keyspace.Prefix{Length: 1}, Epoch: 1}, ListNumber: 10}
	for slot := range size {
		config.Members = append(config.Members, ring.Member{ID: identity.ID{1, byte(slot)}})
	}
	return config
}

func buildList(number uint64, size, reserveSize int) *ring.CandidateList {
	list := &ring.CandidateList{Prefix: keyspace.Prefix{Length: 1}, Number: number, Size: uint8(size)}
	for index := range list.ReserveStart() + reserveSize {
		list.Candidates = append(list.Candidates, ring.Contact{ID: buildCandidateID(index)})
	}
	return list
}

func TestEverySlotRotatesWithinSixteenLists(t *testing.T) {
	config := buildGroup(64)
	for number := range uint64(ring.ListsPerTerm) {
		filled := assignSlots(config, buildList(11+number, 64, 0), &message.Proposal{}, 21)
		require.Len(t, filled.Chosen, 4)
		config = filled.Next
	}
	for slot, member := range config.Members {
		require.Equal(t, buildCandidateID(slot*ring.CandidatesPerSlot), member.ID)
	}
}

func TestResignationDoesNotExtendATerm(t *testing.T) {
	replaced := assignSlots(buildGroup(64), buildList(10, 64, 0), &message.Proposal{Vacant: 1}, 21).Next
	rotated := assignSlots(replaced, buildList(11, 64, 0), &message.Proposal{}, 21).Next
	require.NotEqual(t, replaced.Members[0], rotated.Members[0])
}

func TestChangesAreCappedAndVacanciesComeFirst(t *testing.T) {
	filled := assignSlots(buildGroup(64), buildList(11, 64, 0), &message.Proposal{Vacant: (1<<30 - 1) << 30}, 21)
	require.Len(t, filled.Chosen, 21)
	require.Zero(t, filled.Next.RotationCursor, "the skipped rotation stays due")
}

func TestGroupShrinksOnlyToTheSizeInItsList(t *testing.T) {
	config, list := buildGroup(7), buildList(10, 6, 0)
	for index := range list.Candidates {
		list.Candidates[index].ID = config.Members[0].ID
	}
	proposal := &message.Proposal{Vacant: 0b110}
	require.Equal(t, 6, DeriveMembers(config, list, proposal, 1).Size())
	require.Equal(t, 7, DeriveMembers(config, list, proposal, 7).Size())
	list.Size = 7
	require.Equal(t, 7, DeriveMembers(config, list, proposal, 1).Size())
}

// The list samples members 0 to 5, of which the last has crashed since. Member 6 runs.
func TestShortListKeepsASlotForAnOmittedMember(t *testing.T) {
	config, list := buildGroup(7), buildList(10, 6, 6)
	for index := range list.Candidates {
		list.Candidates[index].ID = config.Members[index%6].ID
	}
	proposal := &message.Proposal{Vacant: 1 << 5}
	require.Equal(t, 7, DeriveMembers(config, list, proposal, 1).Size())
}

func TestGroupAtMostDoubles(t *testing.T) {
	require.Equal(t, 8, assignSlots(buildGroup(4), buildList(10, 64, 0), &message.Proposal{}, 1).Next.Size())
}

func TestOnlyCandidateGrowsTheGroupAndReplacesNobody(t *testing.T) {
	config, list := buildGroup(3), buildList(11, 4, 1)
	for index := range list.Candidates {
		list.Candidates[index].ID = buildCandidateID(0)
	}
	next := DeriveMembers(config, list, &message.Proposal{}, 1)
	require.Equal(t, append(config.Members, ring.Member{ID: buildCandidateID(0)}), next.Members)
}

func TestGrowingGroupStillEndsATerm(t *testing.T) {
	next := DeriveMembers(buildGroup(4), buildList(11, 8, 0), &message.Proposal{}, 1)
	require.Equal(t, 8, next.Size())
	require.Equal(t, buildCandidateID(0), next.Members[0].ID)
}

func TestListOfTheParentFillsVacanciesButEndsNoTerm(t *testing.T) {
	list := buildList(11, 64, 0)
	list.Prefix = list.Prefix.Parent()
	filled := assignSlots(buildGroup(64), list, &message.Proposal{Vacant: 1 << 9}, 21)
	require.Equal(t, []uint16{18}, filled.Chosen)
	require.EqualValues(t, 10, filled.Next.ListNumber)
}

func TestListBeforeAnOverdueSplitEndsTwiceTheTerms(t *testing.T) {
	list := buildList(11, 64, 0)
	list.Resize = ring.ResizePrepare
	require.Len(t, assignSlots(buildGroup(64), list, &message.Proposal{}, 21).Chosen, 8)
}

func TestSpareGetsOnlyAVacancyThatNoOtherCandidateFills(t *testing.T) {
	config, list := buildGroup(4), buildList(11, 4, 2)
	for index := range list.ReserveStart() {
		list.Candidates[index].ID = config.Members[index%4].ID
	}
	require.Empty(t, assignSlots(config, list, &message.Proposal{}, 4).Chosen, "a term ends only for a regular candidate")

	spare, regular := list.Candidates[8].ID, list.Candidates[9].ID
	list.Number, list.Candidates[0].ID = config.ListNumber, regular
	next := assignSlots(config, list, &message.Proposal{Vacant: 0b0110}, 4).Next
	require.Equal(t, []identity.ID{regular, spare}, []identity.ID{next.Members[1].ID, next.Members[2].ID})
}

func TestSubstituteGetsOnlyTheVacantSlotOfItsMember(t *testing.T) {
	config, list := buildGroup(4), buildList(11, 4, 2)
	for index := range list.ReserveStart() {
		list.Candidates[index].ID = config.Members[index%4].ID
	}
	substitute, spare := list.Candidates[8].ID, list.Candidates[9].ID
	list.Substitutions = []ring.Substitution{{CandidateIndex: 8, MemberID: config.Members[1].ID}}
	require.Equal(t, []uint16{9}, assignSlots(config, list, &message.Proposal{Vacant: 0b1101}, 4).Chosen)

	next := assignSlots(config, list, &message.Proposal{Vacant: 0b0110}, 4).Next
	require.Equal(t, []identity.ID{substitute, spare}, []identity.ID{next.Members[1].ID, next.Members[2].ID})
	require.Equal(t, []uint16{9}, assignSlots(config, list, &message.Proposal{Vacant: 0b0010, Skipped: []uint16{8}}, 4).Chosen)
}
