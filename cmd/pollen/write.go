package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"pollen.example/pollen"
)

type keygenCommand struct {
	keyFlag
	jsonFlag

	Show bool `help:"Print the owner id of an existing key instead." env:"-"`
}

func (c *keygenCommand) Run() (err error) {
	key := pollen.GenerateKey()
	if c.Show {
		key, err = loadKey(c.Key)
	} else {
		err = addHint(key.Save(c.Key), fs.ErrExist, "a key is never overwritten; choose another --key, or print this key's owner id with --show")
	}
	if err != nil {
		return err
	}
	return c.printResult(map[string]any{"owner": key.Owner(), "key_file": c.Key}, key.Owner().String()+"\n")
}

// recordUploadLimit, in bytes per second, lets both rounds of one full record leave without pacing: about 60 kB.
const recordUploadLimit = 400_000

// writeFlags are those of the commands that sign a record.
type writeFlags struct {
	clientFlags
	keyFlag

	Wait string `help:"Has no effect: a write is saved once it is stored." enum:"saved,stored" default:"saved" hidden:""`
}

// savedInField is the part of a JSON result that --wait stored adds.
type savedInField struct {
	SavedInMilliseconds *int64 `json:"saved_in_ms,omitzero"`
}

// writeFunc makes the write of a command.
type writeFunc func(context.Context, *pollen.Client, *pollen.Key) (*pollen.Record, error)

// saveRecord runs write with the owner's key and prints the address of its result.
func (f writeFlags) saveRecord(ctx context.Context, write writeFunc) error {
	key, err := loadKey(f.Key)
	if err != nil {
		return err
	}
	return f.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
		if err := client.SetUploadLimit(recordUploadLimit); err != nil {
			return err
		}
		written, err := write(ctx, client, key)
		if err != nil {
			return err
		}
		if f.Wait == "stored" {
			return f.printReceipt(written, savedInField{new(int64)})
		}
		return f.printReceipt(written, savedInField{})
	})
}

func (f writeFlags) printReceipt(written *pollen.Record, savedIn savedInField) error {
	if written.Kind != pollen.KindBlob {
		return f.printResult(struct {
			pollen.Receipt
			savedInField
		}{written.Receipt(), savedIn}, formatAddress(written.Address())+"\n")
	}
	return f.printBlobAddress(written.BlobAddress(), savedIn)
}

func (f jsonFlag) printBlobAddress(address pollen.BlobAddress, savedIn savedInField) error {
	return f.printResult(struct {
		savedInField
		pollen.BlobReceipt
	}{savedIn, address.Receipt()}, address.String()+"\n")
}

// readValue returns the content of path, or of standard input for "-". It ends early with ctx.
func readValue(ctx context.Context, path string, maxSize int) (value []byte, err error) {
	input := os.Stdin
	if path != "-" {
		if input, err = os.Open(path); err != nil {
			return nil, fmt.Errorf("read value: %w", err)
		}
		defer input.Close()
	}
	finished := make(chan error, 1)
	var content []byte
	go func() {
		var err error
		content, err = io.ReadAll(io.LimitReader(input, int64(maxSize)+1))
		finished <- err
	}()
	select {
	case <-ctx.Done():
		err = context.Cause(ctx)
	case err = <-finished:
		value = content
	}
	if err != nil {
		return nil, fmt.Errorf("read value: %w", err)
	}
	if len(value) > maxSize {
		return nil, fmt.Errorf("%w: %s exceeds the limit of %d bytes", pollen.ErrValueTooLarge, input.Name(), maxSize)
	}
	return value, nil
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

	Yes  bool       `help:"Confirm that the name can never be written again." env:"-"`
	Name recordName `arg:"" help:"The name of the record."`
}

func (c *revokeCommand) Run(ctx context.Context) error {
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
