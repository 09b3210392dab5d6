package netupdate_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// listMembers returns the running members of config, those with the fewest slots first and the bootstrap peer last.
func (c *testNetwork) listMembers(config *ring.Config) []process {
	members := slices.DeleteFunc(slices.Clone(c.Peers), func(p process) bool { return config.FindSlot(p.Key.ID()) < 0 || !p.Host.IsRunning() })
	countSlots := func(p process) int {
		if p.Host.Address() == c.original.Bootstrap[0].Address {
			return peerCount
		}
		return len(p.Groups.Proofs())
	}
	slices.SortStableFunc(members, func(a, b process) int { return countSlots(a) - countSlots(b) })
	return members
}

func (c *testNetwork) killMembers(config *ring.Config, count int) {
	for _, member := range c.listMembers(config)[:count] {
		member.Host.Kill()
	}
}

// findActiveProof returns the newest proof of the first range that a running member holds.
func (c *testNetwork) findActiveProof() (newest *ring.Proof) {
	for _, p := range c.Peers {
		for _, proof := range p.Groups.Proofs() {
			if config := proof.Config(); p.Host.IsRunning() && config.Prefix.Contains(keyspace.Key{}) && (newest == nil || config.Compare(newest.Config().Ref) > 0) {
				newest = proof
			}
		}
	}
	return newest
}

func (c *testNetwork) waitUntil(timeout time.Duration, condition func() bool) {
	c.T.Helper()
	for deadline := c.Now() + timeout; !condition(); c.RunFor(100 * time.Millisecond) {
		require.Less(c.T, c.Now(), deadline, "status: %+v", c.Supervisor.Status().Groups)
	}
}

// replaceMembers kills count members of the first group, and waits for its next active configuration.
func (c *testNetwork) replaceMembers(count int) {
	c.T.Helper()
	previous := c.findActiveProof().Config()
	c.killMembers(previous, count)
	c.waitUntil(5*time.Minute, func() bool { return c.findActiveProof().Config().Supersedes(previous.Ref) })
}

// replaceKnownMembers replaces the members of known in the first group, until too few are left to confirm a successor.
func (c *testNetwork) replaceKnownMembers(known *ring.Config) {
	for len(c.listMembers(known)) > known.FaultLimit() {
		c.RunFor(2 * time.Minute)
		c.killMembers(known, 1)
		c.waitUntil(20*time.Minute, func() bool {
			current := c.findActiveProof().Config()
			return len(c.listMembers(current)) == current.Size()
		})
	}
}

// revokeKeyWithDirectory starts the supervisor from snapshot, with the first key revoked.
func (c *testNetwork) revokeKeyWithDirectory(snapshot store.Snapshot) {
	c.SupervisorDisk.Restore(snapshot)
	c.publishKeys(secondKey)
}

// requireRingServes checks that, a minute later, a client that accepts only the second key reads every record.
func (c *testNetwork) requireRingServes() {
	c.T.Helper()
	c.RunFor(time.Minute)
	client := c.startProcess(c.published, false)
	for index := range recordCount {
		c.readRecord(client, index)
	}
	c.waitUntil(time.Minute, func() bool { return c.Supervisor.Status().Groups[0].Health == coordinator.HealthOK })
}

func TestSignaturesWaitForTheSupervisorsDisk(t *testing.T) {
	slowtest.Skip(t)
	c := startCluster(t)
	c.SupervisorDisk.Capacity = 1
	durable := c.Supervisor.Proofs()[0].Base
	c.replaceMembers(2)
	c.RunFor(2 * c.original.Timing.ListInterval)
	require.Equal(t, durable.Ref, c.findActiveProof().Base.Ref)
	require.Equal(t, durable.ListNumber, c.findActiveProof().Config().ListNumber)

	c.SupervisorDisk.Capacity = 0
	c.waitUntil(time.Minute, func() bool { return len(c.findActiveProof().Steps) == 0 })
}

func TestRangeReturnsAfterRevocation(t *testing.T) {
	slowtest.Skip(t)
	for name, changeGroup := range map[string]func(c *testNetwork) store.Snapshot{
		"crash after a countersignature": func(c *testNetwork) store.Snapshot {
			c.replaceMembers(2)
			c.waitUntil(time.Minute, func() bool { return len(c.findActiveProof().Steps) == 0 })
			return c.SupervisorDisk.Snapshot()
		},
		"old copy of the directory": func(c *testNetwork) store.Snapshot {
			snapshot := c.SupervisorDisk.Snapshot()
			c.replaceMembers(2)
			c.RunFor(2 * time.Minute)
			c.replaceMembers(1)
			c.RunFor(time.Minute)
			return snapshot
		},
		"recovery by the arbiter": func(c *testNetwork) store.Snapshot {
			c.SupervisorHost.Kill()
			c.replaceMembers(3)
			require.NotNil(c.T, c.findActiveProof().Steps[0].Recovery.Order.Arbiter)
			return c.SupervisorDisk.Snapshot()
		},
		"recovery, and then other members": func(c *testNetwork) store.Snapshot {
			c.SupervisorHost.Kill()
			known := c.findActiveProof().Config()
			c.replaceMembers(3)
			c.replaceKnownMembers(known)
			return c.SupervisorDisk.Snapshot()
		},
		"recovery in progress": func(c *testNetwork) store.Snapshot {
			c.SupervisorHost.Kill()
			known := c.findActiveProof().Config()
			c.killMembers(known, 3)
			survivors, revoked := c.listMembers(known), c.signUpdate(secondKey)
			waitForSurvivors := func(condition func(process) bool) {
				require.True(c.T, c.RunUntil(5*time.Minute, func() bool { return !slices.ContainsFunc(survivors, func(p process) bool { return !condition(p) }) }))
			}
			waitForSurvivors(func(p process) bool {
				return slices.ContainsFunc(p.Groups.Statuses(), func(status group.Status) bool { return status.State == "promised" })
			})
			// The new members have the update before they have the proof.
			for _, p := range c.Peers {
				if known.FindSlot(p.Key.ID()) < 0 {
					p.Parameters.ApplyUpdate(revoked)
				}
			}
			waitForSurvivors(func(p process) bool { return p.Router.Find(keyspace.Key{}).Config().Origin == ring.OriginRecovery })
			c.RunFor(5 * time.Second)
			require.Equal(c.T, known.Ref, c.findActiveProof().Config().Ref)
			return c.SupervisorDisk.Snapshot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.revokeKeyWithDirectory(changeGroup(c))
			c.requireRingServes()
		})
	}
}

func TestRecoveredGroupAdmitsMembersAfterRevocation(t *testing.T) {
	slowtest.Skip(t)
	c := startCluster(t)
	c.replaceMembers(3)
	c.RunFor(time.Minute)
	recovered := c.findActiveProof().Config()
	require.Equal(t, ring.OriginRecovery, recovered.Origin)
	c.publishKeys(secondKey)
	c.requireRingServes()

	nonMember := c.startProcess(c.published, true)
	description, isDescription := c.callPeer(nonMember, recovered.Contact(0), &message.Describe{Tag: message.NewTag(recovered.Hash())}).(*message.Description)
	require.True(t, isDescription)
	require.Error(t, description.Order.Verify(nonMember.Parameters, &description.Succession))
	require.NotNil(t, c.callPeer(c.listMembers(recovered)[0], ring.Contact{ID: nonMember.Key.ID(), Address: nonMember.Host.Address()}, description), "the description was rejected")
}

// callPeer returns the reply to request, or nil.
func (c *testNetwork) callPeer(from process, to ring.Contact, request message.Message) (reply message.Message) {
	from.Transport.Call(to, request, rpc.CallOptions{Timeout: 2 * time.Second}, func(received message.Message, _ error) { reply = received })
	c.RunFor(3 * time.Second)
	return reply
}

func TestBothHalvesOfASplitReturnAfterRevocation(t *testing.T) {
	c := startCluster(t)
	parent := c.findActiveProof().Config()
	snapshot := c.SupervisorDisk.Snapshot()
	// Each half is known only by a countersignature of a later epoch.
	for half := range uint64(2) {
		config := *parent
		config.Prefix, config.Epoch, config.Origin = parent.Prefix.Extend(half, 1), parent.Epoch+2, ring.OriginChange
		for _, member := range c.listMembers(parent) {
			member.Groups.Learn(ring.Countersign(firstKey, &config))
		}
	}
	c.revokeKeyWithDirectory(snapshot)
	c.waitUntil(time.Minute, func() bool { return c.Supervisor.Proofs()[0].Base.Prefix.Length > parent.Prefix.Length })
	c.RunFor(time.Second)
	c.RestartSupervisorWithKey(secondKey)
	c.waitUntil(time.Minute, func() bool { return len(c.Supervisor.Proofs()) == 5 })
}

// buildConflicting returns a recovery of known into the hands of members.
func buildConflicting(known *ring.Config, members []process) *ring.Config {
	conflicting := &ring.Config{Ref: known.Ref, NetworkID: known.NetworkID, Origin: ring.OriginRecovery, Predecessors: []ring.Hash{known.Hash()}}
	conflicting.Generation, conflicting.Epoch = 1000, known.Epoch+1
	for _, member := range members {
		conflicting.Members = append(conflicting.Members, ring.Member{ID: member.Key.ID(), Address: member.Host.Address()})
	}
	return conflicting
}

// signCertificate returns claim with the signatures of those signers that are members of config.
func signCertificate(config *ring.Config, claim ring.Claim, signers []process) *ring.Certificate {
	certificate := &ring.Certificate{Claim: claim}
	for slot, member := range config.Members {
		if index := slices.IndexFunc(signers, func(p process) bool { return p.Key.ID() == member.ID }); index >= 0 {
			signature := ring.SignStatement(signers[index].Key, config.Hash(), slot, claim).Signature
			certificate.Signers, certificate.Signatures = certificate.Signers.With(slot), append(certificate.Signatures, signature)
		}
	}
	return certificate
}

// advertiseProof makes colluders describe proof and deny that they vote.
func advertiseProof(proof *ring.Proof, colluders []process) {
	for _, colluder := range colluders {
		colluder.Transport.SetHandler(func(request *rpc.Request) {
			switch request.Message.(type) {
			case *message.Describe:
				request.Reply(&message.Description{Succession: ring.Succession{Config: proof.Config()}, Proof: proof})
			case *message.VoteProbe:
				request.Reply(&message.VoteProbeReply{HasNewerConfig: true})
			}
		})
	}
}

func TestRevokedSignatureProvesNoConflictingSuccessor(t *testing.T) {
	slowtest.Skip(t)
	signConflicting := func(_ *ring.Proof, conflicting *ring.Config, _ []process) *ring.Proof {
		return ring.Countersign(firstKey, conflicting)
	}
	orderConflicting := func(known *ring.Proof, conflicting *ring.Config, colluders []process) *ring.Proof {
		promises := signCertificate(known.Base, ring.Claim{Kind: ring.ClaimPromise, Subject: conflicting.Hash()}, colluders)
		order := ring.SignOrder(firstKey, conflicting, known.Base.MinPromises()-known.Base.Majority())
		return known.Extend(ring.Step{Config: conflicting, Recovery: &ring.RecoveryProof{Order: *order, Promises: []ring.Promises{{Config: known.Base, Certificate: promises}}}})
	}
	// The group has 8 members, and tolerates 2 faulty ones. A third stands for one that the thief has deceived before the revocation.
	for name, test := range map[string]struct {
		forgeProof                 func(*ring.Proof, *ring.Config, []process) *ring.Proof
		supporterCount, otherCount int
	}{
		"countersignature":                        {signConflicting, 2, 6},
		"countersignature, other members are off": {signConflicting, 2, 0},
		"countersignature, one deceived member":   {signConflicting, 3, 5},
		"order, other members are off":            {orderConflicting, 2, 0},
		"order, one deceived member":              {orderConflicting, 3, 5},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			known := c.Supervisor.Proofs()[0]
			members := c.listMembers(known.Base)
			supporters := members[:test.supporterCount]
			proof := test.forgeProof(known, buildConflicting(known.Base, supporters), supporters)
			advertiseProof(proof, supporters)
			for _, member := range members[test.supporterCount+test.otherCount:] {
				member.Host.Kill()
			}
			c.publishKeys(secondKey)
			for range 10 {
				for _, supporter := range supporters {
					supporter.Transport.Call(c.published.Supervisor, &message.Announcement{Proof: proof}, rpc.CallOptions{Timeout: time.Second}, func(message.Message, error) {})
				}
				c.RunFor(15 * time.Second)
				require.Less(t, c.Supervisor.Proofs()[0].Base.Generation, proof.Config().Generation)
			}
			require.Positive(t, c.Supervisor.Status().Counters.InvalidProofs)
		})
	}
}

// startClusterFromOutdatedDirectory revokes the first key with a directory that knows too few members of the first group.
func startClusterFromOutdatedDirectory(t *testing.T) *testNetwork {
	c := startCluster(t)
	known, snapshot := c.findActiveProof().Config(), c.SupervisorDisk.Snapshot()
	c.replaceKnownMembers(known)
	c.RunFor(2 * time.Minute)
	c.revokeKeyWithDirectory(snapshot)
	c.RunFor(time.Minute)
	return c
}

func TestDirectoryWithoutCurrentMembersNeedsTheOldKeyOnce(t *testing.T) {
	slowtest.Skip(t)
	c := startClusterFromOutdatedDirectory(t)
	status := c.Supervisor.Status().Groups[0]
	require.Equal(t, coordinator.HealthUnavailable, status.Health)
	require.Contains(t, status.NextStep, "If the key is stolen")

	c.publishKeys(secondKey, firstKey.ID())
	c.waitUntil(2*time.Minute, func() bool {
		return !slices.ContainsFunc(c.Supervisor.Status().Groups, func(g coordinator.GroupStatus) bool { return g.MayUseOldKey || g.Health != coordinator.HealthOK })
	})
	c.publishKeys(secondKey)
	c.requireRingServes()
}
