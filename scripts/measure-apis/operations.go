package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"pollen.example/pollen"
)

// preloadConcurrency limits the writes in progress while a row is prepared.
const preloadConcurrency = 16

// operation is a call on an inbox, an account or a large value. Each interface returns the number of items or bytes that it has read.
type operation struct {
	// prepare sets w.Target, and what else the calls need.
	prepare func(ctx context.Context, d *device, w *workload) error
	callGo  func(ctx context.Context, d *device, w workload) (count int, err error)
	// describe returns the HTTP request and the arguments of the command.
	describe func(w workload) (method, path string, arguments []string)
	// listField names the array in the HTTP response of a listing, for which the command prints one line for each item.
	listField string
	isWrite   bool
}

var operations = map[string]operation{
	"append": {
		prepare: prepareInbox, isWrite: true,
		callGo: func(ctx context.Context, d *device, w workload) (int, error) { return 0, d.appendEntry(ctx, w) },
		describe: func(w workload) (method, path string, arguments []string) {
			return http.MethodPost, "/v1/inboxes/" + w.Target + "?ticket=" + w.Ticket, []string{"inbox", "append", "--ticket", w.Ticket, w.Target}
		},
	},
	"list inbox": {
		prepare: prepareInbox, listField: "entries",
		callGo: func(ctx context.Context, d *device, w workload) (int, error) {
			entries, err := d.peer.ListEntries(ctx, w.Addresses[0])
			return len(entries), err
		},
		describe: func(w workload) (method, path string, arguments []string) {
			return http.MethodGet, "/v1/inboxes/" + w.Target, []string{"inbox", "list", w.Target}
		},
	},
	"get in account": {
		prepare: prepareAccount,
		callGo: func(ctx context.Context, d *device, w workload) (int, error) {
			found, err := d.peer.Get(ctx, w.Addresses[0])
			if err != nil {
				return 0, err
			}
			return len(found.Value), nil
		},
		describe: func(w workload) (method, path string, arguments []string) {
			return http.MethodGet, "/v1/records/" + w.Target + "/0", []string{"get", w.Target + "/0"}
		},
	},
	"list account": {
		prepare: prepareAccount, listField: "results",
		callGo: func(ctx context.Context, d *device, w workload) (int, error) {
			results, err := d.peer.ListRecords(ctx, w.Addresses[0].Owner)
			if err == nil {
				err = w.checkResults(results)
			}
			return len(results), err
		},
		describe: func(w workload) (method, path string, arguments []string) {
			return http.MethodGet, "/v1/accounts/" + w.Target + "/records", []string{"account", "list", w.Target}
		},
	},
	"large put": {
		prepare: func(context.Context, *device, *workload) error { return nil }, isWrite: true,
		callGo: func(ctx context.Context, d *device, w workload) (int, error) {
			_, err := d.putLargeValue(ctx, w)
			return 0, err
		},
		describe: func(workload) (method, path string, arguments []string) {
			return http.MethodPost, "/v1/large-values/self", []string{"large", "put"}
		},
	},
	"large get": {
		prepare: func(ctx context.Context, d *device, w *workload) error {
			address, err := d.putLargeValue(ctx, *w)
			w.Target = address.String()
			return err
		},
		callGo: func(ctx context.Context, d *device, w workload) (int, error) {
			var value bytes.Buffer
			address, err := pollen.ParseBlobAddress(w.Target)
			if err == nil {
				err = d.peer.GetLargeValue(ctx, address, &value)
			}
			return value.Len(), err
		},
		describe: func(w workload) (method, path string, arguments []string) {
			return http.MethodGet, "/v1/large-values/" + w.Target, []string{"large", "get", w.Target}
		},
	},
}

func (w workload) generateValue() []byte {
	value := make([]byte, w.ValueSize)
	_, _ = rand.Read(value) // It never returns an error.
	return value
}

func (d *device) putLargeValue(ctx context.Context, w workload) (pollen.BlobAddress, error) {
	return d.peer.PutLargeValue(ctx, d.key, bytes.NewReader(w.generateValue()), nil)
}

func (d *device) appendEntry(ctx context.Context, w workload) error {
	var ticket pollen.Ticket
	err := ticket.UnmarshalText([]byte(w.Ticket))
	if err == nil {
		_, err = d.peer.AppendEntry(ctx, d.key, w.Addresses[0], w.generateValue(), ticket)
	}
	return err
}

func runConcurrently(count int, write func(index int) error) error {
	var writes errgroup.Group
	writes.SetLimit(preloadConcurrency)
	for index := range count {
		writes.Go(func() error { return write(index) })
	}
	return writes.Wait()
}

func prepareInbox(ctx context.Context, d *device, w *workload) error {
	owner := pollen.GenerateKey()
	address := pollen.Address{Owner: owner.Owner(), Name: "inbox"}
	ticket, _ := d.peer.IssueTicket(owner, address.Name, "sender").MarshalText() // It never fails.
	w.Addresses, w.Target, w.Ticket = []pollen.Address{address}, address.String(), string(ticket)
	err := d.peer.CreateInbox(ctx, owner, address.Name, pollen.InboxLimits{TicketCapacity: pollen.MaxInboxCapacity})
	if err != nil {
		return err
	}
	return runConcurrently(w.ItemCount, func(int) error { return d.appendEntry(ctx, *w) })
}

func prepareAccount(ctx context.Context, d *device, w *workload) error {
	account, err := d.peer.CreateAccount(ctx, pollen.GenerateKey(), d.key.Owner())
	if err != nil {
		return err
	}
	w.Addresses, w.Target = []pollen.Address{{Owner: account.ID, Name: "0"}}, account.ID.String()
	return runConcurrently(w.ItemCount, func(index int) error {
		_, err := d.peer.Put(ctx, d.key, fmt.Sprint(index), bytes.Repeat([]byte("x"), w.ValueSize), pollen.InAccount(account.ID))
		return err
	})
}

// checkCount returns err, or an error unless a call of w has read all that was prepared.
func (o operation) checkCount(w workload, count int, err error) error {
	expectedCount := w.ValueSize
	if o.listField != "" {
		expectedCount = w.ItemCount
	}
	if err == nil && !o.isWrite && count != expectedCount {
		return fmt.Errorf("%s has read %d items or bytes, expected %d", w.Operation, count, expectedCount)
	}
	return err
}

func (o operation) buildInput(w workload) []byte {
	if o.isWrite {
		return w.generateValue()
	}
	return nil
}

func (o operation) callHTTP(ctx context.Context, d *device, w workload) (count int, err error) {
	method, path, _ := o.describe(w)
	body, _, err := d.sendRequest(ctx, method, path, o.buildInput(w), http.Header{})
	if err != nil || o.listField == "" {
		return len(body), err
	}
	var lists map[string][]json.RawMessage
	err = json.Unmarshal(body, &lists)
	return len(lists[o.listField]), err
}

func (o operation) callCommandLine(ctx context.Context, d *device, w workload) (count int, err error) {
	_, _, arguments := o.describe(w)
	if o.isWrite {
		arguments = append(arguments, "--key", d.directory+"/owner.key")
	}
	output, err := d.runCommand(ctx, o.buildInput(w), arguments...)
	if o.listField == "" {
		return len(output), err
	}
	return bytes.Count(output, []byte("\n")), err
}
