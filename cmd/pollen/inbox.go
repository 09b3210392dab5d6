package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"pollen.example/pollen"
)

type inboxCommand struct {
	Create      inboxCreateCommand      `cmd:"" help:"Create an inbox or change its limits, and print its address."`
	Ticket      inboxTicketCommand      `cmd:"" help:"Print a secret whose holders append without work, within a capacity of their own."`
	Append      inboxAppendCommand      `cmd:"" help:"Save an entry from a file or standard input, and print its id."`
	List        inboxListCommand        `cmd:"" help:"Print the id, sender and quoted value of each entry."`
	Watch       inboxWatchCommand       `cmd:"" help:"Print the outcome and the entries, and again after each change."`
	Acknowledge inboxAcknowledgeCommand `cmd:"" help:"Remove entries."`

	DiscardOverflow inboxDiscardCommand `cmd:"" help:"Remove, unread, entries of the senders whose flood makes the listing incomplete."`
}

// inboxLimit and inboxTicket may start with a hyphen, which kong's own decoders would take for the next flag.
type (
	inboxLimit  int
	inboxTicket pollen.Ticket
)

// Decode implements kong.MapperValue.
func (l *inboxLimit) Decode(decoder *kong.DecodeContext) error {
	text := decoder.Scan.Pop().String()
	limit, err := strconv.Atoi(text)
	if err != nil {
		return fmt.Errorf("value is %q, expected an integer", text)
	}
	*l = inboxLimit(limit)
	return nil
}

// Decode implements kong.MapperValue.
func (t *inboxTicket) Decode(decoder *kong.DecodeContext) error {
	return (*pollen.Ticket)(t).UnmarshalText([]byte(decoder.Scan.Pop().String()))
}

type inboxCreateCommand struct {
	signingFlags

	StrangerCapacity inboxLimit `help:"Unacknowledged entries of all senders without a ticket, or -1 for none (default: 256)."`
	TicketCapacity   inboxLimit `help:"Unacknowledged entries of each ticket, or -1 for none (default: 64)."`
	WorkBits         inboxLimit `help:"Proof of work of an entry without a ticket, or -1 for none (default: 18)."`
	Name             recordName `arg:"" help:"1 to 255 bytes of UTF-8."`
}

func (c *inboxCreateCommand) Run(ctx context.Context, command *kong.Context) error {
	c.countFromProgress(command)
	return c.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (result, error) {
		address := pollen.Address{Owner: key.Owner(), Name: string(c.Name)}
		limits := pollen.InboxLimits{StrangerCapacity: int(c.StrangerCapacity), TicketCapacity: int(c.TicketCapacity), WorkBits: int(c.WorkBits)}
		return result{map[string]any{"address": address}, formatAddress(address) + "\n"}, client.CreateInbox(ctx, key, address.Name, limits)
	})
}

type inboxTicketCommand struct {
	signingFlags

	Name  recordName `arg:"" help:"The name of the inbox."`
	Label string     `arg:"" help:"Selects one ticket of the inbox, such as a contact's id."`
}

func (c *inboxTicketCommand) Run(ctx context.Context) error {
	key, err := loadKey(c.Key)
	if err != nil {
		return err
	}
	return c.useClient(ctx, func(_ context.Context, client *pollen.Client) error {
		text, err := client.IssueTicket(key, string(c.Name), c.Label).MarshalText()
		output := describeField("ticket", string(text))
		return errors.Join(err, c.printResult(output.value, output.text))
	})
}

type inboxAppendCommand struct {
	signingFlags

	Ticket  inboxTicket   `help:"The output of \"pollen inbox ticket\"." placeholder:"TEXT"`
	Address recordAddress `arg:"" help:"OWNER/NAME."`
	File    string        `arg:"" default:"-" help:"The value, at most 1024 bytes (default: standard input)."`
}

func (c *inboxAppendCommand) Run(ctx context.Context) error {
	value, err := readValue(ctx, c.File, pollen.MaxEntrySize)
	if err != nil {
		return err
	}
	return c.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (result, error) {
		id, err := client.AppendEntry(ctx, key, pollen.Address(c.Address), value, pollen.Ticket(c.Ticket))
		return describeField("id", id), err
	})
}

type inboxListCommand struct {
	clientFlags

	Address recordAddress `arg:"" help:"OWNER/NAME."`
}

func (c *inboxListCommand) Run(ctx context.Context, command *kong.Context) error {
	c.countFromProgress(command)
	return c.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
		entries, err := client.ListEntries(ctx, pollen.Address(c.Address))
		if entries == nil {
			return err
		}
		return errors.Join(err, c.printResult(map[string]any{"entries": entries}, formatEntries(entries)))
	})
}

// formatEntries returns one line for each entry, with tabs between its fields.
func formatEntries(entries []pollen.Entry) string {
	var text strings.Builder
	for _, entry := range entries {
		fmt.Fprintf(&text, "%s\t%s\t%q\n", entry.ID, entry.Sender, entry.Value)
	}
	return text.String()
}

type inboxWatchCommand struct {
	clientFlags

	Count   uint          `help:"Exit after this many states (default: never)."`
	Address recordAddress `arg:"" help:"OWNER/NAME."`
}

func (c *inboxWatchCommand) Run(ctx context.Context) (err error) {
	client, err := c.openClient()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	results, err := client.WatchInbox(ctx, pollen.Address(c.Address))
	if err != nil {
		return err
	}
	stateCount := uint(0)
	for result := range results {
		stateCount++
		err := c.printResult(result, pollen.Result{Err: result.Err}.Outcome()+"\n"+formatEntries(result.Entries))
		if err != nil || stateCount == c.Count {
			return err
		}
	}
	return nil
}

type inboxAcknowledgeCommand struct {
	signingFlags

	Name recordName       `arg:"" help:"The name of the inbox."`
	IDs  []pollen.EntryID `arg:"" name:"id" help:"The id of an entry."`
}

func (c *inboxAcknowledgeCommand) Run(ctx context.Context, command *kong.Context) error {
	c.countFromProgress(command)
	return c.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (result, error) {
		return emptyResult, client.AcknowledgeEntries(ctx, key, string(c.Name), c.IDs...)
	})
}

type inboxDiscardCommand struct {
	signingFlags

	Name recordName `arg:"" help:"The name of the inbox."`
}

func (c *inboxDiscardCommand) Run(ctx context.Context, command *kong.Context) error {
	c.countFromProgress(command)
	return c.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (result, error) {
		return emptyResult, client.DiscardOverflow(ctx, key, string(c.Name))
	})
}
