package gossip_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/gossip"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	hopDelay    = 40 * time.Millisecond
	voteTimeout = 450 * time.Millisecond
)

// group connects the channels of all members directly. A silent member ignores all messages.
type group struct {
	*virtual.Network
	config       *ring.Config
	hash         ring.Hash
	members      []*member
	silent       ring.Slots
	messageCount int
}

// member is the host and the transport of one channel.
type member struct {
	rpc.Transport
	group   *group
	slot    int
	key     *identity.Key
	pool    gossip.Pool
	channel *gossip.Channel
}

func newGroup(t *testing.T, size int, epoch uint64) *group {
	g := &group{Network: virtual.New(testseed.Get(t, epoch)), config: &ring.Config{Ref: ring.Ref{Epoch: epoch}}}
	for slot := range size {
		m := &member{group: g, slot: slot, key: identity.NewKey(identity.Seed{byte(slot)})}
		g.members, g.config.Members = append(g.members, m), append(g.config.Members, ring.Member{ID: m.Self(), Address: virtual.MakeAddress(slot)})
	}
	g.hash = g.config.Hash()
	host := g.AddHost("members", virtual.MakeAddress(0))
	for _, m := range g.members {
		m.channel = gossip.NewChannel(gossip.Options{Env: host, Transport: m, Host: m, Config: g.config, Slot: m.slot, Pool: &m.pool})
	}
	return g
}

func (m *member) Self() identity.ID                          { return m.key.ID() }
func (*member) GetLoadDelay() time.Duration                  { return 0 }
func (*member) ListRecipients(ring.ClaimKind) []*ring.Config { return nil }
func (*member) ListUnavailable(ring.ClaimKind) ring.Slots    { return 0 }
func (*member) SummarizeReports() uint64                     { return 0 }

func (m *member) LacksSupport(own *ring.Statement) bool { return !m.hasQuorum(own.Claim) }

func (m *member) hasQuorum(claim ring.Claim) bool {
	return m.pool.Certify(claim, m.group.config.Quorum()) != nil
}

func (m *member) transmit(slot int, deliver func(*member)) {
	m.group.messageCount++
	if !m.group.silent.Has(slot) {
		m.group.After(hopDelay, func() { deliver(m.group.members[slot]) })
	}
}

func (m *member) Send(to ring.Contact, update message.Message) {
	m.transmit(m.group.config.FindSlot(to.ID), func(receiver *member) {
		receiver.channel.Forward(receiver.pool.Accept(m.group.config, m.group.hash, update.(*message.Update)))
	})
}

func (m *member) PullFrom(slot int, kind ring.ClaimKind) {
	pull := &message.Pull{Inventories: []message.Inventory{m.pool.BuildInventory(kind, 0)}}
	m.transmit(slot, func(source *member) {
		update := new(message.Update)
		source.pool.AnswerPull(pull, update, m.group.Random())
		source.Send(m.group.config.Contact(m.slot), update)
	})
}

func (m *member) sign(claim ring.Claim) *ring.Statement {
	return ring.SignStatement(m.key, m.group.hash, m.slot, claim)
}

func (m *member) sendToAll(claim ring.Claim) {
	update := &message.Update{Statements: []*ring.Statement{m.sign(claim)}}
	for slot := range m.group.members {
		m.Send(m.group.config.Contact(slot), update)
	}
}

// publish has every member that is not silent sign claim, and requires that each holds a quorum within timeout.
func (g *group) publish(t *testing.T, claim ring.Claim, timeout time.Duration) {
	t.Helper()
	honest := g.config.AllSlots() &^ g.silent
	for slot := range honest.All() {
		g.members[slot].channel.Publish(g.members[slot].sign(claim), voteTimeout)
	}
	g.RunFor(timeout)
	for slot := range honest.All() {
		require.True(t, g.members[slot].hasQuorum(claim), "kind %d at slot %d in epoch %d", claim.Kind, slot, g.config.Epoch)
	}
	g.RunFor(time.Hour)
}

func TestQuorumReachesEveryMemberInThreeHopsWithLinearMessages(t *testing.T) {
	for _, size := range []int{1, 2, 4, 16, ring.MaxGroupSize} {
		for _, kind := range []ring.ClaimKind{ring.ClaimRound, ring.ClaimPrevote, ring.ClaimPrecommit, ring.ClaimPromise} {
			g := newGroup(t, size, 1)
			g.publish(t, ring.Claim{Kind: kind, Round: 2}, 3*hopDelay+time.Millisecond)
			require.LessOrEqual(t, g.messageCount, 9*size, "kind %d", kind)
		}
	}
}

func TestSilentMonitorsCauseNoExchangeOfAllWithAll(t *testing.T) {
	for epoch := range uint64(4) {
		for _, kind := range []ring.ClaimKind{ring.ClaimRound, ring.ClaimPrecommit} {
			g := newGroup(t, ring.MaxGroupSize, epoch)
			g.silent = g.config.Monitors().With(ring.MaxGroupSize - 1)
			require.Equal(t, g.config.FaultLimit(), g.silent.Count())
			g.publish(t, ring.Claim{Kind: kind, Round: 2}, 5*time.Second)
			require.Less(t, g.messageCount, 20*ring.MaxGroupSize)
		}
	}
}

func TestSilentDistributorsCauseNoRetry(t *testing.T) {
	for epoch := range uint64(8) {
		// One of the two collectors is always left.
		g := newGroup(t, 16, epoch)
		g.silent = 1
		g.publish(t, ring.Claim{Kind: ring.ClaimPrevote, Round: 1}, 3*hopDelay+time.Millisecond)
	}
}

func TestCertificateCountsAlthoughASignerSentAnotherStatementFirst(t *testing.T) {
	g := newGroup(t, 4, 1)
	claim := ring.Claim{Kind: ring.ClaimPrevote, Round: 1}
	var collector, receiver gossip.Pool
	for _, m := range g.members[:3] {
		collector.Add(m.sign(claim))
	}
	receiver.Add(g.members[0].sign(ring.Claim{Kind: ring.ClaimPrevote, Round: 9}))
	receiver.Accept(g.config, g.hash, &message.Update{Certificates: []*ring.Certificate{collector.Certify(claim, 3)}})
	require.NoError(t, receiver.CertifyAny(claim.Kind, 3).Verify(g.config, claim.Kind, claim.Subject, 3))
}

func TestInvalidCertificateAddsNothing(t *testing.T) {
	g := newGroup(t, 4, 1)
	certify := func(claim ring.Claim, signerCount int) *ring.Certificate {
		var pool gossip.Pool
		for _, m := range g.members {
			pool.Add(m.sign(claim))
		}
		return pool.Certify(claim, signerCount)
	}
	forged := certify(ring.Claim{Kind: ring.ClaimPrecommit}, 3)
	forged.Round++
	for name, certificate := range map[string]*ring.Certificate{
		"forged":                          forged,
		"no quorum":                       certify(ring.Claim{Kind: ring.ClaimPrecommit}, 2),
		"ready for another configuration": certify(ring.Claim{Kind: ring.ClaimReady, Subject: ring.Hash{1}}, 3),
		"reports without their content":   certify(ring.Claim{Kind: ring.ClaimReport}, 3),
	} {
		var pool gossip.Pool
		require.Empty(t, pool.Accept(g.config, g.hash, &message.Update{Certificates: []*ring.Certificate{certificate}}).Certificates, name)
		require.Zero(t, pool.ListPresent(certificate.Kind), name)
	}
}

func TestOneSignerCannotKeepTheGroupForwarding(t *testing.T) {
	g := newGroup(t, 16, 1)
	for round := range uint64(40) {
		g.messageCount = 0
		g.members[0].sendToAll(ring.Claim{Kind: ring.ClaimRound, Round: round})
		g.RunFor(time.Second)
	}
	require.Equal(t, g.config.Size(), g.messageCount, "only the signer's own messages")
}

func (*member) SuspectsPartition() bool { return false }
