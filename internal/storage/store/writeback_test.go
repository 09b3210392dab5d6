package store

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// cachedDisk is a Disk whose reads come from a page cache. As on Linux, a page whose writeback has failed stays in
// the cache, and no later sync writes it.
type cachedDisk struct {
	*MemoryDisk
	// medium is what remains after a reboot.
	medium *MemoryDisk
	// failingFile is the file whose writeback fails: "log", "header" or "".
	failingFile string
}

func (d *cachedDisk) Commit(commit Commit, onDone func(error)) {
	d.write(commit.Offset, commit.Data)
	if d.failingFile != "log" {
		d.medium.write(commit.Offset, commit.Data)
		d.durable.header = commit.Header
	}
	var err error
	if d.failingFile == "" {
		d.medium.durable.header = commit.Header
	} else {
		err = errors.New("input/output error")
	}
	d.After(d.SyncDelay, func() { onDone(err) })
}

func TestWriteThatIsRepeatedAfterAFailedSyncAndARestartIsDurable(t *testing.T) {
	for _, failingFile := range []string{"log", "header"} {
		t.Run(failingFile, func(t *testing.T) {
			f := newFixture(t, 1)
			disk := &cachedDisk{MemoryDisk: f.memory, medium: NewMemoryDisk(f.memory.env)}
			reopen := func(disk Disk) {
				f.memory.Crash()
				var err error
				f.Store, err = Open(disk)
				require.NoError(t, err)
			}
			reopen(disk)
			putRecords(t, f.Store, 1, 1, 100)
			f.waitForSync()

			disk.failingFile = failingFile
			putRecords(t, f.Store, 2, 2, 100)
			f.Sync(func() { t.Error("Sync completed although the commit failed") })
			f.network.RunFor(time.Minute)

			disk.failingFile = ""
			reopen(disk)
			putRecords(t, f.Store, 2, 2, 100)
			f.waitForSync()
			expected := hashContents(t, f.Store)

			reopen(disk.medium)
			require.False(t, f.IsDamaged())
			require.Equal(t, expected, hashContents(t, f.Store))
		})
	}
}
