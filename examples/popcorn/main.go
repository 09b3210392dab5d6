// Command popcorn is a small messenger on accounts and inboxes, in messenger.go. This file plays two users on a local
// network, and stops a peer after each of the first scenes.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"strings"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/pollentest"
)

// A group of 10 tolerates the loss of 3 peers.
const peerCount, stoppedPeerCount = 10, 3

// story holds Alice's two devices and her root key, and Bob's device.
type story struct {
	network            *pollentest.Network
	aliceRoot          *pollen.Key
	laptop, phone, bob *device
}

func (s *story) addDevice(root *pollen.Key) *device {
	return &device{client: s.network.NewClient(), key: pollen.GenerateKey(), account: root.Account(), contacts: map[pollen.Owner]contact{}}
}

func (s *story) createAccounts(ctx context.Context) error {
	bobRoot := pollen.GenerateKey()
	s.laptop, s.phone, s.bob = s.addDevice(s.aliceRoot), s.addDevice(s.aliceRoot), s.addDevice(bobRoot)
	_, aliceErr := s.laptop.client.CreateAccount(ctx, s.aliceRoot, s.laptop.key.Owner(), s.phone.key.Owner())
	_, bobErr := s.bob.client.CreateAccount(ctx, bobRoot, s.bob.key.Owner())
	err := errors.Join(aliceErr, bobErr, s.laptop.replaceSecret(ctx), s.bob.replaceSecret(ctx))
	s.phone.secret = s.laptop.secret // The devices are paired, for example by a QR code.
	return err
}

// showMessages prints the messages of d, and accepts every contact request.
func showMessages(ctx context.Context, name string, d *device) error {
	return d.receive(ctx, func(m message) (err error) {
		switch {
		case m.Contact != nil:
			fmt.Printf("%s gets contact keys: %q\n", name, m.Text)
			return d.syncContacts(ctx, map[pollen.Owner]contact{m.From: *m.Contact})
		case m.File != nil:
			content, err := d.openFile(ctx, m)
			fmt.Printf("%s gets the file %s of %d bytes\n", name, m.Text, len(content))
			return err
		}
		fmt.Printf("%s reads %q\n", name, m.Text)
		return nil
	})
}

func (s *story) requestContact(ctx context.Context) error {
	return errors.Join(
		s.bob.introduce(ctx, s.laptop.account, "This is Bob"), showMessages(ctx, "Alice's laptop", s.laptop),
		s.laptop.introduce(ctx, s.bob.account, "Accepted"), showMessages(ctx, "Bob", s.bob), s.phone.syncContacts(ctx, nil),
	)
}

// showPresence has d publish state, and waits until Bob's watch delivers it.
func (s *story) showPresence(ctx context.Context, d *device, state string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, err := s.bob.client.Watch(ctx, pollen.Address{Owner: d.account, Name: "presence"})
	if err == nil {
		err = d.publishPresence(ctx, state)
	}
	if err != nil {
		return err
	}
	for result := range results {
		if s.bob.readPresence(result) == state {
			fmt.Println("Bob sees that Alice is", state)
			return nil
		}
	}
	return ctx.Err()
}

func (s *story) chat(ctx context.Context) error {
	return errors.Join(
		s.showPresence(ctx, s.laptop, "at work"),
		s.bob.send(ctx, s.phone.account, message{Text: "Send me the photo"}), showMessages(ctx, "Alice's phone", s.phone),
		s.phone.shareFile(ctx, s.bob.account, "photo.jpg", []byte(strings.Repeat("pixel", 10_000))), showMessages(ctx, "Bob", s.bob),
	)
}

func (s *story) loseLaptop(ctx context.Context) error {
	thief := *s.laptop
	thief.contacts = maps.Clone(thief.contacts)
	_, err := s.phone.client.RevokeDevice(ctx, s.aliceRoot, thief.key.Owner())
	if err != nil {
		return err
	}
	fmt.Println("The thief is refused:", errors.Is(thief.publishPresence(ctx, "abroad"), pollen.ErrSignerRevoked))
	return errors.Join(
		thief.send(ctx, s.bob.account, message{Text: "Send me money"}),
		s.phone.replaceSecret(ctx), showMessages(ctx, "Bob", s.bob), s.showPresence(ctx, s.phone, "at home"),
		s.bob.send(ctx, s.phone.account, message{Text: "Sorry about the laptop"}),
		showMessages(ctx, "The thief", &thief), showMessages(ctx, "Alice's phone", s.phone),
	)
}

func run() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	network, err := pollentest.Start(ctx, pollentest.Options{PeerCount: peerCount})
	if err != nil {
		return err
	}
	defer network.Close()
	s := &story{network: network, aliceRoot: pollen.GenerateKey()}
	for index, play := range []func(context.Context) error{s.createAccounts, s.requestContact, s.chat, s.loseLaptop} {
		err := play(ctx)
		if err == nil && index < stoppedPeerCount {
			err = network.Peers[index].Close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func main() {
	err := run()
	if err != nil {
		log.Fatal(err)
	}
}
