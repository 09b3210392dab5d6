package former_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/former"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

var (
	memberID = identity.NewKey(identity.Seed{1}).ID()
	loaderID = identity.NewKey(identity.Seed{2}).ID()
	otherID  = identity.NewKey(identity.Seed{3}).ID()
)

// fixture is a member of config, whose range a reset has invalidated.
type fixture struct {
	former.Options
	clock  *virtual.Network
	sealed *former.Sealed
	mux    rpc.Mux
	config *ring.Config
	// from and commit describe the next request.
	from   identity.ID
	commit *ring.Proof
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{clock: virtual.New(1), config: &ring.Config{Members: []ring.Member{{ID: memberID}}}, from: loaderID}
	host := f.clock.AddHost("member", virtual.MakeAddress(0))
	s, err := store.Open(store.NewMemoryDisk(host))
	require.NoError(t, err)
	dropped, err := stored.ReadDropped(s)
	require.NoError(t, err)
	resets := &ring.ResetList{Resets: []ring.Reset{{Number: 1, LoaderKey: loaderID, Ranges: []ring.ResetRange{{}}}}}
	f.Options = former.Options{
		Env: host, Network: &ring.Network{Resets: resets}, Store: s, Dropped: dropped, ID: memberID,
		SendHeartbeats: func(*ring.Config) {}, Interval: time.Second,
	}
	f.sealed, err = former.LoadSealed(f.Options, &f.mux)
	require.NoError(t, err)
	return f
}

func (f *fixture) requestSeal(t *testing.T) (isSealed bool) {
	var reply message.Message
	seal := &message.Seal{Config: f.config, Commit: f.commit}
	f.mux.Dispatch(&rpc.Request{From: f.from, Message: seal, Reply: func(m message.Message) { reply = m }})
	require.True(t, f.clock.RunUntil(time.Second, func() bool { return reply != nil }))
	return reply.(*message.SealReply).IsSealed
}

func TestSealStoresASlotThatThePeerHasNotHeardOf(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.requestSeal(t))
	require.True(t, f.sealed.HoldsKey(keyspace.Key{1}))
	memberships, err := stored.OpenMemberships(f.Store).ReadAll()
	require.NoError(t, err)
	require.Len(t, memberships, 1)
}

func TestSealIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"sender is no loader":     func(f *fixture) { f.from = otherID },
		"configuration is valid":  func(f *fixture) { f.config.Generation = f.Network.Resets.Resets[0].GetFirstGeneration() },
		"peer is no member":       func(f *fixture) { f.config.Members[0].ID = otherID },
		"another network":         func(f *fixture) { f.config.NetworkID[0]++ },
		"records may be deleted":  func(f *fixture) { f.Dropped.Add(f.config.Ref) },
		"commit has no signature": func(f *fixture) { f.commit = &ring.Proof{Base: f.config} },
	} {
		f := newFixture(t)
		prepare(f)
		require.False(t, f.requestSeal(t), name)
	}
}
