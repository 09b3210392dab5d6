// Command popcorn shows the three records of a chat application: presence, a mailbox pointer and
// a file manifest. It plays two users on a local network.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/pollentest"
)

// presenceLifetime is how long a user who vanishes stays online. A running application publishes
// its presence again before that.
const presenceLifetime = 5 * time.Minute

// user is one installation. Values are public, so a real one encrypts them for its contacts.
type user struct {
	client *pollen.Client
	key    *pollen.Key
}

// manifest describes a shared file. Its chunks travel outside Pollen.
type manifest struct {
	FileName    string   `json:"file_name"`
	ChunkHashes []string `json:"chunk_hashes"`
}

func (u user) publishPresence(ctx context.Context, state string) error {
	_, err := u.client.Put(ctx, u.key, "presence", []byte(state), pollen.WithLifetime(presenceLifetime))
	return err
}

// watchContacts replaces polling: one call covers the whole contact list.
func (u user) watchContacts(ctx context.Context, contacts ...pollen.Owner) (<-chan pollen.Result, error) {
	var addresses []pollen.Address
	for _, contact := range contacts {
		addresses = append(addresses, pollen.Address{Owner: contact, Name: "presence"})
	}
	return u.client.Watch(ctx, addresses...)
}

// moveMailbox needs no republishing. Once it returns, no sender can get the old pointer.
func (u user) moveMailbox(ctx context.Context, url string) error {
	_, err := u.client.Put(ctx, u.key, "mailbox", []byte(url))
	return err
}

func (u user) findMailbox(ctx context.Context, contact pollen.Owner) (string, error) {
	found, err := u.client.Get(ctx, pollen.Address{Owner: contact, Name: "mailbox"})
	if err != nil {
		return "", err
	}
	return string(found.Value), nil
}

// shareFile returns the hash to send to the recipient. The manifest can never change under it.
func (u user) shareFile(ctx context.Context, file manifest) (pollen.Hash, error) {
	value, err := json.Marshal(file)
	if err != nil {
		return pollen.Hash{}, err
	}
	saved, err := u.client.PutBlob(ctx, u.key, value)
	if err != nil {
		return pollen.Hash{}, err
	}
	return saved.ValueHash, nil
}

func (u user) openFile(ctx context.Context, sender pollen.Owner, hash pollen.Hash) (file manifest, err error) {
	found, err := u.client.GetBlob(ctx, sender, hash)
	if err == nil {
		err = json.Unmarshal(found.Value, &file)
	}
	return file, err
}

func showPresence(ctx context.Context, alice, bob user) error {
	updates, err := bob.watchContacts(ctx, alice.key.Owner())
	if err != nil {
		return err
	}
	for update := range updates {
		if update.Err == nil {
			fmt.Printf("Alice is %s\n", update.Record.Value)
			return nil
		}
		fmt.Println("Alice is offline")
		if err := alice.publishPresence(ctx, "online"); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func showMailbox(ctx context.Context, alice, bob user) error {
	for _, url := range []string{"https://mail.example/1", "https://mail.example/2"} {
		if err := alice.moveMailbox(ctx, url); err != nil {
			return err
		}
		current, err := bob.findMailbox(ctx, alice.key.Owner())
		if err != nil {
			return err
		}
		fmt.Println("Her mailbox is", current)
	}
	return nil
}

func showFile(ctx context.Context, alice, bob user) error {
	hash, err := alice.shareFile(ctx, manifest{FileName: "holiday.mp4", ChunkHashes: []string{"9f86d081", "60303ae2"}})
	if err != nil {
		return err
	}
	file, err := bob.openFile(ctx, alice.key.Owner(), hash)
	if err == nil {
		fmt.Printf("She shared %s in %d chunks\n", file.FileName, len(file.ChunkHashes))
	}
	return err
}

func run() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	network, err := pollentest.Start(ctx, pollentest.Options{})
	if err != nil {
		return err
	}
	defer network.Close()
	alice, bob := user{network.NewClient(), pollen.GenerateKey()}, user{network.NewClient(), pollen.GenerateKey()}
	for _, show := range []func(context.Context, user, user) error{showPresence, showMailbox, showFile} {
		if err := show(ctx, alice, bob); err != nil {
			return err
		}
	}
	return nil
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}
