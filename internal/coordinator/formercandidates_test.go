package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// incapableTransport registers without any capability, like a peer of release 770dcd6 with quorum reads.
type incapableTransport struct{ rpc.Transport }

func (t incapableTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if registration, isRegistration := m.(*message.Registration); isRegistration {
		registration.Build.Capabilities = 0
	}
	return t.Transport.Call(to, m, options, onReply)
}

func TestShortListNamesDepartedPeersOnlyToMembersThatCanPassThem(t *testing.T) {
	for _, isCapable := range []bool{true, false} {
		c := newCluster(t, 20, 0)
		if !isCapable {
			c.wrapTransport = func(t rpc.Transport) rpc.Transport { return incapableTransport{t} }
		}
		c.addPeers(20)
		c.waitUntil(time.Minute, func() bool { return len(c.lists) > 0 })
		config := c.getFirstConfig()
		for _, p := range slices.Clone(c.peers) {
			if config.FindSlot(p.key.ID()) < 1 {
				c.killPeer(p)
			}
		}
		var short *ring.CandidateList
		c.waitUntil(10*time.Minute, func() bool {
			for _, list := range c.lists {
				if int(list.Size) < config.Size() {
					short = list
				}
			}
			return short != nil
		})
		isDeparted := func(candidate ring.Contact) bool { return config.FindSlot(candidate.ID) < 1 }
		require.Equal(t, isCapable, slices.ContainsFunc(short.Candidates, isDeparted))
	}
}
