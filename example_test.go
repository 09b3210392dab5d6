package pollen_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/pollentest"
)

// A program would call pollen.LoadNetwork with its own network.toml in place of pollentest.
func Example() {
	ctx := context.Background()
	local, err := pollentest.Start(ctx, pollentest.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer local.Close()

	client, err := pollen.Open(local.Network, pollen.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer client.Close()

	key := pollen.GenerateKey()
	saved, err := client.Put(ctx, key, "presence", []byte("online"), pollen.WithLifetime(time.Hour))
	if err != nil {
		log.Panic(err)
	}
	found, err := client.Get(ctx, saved.Address())
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(string(found.Value))

	if _, err := client.Delete(ctx, key, "presence"); err != nil {
		log.Panic(err)
	}
	_, err = client.Get(ctx, saved.Address())
	fmt.Println(errors.Is(err, pollen.ErrDeleted), errors.Is(err, pollen.ErrNotFound))
	// Output:
	// online
	// true true
}

func ExampleClient_GetBatch() {
	ctx, client, key := context.Background(), sharedNetwork().NewClient(), pollen.GenerateKey()
	if _, err := client.Put(ctx, key, "mailbox", []byte("mail.example/7")); err != nil {
		log.Panic(err)
	}
	addresses := []pollen.Address{{Owner: key.Owner(), Name: "mailbox"}, {Owner: key.Owner(), Name: "presence"}}
	for _, result := range client.GetBatch(ctx, addresses) {
		fmt.Println(result.Address.Name, result.Outcome())
	}
	// Output:
	// mailbox ok
	// presence not_found
}

func ExampleClient_Watch() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	client, key := sharedNetwork().NewClient(), pollen.GenerateKey()
	results, err := client.Watch(ctx, pollen.Address{Owner: key.Owner(), Name: "presence"})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println((<-results).Outcome())
	if _, err := client.Put(ctx, key, "presence", []byte("online")); err != nil {
		log.Panic(err)
	}
	fmt.Println(string((<-results).Record.Value))
	// Output:
	// not_found
	// online
}

func ExampleClient_PutBlob() {
	ctx, client := context.Background(), sharedNetwork().NewClient()
	saved, err := client.PutBlob(ctx, pollen.GenerateKey(), []byte("manifest"))
	if err != nil {
		log.Panic(err)
	}
	found, err := client.GetBlob(ctx, saved.Owner, saved.ValueHash)
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(string(found.Value))
	// Output: manifest
}

// The key signs offline, and a client without the key publishes the record.
func ExampleClient_Publish() {
	ctx, client, key := context.Background(), sharedNetwork().NewClient(), pollen.GenerateKey()
	sequence, err := client.GetNextSequence(ctx, pollen.Address{Owner: key.Owner(), Name: "release"})
	if err != nil {
		log.Panic(err)
	}
	signed, err := key.Sign(sharedNetwork().Network, pollen.Record{Name: "release", Sequence: sequence, Value: []byte("2.1")})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(client.Publish(ctx, signed))
	// Output: <nil>
}

// A put with a precondition cannot overwrite a version that its device has not seen.
func ExampleIfVersion() {
	ctx, client, key := context.Background(), sharedNetwork().NewClient(), pollen.GenerateKey()
	first, err := client.Put(ctx, key, "profile", []byte("first"), pollen.IfAbsent())
	if err != nil {
		log.Panic(err)
	}
	for _, value := range []string{"second", "third"} {
		_, err = client.Put(ctx, key, "profile", []byte(value), pollen.IfVersion(first.Hash()))
		fmt.Println(value, errors.Is(err, pollen.ErrPreconditionFailed))
	}
	// Output:
	// second false
	// third true
}

// Adding to a set does no harm twice, so Update may continue after an unknown outcome.
func ExampleClient_Update() {
	ctx, key := context.Background(), pollen.GenerateKey()
	for _, device := range []string{"laptop", "phone"} {
		addDevice := func(current *pollen.Record) ([]byte, error) {
			devices := []string{device}
			if current != nil {
				devices = append(devices, strings.Fields(string(current.Value))...)
			}
			slices.Sort(devices)
			return []byte(strings.Join(slices.Compact(devices), " ")), nil
		}
		saved, err := sharedNetwork().NewClient().Update(ctx, key, "devices", addDevice, pollen.Idempotent())
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(string(saved.Value))
	}
	// Output:
	// laptop
	// laptop phone
}

// Each device writes only its own name, so concurrent updates of the list cannot overwrite each other.
func Example_sharedList() {
	ctx, key := context.Background(), pollen.GenerateKey()
	var addresses []pollen.Address
	for _, device := range []string{"laptop", "phone"} {
		saved, err := sharedNetwork().NewClient().Put(ctx, key, "files/"+device, []byte(device+".jpg"))
		if err != nil {
			log.Panic(err)
		}
		addresses = append(addresses, saved.Address())
	}
	var entries []string
	for _, result := range sharedNetwork().NewClient().GetBatch(ctx, addresses) {
		if result.Err == nil {
			entries = append(entries, string(result.Record.Value))
		} else if !errors.Is(result.Err, pollen.ErrNotFound) {
			log.Panic(result.Err)
		}
	}
	fmt.Println(entries)
	// Output: [laptop.jpg phone.jpg]
}
