package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestFormerMemberThatAloneHoldsTheActivationPassesItOn(t *testing.T) {
	for name, crashCount := range map[string]int{"its retirement completes a quorum": 1, "only its certificate does": 2} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 4, 0, disableResizes)
			n.RunFor(time.Minute)
			n.supervisorHost.Kill()
			config := n.waitUntilHealthy(time.Second)[0]
			members := n.listMembers(config)
			former, crashed, continuing := members[0], members[1:1+crashCount], members[3:]
			n.isWithheld = func(_ *testPeer, m message.Message) bool {
				_, isPull := m.(*message.Pull)
				return isPull || findStatement(m, ring.ClaimRetire) != nil
			}
			next := n.sendDecision(config, func(next *ring.Config) { next.Members = toMembers(slices.Concat(continuing, n.listSparePeers(config))) })
			n.RunFor(10 * time.Second)
			crashPeers(crashed)

			isCutOff := true
			n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
				if sender != former.host || !isCutOff {
					n.Deliver(virtual.DefaultDelay, packet)
				}
			})
			activation := buildCertificate(n.signAsMembers(config, ring.Claim{Kind: ring.ClaimRetire}))
			n.client.Transport.Send(former.Status().Contact, &message.Update{Tag: message.NewTag(next.Hash()), Activation: []*ring.Certificate{activation}})
			n.isWithheld = nil
			n.RunFor(2 * time.Minute)
			require.Empty(t, n.listHealthyGroups())

			isCutOff = false
			require.Equal(t, next.Ref, n.waitUntilHealthy(30 * time.Second)[0].Ref)
			n.RunFor(time.Minute)
			require.Empty(t, former.Groups.Statuses())
			n.serveFor(time.Second)
		})
	}
}
