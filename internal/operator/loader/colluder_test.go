package loader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// startResetBesideColluder starts a reset of survivorCount members. One of them lists a record of a future era, so it
// is never merged, and signs a further record every 5 s.
func startResetBesideColluder(t *testing.T, survivorCount int) (o *operator, colluder *cluster.Peer) {
	o = startOperator(t, 3*groupSize, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members[survivorCount:])
	colluder = members[0]
	storeInvented := func(sequence uint64) {
		draft := record.Record{Name: fmt.Sprint(o.Now()), Sequence: sequence}
		signed, err := record.Sign(draft, o.Parameters.ID, colluder.Key)
		require.NoError(t, err)
		_, err = colluder.Groups.Store().Put(signed)
		require.NoError(t, err)
	}
	o.runAtStep(loader.StepExport, func() {
		storeInvented(1 << record.EraShift)
		env.Repeat(colluder.Host, 5*time.Second, func() { storeInvented(1) })
	})
	o.startReset(loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true})
	o.RunUntil(15*time.Minute, func() bool { return o.isDone })
	return o, colluder
}

func TestColluderThatKeepsSigningRecordsDoesNotBlockAResetOfSurvivors(t *testing.T) {
	o, _ := startResetBesideColluder(t, minPromises+1)
	require.True(t, o.isDone, "the reset has not ended")
	o.requireOutcomes(loader.OutcomeSurvivors)
	o.RequireAllSaved()
}

// The colluder's records are of a future era, so each attempt to fetch them fails, and it lists them again.
func TestColluderThatRepeatsItsListingDoesNotProlongARollback(t *testing.T) {
	o := startOperator(t, 3*groupSize, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members[2:])
	o.runAtStep(loader.StepExport, func() {
		for index := range 4000 {
			draft := record.Record{Name: fmt.Sprint("invented", index), Sequence: 2 << record.EraShift}
			signed, err := record.Sign(draft, o.Parameters.ID, members[0].Key)
			require.NoError(t, err)
			_, err = members[0].Groups.Store().Put(signed)
			require.NoError(t, err)
		}
		startedAt := o.Now()
		o.runAtStep(loader.StepWait, func() { require.Less(t, o.Now()-startedAt, 30*time.Second) })
	})
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true, MembersFaulty: true}, loader.OutcomeRollback)
	o.RequireAllSaved()
}

// Such a colluder looks like the only survivor that holds the range, on a slow link.
func TestKnownBugColluderAmongFewSurvivorsProlongsARollback(t *testing.T) {
	o, colluder := startResetBesideColluder(t, minPromises-1)
	knownbug.ExpectFailure(t, "has not ended", func(t require.TestingT) {
		require.True(t, o.isDone, "the reset has not ended")
	}, func() {
		colluder.Host.Kill()
		o.WaitUntil(3*time.Minute, func() bool { return o.isDone })
		o.requireOutcomes(loader.OutcomeRollback)
		o.RequireAllSaved()
	})
}
