package account_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/account"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

var laptop, phone = static.MakeKey(1 << 42), static.MakeKey(1 << 43)

// fixture is one group with an account of two devices. Cluster.Owner is the root key.
type fixture struct {
	*static.Cluster

	members []*static.Peer
	proof   *ring.Proof
	id      identity.ID
}

func startFixture(t *testing.T, memberCount int) *fixture {
	f := &fixture{Cluster: static.New(t)}
	f.members, f.id = f.AddMembers(memberCount), record.DeriveAccount(f.Owner.ID())
	for _, p := range f.members {
		statesync.New(statesync.Options{Env: p, Transport: p.Endpoint, Mux: p.Mux, Store: p.Store})
	}
	f.proof = f.StartGroup("*", 1, f.members)
	f.apply(account.Change{MayCreate: true, Added: []identity.ID{laptop.ID(), phone.ID()}})
	return f
}

func (f *fixture) addAccountClient() *account.Client {
	p := f.AddReader(f.proof)
	return &account.Client{Env: p, Lookup: p.Client, NetworkID: f.Parameters.ID}
}

func (f *fixture) apply(change account.Change) {
	change.Root = f.Owner
	require.NoError(f.T, static.Await(f.Cluster, func(onDone func(error)) {
		f.addAccountClient().Apply(change, func(_ []identity.ID, err error) { onDone(err) })
	}))
}

func (f *fixture) revokeLaptop() { f.apply(account.Change{Revoked: []identity.ID{laptop.ID()}}) }

func (f *fixture) put(p *static.Peer, device *identity.Key, name, value string) (saved *record.Record, err error) {
	err = static.Await(f.Cluster, func(onDone func(error)) {
		p.Client.Put(device, record.Record{Owner: f.id, Name: name, Value: []byte(value)}, lookup.WriteOptions{}, func(r *record.Record, err error) {
			saved = r
			onDone(err)
		})
	})
	return saved, err
}

func (f *fixture) requirePut(device *identity.Key, name, value string) *record.Record {
	saved, err := f.put(f.AddReader(f.proof), device, name, value)
	require.NoError(f.T, err)
	return saved
}

// get reads without the hint, through a new client.
func (f *fixture) get(name string) lookup.GetResult {
	return f.Get(f.AddReader(f.proof), record.DeriveKey(f.id, name))
}

// signLast returns a record of the laptop with the highest sequence that the certificate in template allows.
func (f *fixture) signLast(template *record.Record, name string) *record.Record {
	draft := *template
	draft.Name, draft.Sequence = name, template.Sequence|(1<<record.GenerationShift-1)
	signed, err := record.Sign(draft, f.Parameters.ID, laptop)
	require.NoError(f.T, err)
	return signed
}

func (f *fixture) listNames() (names []string, err error) {
	err = static.Await(f.Cluster, func(onDone func(error)) {
		f.addAccountClient().ListNames(f.id, 0, func(listed []account.Name, err error) {
			for _, name := range listed {
				names = append(names, name.Name)
			}
			onDone(err)
		})
	})
	return names, err
}

func TestIDOfAnAccountStartsWithItsName(t *testing.T) {
	require.Regexp(t, "^account2", record.DeriveAccount(laptop.ID()).String())
}

func TestRevokedDeviceIsNeitherReadNorSavedAndLocksNobodyOut(t *testing.T) {
	f := startFixture(t, 7)
	attacker, owner := f.AddReader(f.proof), f.AddReader(f.proof)
	old, err := f.put(attacker, laptop, "profile", "old")
	require.NoError(t, err)
	kept, err := f.put(owner, phone, "presence", "kept")
	require.NoError(t, err)
	require.NoError(t, f.Write(attacker, f.signLast(old, "profile")))
	_, err = f.put(owner, phone, "profile", "locked out")
	require.ErrorIs(t, err, lookup.ErrSuperseded)

	f.revokeLaptop()
	require.ErrorIs(t, f.get("profile").Err, lookup.ErrSignerRevoked)
	require.ErrorIs(t, f.Get(attacker, old.Key()).Err, lookup.ErrSignerRevoked)
	require.Equal(t, kept, f.get("presence").Record)
	require.ErrorIs(t, f.Write(f.AddReader(f.proof), f.signLast(old, "presence")), record.ErrInvalid)
	_, err = f.put(attacker, laptop, "new", "")
	require.ErrorIs(t, err, lookup.ErrSignerRevoked)
	require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	names, err := f.listNames()
	require.NoError(t, err)
	require.Equal(t, []string{"presence", "profile"}, names)

	// The owner's client still has the certificate of the first generation.
	for _, name := range names {
		saved, err := f.put(owner, phone, name, "new")
		require.NoError(t, err)
		f.StoreRecord(f.signLast(old, name), f.members)
		require.Equal(t, saved, f.get(name).Record)
	}
}

func TestReaderRejectsARevokedDeviceThatOnlyOneHonestVoterKnowsOf(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 64)
	stolen := f.signLast(f.requirePut(laptop, "profile", "old"), "profile")
	controlKey := record.DeriveKey(f.id, "")
	oldControl := f.Get(f.AddReader(f.proof), controlKey).Record
	f.revokeLaptop()
	f.RunFor(time.Second)
	colluders, honest := static.PickColluders(f.members)
	for _, p := range append(colluders, honest[:21]...) {
		p.Delay = time.Millisecond
		p.Store.DeleteOutside(nil)
		f.StoreRecord(oldControl, []*static.Peer{p})
		f.StoreRecord(stolen, []*static.Peer{p})
	}
	require.ErrorIs(t, f.get("profile").Err, lookup.ErrSignerRevoked)
	require.Error(t, f.Write(f.AddReader(f.proof), f.signLast(stolen, "other")))
}

func TestDeviceSignsNeitherAControlRecordNorARevocationNorALaterGeneration(t *testing.T) {
	f := startFixture(t, 4)
	valid := f.requirePut(laptop, "profile", "")
	control := f.Get(f.AddReader(f.proof), record.DeriveKey(f.id, "")).Record
	for name, edit := range map[string]func(*record.Record){
		"control record": func(r *record.Record) { r.Name, r.Sequence, r.Value = "", 9, control.Value },
		"deletion": func(r *record.Record) {
			r.Name, r.Kind, r.Sequence = "", record.KindRevocation, record.RevocationSequence
		},
		"revocation":       func(r *record.Record) { r.Kind, r.Sequence = record.KindRevocation, record.RevocationSequence },
		"later generation": func(r *record.Record) { r.Sequence += 1 << record.GenerationShift },
		"other device":     func(r *record.Record) { r.Certificate.Device = phone.ID() },
		"own root": func(r *record.Record) {
			r.Name, r.Sequence, r.Value, *r.Certificate = "", 9, control.Value, record.Certificate{Root: laptop.ID(), Device: laptop.ID()}
		},
		"other account":  func(r *record.Record) { r.Owner = record.DeriveAccount(phone.ID()) },
		"ordinary owner": func(r *record.Record) { r.Owner = phone.ID() },
	} {
		draft := *valid
		draft.Certificate = new(*valid.Certificate)
		edit(&draft)
		signed, err := record.Sign(draft, f.Parameters.ID, laptop)
		if err == nil {
			err = signed.Verify(f.Parameters.ID)
		}
		require.ErrorIs(t, err, record.ErrInvalid, name)
	}
}

func TestAddingARevokedKeyAgainRevivesNoRecord(t *testing.T) {
	f := startFixture(t, 4)
	f.requirePut(laptop, "profile", "stolen")
	f.revokeLaptop()
	f.apply(account.Change{Added: []identity.ID{laptop.ID()}})
	require.ErrorIs(t, f.get("profile").Err, lookup.ErrSignerRevoked)
	require.Equal(t, f.requirePut(laptop, "profile", "new"), f.get("profile").Record)
}

func TestLookupTakesNoFurtherRoundTrip(t *testing.T) {
	f := startFixture(t, 7)
	reader := f.AddReader(f.proof)
	reader.Delay = 100 * time.Millisecond
	measureRead := func(saved *record.Record) time.Duration {
		f.RunFor(time.Second)
		startedAt, options := f.Now(), lookup.GetOptions{IsInAccount: saved.IsSignedByDevice()}
		require.Equal(t, saved, static.Await(f.Cluster, func(onDone func(lookup.GetResult)) { reader.Client.Get(saved.Key(), options, onDone) }).Record)
		return f.Now() - startedAt
	}
	var ordinary, inAccount []time.Duration
	for index := range 9 {
		// Each read needs a new control record.
		f.apply(account.Change{})
		ordinary = append(ordinary, measureRead(f.Put(f.AddReader(f.proof), record.Record{Name: fmt.Sprint(index), Value: []byte("value")})))
		inAccount = append(inAccount, measureRead(f.requirePut(phone, fmt.Sprint(index), "value")))
	}
	slices.Sort(ordinary)
	slices.Sort(inAccount)
	require.Less(t, inAccount[4], ordinary[4]+reader.Delay, "%v against %v", inAccount, ordinary)
}

func TestConcurrentChangesLoseNoRevocation(t *testing.T) {
	f := startFixture(t, 7)
	remainingCount, expected := 0, []identity.ID{phone.ID()}
	start := func(change account.Change) {
		remainingCount++
		change.Root, change.Timeout = f.Owner, time.Minute
		var apply func()
		apply = func() {
			f.addAccountClient().Apply(change, func(_ []identity.ID, err error) {
				if errors.Is(err, lookup.ErrOutcomeUnknown) {
					apply()
					return
				}
				require.NoError(t, err)
				remainingCount--
			})
		}
		apply()
	}
	start(account.Change{Revoked: []identity.ID{laptop.ID()}})
	for index := range uint64(5) {
		expected = append(expected, static.MakeKey(1<<44+index).ID())
		start(account.Change{Added: []identity.ID{expected[index+1]}})
	}
	require.True(t, f.RunUntil(2*time.Minute, func() bool { return remainingCount == 0 }))
	require.ElementsMatch(t, expected, static.Await(f.Cluster, func(onDone func([]identity.ID)) {
		f.addAccountClient().ListDevices(f.id, 0, func(devices []identity.ID, _ error) { onDone(devices) })
	}))
}

func TestPutsKeepTheirOrderAcrossANewCertificate(t *testing.T) {
	f := startFixture(t, 4)
	p := f.AddReader(f.proof)
	_, err := f.put(p, phone, "a", "")
	require.NoError(t, err)
	f.revokeLaptop()
	var sequences []uint64
	for index := range 20 {
		draft := record.Record{Owner: f.id, Name: "a", Value: fmt.Append(nil, index)}
		p.Client.Put(phone, draft, lookup.WriteOptions{}, func(saved *record.Record, err error) {
			require.NoError(t, err)
			require.NoError(t, saved.Verify(f.Parameters.ID))
			sequences = append(sequences, saved.Sequence)
		})
		f.RunFor(30 * time.Millisecond)
	}
	f.RunFor(5 * time.Second)
	require.Len(t, sequences, 20)
	require.IsIncreasing(t, sequences)
	require.Equal(t, "19", string(f.get("a").Record.Value))
}

func TestNamesOfARevokedDeviceDoNotCount(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4)
	template := f.requirePut(laptop, "first", "")
	for index := range record.MaxAccountNames - 1 {
		f.StoreRecord(f.signLast(template, fmt.Sprint(index)), f.members)
	}
	_, err := f.put(f.AddReader(f.proof), phone, "new", "")
	require.ErrorIs(t, err, lookup.ErrQuota)
	f.requirePut(phone, "first", "")
	f.revokeLaptop()
	f.requirePut(phone, "new", "")
	names, err := f.listNames()
	require.NoError(t, err)
	require.Len(t, names, record.MaxAccountNames+1)
}

// Transfers merge the names that a thief has given to single members.
func TestMergedNamesOfARevokedDeviceHideNoLaterName(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4)
	template := f.requirePut(laptop, "first", "")
	for index := range 65 * record.MaxAccountNames {
		if index%1024 == 0 {
			// A store limits its unsynchronized writes.
			f.RunFor(time.Second)
		}
		f.StoreRecord(f.signLast(template, fmt.Sprint(index)), f.members)
	}
	f.revokeLaptop()
	f.requirePut(phone, "new", "")
	names, err := f.listNames()
	require.ErrorIs(t, err, lookup.ErrIncomplete)
	require.Contains(t, names, "new")
}

func TestListingResolvesOnlyTheNamesThatNeedNoRead(t *testing.T) {
	f := startFixture(t, 4)
	reader := f.addAccountClient()
	f.requirePut(laptop, "revoked", "")
	f.revokeLaptop()
	saved, replaced := f.requirePut(phone, "saved", "value"), f.requirePut(phone, "replaced", "old")
	resign := func(draft record.Record) *record.Record {
		signed, err := record.Sign(draft, f.Parameters.ID, phone)
		require.NoError(t, err)
		return signed
	}
	expiring, lost := *saved, *replaced
	expiring.Name, expiring.ExpiresAt = "expiring", 1
	f.StoreRecord(resign(expiring), f.members)
	// The reader has returned a version that the members then lose.
	lost.Sequence++
	f.StoreRecord(resign(lost), f.members)
	static.Await(f.Cluster, func(onDone func(lookup.GetResult)) { reader.Lookup.Get(replaced.Key(), lookup.GetOptions{}, onDone) })
	for _, member := range f.members {
		member.Store.Discard(replaced.Key())
	}
	f.StoreRecord(replaced, f.members)

	names := static.Await(f.Cluster, func(onDone func([]account.Name)) {
		reader.ListNames(f.id, 0, func(listed []account.Name, _ error) { onDone(listed) })
	})
	require.Equal(t, []account.Name{{Name: "expiring"}, {Name: "replaced"}}, names[:2])
	require.ErrorIs(t, names[2].Result.Err, lookup.ErrSignerRevoked)
	require.Equal(t, saved.Version(), names[3].Result.Record.Version())
}

func TestDeletionFreesAllNamesForGood(t *testing.T) {
	f := startFixture(t, 4)
	p := f.AddReader(f.proof)
	old, err := f.put(p, phone, "profile", "secret")
	require.NoError(t, err)
	require.NoError(t, static.Await(f.Cluster, func(onDone func(error)) { f.addAccountClient().Delete(f.Owner, lookup.WriteOptions{}, onDone) }))
	f.RunFor(time.Second)
	f.StoreRecord(old, f.members)
	require.Zero(t, static.CountHolders(f.members, old))
	require.ErrorIs(t, f.Get(p, old.Key()).Err, lookup.ErrAccountDeleted)
	_, err = f.put(f.AddReader(f.proof), phone, "profile", "")
	require.ErrorIs(t, err, lookup.ErrAccountDeleted)
	_, err = f.listNames()
	require.ErrorIs(t, err, lookup.ErrAccountDeleted)
}

func TestWatchFollowsRevocationsAndTheDeletion(t *testing.T) {
	f := startFixture(t, 7)
	var states []string
	f.AddReader(f.proof).Client.WatchAddress(f.id, "profile", nil, func(result lookup.GetResult) {
		switch {
		case result.Record != nil:
			states = append(states, string(result.Record.Value))
		case result.Err == nil:
			states = append(states, "absent")
		case errors.Is(result.Err, lookup.ErrSignerRevoked):
			states = append(states, "revoked")
		default:
			require.ErrorIs(t, result.Err, lookup.ErrAccountDeleted)
			states = append(states, "deleted")
		}
	})
	for _, step := range []func(){
		func() { f.requirePut(laptop, "profile", "laptop") }, f.revokeLaptop, func() { f.requirePut(phone, "profile", "phone") },
		func() { f.addAccountClient().Delete(f.Owner, lookup.WriteOptions{}, func(error) {}) }, func() {},
	} {
		f.RunFor(3 * time.Second)
		step()
	}
	f.RunFor(5 * time.Minute)
	require.Equal(t, []string{"absent", "laptop", "revoked", "phone", "deleted"}, states)
}
