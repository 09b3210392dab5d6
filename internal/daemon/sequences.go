package daemon

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
)

// sequenceFileFormat names an empty file after the sequence and the key of a failed write, so that
// processes can share the directory without a lock.
const sequenceFileFormat = "%d-%s"

// SaveFailedSequence makes the writes of later runs outrank failed, which may still take effect.
// That needs a file only while its sequence is ahead of the clock.
func (d *Daemon) SaveFailedSequence(failed *record.Record) {
	if d.sequenceDirectory == "" || !lookup.IsAheadOfClock(failed.Sequence, d.loop.WallTime()) {
		return
	}
	key := failed.Key()
	path := filepath.Join(d.sequenceDirectory, fmt.Sprintf(sequenceFileFormat, failed.Sequence, hex.EncodeToString(key[:])))
	if err := fileio.ReplaceCache(path, nil); err != nil {
		d.logger.Warn("sequence of a failed write not saved", "path", path, "error", err)
	}
}

// loadFailedSequences applies the files of SaveFailedSequence, and deletes those that the clock has passed.
func (d *Daemon) loadFailedSequences(dataDirectory string) {
	d.sequenceDirectory = filepath.Join(dataDirectory, fmt.Sprintf("sequences-%x", d.network.ID[:8]))
	files, err := os.ReadDir(d.sequenceDirectory)
	for _, file := range files {
		err = errors.Join(err, d.loadSequenceFile(file.Name()))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("sequences of failed writes ignored", "path", d.sequenceDirectory, "error", err)
	}
}

func (d *Daemon) loadSequenceFile(name string) error {
	var sequence uint64
	var keyText string
	_, scanErr := fmt.Sscanf(name, sequenceFileFormat, &sequence, &keyText)
	key, keyErr := hex.DecodeString(keyText)
	if scanErr != nil || keyErr != nil || len(key) != len(keyspace.Key{}) {
		return fmt.Errorf("file name %q is not SEQUENCE-KEY", name)
	}
	if !lookup.IsAheadOfClock(sequence, d.loop.WallTime()) {
		return os.Remove(filepath.Join(d.sequenceDirectory, name))
	}
	d.node.Client.MarkIssued(keyspace.Key(key), sequence)
	return nil
}
