package loader_test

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
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

var (
	laptopKey, phoneKey = identity.NewKey(identity.Seed{7}), identity.NewKey(identity.Seed{8})
	accountID           = record.DeriveAccount(cluster.OwnerKey.ID())
)

// rollBack exports the only group, runs change, loses all members, and restores the export. It returns those members.
func (o *operator) rollBack(change func()) []*cluster.Peer {
	archive, members := o.exportNetwork(), o.listMembers(0)
	change()
	cluster.CrashPeers(members)
	o.requireReset(loader.Request{Prefixes: wholeRing, Archive: archive, MembersGone: true, AcceptRollback: true}, loader.OutcomeRollback)
	o.RunFor(time.Minute)
	return members
}

// spreadRecords gives the records of the stopped peers to the current members, as their return to the group would.
func (o *operator) spreadRecords(peers []*cluster.Peer) {
	source := o.OpenStore(peers[0].Disk)
	for _, member := range o.listMembers(0) {
		for entry := range source.Entries(wholeRing[0]) {
			r, err := source.Get(entry.Key)
			require.NoError(o.T, err)
			_, err = member.Groups.Store().Put(r)
			require.NoError(o.T, err)
		}
	}
}

// testClient is a process whose calls run the network until they end.
type testClient struct {
	*operator

	node *node.Node
}

func (o *operator) startClient(index int) testClient {
	host := o.AddHost("client", o.MakeAddress(operatorIndex+1+index))
	return testClient{o, o.StartNode(host, node.Options{Key: identity.GenerateKey(host.Random())})}
}

func awaitResult[T any](c testClient, start func(onDone func(T, error))) (result T, err error) {
	c.T.Helper()
	isDone := false
	start(func(value T, outcome error) { result, err, isDone = value, outcome, true })
	require.True(c.T, c.RunUntil(time.Minute, func() bool { return isDone }))
	return result, err
}

// put writes the name "profile" of owner, which is an account or signer itself.
func (c testClient) put(signer *identity.Key, owner identity.ID, value string) error {
	_, err := awaitResult(c, func(onDone func(*record.Record, error)) {
		c.node.Client.Put(signer, record.Record{Owner: owner, Name: "profile", Value: []byte(value)}, lookup.WriteOptions{}, onDone)
	})
	return err
}

func describeValue(result lookup.GetResult) (string, error) {
	if result.Record == nil {
		return "", result.Err
	}
	return string(result.Record.Value), nil
}

func (c testClient) get(owner identity.ID) (string, error) {
	return awaitResult(c, func(onDone func(string, error)) {
		options := lookup.GetOptions{IsInAccount: record.IsAccount(owner)}
		c.node.Client.Get(record.DeriveKey(owner, "profile"), options, func(result lookup.GetResult) { onDone(describeValue(result)) })
	})
}

func (c testClient) requireValue(owner identity.ID, expected string) {
	c.T.Helper()
	value, err := c.get(owner)
	require.NoError(c.T, err)
	require.Equal(c.T, expected, value)
}

func (c testClient) requireReadError(owner identity.ID, expected error) {
	c.T.Helper()
	_, err := c.get(owner)
	require.ErrorIs(c.T, err, expected)
}

func (c testClient) newAccountClient() *account.Client {
	return &account.Client{Env: c.node.Inboxes.Env, Lookup: c.node.Client, NetworkID: c.Parameters.ID}
}

func (c testClient) changeDevices(change account.Change) {
	c.T.Helper()
	change.Root, change.MayCreate = cluster.OwnerKey, true
	_, err := awaitResult(c, func(onDone func([]identity.ID, error)) { c.newAccountClient().Apply(change, onDone) })
	require.NoError(c.T, err)
}

func (c testClient) addDevice(key *identity.Key) {
	c.T.Helper()
	c.changeDevices(account.Change{Added: []identity.ID{key.ID()}})
}

// setCapacity creates the inbox, or rotates it.
func (c testClient) setCapacity(capacity uint16) {
	c.T.Helper()
	_, err := awaitResult(c, func(onDone func(bool, error)) {
		limits := record.InboxLimits{StrangerCapacity: capacity, TicketCapacity: 1}
		c.node.Inboxes.Create(cluster.OwnerKey, "box", limits, lookup.WriteOptions{}, func(err error) { onDone(true, err) })
	})
	require.NoError(c.T, err)
}

func (c testClient) appendEntry(value string) record.ItemID {
	c.T.Helper()
	id, err := awaitResult(c, func(onDone func(record.ItemID, error)) {
		c.node.Inboxes.Append(inbox.Append{Owner: cluster.OwnerKey.ID(), Name: "box", Sender: phoneKey, Value: []byte(value)}, onDone)
	})
	require.NoError(c.T, err)
	return id
}

func (c testClient) requireEntries(expected ...string) {
	c.T.Helper()
	entries, err := awaitResult(c, func(onDone func([]inbox.Entry, error)) { c.node.Inboxes.List(cluster.OwnerKey.ID(), "box", 0, onDone) })
	require.NoError(c.T, err)
	var values []string
	for _, entry := range entries {
		values = append(values, string(entry.Value))
	}
	require.ElementsMatch(c.T, expected, values)
}

func TestLostControlRecordDropsNoEntryFromAfterTheRollback(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 30, 0, shortenHeartbeat)
	owner, sender := o.startClient(0), o.startClient(1)
	owner.setCapacity(8)
	sender.appendEntry("restored")
	lostMembers := o.rollBack(func() {
		for rotation := range uint16(2 * record.OpenGenerationCount) {
			owner.setCapacity(9 + rotation)
		}
		o.RunFor(10 * time.Second)
		sender.appendEntry("lost")
		owner.requireEntries("restored", "lost")
	})

	// Neither the listing that the owner has cached nor the sender's control record brings anything back.
	sender.appendEntry("later")
	owner.requireEntries("restored", "later")
	o.spreadRecords(lostMembers)
	o.startClient(2).requireEntries("restored", "lost", "later")
}

func TestRotationAfterARollbackKeepsTheRestoredEntries(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 30, 0, shortenHeartbeat)
	owner := o.startClient(0)
	owner.setCapacity(8)
	owner.appendEntry("restored")
	handled := owner.appendEntry("acknowledged")
	lostMembers := o.rollBack(func() { owner.setCapacity(9) })
	owner.appendEntry("later")
	_, err := awaitResult(owner, func(onDone func(bool, error)) {
		owner.node.Inboxes.Acknowledge(cluster.OwnerKey, "box", []record.ItemID{handled}, lookup.WriteOptions{}, func(err error) { onDone(true, err) })
	})
	require.NoError(t, err)
	for rotation := range uint16(6) {
		owner.setCapacity(10 + rotation)
		o.spreadRecords(lostMembers)
		o.startClient(1+int(rotation)).requireEntries("restored", "later")
	}
}

func TestLimitsFromAfterARollbackOutrankTheLostOnes(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 30, 0, shortenHeartbeat)
	owner := o.startClient(0)
	owner.setCapacity(8)
	lostMembers := o.rollBack(func() { owner.setCapacity(1) })
	owner.setCapacity(8)
	o.spreadRecords(lostMembers)
	owner.appendEntry("first")
	owner.appendEntry("second")
}

func TestRevocationAfterARollbackOutranksTheLostGenerations(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 30, 0, shortenHeartbeat)
	root, laptop, phone := o.startClient(0), o.startClient(1), o.startClient(2)
	root.changeDevices(account.Change{Added: []identity.ID{laptopKey.ID(), phoneKey.ID()}})
	require.NoError(t, phone.put(phoneKey, accountID, "restored"))
	lostMembers := o.rollBack(func() {
		root.addDevice(identity.NewKey(identity.Seed{9}))
		root.addDevice(identity.NewKey(identity.Seed{10}))
		laptop.requireValue(accountID, "restored")
		require.NoError(t, laptop.put(laptopKey, accountID, "lost"))
	})

	root.changeDevices(account.Change{Revoked: []identity.ID{laptopKey.ID()}})
	require.ErrorIs(t, laptop.put(laptopKey, accountID, "revoked"), lookup.ErrSignerRevoked)
	o.startClient(3).requireValue(accountID, "restored")
	names, err := awaitResult(root, func(onDone func([]account.Name, error)) { root.newAccountClient().ListNames(accountID, 0, onDone) })
	require.NoError(t, err)
	require.Len(t, names, 1)

	o.spreadRecords(lostMembers)
	o.startClient(4).requireReadError(accountID, lookup.ErrSignerRevoked)
	require.NoError(t, phone.put(phoneKey, accountID, "later"))
	laptop.requireValue(accountID, "later")
}

func TestRunningClientReturnsNoLostVersion(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 30, 0, shortenHeartbeat)
	writer, phone, reader := o.startClient(0), o.startClient(1), o.startClient(2)
	owners, watched := []identity.ID{laptopKey.ID(), accountID}, map[identity.ID]string{}
	writer.addDevice(laptopKey)
	for _, owner := range owners {
		require.NoError(t, writer.put(laptopKey, owner, "restored"))
		reader.node.Client.WatchAddress(owner, "profile", nil, func(result lookup.GetResult) { watched[owner], _ = describeValue(result) })
	}
	lostMembers := o.rollBack(func() {
		phone.addDevice(phoneKey)
		require.NoError(t, phone.put(laptopKey, laptopKey.ID(), "lost"))
		require.NoError(t, phone.put(phoneKey, accountID, "lost"))
		for _, owner := range owners {
			reader.requireValue(owner, "lost")
			o.WaitUntil(time.Minute, func() bool { return watched[owner] == "lost" })
		}
	})

	require.ErrorIs(t, phone.put(phoneKey, accountID, "never added"), lookup.ErrSignerRevoked)
	for _, owner := range owners {
		reader.requireReadError(owner, lookup.ErrVersionLost)
		require.Empty(t, watched[owner])
		writer.requireValue(owner, "restored")
		require.NoError(t, writer.put(laptopKey, owner, "later"))
		reader.requireValue(owner, "later")
		o.WaitUntil(time.Minute, func() bool { return watched[owner] == "later" })
	}
	o.spreadRecords(lostMembers)
	for index, owner := range owners {
		o.startClient(3+index).requireValue(owner, "later")
	}
}

func TestRollbackDoesNotResumeAResetThatKeepsTheEra(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 30, 0, shortenHeartbeat)
	archive, members := o.exportNetwork(), o.listMembers(0)
	o.runAtStep(loader.StepSeal, func() {
		cluster.CrashPeers(members)
		o.host.Kill()
	})
	o.startReset(loader.Request{Prefixes: wholeRing})
	require.False(t, o.waitForExit())
	o.requireReset(loader.Request{Prefixes: wholeRing, Archive: archive, MembersGone: true, AcceptRollback: true}, loader.OutcomeRollback)
	require.Equal(t, record.Eras{Current: 1}, o.WaitUntilHealthy(time.Minute)[0].GetEras())
}

// Honest members refuse the record of the revoked laptop, but a colluder can supply it in a transfer.
func TestKnownBugRevokedDeviceAndColluderBlockANameAfterARollback(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 30, 0, shortenHeartbeat)
	client := o.startClient(0)
	client.changeDevices(account.Change{Added: []identity.ID{laptopKey.ID(), phoneKey.ID()}})
	require.NoError(t, client.put(laptopKey, accountID, "restored"))
	draft := *client.node.Client.GetCached(record.DeriveKey(accountID, "profile")).Record
	revocation := account.Change{Revoked: []identity.ID{laptopKey.ID()}}
	client.changeDevices(revocation)
	o.rollBack(func() {})

	certificate := *draft.Certificate
	certificate.Generation = draft.GetGeneration()
	draft.Certificate, draft.Sequence = &certificate, 1<<record.EraShift|(1<<record.GenerationShift-1)
	blocking, err := record.Sign(draft, o.Parameters.ID, laptopKey)
	require.NoError(t, err)
	_, err = awaitResult(client, func(onDone func(bool, error)) {
		client.node.Client.Write([]*record.Record{blocking}, lookup.WriteOptions{}, func(err error) { onDone(true, err) })
	})
	require.ErrorIs(t, err, record.ErrInvalid)
	for _, member := range o.listMembers(0) {
		_, err = member.Groups.Store().Put(blocking)
		require.NoError(t, err)
	}
	err = client.put(phoneKey, accountID, "later")
	knownbug.ExpectFailure(t, "superseded", func(t require.TestingT) { require.NoError(t, err) }, func() {
		client.requireReadError(accountID, lookup.ErrSignerRevoked)
		client.changeDevices(revocation)
		require.NoError(t, client.put(phoneKey, accountID, "later"))
		client.requireValue(accountID, "later")
	})
}
