package main

import (
	"context"
	"errors"

	"github.com/alecthomas/kong"

	"pollen.example/pollen"
)

// printBatch prints the results of read. Unless the user has set a timeout, the client counts its own from the latest answer.
func (f clientFlags) printBatch(ctx context.Context, command *kong.Context, read func(context.Context, *pollen.Client) ([]pollen.Result, error)) error {
	f.countFromProgress(command)
	return f.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
		results, err := read(ctx, client)
		return errors.Join(err, f.printResults(results))
	})
}

// printResults writes one line for each of results, and returns the first error that a repetition could avoid.
func (f jsonFlag) printResults(results []pollen.Result) (failure error) {
	for _, result := range results {
		err := f.printResult(result, formatResult(result))
		if err != nil {
			return err
		}
		if failure == nil && !errors.Is(result.Err, pollen.ErrNotFound) && !errors.Is(result.Err, pollen.ErrSignerRevoked) {
			failure = result.Err
		}
	}
	return failure
}
