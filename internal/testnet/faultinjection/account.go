package faultinjection

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"pollen.example/pollen/internal/client/account"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

var accountNames = []string{"profile", "presence"}

// accountWorkload is one account. Its first device is never revoked, and all others are stolen.
type accountWorkload struct {
	id      identity.ID
	devices []*identity.Key
	// adding holds the devices whose addition is running or has lost its client, and revoked those whose revocation is saved.
	adding, revoked map[identity.ID]bool
	// revoking holds the devices whose revocation has begun.
	revoking []identity.ID
	// saved holds the latest saved version of each name, and lastSent the latest record of a stolen device, or nil.
	saved    map[string]record.Version
	lastSent *record.Record
}

func (r *run) getAccountKey() keyspace.Key { return record.DeriveKey(r.account.id, "") }

func (r *run) getAccounts(c *client) *account.Client {
	return &account.Client{Env: c.Host, Lookup: c.Node.Client, NetworkID: r.ring.ID}
}

func (r *run) startAccount() {
	r.account = &accountWorkload{
		id: record.DeriveAccount(r.owner.ID()), devices: []*identity.Key{identity.GenerateKey(r.random)},
		adding: map[identity.ID]bool{}, revoked: map[identity.ID]bool{}, saved: map[string]record.Version{},
	}
	r.addDevice(r.clients[1], r.getAccountKey(), func(error) {})
}

func (r *run) startAccountOperation() {
	c, name := pickRandom(r.random, r.clients[:]...), pickRandom(r.random, accountNames...)
	// Recent devices are the likeliest to have a valid certificate.
	device := pickRandom(r.random, r.account.devices[0], r.account.devices[max(len(r.account.devices)-1-r.random.IntN(3), 0)])
	switch choice := r.random.IntN(20); {
	case !c.Host.IsRunning():
	case choice == 0:
		r.addDevice(c, r.getAccountKey(), func(error) {})
	case choice == 1:
		r.revokeDevices(c, r.getAccountKey(), func(error) {})
	case choice == 2:
		r.listAccount(c, r.getAccountKey(), func(error) {})
	case choice < 5:
		r.lockName(c, name)
	case choice < 12:
		r.putInAccount(c, device, name, func(error) {})
	default:
		r.getInAccount(c, name, func(error) {})
	}
}

func (r *run) addDevice(c *client, _ keyspace.Key, onDone func(error)) {
	r.applyAddition(c, r.generateDevice(), onDone)
}

// generateDevice returns a new device, which is not revoked before applyAddition has ended.
func (r *run) generateDevice() *identity.Key {
	added := identity.GenerateKey(r.random)
	r.account.devices, r.account.adding[added.ID()] = append(r.account.devices, added), true
	return added
}

func (r *run) applyAddition(c *client, added *identity.Key, onDone func(error)) {
	change := account.Change{Root: r.owner, MayCreate: true, Added: []identity.ID{r.account.devices[0].ID(), added.ID()}}
	r.getAccounts(c).Apply(change, func(_ []identity.ID, err error) {
		delete(r.account.adding, added.ID())
		onDone(err)
	})
}

// revokeDevices revokes the stolen devices, except those that a running addition could add again.
func (r *run) revokeDevices(c *client, _ keyspace.Key, onDone func(error)) {
	r.getAccounts(c).ListDevices(r.account.id, 0, func(devices []identity.ID, err error) {
		if err != nil {
			onDone(err)
			return
		}
		stolen := slices.DeleteFunc(devices, func(id identity.ID) bool { return id == r.account.devices[0].ID() || r.account.adding[id] })
		r.account.revoking = append(r.account.revoking, stolen...)
		r.getAccounts(c).Apply(account.Change{Root: r.owner, Revoked: stolen}, func(_ []identity.ID, err error) {
			for _, id := range stolen {
				r.account.revoked[id] = r.account.revoked[id] || err == nil
			}
			r.countSuccess("devices_revoked", err)
			onDone(err)
		})
	})
}

// checkDeviceWrite returns the function that checks the result of a write by device that begins now.
func (r *run) checkDeviceWrite(device identity.ID) func(*record.Record, error) {
	wasRevoked := r.account.revoked[device]
	return func(saved *record.Record, err error) {
		if err != nil {
			return
		}
		if wasRevoked {
			r.reportKeyViolation(r.getAccountKey(), "revoked device: it has saved sequence %d", saved.Sequence)
		}
		if saved.Version().Compare(r.account.saved[saved.Name]) > 0 {
			r.account.saved[saved.Name] = saved.Version()
		}
		r.countSuccess("device_put_saved", nil)
	}
}

func (r *run) putInAccount(c *client, device *identity.Key, name string, onDone func(error)) {
	check := r.checkDeviceWrite(device.ID())
	options := lookup.WriteOptions{OnAttempt: func(sent *record.Record) {
		r.attempted[sent.Version()] = true
		if device != r.account.devices[0] {
			r.account.lastSent = sent
		}
	}}
	c.Node.Client.Put(device, record.Record{Owner: r.account.id, Name: name, Value: r.drawValue()}, options, func(saved *record.Record, err error) {
		check(saved, err)
		onDone(err)
	})
}

// lockName has a thief publish the highest sequence that its last certificate allows.
func (r *run) lockName(c *client, name string) {
	if r.account.lastSent == nil {
		return
	}
	draft := *r.account.lastSent
	draft.Name, draft.Sequence = name, draft.Sequence|(1<<record.GenerationShift-1)
	index := slices.IndexFunc(r.account.devices, func(key *identity.Key) bool { return key.ID() == draft.Certificate.Device })
	signed, err := record.Sign(draft, r.ring.ID, r.account.devices[index])
	if err != nil {
		panic(err)
	}
	r.attempted[signed.Version()] = true
	check := r.checkDeviceWrite(draft.Certificate.Device)
	c.Node.Client.Write([]*record.Record{signed}, lookup.WriteOptions{}, func(err error) { check(signed, err) })
}

// checkAccountRead returns the check of a read that begins now.
func (r *run) checkAccountRead() func(name string, result lookup.GetResult) {
	revoked, saved, startedAt := maps.Clone(r.account.revoked), maps.Clone(r.account.saved), r.network.WallTime()
	return func(name string, result lookup.GetResult) {
		key := record.DeriveKey(r.account.id, name)
		switch {
		case errors.Is(result.Err, lookup.ErrSignerRevoked):
			r.countSuccess("signer_revoked", nil)
			if !slices.ContainsFunc(r.account.revoking, func(id identity.ID) bool { return strings.Contains(result.Err.Error(), id.String()) }) {
				r.reportKeyViolation(key, "false revocation: no call has revoked the signer of name %s: %v", name, result.Err)
			}
		case result.Err != nil:
		case r.checkResult(key, result, startedAt).Compare(saved[name]) < 0:
			r.reportKeyViolation(key, "stale read: name %s of the account is below sequence %d", name, saved[name].Sequence)
		case result.Record != nil && revoked[result.Record.Certificate.Device]:
			r.reportKeyViolation(key, "revoked device: a read has returned its sequence %d", result.Record.Sequence)
		}
	}
}

func (r *run) getInAccount(c *client, name string, onDone func(error)) {
	check := r.checkAccountRead()
	c.Node.Client.Get(record.DeriveKey(r.account.id, name), lookup.GetOptions{IsInAccount: r.random.IntN(2) == 0}, func(result lookup.GetResult) {
		check(name, result)
		onDone(result.Err)
	})
}

func (r *run) listAccount(c *client, key keyspace.Key, onDone func(error)) {
	expected, check := slices.Sorted(maps.Keys(r.account.saved)), r.checkAccountRead()
	r.getAccounts(c).ListNames(r.account.id, 0, func(listed []account.Name, err error) {
		var names []string
		for _, name := range listed {
			names = append(names, name.Name)
			if name.Result != nil {
				check(name.Name, *name.Result)
			}
		}
		if err == nil && slices.ContainsFunc(expected, func(name string) bool { return !slices.Contains(names, name) }) {
			r.reportKeyViolation(key, "omitted entry: the account lists %q, expected %q", names, expected)
		}
		onDone(err)
	})
}

// auditAccount requires that the owner regains a name, whatever the thieves have signed.
func (r *run) auditAccount(onSuccess func()) {
	r.retryEach(r.getAccountKey(), onSuccess, r.addDevice, r.revokeDevices,
		func(c *client, _ keyspace.Key, onDone func(error)) {
			r.putInAccount(c, r.account.devices[0], accountNames[0], onDone)
		},
		func(c *client, _ keyspace.Key, onDone func(error)) { r.getInAccount(c, accountNames[0], onDone) }, r.listAccount)
}
