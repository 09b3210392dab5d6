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
	files := r.supervisorDisk.Snapshot()
	colluder := r.recoverArbiterWithoutReservation()
	recovered := colluder.Groups.Proofs()[0].Config()
	r.supervisorDisk.Crash()
	r.supervisorDisk.RestoreFiles(files)
	// The former members answer, so the confirmation ends before an honest member announces its proof.
	r.restartPeers(slices.DeleteFunc(r.listMembers(r.arbiter), func(peer *testPeer) bool { return peer.host.IsRunning() }))
	r.restartSupervisor()
	r.announceProof(colluder, &ring.Proof{Base: recovered})
	r.RunFor(time.Minute)
	require.Equal(t, recovered.Ref, r.supervisor.Proofs()[1].Config().Ref)
	require.Nil(t, r.requestRival(colluder))
	require.NotEmpty(t, colluder.Groups.Proofs()[0].Steps, "the arbiter has a countersignature")
}

// Two of seven members ignore reservations and two are dead, so no majority renews the reservation until those are replaced.
func TestMixedArbiterWithoutItsCountersignatureReplacesDeadMembers(t *testing.T) {
	r := startRivalRequests(t)
	member := r.recoverArbiterWithoutReservation()
	recovered := member.Groups.Proofs()[0].Config()
	others := slices.DeleteFunc(r.listMembers(recovered), func(peer *testPeer) bool { return peer == member })
	setEarlierRelease(others[:2], true)
	dead := others[2:4]
	crashPeers(dead)
	r.addPeers(14)
	newPeers := r.peers[len(r.peers)-14:]
	r.restartSupervisor()
	r.RunFor(2 * time.Minute)
	require.NotEmpty(t, member.Groups.Proofs()[0].Steps, "the arbiter has a countersignature without a reservation")
	require.Less(t, member.Groups.Proofs()[0].Config().Epoch-recovered.Epoch, uint64(10), "the arbiter decides one unchanged epoch after another")

	hasSlot := func(peer *testPeer) bool { return len(peer.Groups.Proofs()) > 0 }
	for deadline := r.Now() + 30*time.Minute; !slices.ContainsFunc(newPeers, hasSlot); r.RunFor(10 * time.Second) {
		require.Less(t, r.Now(), deadline, "the dead members keep their slots")
	}
}
