package netfile

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/gofrs/flock"
)

// Lock waits for other edits of the network file at path. An edit holds the result from its Read until its Write.
// The lock is another file, because Write replaces the one at path.
func Lock(path string) (io.Closer, error) {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, fmt.Errorf("read network file: %w", err)
	}
	lock := flock.New(filepath.Join(filepath.Dir(target), "."+filepath.Base(target)+".lock"))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock network file: %w", err)
	}
	return lock, nil
}
