package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"pollen.example/pollen"
)

// scanLines passes each line of input to handle, except blank ones, without its indentation.
func scanLines(input *os.File, handle func(line string) error) error {
	lines := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		if strings.TrimSpace(lines.Text()) == "" {
			continue
		}
		err := handle(strings.TrimLeft(lines.Text(), " \t"))
		if err != nil {
			return fmt.Errorf("line %d of %s: %w", lineNumber, input.Name(), err)
		}
	}
	return lines.Err()
}

// parseAddressLine parses an address, which may be quoted as formatAddress does.
func parseAddressLine(line string) (pollen.Address, error) {
	unquoted, err := strconv.Unquote(strings.TrimSpace(line))
	if err == nil {
		return pollen.ParseAddress(unquoted)
	}
	// A name may contain these, so dropping them or keeping them could each read another record than the expected one.
	if line != strings.TrimSpace(line) || strings.ContainsAny(line, "\t\r") {
		return pollen.Address{}, fmt.Errorf("%w: %.300q has a tab or ends with white space: remove that, or quote the address", pollen.ErrInvalid, line)
	}
	return pollen.ParseAddress(line)
}

// readAddresses returns the address of each line of path, or of standard input for "-".
func readAddresses(ctx context.Context, path string) ([]pollen.Address, error) {
	return readInput(ctx, path, func(input *os.File) (addresses []pollen.Address, err error) {
		err = scanLines(input, func(line string) error {
			address, err := parseAddressLine(line)
			addresses = append(addresses, address)
			return err
		})
		return addresses, err
	})
}

// readInput passes the file at path, or standard input for "-", to read. It ends early with ctx.
func readInput[T any](ctx context.Context, path string, read func(*os.File) (T, error)) (result T, err error) {
	input := os.Stdin
	if path != "-" {
		input, err = os.Open(path)
		if err != nil {
			return result, err
		}
		defer input.Close()
	}
	var content T
	finished := make(chan error, 1)
	go func() {
		var err error
		content, err = read(input)
		finished <- err
	}()
	select {
	case <-ctx.Done():
		return result, context.Cause(ctx)
	case err = <-finished:
		return content, err
	}
}

// readValue returns the content of path, or of standard input for "-".
func readValue(ctx context.Context, path string, maxSize int) ([]byte, error) {
	value, err := readInput(ctx, path, func(input *os.File) ([]byte, error) {
		value, err := io.ReadAll(io.LimitReader(input, int64(maxSize)+1))
		if len(value) > maxSize {
			return nil, fmt.Errorf("%w: %s exceeds the limit of %d bytes", pollen.ErrValueTooLarge, input.Name(), maxSize)
		}
		return value, err
	})
	if err != nil {
		return nil, fmt.Errorf("read value: %w", err)
	}
	return value, nil
}
