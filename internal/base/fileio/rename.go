package fileio

import "time"

// maxRenameDelay is the time for which a refused rename is repeated, as in Go's own tools.
const maxRenameDelay = 2 * time.Second

// rename is os.Rename, but outlasts another program that has either file open for a moment.
func rename(source, target string) error {
	return retryWhileBusy(func() error { return renameOnce(source, target) })
}

func retryWhileBusy(attempt func() error) error {
	startedAt := time.Now()
	for delay := time.Millisecond; ; delay = min(2*delay, maxRenameDelay/16) {
		err := attempt()
		if !isBusy(err) || time.Since(startedAt) > maxRenameDelay {
			return err
		}
		time.Sleep(delay)
	}
}
