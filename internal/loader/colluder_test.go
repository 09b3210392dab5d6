package loader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/loader"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/cluster"
)

// The colluder lists a record of a future era, so it is never merged, and signs a further record every 5 s.
func TestColluderThatKeepsSigningRecordsDoesNotBlockAResetOfSurvivors(t *testing.T) {
	o := startOperator(t, 3*groupSize, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members[minPromises+1:])
	colluder, inventedCount := members[0], 0
	storeInvented := func(sequence uint64) {
		inventedCount++
		draft := record.Record{Name: fmt.Sprint("invented", inventedCount), Sequence: sequence}
		signed, err := record.Sign(draft, o.Parameters.ID, colluder.Key)
		require.NoError(t, err)
		_, err = colluder.Groups.Store().Put(signed)
		require.NoError(t, err)
	}
	o.runAtStep(loader.StepExport, func() {
		storeInvented(1 << record.EraShift)
		env.Repeat(colluder.Host, 5*time.Second, func() { storeInvented(1) })
	})
	startedAt := o.Now()
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true}, loader.OutcomeSurvivors)
	require.Less(t, o.Now()-startedAt, 15*time.Minute)
	o.RequireAllSaved()
}
