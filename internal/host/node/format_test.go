package node_test

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

// fixtureReadTime is after the expiry of the records named "expired".
var fixtureReadTime = time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)

// openReleasedStore starts a virtual host at address, with the store files of the fixture directory name.
func openReleasedStore(t *testing.T, network *virtual.Network, fixture, name string, address netip.AddrPort) (*virtual.Host, *store.Store) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, name, "store"))))
	files, err := store.OpenFileDisk(directory, nil)
	require.NoError(t, err)
	defer files.Close()
	contents, err := files.Load()
	require.NoError(t, err)
	log := make([]byte, contents.End)
	require.NoError(t, files.Read(log, 0))

	loader := virtual.New(0)
	disk := store.NewMemoryDisk(loader.AddHost(name, address))
	disk.Commit(store.Commit{Data: log, Header: contents.Header}, func(err error) { require.NoError(t, err) })
	loader.RunFor(time.Second)
	host := network.AddHost(name, address)
	host.SetClockOffset(fixtureReadTime.Sub(host.WallTime()))
	disk.SetEnv(host)
	opened, err := store.Open(disk)
	require.NoError(t, err)
	require.False(t, opened.IsNew() || opened.IsDamaged(), name)
	// A checkout is a copy. Package store tests that a migration recognizes the original.
	opened.MarkOriginal()
	return host, opened
}

func loadReleasedKey(t *testing.T, fixture, name string) *identity.Key {
	key, err := keyfile.Load(filepath.Join(fixture, name))
	require.NoError(t, err)
	return key
}

func TestFormat1NetworkServesItsRecords(t *testing.T) {
	testReleasedNetwork(t, "../../../testdata/disk-format-1", 6)
}

func TestFormat2NetworkServesItsRecords(t *testing.T) {
	testReleasedNetwork(t, "../../../testdata/disk-format-2", 5)
}

func TestFormat2NetworkWithMarkersServesItsRecords(t *testing.T) {
	testReleasedNetwork(t, "../../../testdata/disk-format-2-marker", 5)
}

func TestFormat3NetworkServesItsRecords(t *testing.T) {
	testReleasedNetwork(t, "../../../testdata/disk-format-3", 5)
}

// testReleasedNetwork expects storedCount records at each peer: five of the owner, and any readiness probe.
func testReleasedNetwork(t *testing.T, fixture string, storedCount uint64) {
	file, err := netfile.Read(filepath.Join(fixture, "network.toml"))
	require.NoError(t, err)
	resolved, err := file.Resolve()
	require.NoError(t, err)
	network, parameters := virtual.New(1), resolved.Network()

	host, supervisorStore := openReleasedStore(t, network, fixture, "supervisor", parameters.Supervisor.Address)
	supervisor, err := coordinator.New(coordinator.Options{
		Env: host, Network: parameters, Key: loadReleasedKey(t, fixture, "supervisor/supervisor.key"), Store: supervisorStore,
	})
	require.NoError(t, err)
	host.SetReceiver(supervisor.Receive)
	groups := supervisor.Status().Groups
	require.Len(t, groups, 1)
	require.Equal(t, 4, groups[0].Size)

	var peer *node.Node
	for index, contact := range parameters.Bootstrap {
		host, peerStore := openReleasedStore(t, network, fixture, fmt.Sprint("peer-", index), contact.Address)
		require.Len(t, peerStore.StateNames("group/list/"), 1)
		peer, err = node.New(node.Options{
			Env: host, Network: parameters, Key: node.LoadKey(peerStore, host.Random()), Store: peerStore, PublicAddress: contact.Address,
		})
		require.NoError(t, err)
		host.SetReceiver(peer.Receive)
		status := peer.Status()
		require.Equal(t, storedCount, status.RecordCount)
		require.Len(t, status.Memberships, 1)
		membership := status.Memberships[0]
		require.Equal(t, groups[0].Ref, membership.Config.Ref)
		require.Equal(t, status.ID, membership.Config.Members[membership.Slot].ID)
		require.Equal(t, contact.Address, membership.Config.Members[membership.Slot].Address)
	}

	network.RunFor(20 * time.Second)
	owner := loadReleasedKey(t, fixture, "owner.key")
	getKey := func(key keyspace.Key) (result lookup.GetResult) {
		peer.Client.Get(key, lookup.GetOptions{Timeout: 5 * time.Second}, func(r lookup.GetResult) { result = r })
		network.RunFor(5 * time.Second)
		require.NoError(t, result.Err)
		require.NotNil(t, result.Record)
		return result
	}
	getName := func(name string) lookup.GetResult { return getKey(record.DeriveKey(owner.ID(), name)) }
	require.Equal(t, "second", string(getName("profile").Record.Value))
	require.Equal(t, record.KindTombstone, getName("deleted").Record.Kind)
	require.Equal(t, "expiring", string(getName("expiring").Record.Value))
	require.False(t, getName("expiring").Expired)
	require.True(t, getName("expired").Expired)
	require.Equal(t, "manifest", string(getKey(record.DeriveBlobKey(owner.ID(), sha256.Sum256([]byte("manifest")), 0)).Record.Value))

	isSaved := false
	peer.Client.Put(owner, record.Record{Name: "profile", Value: []byte("third")}, lookup.WriteOptions{Timeout: 20 * time.Second},
		func(_ *record.Record, err error) { isSaved = err == nil })
	require.True(t, network.RunUntil(time.Minute, func() bool { return isSaved }))
	require.Equal(t, "third", string(getName("profile").Record.Value))
}
