package reset_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/account"
	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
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

// Anyone who has kept the control record that the rollback has lost can send it again.
func TestKnownBugControlRecordFromBeforeARollbackDropsLaterEntries(t *testing.T) {
	slowtest.Skip(t)
	c, owner := startRing(t, 30, 0), cluster.OwnerKey
	// Each change of the limits is a rotation.
	setCapacity := func(name string, capacity uint16) {
		limits := record.InboxLimits{StrangerCapacity: capacity, TicketCapacity: 1}
		requireSuccess(c, func(onDone func(error)) { c.Client.Inboxes.Create(owner, name, limits, lookup.WriteOptions{}, onDone) })
	}
	appendEntry := func(name string) {
		requireSuccess(c, func(onDone func(error)) {
			c.Client.Inboxes.Append(inbox.Append{Owner: owner.ID(), Name: name, Sender: owner}, func(_ record.ItemID, err error) { onDone(err) })
		})
	}
	countEntries := func(name string) (entryCount int) {
		requireSuccess(c, func(onDone func(error)) {
			c.Client.Inboxes.List(owner.ID(), name, 0, func(entries []inbox.Entry, err error) {
				entryCount = len(entries)
				onDone(err)
			})
		})
		return entryCount
	}
	setCapacity("rotated", 8)
	setCapacity("unchanged", 8)
	var lostControl *record.Record
	rollBack(c, func() {
		for rotation := range uint16(record.OpenGenerationCount + 1) {
			setCapacity("rotated", 9+rotation)
		}
		lostControl = c.Client.Client.GetCached(record.DeriveInboxKey(owner.ID(), "rotated"))
	})
	appendEntry("rotated")
	appendEntry("unchanged")
	require.Equal(t, 1, countEntries("rotated"))
	requireSuccess(c, func(onDone func(error)) { c.Client.Client.WriteInbox(lostControl, nil, time.Minute, onDone) })
	entryCount := countEntries("rotated")
	knownbug.ExpectFailure(t, "actual +: 0", func(t require.TestingT) { require.Equal(t, 1, entryCount) }, func() {
		require.Equal(t, 1, countEntries("unchanged"))
		appendEntry("rotated")
		require.Equal(t, 1, countEntries("rotated"))
	})
}
