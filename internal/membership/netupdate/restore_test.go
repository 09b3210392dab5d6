package netupdate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The running cluster stands for the restored network. The later configuration is from between the backup and the restore.
func TestKeyReplacementExcludesTheConfigurationsThatARestoreHasUndone(t *testing.T) {
	slowtest.Skip(t)
	c := startCluster(t)
	c.publishKeys(secondKey)
	latePeer, lateClient := c.startProcess(c.original, true), c.startProcess(c.original, false)
	later := *c.Supervisor.Proofs()[0].Base
	later.Epoch += 100
	later.Members = append([]ring.Member{{ID: latePeer.Key.ID(), Address: latePeer.Host.Address()}}, later.Members[1:]...)
	proof := ring.Countersign(firstKey, &later)
	c.RunFor(30 * time.Second)
	latePeer.Groups.Learn(proof)
	lateClient.Router.Add(proof)

	c.RunFor(c.original.Timing.Lease)
	require.Less(t, c.Supervisor.Proofs()[0].Base.Epoch, later.Epoch)
	c.requireRingServes()
	for index := range recordCount {
		c.readRecord(lateClient, index)
	}
}
