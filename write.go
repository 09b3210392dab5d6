package pollen

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
)

// PutOption sets an optional field of the record that a put saves. The last expiry option applies.
type PutOption func(*expiry)

// expiry is an absolute time or a lifetime. The zero value means never.
type expiry struct {
	at       time.Time
	lifetime time.Duration
	// requiresLive says that at is the end of a lifetime.
	requiresLive bool
}

func applyOptions(options []PutOption) (chosen expiry, err error) {
	for _, apply := range options {
		apply(&chosen)
	}
	if chosen.lifetime != 0 && chosen.lifetime < time.Second {
		err = fmt.Errorf("%w: lifetime is %s, minimum is 1s", ErrInvalid, chosen.lifetime)
	}
	return chosen, err
}

// WithLifetime makes reads report ErrExpired once lifetime has passed, to within about a second.
// It needs no correct local clock. The minimum is one second, and zero means never. The lifetime counts
// from a moment during the call, and the write fails with ErrUnavailable if it ends before the value is
// saved.
func WithLifetime(lifetime time.Duration) PutOption {
	return func(e *expiry) { *e = expiry{lifetime: lifetime} }
}

// WithExpiry makes reads report ErrExpired from expiresAt on, by the network's time. The zero time
// means never. If expiresAt has passed there but not by the local clock, the write fails with ErrInvalid.
func WithExpiry(expiresAt time.Time) PutOption {
	return func(e *expiry) { *e = expiry{at: expiresAt} }
}

// Put saves value under name and returns the signed record. It takes effect at most once. It
// outranks every saved version, and every earlier write of this client, even a failed one.
// After an error it can take effect only if the error matches ErrOutcomeUnknown.
func (c *Client) Put(ctx context.Context, key *Key, name string, value []byte, options ...PutOption) (*Record, error) {
	return c.StartPut(ctx, key, name, value, options...).Saved()
}

// Delete saves a tombstone under name, like [Client.Put]. No older version can be served again.
func (c *Client) Delete(ctx context.Context, key *Key, name string) (*Record, error) {
	return c.StartDelete(ctx, key, name).Saved()
}

// Revoke deletes name permanently: every later write of it fails with ErrRevoked, whoever holds key.
// It outranks every version, so a thief of key cannot prevent it. It is safe to repeat.
func (c *Client) Revoke(ctx context.Context, key *Key, name string) (*Record, error) {
	return c.StartRevoke(ctx, key, name).Saved()
}

// PutBlob saves an immutable value. Its address is the [Record.BlobAddress] of the result, which includes the expiry.
func (c *Client) PutBlob(ctx context.Context, key *Key, value []byte, options ...PutOption) (*Record, error) {
	return c.StartPutBlob(ctx, key, value, options...).Saved()
}

// Publish saves records that were signed elsewhere, of any owners, and needs no key. It sends
// nothing unless all of them are valid. After ErrOutcomeUnknown, some may be saved.
func (c *Client) Publish(ctx context.Context, records ...*Record) error {
	_, err := c.StartPublish(ctx, records...).Saved()
	return err
}

// StartPut begins a [Client.Put]. The puts and deletions of one address take effect in the order of their start.
func (c *Client) StartPut(ctx context.Context, key *Key, name string, value []byte, options ...PutOption) *PendingWrite {
	return c.startDraft(ctx, "put", Address{key.Owner(), name}, key, Record{Name: name, Value: value}, options...)
}

// StartDelete begins a [Client.Delete].
func (c *Client) StartDelete(ctx context.Context, key *Key, name string) *PendingWrite {
	return c.startDraft(ctx, "delete", Address{key.Owner(), name}, key, Record{Kind: KindTombstone, Name: name})
}

// StartRevoke begins a [Client.Revoke].
func (c *Client) StartRevoke(ctx context.Context, key *Key, name string) *PendingWrite {
	return c.startDraft(ctx, "revoke", Address{key.Owner(), name}, key, Record{Kind: KindRevocation, Name: name})
}

// StartPutBlob begins a [Client.PutBlob].
func (c *Client) StartPutBlob(ctx context.Context, key *Key, value []byte, options ...PutOption) *PendingWrite {
	return c.startDraft(ctx, "put blob of", key.Owner(), key, Record{Kind: KindBlob, Value: value}, options...)
}

// startDraft signs draft with key and saves it. operation and subject describe an error.
func (c *Client) startDraft(ctx context.Context, operation string, subject any, key *Key, draft Record, putOptions ...PutOption) *PendingWrite {
	chosen, err := applyOptions(putOptions)
	if err != nil {
		return newFailedWrite(wrapError(operation, subject, err))
	}
	draft.ExpiresAt = chosen.at
	internalDraft := draft.toInternal()
	return c.startWrite(ctx, operation, subject, func(client *lookup.Client, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		options.Lifetime, options.RequiresLive, options.Condition = chosen.lifetime, chosen.requiresLive || daemon.RequiresLive(ctx), daemon.GetCondition(ctx)
		return client.Put((*identity.Key)(key), *internalDraft, options, func(_ *record.Record, err error) { onDone(err) })
	})
}

// StartPublish begins a [Client.Publish].
func (c *Client) StartPublish(ctx context.Context, records ...*Record) *PendingWrite {
	return c.startPublish(ctx, records, false)
}

// StartPutSigned is [Client.StartPut] for a record that was signed elsewhere, with the result of
// [Client.GetNextSequence]. Unlike Publish, it succeeds if a concurrent write other than a revocation has
// a higher sequence.
func (c *Client) StartPutSigned(ctx context.Context, signed *Record) *PendingWrite {
	return c.startPublish(ctx, []*Record{signed}, true)
}

func (c *Client) startPublish(ctx context.Context, records []*Record, isReserved bool) *PendingWrite {
	signed := make([]*record.Record, len(records))
	for index, r := range records {
		signed[index] = r.toInternal()
		if err := cmp.Or(signed[index].Verify(c.getDaemon().Network().ID), ctx.Err()); err != nil {
			return newFailedWrite(wrapError("publish", r.Address(), err))
		}
	}
	var subject any = fmt.Sprintf("%d records", len(records))
	if len(records) == 1 {
		subject = records[0].Address()
	}
	return c.startWrite(ctx, "publish", subject, func(client *lookup.Client, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		options.IsReserved, options.RequiresLive, options.RequiresNewest = isReserved, daemon.RequiresLive(ctx), daemon.RequiresNewest(ctx)
		return client.Write(signed, options, onDone)
	})
}

// GetNextSequence returns the sequence number that [Client.Put] would choose, for a record to be
// signed elsewhere. Each call returns a higher one, with a cache or data directory also after a restart.
// If several devices write the name, prefer [Client.ProposeSequence].
func (c *Client) GetNextSequence(ctx context.Context, address Address) (uint64, error) {
	return queryGroup(ctx, c, "get next sequence of", address, (*lookup.Client).ReserveSequence)
}

// ProposeSequence is [Client.GetNextSequence] for a record that c publishes at once. Another device's later write
// outranks that record even if its write fails where no clock orders the two. There, ballot is a draft that the owner
// must sign and store with [Client.StartPutSigned] first. If that fails with ErrSuperseded, call ProposeSequence again.
func (c *Client) ProposeSequence(ctx context.Context, address Address) (sequence uint64, ballot *Record, err error) {
	proposal, err := queryGroup(ctx, c, "propose sequence of", address, func(client *lookup.Client, key keyspace.Key, timeout time.Duration, onDone func(lookup.Proposal, error)) env.Cancel {
		return client.ProposeSequence(identity.ID(address.Owner), key, timeout, onDone)
	})
	return proposal.Sequence, newRecord(proposal.Ballot), err
}

// GetNetworkTime returns the time by which a record at address expires, to within about a second:
// the median of the clocks of a quorum.
func (c *Client) GetNetworkTime(ctx context.Context, address Address) (time.Time, error) {
	return c.queryTime(ctx, address, daemon.GetLifetime(ctx), (*lookup.Client).GetTimeForLifetime)
}

// timeQuery is a method of lookup.Client that returns the time from which lifetime counts.
type timeQuery func(client *lookup.Client, key keyspace.Key, lifetime, timeout time.Duration, onDone func(time.Time, error)) env.Cancel

func (c *Client) queryTime(ctx context.Context, address Address, lifetime time.Duration, query timeQuery) (time.Time, error) {
	return queryGroup(ctx, c, "get network time for", address, func(client *lookup.Client, key keyspace.Key, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
		return query(client, key, lifetime, timeout, onDone)
	})
}

// groupQuery is a method of lookup.Client that asks the group of key.
type groupQuery[T any] func(client *lookup.Client, key keyspace.Key, timeout time.Duration, onDone func(T, error)) env.Cancel

func queryGroup[T any](ctx context.Context, c *Client, operation string, address Address, query groupQuery[T]) (result T, err error) {
	ctx, timeout, cancel := limitContext(ctx)
	defer cancel()
	if err = record.ValidateName(address.Name); err == nil {
		result, err = daemon.Await(ctx, c.getDaemon(), func(n *node.Node, finish func(T, error)) env.Cancel {
			return query(n.Client, address.deriveKey(), timeout, finish)
		})
	}
	return result, wrapError(operation, address, err)
}
