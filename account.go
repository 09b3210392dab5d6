package pollen

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/account"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/node"
)

// Limits of an account.
const (
	MaxDevices = record.MaxDevices
	// MaxAccountNames is the number of new names, deleted ones included, that each change of the devices allows.
	MaxAccountNames = record.MaxAccountNames
)

// Account is an owner whose records any of its devices can sign, until the root key revokes that device.
type Account struct {
	// ID takes the place of an owner in the addresses of the account.
	ID      Owner   `json:"account"`
	Devices []Owner `json:"devices"`
}

// Certificate names the device that has signed a record of an account.
type Certificate struct {
	Root      Owner  `json:"root"`
	Device    Owner  `json:"device"`
	Signature []byte `json:"signature"`
	// Generation is that for which Root has signed, or zero if it is that of the record. They differ after a rollback.
	Generation uint64 `json:"generation,omitzero"`
}

// Account returns the id of the account whose root key is k. Its text form starts with "account2".
func (k *Key) Account() Owner { return Owner(record.DeriveAccount(identity.ID(k.Owner()))) }

// IsAccount reports whether o is the id of an account instead of a public key.
func (o Owner) IsAccount() bool { return record.IsAccount(identity.ID(o)) }

// InAccount makes Put, Delete and Update write the name of the account id, with the key of one of its devices. They fail with
// ErrSignerRevoked if it is none.
func InAccount(id Owner) WriteOption { return func(o *writeOptions) { o.account = &id } }

// CreateAccount saves the account of root, which should then stay offline. An existing account gains devices.
func (c *Client) CreateAccount(ctx context.Context, root *Key, devices ...Owner) (*Account, error) {
	return c.changeAccount(ctx, "create account", root, account.Change{MayCreate: true, Added: convertOwners[identity.ID](devices)})
}

// AddDevice lets the key of device write in the account of root. It is safe to repeat.
func (c *Client) AddDevice(ctx context.Context, root *Key, device Owner) (*Account, error) {
	return c.changeAccount(ctx, "add device to", root, account.Change{Added: []identity.ID{identity.ID(device)}})
}

// RevokeDevice removes device from the account of root, and is safe to repeat. From its return on, no new read returns a
// record of that device, and no new write of it is saved. The names that it has written last give ErrSignerRevoked until
// another device puts or deletes them: find them with [Client.ListRecords].
func (c *Client) RevokeDevice(ctx context.Context, root *Key, device Owner) (*Account, error) {
	return c.changeAccount(ctx, "revoke device of", root, account.Change{Revoked: []identity.ID{identity.ID(device)}})
}

func (c *Client) changeAccount(ctx context.Context, operation string, root *Key, change account.Change) (*Account, error) {
	var devices []identity.ID
	start := func(n *node.Node, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		change.Root, change.Timeout, change.OnAttempt = (*identity.Key)(root), options.Timeout, options.OnAttempt
		change.CheckCancelled = options.CheckCancelled
		return c.getAccounts(n).Apply(change, func(saved []identity.ID, err error) {
			devices = saved
			onDone(err)
		})
	}
	_, err := c.startWrite(ctx, operation, root.Account(), lookup.WriteOptions{}, start).Saved()
	if err != nil {
		return nil, err
	}
	return &Account{root.Account(), convertOwners[Owner](devices)}, nil
}

// DeleteAccount deletes all names of the account of root, permanently: later calls fail with ErrRevoked. It is safe to repeat,
// and fails with ErrNotFound if root has no account.
func (c *Client) DeleteAccount(ctx context.Context, root *Key) error {
	start := func(n *node.Node, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		return c.getAccounts(n).Delete((*identity.Key)(root), options, onDone)
	}
	_, err := c.startWrite(ctx, "delete account", root.Account(), lookup.WriteOptions{}, start).Saved()
	return err
}

// GetAccount returns the devices of the account id.
func (c *Client) GetAccount(ctx context.Context, id Owner) (*Account, error) {
	devices, err := readAccount(ctx, c, id, (*account.Client).ListDevices)
	if err != nil {
		return nil, wrapError("get account", id, err)
	}
	return &Account{id, convertOwners[Owner](devices)}, nil
}

// ListRecords reads every name of the account id, and returns the results in the order of the names, except ErrNotFound.
// With ErrIncomplete it returns some of them.
func (c *Client) ListRecords(ctx context.Context, id Owner) ([]Result, error) {
	names, err := readAccount(markTransfer(ctx), c, id, (*account.Client).ListNames)
	err = wrapError("list records of", id, err)
	if err != nil && !errors.Is(err, ErrIncomplete) {
		return nil, err
	}
	results := make([]Result, len(names))
	var unread []Address
	for index, name := range names {
		address := Address{id, name.Name}
		if name.Result == nil {
			unread = append(unread, address)
			continue
		}
		found, err := convertResult(*name.Result)
		results[index] = Result{address, found, wrapError("get", address, err)}
	}
	read := c.GetBatch(ctx, unread)
	for index, name := range names {
		if name.Result == nil {
			results[index], read = read[0], read[1:]
		}
	}
	return slices.DeleteFunc(results, func(result Result) bool { return errors.Is(result.Err, ErrNotFound) }), err
}

func readAccount[T any](
	ctx context.Context, c *Client, id Owner, read func(*account.Client, identity.ID, time.Duration, func(T, error)) env.Cancel,
) (result T, err error) {
	if !id.IsAccount() {
		return result, errNoAccountID
	}
	result, err = awaitOperation(ctx, c, func(n *node.Node, timeout time.Duration, finish func(T, error)) env.Cancel {
		return read(c.getAccounts(n), identity.ID(id), timeout, finish)
	})
	return result, convertReadError(err)
}

var errNoAccountID = fmt.Errorf(`%w: the id of an account starts with "account2"`, ErrInvalid)

// convertReadError makes the deletion of an account look like the revocation of a name.
func convertReadError(err error) error {
	if errors.Is(err, lookup.ErrAccountDeleted) {
		return fmt.Errorf("%w: %w", ErrDeleted, err)
	}
	return err
}

func (c *Client) getAccounts(n *node.Node) *account.Client {
	return &account.Client{Env: c.getDaemon().GetEnv(), Lookup: n.Client, NetworkID: c.getDaemon().Network().ID}
}

// convertOwners never returns nil.
func convertOwners[To, From ~[32]byte](owners []From) []To {
	converted := make([]To, len(owners))
	for index, owner := range owners {
		converted[index] = To(owner)
	}
	return converted
}

func newCertificate(internal *record.Certificate) *Certificate {
	if internal == nil {
		return nil
	}
	return &Certificate{Owner(internal.Root), Owner(internal.Device), slices.Clone(internal.Signature[:]), internal.Generation}
}

func (e *Certificate) toInternal() *record.Certificate {
	if e == nil {
		return nil
	}
	converted := &record.Certificate{Root: identity.ID(e.Root), Device: identity.ID(e.Device), Generation: e.Generation}
	copy(converted.Signature[:], e.Signature)
	return converted
}
