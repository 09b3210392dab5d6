package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

// isolatedMember runs slot 0 of a group of four. The test signs for the other members.
type isolatedMember struct {
	t       *testing.T
	network *virtual.Network
	config  *ring.Config
	host    *virtual.Host
	disk    *store.MemoryDisk
	mux     *rpc.Mux
	// sent holds the latest claim of each kind that has left the process.
	sent map[ring.ClaimKind]ring.Claim
}

type observedTransport struct {
	rpc.Transport
	sent map[ring.ClaimKind]ring.Claim
}

func (o observedTransport) Send(_ ring.Contact, m message.Message) {
	if update, isUpdate := m.(*message.Update); isUpdate {
		for _, statement := range update.Statements {
			o.sent[statement.Kind] = statement.Claim
		}
	}
}

type emptyRouter struct{ Router }

func (emptyRouter) Add(*ring.Proof) {}

func (emptyRouter) Resolve(keyspace.Key, bool, func(*ring.Proof, error)) env.Cancel { return func() {} }

func deriveSlotKey(slot int) *identity.Key { return identity.NewKey(identity.Seed{byte(slot)}) }

func newIsolatedMember(t *testing.T) *isolatedMember {
	i := &isolatedMember{t: t, network: virtual.New(testseed.Get(t, 1)), config: &ring.Config{}, sent: map[ring.ClaimKind]ring.Claim{}}
	for slot := range 4 {
		i.config.Members = append(i.config.Members, ring.Member{ID: deriveSlotKey(slot).ID(), Address: virtual.MakeAddress(slot)})
	}
	return i
}

// start crashes the previous process, if there is one, and returns the membership of a new one.
func (i *isolatedMember) start() *membership {
	if i.host != nil {
		i.host.Kill()
		i.disk.Crash()
	}
	i.host, i.mux = i.network.AddHost("member", virtual.MakeAddress(0)), new(rpc.Mux)
	if i.disk == nil {
		i.disk = store.NewMemoryDisk(i.host)
		i.disk.SyncDelay = 20 * time.Millisecond
	}
	i.disk.SetEnv(i.host)
	memberStore, err := store.Open(i.disk)
	require.NoError(i.t, err)
	supervisorKey := deriveSlotKey(255)
	manager, err := New(Options{
		Env: i.host, Mux: i.mux, Key: deriveSlotKey(0), Store: memberStore, Router: emptyRouter{},
		Transport: observedTransport{transport.New(i.host, deriveSlotKey(0), i.config.NetworkID, transport.Options{}), i.sent},
		Network:   &ring.Network{Supervisor: ring.Contact{ID: supervisorKey.ID()}, Timing: ring.DefaultTiming()},
		Contact:   func() (ring.Contact, bool) { return i.config.Contact(0), true },
	})
	require.NoError(i.t, err)
	manager.Learn(ring.Countersign(supervisorKey, i.config))
	return manager.memberships[0]
}

func (i *isolatedMember) receive(claim ring.Claim, proposal *message.Proposal, slots ...int) {
	update := &message.Update{Tag: message.NewTag(i.config.Hash()), Proposal: proposal}
	for _, slot := range slots {
		update.Statements = append(update.Statements, ring.SignStatement(deriveSlotKey(slot), i.config.Hash(), slot, claim))
	}
	i.mux.Dispatch(&rpc.Request{From: deriveSlotKey(slots[0]).ID(), Message: update})
}

func (i *isolatedMember) waitUntilSent(claim ring.Claim) {
	require.True(i.t, i.network.RunUntil(time.Second, func() bool { return i.sent[claim.Kind] == claim }), "claim %v was not sent", claim)
}

func TestVotesAndLockSurviveACrashAsThePrecommitLeaves(t *testing.T) {
	const round = 2
	member, proposal := newIsolatedMember(t), &message.Proposal{}
	subject := member.start().newPlanner().DeriveSuccessor(proposal).Hash()
	prevote := ring.Claim{Kind: ring.ClaimPrevote, Round: round, Subject: subject}
	precommit := ring.Claim{Kind: ring.ClaimPrecommit, Round: round, Subject: subject}
	member.receive(ring.Claim{Kind: ring.ClaimRound, Round: round}, nil, 1, 2)
	member.receive(prevote, proposal, member.config.FindProposer(round))
	member.network.RunFor(10 * member.disk.SyncDelay)
	member.receive(prevote, nil, 1)
	member.waitUntilSent(precommit)

	restored := member.start().agreement.GetState()
	require.EqualValues(t, round, restored.Round, "the restart forgot the round")
	require.Equal(t, prevote, restored.Prevote, "the restart forgot the prevote")
	require.Equal(t, precommit, restored.Precommit, "the precommit left before it was durable")
	require.EqualValues(t, round, restored.GetLockRound())
}
