package netupdate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// The running cluster stands for the restored network. The later configuration is from between the backup and the restore.
func TestKeyReplacementExcludesTheConfigurationsThatARestoreHasUndone(t *testing.T) {
	c := startCluster(t)
	c.publishKeys(secondKey)
	latePeer, lateClient := c.startProcess(c.original, true), c.startProcess(c.original, false)
	later := *c.supervisor.Proofs()[0].Base
	later.Epoch += 100
	later.Members = append([]ring.Member{{ID: latePeer.key.ID(), Address: latePeer.host.Address()}}, later.Members[1:]...)
	proof := ring.Countersign(firstKey, &later)
	c.RunFor(30 * time.Second)
	latePeer.Groups.Learn(proof)
	lateClient.Router.Add(proof)

	c.RunFor(c.original.Timing.Lease)
	require.Less(t, c.supervisor.Proofs()[0].Base.Epoch, later.Epoch)
	c.requireRingServes()
	for index := range recordCount {
		c.readRecord(lateClient, index)
	}
}

func TestKeyReplacementExcludesAChainFromTheBackup(t *testing.T) {
	c := startCluster(t)
	restored := c.supervisor.Proofs()[0]
	// The group had decided this successor after the backup, and a peer stopped before the countersignature.
	undone := *restored.Base
	undone.Epoch, undone.Origin, undone.Predecessors = undone.Epoch+1, ring.OriginChange, []ring.Hash{restored.Base.Hash()}
	precommits := signCertificate(restored.Base, ring.Claim{Kind: ring.ClaimPrecommit, Subject: undone.Hash()}, c.listMembers(restored.Base))
	c.publishKeys(secondKey)
	c.RunFor(30 * time.Second)
	announcement := &message.Announcement{Proof: restored.Extend(ring.Step{Config: &undone, Certificate: precommits})}
	c.callPeer(c.startProcess(c.published, true), c.published.Supervisor, announcement)
	knownbug.ExpectFailure(t, "the undone successor is countersigned", func(t require.TestingT) {
		require.NotEqual(t, undone.Hash(), c.supervisor.Proofs()[0].Base.Hash(), "the undone successor is countersigned")
	})
}
