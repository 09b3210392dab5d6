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
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
)

// sequenceFileFormat names an empty file after the sequence and the key of a write, so that processes
// can share the directory without a lock.
const sequenceFileFormat = "%d-%s"

// sequenceCloseTimeout keeps a hung disk from blocking Close. No sent write depends on the remaining changes.
const sequenceCloseTimeout = 2 * time.Second

// sequenceLog is the lookup.SequenceLog of a data or cache directory. A background task does its I/O,
// and one sync serves all the changes that are waiting.
type sequenceLog struct {
	directory string
	client    *lookup.Client
	post      func(func())
	changed   signal
	// loadErr is that of the latest attempt to read the directory. A write might not outrank the unknown files.
	loadErr error
	// late holds the files that a repeated attempt has found, until a write of their key has failed once.
	late []lookup.SentSequence

	mutex   sync.Mutex
	pending []sequenceChange
}

// sequenceChange adds files, or removes them if onDurable is nil.
type sequenceChange struct {
	sequences []lookup.SentSequence
	onDurable func(error)
}

func buildSequenceDirectory(dataDirectory string, networkID [32]byte) string {
	return filepath.Join(dataDirectory, fmt.Sprintf("sequences-%x", networkID[:8]))
}

// openSequenceLog must precede the start of the event loop, so that the log stops after it.
func (d *Daemon) openSequenceLog(dataDirectory string) {
	log := &sequenceLog{directory: buildSequenceDirectory(dataDirectory, d.network.ID), client: d.node.Client, post: d.loop.Post, changed: newSignal()}
	log.client.UseSequenceLog(log, log.loadSequences())
	ctx, cancel := context.WithCancel(context.Background())
	stopped, markStopped := context.WithCancel(context.Background())
	go func() {
		defer markStopped()
		log.run(ctx)
	}()
	d.addRelease(func() error {
		cancel()
		waitFor(stopped, sequenceCloseTimeout)
		return nil
	})
}

// loadSequences ignores the files of other programs.
func (l *sequenceLog) loadSequences() (loaded []lookup.SentSequence) {
	files, err := os.ReadDir(l.directory)
	if l.loadErr = err; errors.Is(err, fs.ErrNotExist) {
		l.loadErr = nil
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
	err := cmp.Or(l.checkLoaded(added), l.createFiles(added))
	l.post(func() {
		for _, onDurable := range callbacks {
			onDurable(err)
		}
	})
}

// checkLoaded repeats a failed load, and fails if added may have been chosen without a file of the same key.
func (l *sequenceLog) checkLoaded(added []lookup.SentSequence) error {
	if l.loadErr != nil {
		loaded := l.loadSequences()
		l.late = slices.Clone(loaded)
		l.post(func() { l.client.UseSequenceLog(l, loaded) })
	}
	lateCount := len(l.late)
	l.late = slices.DeleteFunc(l.late, func(late lookup.SentSequence) bool {
		return slices.ContainsFunc(added, func(sent lookup.SentSequence) bool { return sent.Key == late.Key })
	})
	if len(l.late) < lateCount {
		return fmt.Errorf("%s was unreadable at the start; repeat the write", l.directory)
	}
	return l.loadErr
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
