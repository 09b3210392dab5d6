package loader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// beginEra resets the running group with the flags of a rollback, which loses nothing.
func (o *operator) beginEra() {
	o.requireReset(loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true}, loader.OutcomeComplete)
}

func TestPutWithTheRouteOfTheEarlierEraSucceeds(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 7, 0, shortenHeartbeat)
	client := o.startClient(0)
	require.NoError(t, client.put(laptopKey, laptopKey.ID(), "earlier"))
	o.beginEra()
	var errs []error
	for index := range 16 {
		draft := record.Record{Name: fmt.Sprint("name", index)}
		client.node.Client.Put(laptopKey, draft, lookup.WriteOptions{}, func(_ *record.Record, err error) { errs = append(errs, err) })
		o.RunFor(10 * time.Millisecond)
	}
	o.RunFor(lookup.DefaultTimeout)
	require.Equal(t, make([]error, 16), errs)
}

func TestAppendThatFailsAtANewEraWithAKnownOutcomeIsNotListed(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 7, 0, shortenHeartbeat)
	client := o.startClient(0)
	client.setCapacity(4096)
	client.appendEntry("earlier")
	refusals, appendCount := map[string]error{}, 0
	stopAppends := env.Repeat(client.node.Inboxes.Env, 7*time.Millisecond, func() {
		appendCount++
		value := fmt.Sprint(appendCount)
		options := inbox.Append{Owner: cluster.OwnerKey.ID(), Name: "box", Sender: phoneKey, Value: []byte(value), Timeout: time.Minute}
		client.node.Inboxes.Append(options, func(_ record.ItemID, err error) {
			if err != nil {
				refusals[value] = err
			}
		})
	})
	o.beginEra()
	stopAppends()
	o.RunFor(time.Minute)
	entries, err := awaitResult(client, func(onDone func([]inbox.Entry, error)) {
		client.node.Inboxes.List(cluster.OwnerKey.ID(), "box", 0, onDone)
	})
	require.NoError(t, err)
	require.NotEmpty(t, refusals)
	for _, entry := range entries {
		if refusal := refusals[string(entry.Value)]; refusal != nil {
			require.ErrorIs(t, refusal, lookup.ErrOutcomeUnknown)
		}
	}
}

func TestAccountKeepsItsAllowanceInANewEra(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 7, 0, shortenHeartbeat)
	client := o.startClient(0)
	client.addDevice(laptopKey)
	client.addDevice(identity.NewKey(identity.Seed{9}))
	// fillGeneration stores as many names in the current generation as one change allows.
	fillGeneration := func() {
		require.NoError(t, client.put(laptopKey, accountID, "template"))
		draft := *client.node.Client.GetCached(record.DeriveKey(accountID, "profile")).Record
		for index := range record.MaxAccountNames {
			draft.Name = fmt.Sprint(index)
			signed, err := record.Sign(draft, o.Parameters.ID, laptopKey)
			require.NoError(t, err)
			for _, member := range o.listMembers(0) {
				_, err = member.Groups.Store().Put(signed)
				require.NoError(t, err)
			}
		}
	}
	putNewName := func(name string) {
		_, err := awaitResult(client, func(onDone func(*record.Record, error)) {
			client.node.Client.Put(laptopKey, record.Record{Owner: accountID, Name: name}, lookup.WriteOptions{}, onDone)
		})
		require.NoError(t, err, name)
	}
	o.beginEra()
	o.RunFor(time.Minute)
	fillGeneration()
	putNewName("before the next change")
	client.addDevice(phoneKey)
	client.requireValue(accountID, "template")
	fillGeneration()
	putNewName("after the next change")
}
