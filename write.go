package pollen

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/node"
)

// Put saves value under name and returns the signed record. It takes effect at most once, and outranks every
// write of any device that was sent before the call, even a failed one. After an error it can take effect only if
// the error matches ErrOutcomeUnknown.
func (c *Client) Put(ctx context.Context, key *Key, name string, value []byte, options ...WriteOption) (*Record, error) {
	return c.StartPut(ctx, key, name, value, options...).Saved()
}

// Delete saves a tombstone under name, like [Client.Put]. No older version can be served again. It fails with ErrInvalid
// if name was never written and is the address of a blob.
func (c *Client) Delete(ctx context.Context, key *Key, name string, options ...WriteOption) (*Record, error) {
	return c.StartDelete(ctx, key, name, options...).Saved()
}

// Revoke deletes name permanently: every later write of it fails with ErrRevoked, whoever holds key. It is safe to
// repeat. It outranks every version, so a thief of key cannot prevent it, and neither can a write of another device
// that follows the test of its precondition.
func (c *Client) Revoke(ctx context.Context, key *Key, name string, options ...WriteOption) (*Record, error) {
	return c.StartRevoke(ctx, key, name, options...).Saved()
}

// PutBlob saves an immutable value. Its address is the [Record.BlobAddress] of the result, which includes the expiry.
func (c *Client) PutBlob(ctx context.Context, key *Key, value []byte, options ...WriteOption) (*Record, error) {
	return c.StartPutBlob(ctx, key, value, options...).Saved()
}

// Publish saves records that were signed elsewhere, of any owners, and needs no key. It sends
// nothing unless all of them are valid. After ErrOutcomeUnknown, some may be saved.
func (c *Client) Publish(ctx context.Context, records ...*Record) error {
	_, err := c.StartPublish(ctx, records...).Saved()
	return err
}

// StartPut begins a [Client.Put]. The puts and deletions of one address take effect in the order of their start.
// Of consecutive ones that wait and have no precondition, only the last is sent, and all succeed with it.
func (c *Client) StartPut(ctx context.Context, key *Key, name string, value []byte, options ...WriteOption) *PendingWrite {
	return c.startDraft(ctx, "put", Address{key.Owner(), name}, key, Record{Name: name, Value: value}, options)
}

// StartDelete begins a [Client.Delete].
func (c *Client) StartDelete(ctx context.Context, key *Key, name string, options ...WriteOption) *PendingWrite {
	return c.startDraft(ctx, "delete", Address{key.Owner(), name}, key, Record{Kind: KindTombstone, Name: name}, options)
}

// StartRevoke begins a [Client.Revoke].
func (c *Client) StartRevoke(ctx context.Context, key *Key, name string, options ...WriteOption) *PendingWrite {
	return c.startDraft(ctx, "revoke", Address{key.Owner(), name}, key, Record{Kind: KindRevocation, Name: name}, options)
}

// StartPutBlob begins a [Client.PutBlob].
func (c *Client) StartPutBlob(ctx context.Context, key *Key, value []byte, options ...WriteOption) *PendingWrite {
	return c.startDraft(ctx, "put blob of", key.Owner(), key, Record{Kind: KindBlob, Value: value}, options)
}

// startDraft signs draft with key and saves it. operation and subject describe an error.
func (c *Client) startDraft(
	ctx context.Context, operation string, subject any, key *Key, draft Record, options []WriteOption,
) *PendingWrite {
	chosen, err := applyOptions(options, draft.Kind, false)
	if err != nil {
		return newFailedWrite(wrapError(operation, subject, err))
	}
	if chosen.account != nil {
		draft.Owner, subject = *chosen.account, Address{*chosen.account, draft.Name}
	}
	draft.ExpiresAt = chosen.expiresAt
	unsigned, converted := *draft.toInternal(), chosen.toInternal()
	converted.BlobAliases = listBlobAliases(Address{key.Owner(), draft.Name}, draft.Kind)
	start := func(n *node.Node, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		return n.Client.Put((*identity.Key)(key), unsigned, options, func(_ *record.Record, err error) { onDone(err) })
	}
	return c.startWrite(ctx, operation, subject, converted, start)
}

// listBlobAliases returns lookup.WriteOptions.BlobAliases for a record of kind at address.
func listBlobAliases(address Address, kind Kind) []lookup.BlobAlias {
	blob, err := ParseBlobAddress(address.String())
	if err != nil || kind != KindTombstone && kind != KindRevocation {
		return nil
	}
	return []lookup.BlobAlias{{NameKey: address.deriveKey(), BlobKey: blob.deriveKey()}}
}

// StartPublish begins a [Client.Publish].
func (c *Client) StartPublish(ctx context.Context, records ...*Record) *PendingWrite {
	return c.startPublish(ctx, records, lookup.WriteOptions{})
}

// StartPutSigned is [Client.StartPut] for a record that was signed elsewhere, with the result of
// [Client.GetNextSequence]. Unlike Publish, it succeeds if a concurrent put has a higher sequence. If a conditional
// write has one, or with a precondition any write, it fails with ErrSuperseded: sign again with a new sequence.
// Each sequence serves one record. With one that c has not returned within the last minute, it acts like Publish.
func (c *Client) StartPutSigned(ctx context.Context, signed *Record, options ...WriteOption) *PendingWrite {
	chosen, err := applyOptions(options, signed.Kind, true)
	if err != nil {
		return newFailedWrite(wrapError("publish", signed.Address(), err))
	}
	converted := chosen.toInternal()
	converted.AllowsNewer = !chosen.failsIfNewer
	return c.startPublish(ctx, []*Record{signed}, converted)
}

func (c *Client) startPublish(ctx context.Context, records []*Record, options lookup.WriteOptions) *PendingWrite {
	signed := make([]*record.Record, len(records))
	for index, r := range records {
		signed[index] = r.toInternal()
		if err := cmp.Or(signed[index].Verify(c.getDaemon().Network().ID), ctx.Err()); err != nil {
			return newFailedWrite(wrapError("publish", r.Address(), err))
		}
		options.BlobAliases = append(options.BlobAliases, listBlobAliases(r.Address(), r.Kind)...)
	}
	var subject any = fmt.Sprintf("%d records", len(records))
	if len(records) == 1 {
		subject = records[0].Address()
	} else {
		ctx = markTransfer(ctx)
	}
	start := func(n *node.Node, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		return n.Client.Write(signed, options, onDone)
	}
	return c.startWrite(ctx, "publish", subject, options, start)
}

// GetNextSequence returns the sequence number for a record to be signed elsewhere. It is above that of every write
// that was sent before the call, and above the earlier results of c.
func (c *Client) GetNextSequence(ctx context.Context, address Address) (uint64, error) {
	if address.Owner.IsAccount() {
		return 0, wrapError("get next sequence of", address, fmt.Errorf("%w: a device signs with Put and InAccount", ErrInvalid))
	}
	return awaitAt(ctx, c, "get next sequence of", address, func(n *node.Node, timeout time.Duration, finish func(uint64, error)) env.Cancel {
		return n.Client.GetNextSequence(address.deriveKey(), timeout, finish)
	})
}

// ProposeSequence is [Client.GetNextSequence]. ballot is always nil.
func (c *Client) ProposeSequence(ctx context.Context, address Address) (sequence uint64, ballot *Record, err error) {
	sequence, err = c.GetNextSequence(ctx, address)
	return sequence, nil, err
}

// GetNetworkTime returns the time by which a record at address expires, to within about a second:
// the median of the clocks of a quorum, at a moment during the call.
func (c *Client) GetNetworkTime(ctx context.Context, address Address) (time.Time, error) {
	return awaitAt(ctx, c, "get network time for", address, func(n *node.Node, timeout time.Duration, finish func(time.Time, error)) env.Cancel {
		return n.Client.GetNetworkTime(address.deriveKey(), timeout, finish)
	})
}

// GetExpiry returns the network time at which lifetime ends if it begins during the call, for a blob to be signed
// elsewhere. Unlike GetNetworkTime, it needs no particular range to be available.
func (c *Client) GetExpiry(ctx context.Context, lifetime time.Duration) (time.Time, error) {
	now, err := awaitOperation(ctx, c, func(n *node.Node, timeout time.Duration, finish func(time.Time, error)) env.Cancel {
		// The key only selects the first group to ask.
		return n.Client.GetTimeOfAnyGroup(Address{Name: rand.Text()}.deriveKey(), timeout, finish)
	})
	if err != nil {
		return time.Time{}, wrapError("get expiry for", lifetime, err)
	}
	return now.Add(lifetime).Round(time.Second), nil
}
