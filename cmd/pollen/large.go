package main

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"golang.org/x/term"

	"pollen.example/pollen"
)

type largeCommand struct {
	Put largePutCommand `cmd:"" help:"Save an immutable value and print its address, OWNER/HASH."`
	Get largeGetCommand `cmd:"" help:"Stream a large value to standard output."`
}

type largePutCommand struct {
	signingFlags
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
	var address pollen.BlobAddress
	err = c.runTransfer(ctx, func(ctx context.Context, client *pollen.Client, progress *transferProgress) error {
		address, err = client.PutLargeValue(ctx, key, bytes.NewReader(value), func(storedSize, totalSize int) {
			progress.report(storedSize, "stored %d of %d KiB", totalSize>>10)
		}, pollen.WithLifetime(c.ExpiresIn))
		return err
	})
	if err != nil {
		return err
	}
	receipt := describeBlob(address, savedInField{})
	return c.printSaved(receipt.value, receipt.text)
}

// progressStepSize is the number of bytes between two progress lines without a terminal.
const progressStepSize = 64 << 10

// transferProgress shows the size so far: in place on a terminal, and otherwise in a line for each progressStepSize.
type transferProgress struct {
	*progressLine

	printedSize int
}

// report formats size, in KiB, and arguments.
func (p *transferProgress) report(size int, format string, arguments ...any) {
	p.setText(fmt.Sprintf(format, append([]any{size >> 10}, arguments...)...))
	if !p.isShown && size >= p.printedSize+progressStepSize {
		p.printedSize += progressStepSize
		printProgress(format, append([]any{p.printedSize >> 10}, arguments...)...)
	}
}

// runTransfer is useClient for an operation that shows its own progress.
func (f connectionFlags) runTransfer(ctx context.Context, transfer func(context.Context, *pollen.Client, *transferProgress) error) error {
	client, err := f.openClient()
	if err != nil {
		return err
	}
	defer closeClient(client)
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	progress := &transferProgress{progressLine: startProgressLine("waiting for the network")}
	defer progress.stop()
	return transfer(ctx, client, progress)
}

type largeGetCommand struct {
	connectionFlags

	Address pollen.BlobAddress `arg:"" help:"OWNER/HASH or OWNER/HASH@EXPIRY."`
}

// progressWriter writes to standard output, and reports the size so far.
type progressWriter struct {
	progress    *transferProgress
	writtenSize int
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.writtenSize += len(data)
	w.progress.report(w.writtenSize, "received %d KiB")
	return os.Stdout.Write(data)
}

func (c *largeGetCommand) Run(ctx context.Context) error {
	return c.runTransfer(ctx, func(ctx context.Context, client *pollen.Client, progress *transferProgress) error {
		if term.IsTerminal(int(os.Stdout.Fd())) {
			// The line would overwrite the value.
			progress.stop()
		}
		return client.GetLargeValue(ctx, c.Address, &progressWriter{progress: progress})
	})
}
