package pollen

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/node"
)

// Limits of an inbox.
const (
	// MaxEntrySize limits the value of an entry, in bytes.
	MaxEntrySize = record.MaxEntrySize
	// MaxInboxCapacity limits each capacity of InboxLimits, and the entries of all tickets together.
	MaxInboxCapacity = record.MaxInboxCapacity
)

// InboxLimits bound the unacknowledged entries of an inbox. A zero field selects its default, and -1 stands for zero.
// Concurrent appends can exceed a capacity up to twofold.
type InboxLimits struct {
	// StrangerCapacity is shared by all senders without a ticket. The default is 256.
	StrangerCapacity int `json:"stranger_capacity"`
	// TicketCapacity applies to each ticket. The default is 64.
	TicketCapacity int `json:"ticket_capacity"`
	// WorkBits, up to 24, makes each entry without a ticket cost 2^WorkBits hashes. The default is 18.
	WorkBits int `json:"work_bits"`
}

func (l InboxLimits) toInternal() (record.InboxLimits, error) {
	if min(l.StrangerCapacity, l.TicketCapacity, l.WorkBits) < -1 ||
		max(l.StrangerCapacity, l.TicketCapacity) > MaxInboxCapacity || l.WorkBits > record.MaxEntryWorkBits {
		return record.InboxLimits{}, fmt.Errorf("%w: limits are %+v, expected capacities from -1 to %d and work bits from -1 to %d",
			ErrInvalid, l, MaxInboxCapacity, record.MaxEntryWorkBits)
	}
	defaults := inbox.DefaultLimits
	return record.InboxLimits{
		StrangerCapacity: uint16(max(cmp.Or(l.StrangerCapacity, int(defaults.StrangerCapacity)), 0)),
		TicketCapacity:   uint16(max(cmp.Or(l.TicketCapacity, int(defaults.TicketCapacity)), 0)),
		WorkBits:         uint8(max(cmp.Or(l.WorkBits, int(defaults.WorkBits)), 0)),
	}, nil
}

// EntryID identifies an entry within its inbox. Its text form is 32 hexadecimal digits.
type EntryID [16]byte

func (id EntryID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id EntryID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *EntryID) UnmarshalText(text []byte) error {
	data, err := hex.DecodeString(string(text))
	if err != nil || len(data) != len(id) {
		return fmt.Errorf("%w: entry id %.80q is not 32 hexadecimal digits", ErrInvalid, text)
	}
	*id = EntryID(data)
	return nil
}

// Entry is a value that Sender has signed for an inbox. Values are public: encrypt what is private.
type Entry struct {
	ID     EntryID `json:"id"`
	Sender Owner   `json:"sender"`
	Value  []byte  `json:"value"`
}

// Ticket is a secret whose holders append to one inbox without work, within a capacity of their own. Its text form is 128
// characters of base64url. The zero Ticket is none.
type Ticket struct{ secret record.Ticket }

// MarshalText implements encoding.TextMarshaler.
func (t Ticket) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, slices.Concat(t.secret.Seed[:], t.secret.Certificate[:])), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Ticket) UnmarshalText(text []byte) error {
	data, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil || len(data) != len(t.secret.Seed)+len(t.secret.Certificate) {
		return fmt.Errorf("%w: ticket has %d characters, expected 128 of base64url", ErrInvalid, len(text))
	}
	copy(t.secret.Certificate[:], data[copy(t.secret.Seed[:], data):])
	return nil
}

// IssueTicket returns the ticket for the inbox name of key, without using the network. label, such as a contact's id,
// selects one of its tickets, and is not revealed.
func (c *Client) IssueTicket(key *Key, name, label string) Ticket {
	return Ticket{*record.IssueTicket(c.getDaemon().Network().ID, (*identity.Key)(key), name, label)}
}

// CreateInbox saves the inbox name of key, to which anyone can append. An existing inbox keeps its entries and gets the
// limits, of which there may be one. After an error it can have them only if the error matches ErrOutcomeUnknown, and they never
// replace those of a later call. Inboxes and records do not share their names.
func (c *Client) CreateInbox(ctx context.Context, key *Key, name string, limits ...InboxLimits) error {
	converted, err := cmp.Or(limits...).toInternal()
	if err != nil {
		return wrapError("create inbox", Address{key.Owner(), name}, err)
	}
	return c.changeInbox(markTransfer(ctx), "create inbox", key, name, func(n *node.Node, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		return n.Inboxes.Create((*identity.Key)(key), name, converted, options, onDone)
	})
}

// AppendEntry saves value in the inbox at address, signed by sender. Without a ticket, of which there may be one, it
// pays work. It fails with ErrNotFound if there is no such inbox, and with ErrQuota if that is full. After an error the
// entry can be listed only if the error matches ErrOutcomeUnknown. Each call is another entry, even with the same value.
func (c *Client) AppendEntry(ctx context.Context, sender *Key, address Address, value []byte, ticket ...Ticket) (EntryID, error) {
	options := inbox.Append{Owner: identity.ID(address.Owner), Name: address.Name, Sender: (*identity.Key)(sender), Value: bytes.Clone(value)}
	if chosen := cmp.Or(ticket...); chosen != (Ticket{}) {
		options.Ticket = &chosen.secret
	}
	var id record.ItemID
	_, err := c.startWrite(ctx, "append to", address, lookup.WriteOptions{}, func(n *node.Node, write lookup.WriteOptions, onDone func(error)) env.Cancel {
		options.Timeout, options.OnAttempt = write.Timeout, write.OnAttempt
		return n.Inboxes.Append(options, func(saved record.ItemID, err error) {
			id = saved
			onDone(err)
		})
	}).Saved()
	if err != nil {
		return EntryID{}, err
	}
	return EntryID(id), nil
}

// ListEntries returns, in the order of their IDs, all entries that were saved before the call and are not acknowledged. It
// may also return entries whose append is in progress or has an unknown outcome. With ErrIncomplete it returns some entries.
func (c *Client) ListEntries(ctx context.Context, address Address) ([]Entry, error) {
	entries, err := awaitAt(markTransfer(ctx), c, "list", address, func(n *node.Node, timeout time.Duration, finish func([]inbox.Entry, error)) env.Cancel {
		return n.Inboxes.List(identity.ID(address.Owner), address.Name, timeout, finish)
	})
	return convertEntries(entries, err), err
}

// AcknowledgeEntries removes entries from the inbox name of key, so that no later listing has them, and frees their capacity.
// After ErrOutcomeUnknown some may be removed. It is safe to repeat. Without a deadline, it also waits until the space is
// freed, which needs an upload of the unacknowledged entries from time to time.
func (c *Client) AcknowledgeEntries(ctx context.Context, key *Key, name string, ids ...EntryID) error {
	converted := make([]record.ItemID, len(ids))
	for index, id := range ids {
		converted[index] = record.ItemID(id)
	}
	return c.changeInbox(markTransfer(ctx), "acknowledge entries of", key, name, func(n *node.Node, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		return n.Inboxes.Acknowledge((*identity.Key)(key), name, converted, options, onDone)
	})
}

// DiscardOverflow removes, unread, entries of the senders whose flood makes the listings of the inbox name of key incomplete:
// of all strangers, honest ones too, or of all holders of a ticket. That includes entries that were saved before or during the
// call. It keeps all other entries, and is safe to repeat. A higher capacity completes the listing of a smaller flood without loss.
func (c *Client) DiscardOverflow(ctx context.Context, key *Key, name string) error {
	return c.changeInbox(markTransfer(ctx), "discard overflow of", key, name, func(n *node.Node, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		return n.Inboxes.DiscardOverflow((*identity.Key)(key), name, options, onDone)
	})
}

// InboxResult is one state of a watched inbox: Entries and Err are those of [Client.ListEntries].
type InboxResult struct {
	Entries []Entry
	Err     error
}

// MarshalJSON implements json.Marshaler, in the format of the HTTP API.
func (r InboxResult) MarshalJSON() ([]byte, error) {
	fields := struct {
		Detail  string  `json:"detail,omitzero"`
		Entries []Entry `json:"entries,omitzero"`
		Outcome string  `json:"outcome"`
	}{Outcome: Result{Err: r.Err}.Outcome(), Entries: r.Entries}
	if r.Err != nil {
		fields.Detail = r.Err.Error()
	}
	return json.Marshal(fields)
}

// WatchInbox delivers the entries of the inbox at address, and all of them again whenever they change. A receiver that lags
// gets only the latest state. It otherwise follows [Client.Watch], and counts as one address.
func (c *Client) WatchInbox(ctx context.Context, address Address) (<-chan InboxResult, error) {
	err := record.ValidateName(address.Name)
	if err != nil {
		return nil, wrapError("watch inbox", address, err)
	}
	queue := newResultQueue(0, func(InboxResult, InboxResult) bool { return true })
	return queue.start(ctx, c.getDaemon(), func(n *node.Node, hasEnded func() bool) env.Cancel {
		return n.Inboxes.Watch(identity.ID(address.Owner), address.Name, hasEnded, func(entries []inbox.Entry, err error) {
			queue.push(InboxResult{convertEntries(entries, err), wrapError("watch inbox", address, err)})
		})
	}), nil
}

// convertEntries returns nil only with another error than ErrIncomplete.
func convertEntries(entries []inbox.Entry, err error) []Entry {
	if err != nil && !errors.Is(err, ErrIncomplete) {
		return nil
	}
	converted := make([]Entry, len(entries))
	for index, entry := range entries {
		converted[index] = Entry{EntryID(entry.ID), Owner(entry.Sender), append([]byte{}, entry.Value...)}
	}
	return converted
}

// changeInbox runs start, an operation of the owner of the inbox name.
func (c *Client) changeInbox(ctx context.Context, operation string, owner *Key, name string, start writeStarter) error {
	address := Address{owner.Owner(), name}
	err := record.ValidateName(name)
	if err != nil {
		return wrapError(operation, address, err)
	}
	_, err = c.startWrite(ctx, operation, address, lookup.WriteOptions{}, start).Saved()
	return err
}
