package pollen

import (
	"context"
	"fmt"
	"time"

	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
)

// PutOption sets an optional field of the record that [Client.Put] saves.
type PutOption func(draft *Record)

// WithExpiry makes reads report ErrExpired from expiresAt on. The zero time means never.
func WithExpiry(expiresAt time.Time) PutOption {
	return func(draft *Record) { draft.ExpiresAt = expiresAt }
}

// Put saves value under name and returns the signed record once a quorum has it on disk. It
// picks a sequence number above the latest saved version, without local state or a correct
// clock. After ErrUnavailable, ErrQuota or a context error the write may still take effect;
// repeating it is safe.
func (c *Client) Put(ctx context.Context, key *Key, name string, value []byte, options ...PutOption) (*Record, error) {
	draft := Record{Name: name, Value: value}
	for _, apply := range options {
		apply(&draft)
	}
	saved, err := c.save(ctx, key, draft)
	return saved, wrapError("put", Address{key.Owner(), name}, err)
}

// Delete saves a tombstone under name, like [Client.Put]. No older version can be served again.
func (c *Client) Delete(ctx context.Context, key *Key, name string) (*Record, error) {
	saved, err := c.save(ctx, key, Record{Kind: KindTombstone, Name: name})
	return saved, wrapError("delete", Address{key.Owner(), name}, err)
}

// PutBlob saves an immutable value. Its address is the Owner and ValueHash of the result.
func (c *Client) PutBlob(ctx context.Context, key *Key, value []byte) (*Record, error) {
	saved, err := c.save(ctx, key, Record{Kind: KindBlob, Value: value})
	return saved, wrapError("put blob of", key.Owner(), err)
}

func (c *Client) save(ctx context.Context, key *Key, draft Record) (*Record, error) {
	internalDraft, options := draft.toInternal(), lookup.WriteOptions{Timeout: computeTimeout(ctx)}
	saved, err := daemon.Await(ctx, c.getDaemon(), func(n *node.Node, finish func(*record.Record, error)) env.Cancel {
		return n.Client.Put((*identity.Key)(key), *internalDraft, options, finish)
	})
	if err != nil {
		return nil, err
	}
	return newRecord(saved), nil
}

// Publish saves records that were signed elsewhere, of any owners, and needs no key. It sends
// nothing unless all of them are valid. After another error, some may be saved.
func (c *Client) Publish(ctx context.Context, records ...*Record) error {
	signed := make([]*record.Record, len(records))
	for index, r := range records {
		signed[index] = r.toInternal()
		if err := signed[index].Verify(c.getDaemon().Network().ID); err != nil {
			return wrapError("publish", r.Address(), err)
		}
	}
	options := lookup.WriteOptions{Timeout: computeTimeout(ctx)}
	_, err := daemon.Await(ctx, c.getDaemon(), func(n *node.Node, finish func(any, error)) env.Cancel {
		return n.Client.Write(signed, options, func(err error) { finish(nil, err) })
	})
	if len(records) == 1 {
		return wrapError("publish", records[0].Address(), err)
	}
	return wrapError("publish", fmt.Sprintf("%d records", len(records)), err)
}

// GetNextSequence returns the lowest sequence number that the network accepts at address now,
// for a record to be signed elsewhere. If another writer is faster, [Client.Publish] reports
// ErrSuperseded: get a new number and sign again.
func (c *Client) GetNextSequence(ctx context.Context, address Address) (uint64, error) {
	current, err := c.Get(ctx, address)
	if !isAnswered(err) {
		return 0, err
	}
	var latest uint64
	c.getDaemon().Do(func(n *node.Node) {
		if route := n.Router.Find(address.deriveKey()); route != nil {
			latest = uint64(route.Config().Era) << record.EraShift
		}
	})
	if current != nil {
		latest = max(latest, current.Sequence)
	}
	return latest + 1, nil
}
