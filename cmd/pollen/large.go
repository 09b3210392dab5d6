package main

import (
	"bytes"
	"context"
	"os"

	"pollen.example/pollen"
)

// progressStepSize is the number of bytes between two progress lines.
const progressStepSize = 64 << 10

type largeCommand struct {
	Put largePutCommand `cmd:"" help:"Save an immutable value and print its address, OWNER/HASH."`
	Get largeGetCommand `cmd:"" help:"Stream a large value to standard output."`
}

type largePutCommand struct {
	clientFlags
	keyFlag
	blobExpiryFlag

	File string `arg:"" default:"-" help:"The value, at most 1 MiB (default: standard input)."`
}

func (c *largePutCommand) Run(ctx context.Context) error {
	key, err := loadKey(c.Key)
	if err != nil {
		return err
	}
	value, err := readValue(ctx, c.File, pollen.MaxLargeValueSize)
	if err != nil {
		return err
	}
	return c.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
		address, err := client.PutLargeValue(ctx, key, bytes.NewReader(value), func(storedSize, totalSize int) {
			if storedSize%progressStepSize == 0 {
				printProgress("stored %d of %d KiB", storedSize>>10, totalSize>>10)
			}
		}, pollen.WithLifetime(c.ExpiresIn))
		if err != nil {
			return err
		}
		return c.printBlobAddress(address, savedInField{})
	})
}

type largeGetCommand struct {
	connectionFlags

	Address pollen.BlobAddress `arg:"" help:"OWNER/HASH or OWNER/HASH@EXPIRY."`
}

// progressWriter writes to standard output, and reports the size so far.
type progressWriter struct{ writtenSize int }

func (w *progressWriter) Write(data []byte) (int, error) {
	if w.writtenSize += len(data); w.writtenSize%progressStepSize < len(data) {
		printProgress("received %d KiB", w.writtenSize>>10)
	}
	return os.Stdout.Write(data)
}

func (c *largeGetCommand) Run(ctx context.Context) error {
	return c.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
		return client.GetLargeValue(ctx, c.Address, new(progressWriter))
	})
}
