package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
)

// The supervisor lets the members confirm a configuration whose proof is invalid, and that proof shows no recovery.
func TestInvalidProofHidesNoRecoveryFromARestoredSupervisor(t *testing.T) {
	r := startRivalRequests(t)
	files := r.SupervisorDisk.Snapshot()
	colluder := r.recoverArbiterWithoutReservation()
	recovered := colluder.Groups.Proofs()[0].Config()
	r.SupervisorDisk.Crash()
	r.SupervisorDisk.RestoreFiles(files)
	// The former members answer, so the confirmation ends before an honest member announces its proof.
	r.RestartPeers(slices.DeleteFunc(r.ListMembers(r.arbiter), func(peer *testPeer) bool { return peer.Host.IsRunning() }))
	r.RestartSupervisor()
	r.announceProof(colluder, &ring.Proof{Base: recovered})
	r.RunFor(time.Minute)
	require.Equal(t, recovered.Ref, r.Supervisor.Proofs()[1].Config().Ref)
	require.Nil(t, r.requestRival(colluder))
	require.NotEmpty(t, colluder.Groups.Proofs()[0].Steps, "the arbiter has a countersignature")
}
