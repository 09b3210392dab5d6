package reset_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func isPromised(status group.Status) bool { return status.State == "promised" }

func TestRangeNamesItsArbiterAgainAfterThatIsReset(t *testing.T) {
	c := startRing(t, 60, 1)
	old := c.WaitUntilHealthy(time.Second)
	number := c.Reset(nil, old[1].Prefix, 0).Resets.GetLastNumber()
	configs := c.WaitUntilHealthy(30*time.Second, func(configs []*ring.Config) bool {
		orderer, _ := configs[0].Orderer()
		return orderer.ResetNumber == number
	})

	// The new arbiter cannot know whether the old one has ordered a recovery of the earlier configuration.
	request := c.SignRequest(old[0], cluster.BuildRecovery(old[0], configs[0]))
	request.Permit = ring.SignPermit(c.SupervisorKey, request.Config, 0)
	c.SendToRange(old[1].Prefix.FirstKey(), request)
	c.RunFor(30 * time.Second)
	require.Nil(t, c.FindHealthyGroup(old[1].Prefix).Order)

	c.SupervisorHost.Kill()
	cluster.CrashPeers(c.ListMembers(configs[0])[:configs[0].FaultLimit()+1])
	require.Positive(t, c.WaitUntilHealthy(2 * time.Minute)[0].Generation)
	c.RequireAllSaved()
}

func TestRangeThatStalledBeforeTheResetOfItsArbiterIsRepairedByAReset(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 60, 1)
	old := c.WaitUntilHealthy(time.Second)
	c.IsCallDropped = func(_ *cluster.Peer, _ ring.Contact, m message.Message) bool {
		_, isRequest := m.(*message.OrderRequest)
		return isRequest
	}
	cluster.CrashPeers(c.ListMembers(old[0])[:old[0].FaultLimit()+1])
	first := c.Reset(nil, old[1].Prefix, 0)
	c.Faults = cluster.Faults{}
	require.False(t, c.RunUntil(3*time.Minute, func() bool { return c.HasMembership(isPromised) }))
	require.Contains(t, c.Supervisor.Status().Groups[0].NextStep, "pollen ring reset '0*' --members-gone")
	var err error
	c.Supervisor.Recover(old[0].Prefix, 0, func(_ ring.Ref, result error) { err = result })
	c.RunFor(time.Minute)
	require.ErrorIs(t, err, coordinator.ErrNoOrderer)

	c.Reset(first.Resets, old[0].Prefix, 0)
	c.RequireAllSaved()
}
