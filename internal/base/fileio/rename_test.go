package fileio

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyFileIsTriedAgain(t *testing.T) {
	results := []error{&os.LinkError{Err: errBusy}, errBusy, nil, os.ErrNotExist}
	attempt := func() (err error) {
		err, results = results[0], results[1:]
		return err
	}
	require.NoError(t, retryWhileBusy(attempt))
	require.ErrorIs(t, retryWhileBusy(attempt), os.ErrNotExist)
}
