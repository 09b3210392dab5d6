package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestFormerMemberThatAloneHoldsTheActivationPassesItOn(t *testing.T) {
	for name, crashCount := range map[string]int{"its retirement completes a quorum": 1, "only its certificate does": 2} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 4, 0, cluster.DisableResizes)
			n.RunFor(time.Minute)
			n.SupervisorHost.Kill()
			config := n.WaitUntilHealthy(time.Second)[0]
			members := n.ListMembers(config)
			former, crashed, continuing := members[0], members[1:1+crashCount], members[3:]
			n.IsWithheld = func(_ *testPeer, m message.Message) bool {
				_, isPull := m.(*message.Pull)
				return isPull || cluster.FindStatement(m, ring.ClaimRetire) != nil
			}
			next := n.SendDecision(config, func(next *ring.Config) {
				next.Members = cluster.ToMembers(slices.Concat(continuing, n.ListSparePeers(config)))
			})
			n.RunFor(10 * time.Second)
			cluster.CrashPeers(crashed)

			isCutOff := true
			n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
				if sender != former.Host || !isCutOff {
					n.Deliver(virtual.DefaultDelay, packet)
				}
			})
			activation := cluster.BuildCertificate(n.SignAsMembers(config, ring.Claim{Kind: ring.ClaimRetire}))
			n.Client.Transport.Send(former.Status().Contact, &message.Update{Tag: message.NewTag(next.Hash()), Activation: []*ring.Certificate{activation}})
			n.IsWithheld = nil
			n.RunFor(2 * time.Minute)
			require.Empty(t, n.ListHealthyGroups())

			isCutOff = false
			require.Equal(t, next.Ref, n.WaitUntilHealthy(30 * time.Second)[0].Ref)
			n.RunFor(time.Minute)
			require.Empty(t, former.Groups.Statuses())
			n.ServeFor(time.Second)
		})
	}
}
