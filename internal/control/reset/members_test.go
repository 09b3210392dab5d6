package reset_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestFullGroupWithMembersBehindNATIsResetLongAfterItsSeal(t *testing.T) {
	slowtest.Skip(t)
	c := cluster.Start(t, cluster.Options{
		PeerCount: 24,
		GroupSize: ring.MaxGroupSize,
		RootKey:   cluster.RootKey.ID(),
		AdjustTiming: []func(*ring.Timing){
			cluster.DisableResizes,
			func(timing *ring.Timing) { timing.ListInterval = 2 * time.Minute },
		},
	})
	c.AddPeersBehindNAT(56, true)
	isFull := func(configs []*ring.Config) bool { return configs[0].Size() == ring.MaxGroupSize }
	old := c.WaitUntilHealthy(time.Hour, isFull)[0]
	require.Less(t, old.Reachable().Count(), old.Quorum())
	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	c.RunFor(10 * time.Minute)
	require.Equal(t, ring.MaxGroupSize, l.Seal())
	l.Finish()
	c.RequireAllSaved()
}

func TestPeersWhoseFileHasNoRootKeyAreSealed(t *testing.T) {
	c := startRing(t, groupSize, 0)
	firstFile := *c.Parameters
	firstFile.RootKey = [32]byte{}
	cluster.CrashPeers(c.Peers)
	for _, peer := range c.Peers {
		peer.Parameters = new(firstFile)
	}
	c.RestartPeers(c.Peers)
	c.WaitUntilHealthy(time.Minute)
	update := &ring.NetworkUpdate{
		Revision: 1, RootKey: cluster.RootKey.ID(), SupervisorKey: c.SupervisorKey.ID(),
		Endorsement: new(ring.EndorseRootKey(firstFile.ID, c.SupervisorKey, cluster.RootKey.ID())),
	}
	update.Sign(firstFile.ID, cluster.RootKey)
	require.True(t, c.Parameters.ApplyUpdate(update))
	c.SupervisorHost.Kill()
	require.Equal(t, groupSize, c.SignReset(nil, wholeRing, 0).Seal())
}

// lyingTransport lets change replace each reply of a peer.
type lyingTransport struct {
	rpc.Transport
	change func(request, reply message.Message) message.Message
}

func (t lyingTransport) SetHandler(handler func(*rpc.Request)) {
	t.Transport.SetHandler(func(request *rpc.Request) {
		sendReply := request.Reply
		request.Reply = func(reply message.Message) { sendReply(t.change(request.Message, reply)) }
		handler(request)
	})
}

// nameSuccessorInSeals makes the peers that start from now on name the configuration of proof as their successor.
func nameSuccessorInSeals(c *cluster.Cluster, proof *ring.Proof) {
	c.WrapTransport = func(_ *cluster.Peer, transport rpc.Transport) rpc.Transport {
		return lyingTransport{transport, func(request, reply message.Message) message.Message {
			switch request.(type) {
			case *message.Seal:
				return &message.SealReply{IsSealed: true, Successors: []message.Tag{message.NewTag(proof.Config().Hash())}}
			case *message.Describe:
				return message.DescribeProof(proof)
			}
			return reply
		}}
	}
}

func TestColludersThatNameAFalseSuccessorOnlyLoseTheirCount(t *testing.T) {
	c := startRing(t, 30, 0)
	old := c.FindHealthyGroup(wholeRing)
	colluders := c.ListMembers(old)[:old.FaultLimit()]
	forged := *old
	forged.Epoch, forged.Members = old.Epoch+1, cluster.ToMembers(colluders)
	precommits := c.SignAsMembers(old, ring.Claim{Kind: ring.ClaimPrecommit, Subject: forged.Hash()})[:len(colluders)]
	proof := c.Supervisor.Proofs()[0].Extend(
		ring.Step{Config: &forged, Certificate: cluster.BuildCertificate(precommits)},
	)
	nameSuccessorInSeals(c, proof)
	restartWithFirstFile(c, colluders)
	c.RunFor(5 * time.Second)

	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	require.Equal(t, quorum, l.Seal())
	require.Len(t, l.Sources.Groups, 1)
	l.Finish()
	c.RequireAllSaved()
}

// The colluders alone have seen the last precommit, so nobody else can describe the successor.
func TestColludersThatOmitThePredecessorOfASuccessorBlockNoReset(t *testing.T) {
	c := startRing(t, 30, 0)
	old := c.FindHealthyGroup(wholeRing)
	withheld := *old
	withheld.Origin, withheld.Epoch, withheld.Predecessors = ring.OriginChange, old.Epoch+1, []ring.Hash{old.Hash()}
	precommits := c.SignAsMembers(old, ring.Claim{Kind: ring.ClaimPrecommit, Subject: withheld.Hash()})
	proof := c.Supervisor.Proofs()[0].Extend(ring.Step{Config: &withheld, Certificate: cluster.BuildCertificate(precommits)})
	nameSuccessorInSeals(c, proof)
	restartWithFirstFile(c, c.ListMembers(old)[:1])
	c.RunFor(5 * time.Second)

	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	require.Equal(t, groupSize, l.Seal())
	require.Len(t, l.Sources.Groups, 2)
	l.Finish()
	c.RequireAllSaved()
}

// The loader reads each half by itself, and so never meets the other predecessor of the merge.
func TestColludersThatOmitThePredecessorsOfAMergeBlockNoResetOfAHalf(t *testing.T) {
	c := startRing(t, 30, 1)
	lower, upper := c.FindHealthyGroup(lowerHalf), c.FindHealthyGroup(upperHalf)
	merged := *lower
	merged.Origin, merged.Prefix, merged.Epoch = ring.OriginMerge, wholeRing, max(lower.Epoch, upper.Epoch)+1
	merged.Predecessors = []ring.Hash{lower.Hash(), upper.Hash()}
	nameSuccessorInSeals(c, ring.Countersign(c.SupervisorKey, &merged))
	restartWithFirstFile(c, c.ListMembers(lower)[:1])
	c.RunFor(5 * time.Second)

	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	l.Prefix = lowerHalf
	require.Equal(t, groupSize, l.Seal())
	require.Len(t, l.Sources.Groups, 2)
}

// A replay finds the records of the load replaced, and the sealed members released.
func TestReplayedRequestsOfALoaderChangeNothing(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 30, 0)
	l := c.SignReset(nil, wholeRing, 0)
	var packets []virtual.Packet
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		c.Deliver(virtual.DefaultDelay, packet)
		if packet.From == l.Host.Address() {
			packets = append(packets, packet)
			c.Deliver(time.Minute>>c.Random().IntN(12), packet)
		}
	})
	l.Publish()
	l.Seal()
	l.Finish()
	c.WriteAll()
	c.RunFor(30 * time.Minute)
	c.DropPackets(func(_, _ netip.AddrPort) bool { return false })

	expected, challengeCount := c.FindHealthyGroup(wholeRing), c.Supervisor.Status().Counters.Challenges
	for index, packet := range packets {
		c.Deliver(time.Duration(index)*time.Millisecond, packet)
	}
	c.RunFor(time.Minute)
	require.Equal(t, expected, c.FindHealthyGroup(wholeRing))
	require.Equal(t, challengeCount, c.Supervisor.Status().Counters.Challenges)
	require.False(
		t,
		slices.ContainsFunc(c.Peers, func(peer *cluster.Peer) bool { return len(peer.Groups.ListSealedProofs()) > 0 }),
	)
	c.RequireAllSaved()
}

// The members decide to open and then stall, so the recovery takes over from a loading configuration and an open one.
func TestRecoveryOfAGroupThatHasDecidedToOpenIsOpen(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 40, 0)
	l := loadWithoutCommit(c)
	l.Commit()
	c.RunFor(time.Minute)
	loading := c.FindHealthyGroup(wholeRing)
	c.IsWithheld = func(_ *cluster.Peer, m message.Message) bool { return cluster.CarriesCheckpointVote(m) }
	l.Driver.Open(loading)
	c.WaitUntil(time.Minute, func() bool { return c.HasMembership(isFrozen) })
	l.Host.Kill()
	cluster.CrashPeers(c.ListMembers(loading)[:4])
	c.Faults = cluster.Faults{}
	require.Equal(t, loading.Generation+1, c.WaitUntilHealthy(5 * time.Minute)[0].Generation)
	c.RequireAllSaved()
}
