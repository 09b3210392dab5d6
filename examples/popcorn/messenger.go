package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/secret"
)

const inboxName, presenceLifetime, fileLifetime = "messages", 5 * time.Minute, 14 * 24 * time.Hour

// The JSON encoding of the types below cannot fail, so its errors are ignored.

// device is one installation. A real one keeps its fields on disk.
type device struct {
	client  *pollen.Client
	key     *pollen.Key
	account pollen.Owner
	// secret is shared by the user's devices when they are paired, and replaced when one is lost.
	secret secret.Secret
	// oldSecrets open the earlier inboxes, which can hold unread messages, and get more from senders with an old profile.
	oldSecrets []secret.Secret
	contacts   map[pollen.Owner]contact
}

// profile is the only record in the clear. It tells senders where to write, and how to encrypt.
type profile struct {
	Inbox     pollen.Address
	PublicKey secret.PublicKey
}

// contact is what a user gives to another, who may then see the user's presence and write without work.
type contact struct {
	PresenceKey secret.Secret
	Inbox       pollen.Address
	Ticket      pollen.Ticket
}

// message has a Contact if it is a contact request, its answer, or a change of keys.
type message struct {
	From    pollen.Owner
	Text    string              `json:",omitzero"`
	Contact *contact            `json:",omitzero"`
	File    *pollen.BlobAddress `json:",omitzero"`
	FileKey secret.Secret       `json:",omitzero"`
}

func deriveInboxKey(s secret.Secret) *pollen.Key { return pollen.NewKeyFromSeed(s.Derive("inbox")) }

func (d *device) getInboxKey() *pollen.Key { return deriveInboxKey(d.secret) }

func (d *device) getInbox() pollen.Address {
	return pollen.Address{Owner: d.getInboxKey().Owner(), Name: inboxName}
}

// replaceSecret sets up a new account, or one that has revoked a device. It rewrites every name that the thief could have.
func (d *device) replaceSecret(ctx context.Context) error {
	next := secret.Generate()
	err := d.client.CreateInbox(ctx, deriveInboxKey(next), inboxName)
	if err != nil {
		return err
	}
	if d.secret != (secret.Secret{}) {
		d.oldSecrets = append(d.oldSecrets, d.secret)
	}
	d.secret = next
	public, _ := json.Marshal(profile{d.getInbox(), d.secret.PublicKey()})
	contacts, _ := d.secret.EncryptJSON(d.contacts)
	_, profileErr := d.client.Put(ctx, d.key, "profile", public, pollen.InAccount(d.account))
	_, contactsErr := d.client.Put(ctx, d.key, "contacts", contacts, pollen.InAccount(d.account))
	_, presenceErr := d.client.Delete(ctx, d.key, "presence", pollen.InAccount(d.account))
	err = errors.Join(profileErr, contactsErr, presenceErr)
	for account := range d.contacts {
		err = errors.Join(err, d.introduce(ctx, account, ""))
	}
	return err
}

// syncContacts merges added with the list that the devices share.
func (d *device) syncContacts(ctx context.Context, added map[pollen.Owner]contact) error {
	_, err := d.client.Update(ctx, d.key, "contacts", func(current *pollen.Record) ([]byte, error) {
		if current == nil {
			return nil, pollen.ErrNotFound
		}
		err := d.secret.DecryptJSON(current.Value, &d.contacts)
		if err != nil {
			return nil, err
		}
		maps.Copy(d.contacts, added)
		return d.secret.EncryptJSON(d.contacts)
	}, pollen.InAccount(d.account), pollen.Idempotent())
	return err
}

// introduce requests a contact, accepts one, or tells one of a new secret.
func (d *device) introduce(ctx context.Context, to pollen.Owner, text string) error {
	ticket := d.client.IssueTicket(d.getInboxKey(), inboxName, to.String())
	return d.send(ctx, to, message{Text: text, Contact: &contact{d.secret.Derive("presence"), d.getInbox(), ticket}})
}

// send needs no device of the recipient to be online.
func (d *device) send(ctx context.Context, to pollen.Owner, m message) error {
	var recipient profile
	found, err := d.client.Get(ctx, pollen.Address{Owner: to, Name: "profile"})
	if err == nil {
		err = json.Unmarshal(found.Value, &recipient)
	}
	if err != nil {
		return err
	}
	m.From = d.account
	plaintext, _ := json.Marshal(m)
	sealed, err := secret.Seal(recipient.PublicKey, d.key.Owner(), plaintext)
	if err != nil {
		return err
	}
	var ticket pollen.Ticket
	if d.contacts[to].Inbox == recipient.Inbox {
		ticket = d.contacts[to].Ticket
	}
	_, err = d.client.AppendEntry(ctx, d.key, recipient.Inbox, sealed, ticket)
	return err
}

// receive passes each waiting message to show, at least once. One that fails stays, and does not delay the others.
func (d *device) receive(ctx context.Context, show func(message) error) (err error) {
	for _, s := range append(slices.Clip(d.oldSecrets), d.secret) {
		err = errors.Join(err, d.receiveInbox(ctx, s, show))
	}
	return err
}

func (d *device) receiveInbox(ctx context.Context, s secret.Secret, show func(message) error) error {
	return d.client.ReceiveEntries(ctx, deriveInboxKey(s), inboxName, func(entry pollen.Entry) error {
		err := d.showEntry(ctx, s, entry, show)
		// Neither a missing account nor an expired file would be found later.
		if errors.Is(err, pollen.ErrNotFound) {
			return nil
		}
		return err
	})
}

// showEntry skips a message that no current device of its account has sent.
func (d *device) showEntry(ctx context.Context, s secret.Secret, entry pollen.Entry, show func(message) error) error {
	var m message
	plaintext, err := s.Open(entry)
	isReadable := err == nil && json.Unmarshal(plaintext, &m) == nil && m.From.IsAccount()
	if !isReadable {
		return nil
	}
	sender, err := d.client.GetAccount(ctx, m.From)
	if err != nil || !slices.Contains(sender.Devices, entry.Sender) {
		return err
	}
	return show(m)
}

func (d *device) publishPresence(ctx context.Context, state string) error {
	value, _ := d.secret.Derive("presence").EncryptJSON(state)
	_, err := d.client.Put(ctx, d.key, "presence", value, pollen.InAccount(d.account), pollen.WithLifetime(presenceLifetime))
	return err
}

// readPresence interprets a result of Get or Watch for the name "presence" of a contact.
func (d *device) readPresence(result pollen.Result) (state string) {
	if errors.Is(result.Err, pollen.ErrNotFound) {
		return "offline"
	}
	if result.Err != nil || d.contacts[result.Address.Owner].PresenceKey.DecryptJSON(result.Record.Value, &state) != nil {
		return "unknown"
	}
	return state
}

func (d *device) shareFile(ctx context.Context, to pollen.Owner, name string, content []byte) error {
	key := secret.Generate()
	address, err := d.client.PutLargeValue(ctx, d.key, bytes.NewReader(key.Encrypt(content)), nil, pollen.WithLifetime(fileLifetime))
	if err != nil {
		return err
	}
	return d.send(ctx, to, message{Text: name, File: &address, FileKey: key})
}

func (d *device) openFile(ctx context.Context, m message) ([]byte, error) {
	var encrypted bytes.Buffer
	err := d.client.GetLargeValue(ctx, *m.File, &encrypted)
	if err != nil {
		return nil, err
	}
	return m.FileKey.Decrypt(encrypted.Bytes())
}
