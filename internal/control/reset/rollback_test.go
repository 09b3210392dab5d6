package reset_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/account"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// requireSuccess runs the network until the operation that start begins has succeeded.
func requireSuccess(c *cluster.Cluster, start func(onDone func(error))) {
	c.T.Helper()
	var errs []error
	start(func(err error) { errs = append(errs, err) })
	c.WaitUntil(time.Minute, func() bool { return len(errs) > 0 })
	require.NoError(c.T, errs[0])
}

// rollBack exports the only group, runs change, loses all members, and restores the export. It then starts a new Client.
func rollBack(c *cluster.Cluster, change func()) {
	members, archive := c.ListMembers(c.FindHealthyGroup(wholeRing)), c.SignReset(nil, wholeRing, 0)
	archive.Host.Kill()
	for _, member := range members {
		archive.ExportRecords(member)
	}
	change()
	cluster.CrashPeers(members)
	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	l.Records = archive.Records
	l.Finish()
	c.Client = c.StartNode(c.AddHost("new client", c.MakeAddress(10001)), node.Options{Key: identity.NewKey(identity.Seed{6})})
	c.ServeFor(time.Second)
}

func TestKnownBugRollbackMakesARevokedDeviceValid(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 30, 0)
	laptop, phone := identity.NewKey(identity.Seed{7}).ID(), identity.NewKey(identity.Seed{8}).ID()
	newAccountClient := func() *account.Client {
		return &account.Client{Env: c.Client.Inboxes.Env, Lookup: c.Client.Client, NetworkID: c.Parameters.ID}
	}
	applyChange := func(change account.Change) {
		change.Root = cluster.OwnerKey
		requireSuccess(c, func(onDone func(error)) {
			newAccountClient().Apply(change, func(_ []identity.ID, err error) { onDone(err) })
		})
	}
	listDevices := func() (devices []identity.ID) {
		requireSuccess(c, func(onDone func(error)) {
			newAccountClient().ListDevices(record.DeriveAccount(cluster.OwnerKey.ID()), 0, func(listed []identity.ID, err error) {
				devices = listed
				onDone(err)
			})
		})
		return devices
	}
	revokeLaptop := func() { applyChange(account.Change{Revoked: []identity.ID{laptop}}) }
	applyChange(account.Change{MayCreate: true, Added: []identity.ID{laptop, phone}})
	rollBack(c, revokeLaptop)
	devices := listDevices()
	knownbug.ExpectFailure(t, "should not contain", func(t require.TestingT) { require.NotContains(t, devices, laptop) }, func() {
		require.ElementsMatch(t, []identity.ID{laptop, phone}, devices)
		revokeLaptop()
		require.Equal(t, []identity.ID{phone}, listDevices())
	})
}
