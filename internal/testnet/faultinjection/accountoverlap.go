package faultinjection

import (
	"fmt"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/account"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

const overlapCallCount = 6

// overlapAccountChanges holds back the control record of an addition, and those of a concurrent change for longer. Meanwhile
// the new device and its predecessor write, under control records that may never be saved. The addition is then repeated.
func (r *run) overlapAccountChanges() {
	previous, spread := r.account.devices[len(r.account.devices)-1], 8*r.maxDelay
	added, change := r.generateDevice(), pickRandom(r.random, r.addDevice, r.revokeDevices)
	startOther := sync.OnceFunc(func() {
		r.scheduleCall(r.drawDuration(r.maxDelay), func(c *client) { change(c, r.getAccountKey(), func(error) {}) })
	})
	if r.random.IntN(2) == 0 {
		startOther()
	}
	r.scheduleCall(r.drawDuration(4*r.maxDelay), func(c *client) {
		var cancel env.Cancel
		cancel = r.getAccounts(c).Apply(account.Change{Root: r.owner, Added: []identity.ID{added.ID()}, OnAttempt: func(sent *record.Record) {
			r.countSuccess("addition_interrupted", nil)
			c.Host.After(time.Millisecond, cancel)
			r.holdMessages(buildRecordMatcher(sent), allEndpoints, 2*spread)
			r.holdMessages(func(m message.Message) bool {
				write, isWrite := m.(*message.Write)
				return isWrite && write.Records[0].Key() == sent.Key() && write.Records[0].Role == record.RoleRecord && !buildRecordMatcher(sent)(m)
			}, allEndpoints, 3*spread)
			startOther()
			r.scheduleDeviceCalls(added, spread)
			r.scheduleDeviceCalls(previous, spread)
			r.scheduleCall(4*spread, func(c *client) { r.applyAddition(c, added, func(error) {}) })
		}}, func([]identity.ID, error) {})
	})
}

// scheduleDeviceCalls has device write and read a name of its own, from the time at which the held control record arrives.
func (r *run) scheduleDeviceCalls(device *identity.Key, spread time.Duration) {
	name := fmt.Sprintf("%.8s", device.ID())
	for range overlapCallCount {
		delay := 2*spread + r.drawDuration(pickRandom(r.random, spread/2, 2*spread))
		r.scheduleCall(delay, func(c *client) { r.putInAccount(c, device, name, func(error) {}) })
		r.scheduleCall(delay+2*spread, func(c *client) { r.getInAccount(c, name, func(error) {}) })
	}
}

// overlapAccountDeletion creates an account, in which the reader has cached a version that the writer has replaced.
// The writer then deletes the account, while the reader waits for the votes on that name.
func (r *run) overlapAccountDeletion() {
	root, device, reader, writer := identity.GenerateKey(r.random), identity.GenerateKey(r.random), r.clients[2], r.clients[1]
	owner := record.DeriveAccount(root.ID())
	key := record.DeriveKey(owner, accountNames[0])
	put := func(c *client, onSuccess func(*record.Record)) {
		draft := record.Record{Owner: owner, Name: accountNames[0], Value: r.drawValue()}
		c.Node.Client.Put(device, draft, lookup.WriteOptions{}, func(saved *record.Record, err error) {
			if err == nil {
				onSuccess(saved)
			}
		})
	}
	readDuringDeletion := func(latest *record.Record) {
		r.addFilterFor(r.drawDuration(12*r.maxDelay), &filter{matches: buildReadMatcher(key, false), receivers: allEndpoints})
		reader.Node.Client.Get(key, lookup.GetOptions{IsInAccount: true}, func(result lookup.GetResult) {
			if result.Err == nil && (result.Record == nil || result.Record.Version() != latest.Version()) {
				r.reportKeyViolation(key, "stale read: a read during the deletion of an account has missed sequence %d", latest.Sequence)
			}
		})
		r.getAccounts(writer).Delete(root, lookup.WriteOptions{}, func(err error) { r.countSuccess("account_deleted", err) })
	}
	r.getAccounts(writer).Apply(account.Change{Root: root, MayCreate: true, Added: []identity.ID{device.ID()}}, func(_ []identity.ID, err error) {
		if err == nil {
			put(reader, func(*record.Record) { put(writer, readDuringDeletion) })
		}
	})
}
