package main

import (
	"context"
	"fmt"
	"io/fs"
	"time"

	"pollen.example/pollen"
)

type keygenCommand struct {
	keyFlag
	jsonFlag

	Show bool `help:"Print the owner id of an existing key instead." env:"-"`
}

func (c *keygenCommand) Run() (err error) {
	key, printOwner := pollen.GenerateKey(), c.printSaved
	if c.Show {
		key, err = loadKey(c.Key)
		printOwner = c.printResult
	} else {
		err = addHint(key.Save(c.Key), fs.ErrExist, "a key is never overwritten; choose another --key, or print this key's owner id with --show")
	}
	if err != nil {
		return err
	}
	return printOwner(map[string]any{"owner": key.Owner(), "key_file": c.Key}, key.Owner().String()+"\n")
}

// recordUploadLimit, in bytes per second, lets both rounds of one full record leave without pacing: about 60 kB.
const recordUploadLimit = 400_000

// writeFlags are those of the commands that sign a record.
type writeFlags struct {
	signingFlags

	Wait string `help:"Has no effect: a write is saved once it is stored." enum:"saved,stored" default:"saved" hidden:""`
}

// savedInField is the part of a JSON result that --wait stored adds.
type savedInField struct {
	SavedInMilliseconds *int64 `json:"saved_in_ms,omitzero"`
}

// writeFunc makes the write of a command. It returns the record if that is saved, even if a later step fails.
type writeFunc func(context.Context, *pollen.Client, *pollen.Key) (*pollen.Record, error)

// saveRecord runs write with the owner's key and prints the address of its result.
func (f writeFlags) saveRecord(ctx context.Context, write writeFunc) error {
	var savedIn savedInField
	if f.Wait == "stored" {
		savedIn.SavedInMilliseconds = new(int64)
	}
	return f.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (result, error) {
		err := client.SetUploadLimit(recordUploadLimit)
		if err != nil {
			return result{}, err
		}
		written, err := write(ctx, client, key)
		if written != nil {
			err = markSaved(err)
		}
		if err != nil {
			return result{}, err
		}
		if written.Kind == pollen.KindBlob {
			return describeBlob(written.BlobAddress(), savedIn), nil
		}
		return result{struct {
			pollen.Receipt
			savedInField
		}{written.Receipt(), savedIn}, formatAddress(written.Address()) + "\n"}, nil
	})
}

func describeBlob(address pollen.BlobAddress, savedIn savedInField) result {
	return result{struct {
		savedInField
		pollen.BlobReceipt
	}{savedIn, address.Receipt()}, address.String() + "\n"}
}

type putCommand struct {
	writeFlags
	accountFlag
	preconditionFlags
	hashFileFlag

	ExpiresIn time.Duration `help:"Lifetime of the value, such as 90s or 24h (default: unlimited)."`
	Name      recordName    `arg:"" help:"1 to 255 bytes of UTF-8."`
	File      string        `arg:"" default:"-" help:"The value, at most 4096 bytes (default: standard input)."`
}

func (c *putCommand) Run(ctx context.Context) error {
	if c.ExpiresIn != 0 && c.ExpiresIn < time.Second {
		return fmt.Errorf("%w: --expires-in is %s, minimum is 1s", pollen.ErrInvalid, c.ExpiresIn)
	}
	value, err := readValue(ctx, c.File, pollen.MaxValueSize)
	if err != nil {
		return err
	}
	return c.saveRecord(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (*pollen.Record, error) {
		return c.saveHash(func() (*pollen.Record, error) {
			return client.Put(ctx, key, string(c.Name), value, c.addAccount(append(c.listOptions(), pollen.WithLifetime(c.ExpiresIn))...)...)
		})
	})
}

type deleteCommand struct {
	writeFlags
	accountFlag
	preconditionFlags

	Name recordName `arg:"" help:"The name of the record."`
}

func (c *deleteCommand) Run(ctx context.Context) error {
	return c.saveRecord(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (*pollen.Record, error) {
		return client.Delete(ctx, key, string(c.Name), c.addAccount(c.listOptions()...)...)
	})
}

type revokeCommand struct {
	writeFlags
	preconditionFlags

	Account *pollen.Owner `help:"Is refused, so that the setting of put and delete cannot make the key revoke its own name." hidden:""`
	Yes     bool          `help:"Confirm that the name can never be written again." env:"-"`
	Name    recordName    `arg:"" help:"The name of the record."`
}

func (c *revokeCommand) Run(ctx context.Context) error {
	if c.Account != nil {
		const hint = `use "pollen delete" or "pollen account revoke-device"; to revoke a name of the key itself, remove the setting account`
		return &commandError{fmt.Errorf("account is %s, but a name of an account cannot be revoked", c.Account), exitUsage, hint}
	}
	if !c.Yes {
		return &commandError{fmt.Errorf("a revocation of %q cannot be undone", c.Name), exitUsage, `confirm it with --yes, or use "pollen delete"`}
	}
	return c.saveRecord(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (*pollen.Record, error) {
		return client.Revoke(ctx, key, string(c.Name), c.listOptions()...)
	})
}

// blobExpiryFlag ignores the environment and the configuration file, whose lifetime is meant for "pollen put".
type blobExpiryFlag struct {
	ExpiresIn time.Duration `help:"Lifetime, such as 24h. The address then ends with @EXPIRY (default: unlimited)." env:"-"`
}

type blobCommand struct {
	Put blobPutCommand `cmd:"" help:"Save an immutable value and print its address, OWNER/HASH."`
	Get blobGetCommand `cmd:"" help:"Write a blob to standard output."`
}

type blobPutCommand struct {
	writeFlags
	blobExpiryFlag

	File string `arg:"" default:"-" help:"The value, at most 4096 bytes (default: standard input)."`
}

func (c *blobPutCommand) Run(ctx context.Context) error {
	value, err := readValue(ctx, c.File, pollen.MaxValueSize)
	if err != nil {
		return err
	}
	return c.saveRecord(ctx, func(ctx context.Context, client *pollen.Client, key *pollen.Key) (*pollen.Record, error) {
		return client.PutBlob(ctx, key, value, pollen.WithLifetime(c.ExpiresIn))
	})
}
