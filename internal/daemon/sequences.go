package daemon

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
)

// sequenceFileFormat names an empty file after the sequence and the key of a write, so that processes
// can share the directory without a lock.
const sequenceFileFormat = "%d-%s"

// sequenceLog is the lookup.SequenceLog of a data or cache directory. A background task does its I/O,
// and one sync serves all the changes that are waiting.
type sequenceLog struct {
	directory string
	// loadErr fails every Add, because a write might not outrank the unknown files.
	loadErr error
	post    func(func())
	changed signal

	mutex   sync.Mutex
	pending []sequenceChange
}

// sequenceChange adds files, or removes them if onDurable is nil.
type sequenceChange struct {
	sequences []lookup.SentSequence
	onDurable func(error)
}

// openSequenceLog must precede the start of the event loop, so that the log stops after it.
func (d *Daemon) openSequenceLog(dataDirectory string) {
	log := &sequenceLog{directory: filepath.Join(dataDirectory, fmt.Sprintf("sequences-%x", d.network.ID[:8])), post: d.loop.Post, changed: newSignal()}
	d.node.Client.UseSequenceLog(log, log.loadSequences())
	d.runInBackground(log.run)
}

// loadSequences ignores the files of other programs.
func (l *sequenceLog) loadSequences() (loaded []lookup.SentSequence) {
	files, err := os.ReadDir(l.directory)
	if !errors.Is(err, fs.ErrNotExist) {
		l.loadErr = err
	}
	for _, file := range files {
		var sequence uint64
		var keyText string
		_, scanErr := fmt.Sscanf(file.Name(), sequenceFileFormat, &sequence, &keyText)
		if key, err := hex.DecodeString(keyText); scanErr == nil && err == nil && len(key) == len(keyspace.Key{}) {
			loaded = append(loaded, lookup.SentSequence{Key: keyspace.Key(key), Sequence: sequence})
		}
	}
	return loaded
}

func (l *sequenceLog) Add(sequences []lookup.SentSequence, onDurable func(error)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending = append(l.pending, sequenceChange{sequences, onDurable})
	l.changed.notify()
}

func (l *sequenceLog) Remove(sequence lookup.SentSequence) {
	l.Add([]lookup.SentSequence{sequence}, nil)
}

func (l *sequenceLog) run(ctx context.Context) {
	for isRunning := true; isRunning; {
		select {
		case <-l.changed:
		case <-ctx.Done():
			isRunning = false
		}
		l.mutex.Lock()
		changes := l.pending
		l.pending = nil
		l.mutex.Unlock()
		l.applyChanges(changes)
	}
}

// applyChanges removes files before it creates any: the file of an Add must exist when that completes.
func (l *sequenceLog) applyChanges(changes []sequenceChange) {
	var added []lookup.SentSequence
	var callbacks []func(error)
	for _, change := range changes {
		if change.onDurable == nil {
			_ = os.Remove(l.formatPath(change.sequences[0])) // An obsolete file is harmless.
		} else {
			added, callbacks = append(added, change.sequences...), append(callbacks, change.onDurable)
		}
	}
	if len(added) == 0 {
		return
	}
	err := cmp.Or(l.loadErr, l.createFiles(added))
	l.post(func() {
		for _, onDurable := range callbacks {
			onDurable(err)
		}
	})
}

func (l *sequenceLog) formatPath(sent lookup.SentSequence) string {
	return filepath.Join(l.directory, fmt.Sprintf(sequenceFileFormat, sent.Sequence, hex.EncodeToString(sent.Key[:])))
}

// createFiles syncs only the last file and the directory, which has all the data of an empty file.
func (l *sequenceLog) createFiles(sequences []lookup.SentSequence) error {
	_, statErr := os.Stat(l.directory)
	if err := os.MkdirAll(l.directory, fileio.DirectoryMode); err != nil {
		return err
	}
	for index, sent := range sequences {
		file, err := os.OpenFile(l.formatPath(sent), os.O_WRONLY|os.O_CREATE, fileio.PrivateMode)
		if err != nil {
			return err
		}
		if index == len(sequences)-1 {
			err = file.Sync()
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	// Some file systems refuse to sync a directory.
	if _ = fileio.SyncDirectory(l.directory); statErr != nil {
		_ = fileio.SyncDirectory(filepath.Dir(l.directory))
	}
	return nil
}
