package static

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/serving/replica"
)

// Certify returns a countersigned configuration in which nobody has a membership yet.
func (c *Cluster) Certify(prefix string, epoch uint64, members []*Peer, edits ...func(*ring.Config)) *ring.Proof {
	parsed, err := keyspace.ParsePrefix(prefix)
	require.NoError(c.T, err)
	config := &ring.Config{Ref: ring.Ref{Prefix: parsed, Epoch: epoch}, NetworkID: c.Parameters.ID}
	for _, p := range members {
		member := ring.Member{ID: p.Endpoint.Self()}
		if p.NATMappings == nil {
			member.Address = p.Address()
		}
		config.Members = append(config.Members, member)
	}
	for _, edit := range edits {
		edit(config)
	}
	return ring.Countersign(c.Supervisor, config)
}

// StartGroup certifies a configuration and makes it active.
func (c *Cluster) StartGroup(prefix string, epoch uint64, members []*Peer, edits ...func(*ring.Config)) *ring.Proof {
	proof := c.Certify(prefix, epoch, members, edits...)
	AddMemberships(proof, members, true)
	c.RunFor(time.Second)
	return proof
}

// AddMemberships lets members vote in the configuration of proof, besides their other memberships.
func AddMemberships(proof *ring.Proof, members []*Peer, isWritable bool) {
	config := proof.Config()
	RemoveMemberships(proof, members)
	for _, p := range members {
		p.Router.Add(proof)
		p.Memberships = append(p.Memberships, replica.Membership{Config: config, Writable: isWritable})
		p.Configs = append(p.Configs, config)
		sendHeartbeats := func() {
			for slot := range config.Monitors().All() {
				p.Endpoint.Send(config.Contact(slot), &message.Heartbeat{})
			}
		}
		sendHeartbeats()
		env.Repeat(p, 20*time.Second, sendHeartbeats)
	}
}

// RemoveMemberships ends the votes of members in the configuration of proof.
func RemoveMemberships(proof *ring.Proof, members []*Peer) {
	for _, p := range members {
		p.Memberships = slices.DeleteFunc(p.Memberships, func(membership replica.Membership) bool { return membership.Config.Ref == proof.Config().Ref })
	}
}

// StartRing starts 2^depth groups of 4. Each member knows only the nearest group for each bit.
func (c *Cluster) StartRing(depth int) (proofs []*ring.Proof, groups [][]*Peer) {
	for index := range 1 << depth {
		groups = append(groups, c.AddMembers(4))
		proofs = append(proofs, c.Certify(fmt.Sprintf("%0*b", depth, index), 1, groups[index]))
		AddMemberships(proofs[index], groups[index], true)
	}
	for index, members := range groups {
		for _, p := range members {
			for bit := range depth {
				p.Router.Add(proofs[index^1<<bit])
			}
		}
	}
	return proofs, groups
}

// StartHomeGroup starts 64 members, 40 of them behind NAT, that hold saved and have measured each other.
func StartHomeGroup(t *testing.T) (c *Cluster, members []*Peer, proof *ring.Proof, saved *record.Record) {
	c = New(t)
	members = c.AddMembers(64)
	PutBehindNAT(members[24:]...)
	proof, saved = c.StartGroup("*", 1, members), c.SignValue("presence", 1)
	c.StoreRecord(saved, members)
	for _, monitor := range members[:ring.MaxMonitors] {
		for slot := range members {
			monitor.Endpoint.Call(proof.Config().Contact(slot), &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
		}
	}
	c.RunFor(time.Second)
	return c, members, proof, saved
}

// RunWithAndWithoutNAT runs test on a group of 64 of which none, and then the last 40, are behind NAT.
func RunWithAndWithoutNAT(t *testing.T, test func(c *Cluster, members []*Peer, proof *ring.Proof)) {
	for _, natCount := range []int{0, 40} {
		t.Run(fmt.Sprint(natCount, " behind NAT"), func(t *testing.T) {
			c := New(t)
			members := c.AddMembers(64)
			PutBehindNAT(members[64-natCount:]...)
			test(c, members, c.StartGroup("*", 1, members))
		})
	}
}
