package store

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

const (
	segmentSize       = 2 << 20
	segmentNameFormat = "store-%08d.log"
	// A file that has outgrown minPaddedSize grows by paddingSize, with zeros after the log. Most commits
	// then replace bytes, and so need no commit of the file system's journal.
	paddingSize   = 64 << 10
	minPaddedSize = 2 * paddingSize
)

// segmentSet maps the log onto files of segmentSize bytes. Frames may span files. One goroutine
// may read while another one modifies a different range.
type segmentSet struct {
	directory string
	// mutex guards files, which are keyed by segment index.
	mutex sync.Mutex
	files map[int64]*trackedFile
	// hasUnsyncedName is set from the creation of a file until the directory is synced.
	hasUnsyncedName bool
	// The log before start is obsolete. This process has zeroed the segment of zeroedEnd up to there.
	start, zeroedEnd int64
}

func (s *segmentSet) buildPath(index int64) string {
	return filepath.Join(s.directory, fmt.Sprintf(segmentNameFormat, index))
}

func (s *segmentSet) openExisting() error {
	indexes, err := listFileNumbers(s.directory, segmentNameFormat)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if _, err := s.openFile(index); err != nil {
			return err
		}
	}
	return nil
}

func (s *segmentSet) getFile(index int64) *trackedFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files[index]
}

// openFile returns the file of a segment, and creates it if necessary.
func (s *segmentSet) openFile(index int64) (*trackedFile, error) {
	if file := s.getFile(index); file != nil {
		return file, nil
	}
	file, err := openTrackedFile(s.buildPath(index))
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[index], s.hasUnsyncedName = file, true
	return file, nil
}

// listIndexes returns the sorted indexes of the existing segments.
func (s *segmentSet) listIndexes() []int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.files))
}

func (s *segmentSet) findBounds() (start, end int64) {
	for _, index := range slices.Backward(s.listIndexes()) {
		if size := s.getFile(index).minSize; size > 0 {
			start, end = index*segmentSize, max(end, index*segmentSize+min(size, segmentSize))
		}
	}
	return start, end
}

// splitAtMultiples yields the offset and the bytes of each part of data that lies between two multiples of unit.
func splitAtMultiples(data []byte, offset, unit int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for len(data) > 0 {
			size := min(int64(len(data)), unit-offset%unit)
			if !yield(offset, data[:size]) {
				return
			}
			data, offset = data[size:], offset+size
		}
	}
}

func (s *segmentSet) read(buffer []byte, offset int64) error {
	clear(buffer)
	for partOffset, part := range splitAtMultiples(buffer, offset, segmentSize) {
		if file := s.getFile(partOffset / segmentSize); file != nil && !readCached(file.File, part, partOffset%segmentSize) {
			if _, err := file.ReadAt(part, partOffset%segmentSize); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
		}
	}
	return nil
}

// write durably writes data at offset.
func (s *segmentSet) write(data []byte, offset int64) error {
	for partOffset, part := range splitAtMultiples(data, offset, segmentSize) {
		file, err := s.openFile(partOffset / segmentSize)
		if err != nil {
			return err
		}
		if end := partOffset%segmentSize + int64(len(part)); end > max(file.minSize, minPaddedSize) {
			part = append(slices.Clip(part), make([]byte, -end&(paddingSize-1))...)
		}
		if err := file.writeDurably(part, partOffset%segmentSize); err != nil {
			return err
		}
	}
	if s.hasUnsyncedName {
		return s.syncNames()
	}
	return nil
}

// truncate durably ends the log at offset, so that no stale frame can follow a new commit.
func (s *segmentSet) truncate(offset int64) (err error) {
	for _, index := range s.listIndexes() {
		if index >= offset/segmentSize {
			err = errors.Join(err, s.getFile(index).truncateDurably(max(offset-index*segmentSize, 0)))
		}
	}
	return err
}

// eraseBefore removes the segments before offset, and zeroes the start of the one that contains it.
// The next call repeats what fails, for example because a virus scanner has a file open.
func (s *segmentSet) eraseBefore(offset int64) {
	for _, index := range s.listIndexes() {
		if index < offset/segmentSize {
			s.remove(index)
		}
	}
	file := s.getFile(offset / segmentSize)
	if file != nil && offset > s.zeroedEnd && file.writeDurably(make([]byte, offset%segmentSize), 0) == nil {
		s.zeroedEnd = offset
	}
}

func (s *segmentSet) remove(index int64) {
	// Windows cannot remove an open file. A close error is harmless for obsolete contents.
	_ = s.getFile(index).Close()
	if err := os.Remove(s.buildPath(index)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.files, index)
}

// verify checks the files of the segments that are in use, from that of offset on.
func (s *segmentSet) verify(offset int64) (err error) {
	for _, index := range s.listIndexes() {
		if err == nil && index >= max(s.start, offset)/segmentSize {
			err = s.getFile(index).verify()
		}
	}
	return err
}

func (s *segmentSet) syncNames() error {
	err := syncDirectory(s.directory)
	s.hasUnsyncedName = err != nil
	return err
}

func (s *segmentSet) syncAll() (err error) {
	for _, file := range s.files {
		err = errors.Join(err, file.Sync())
	}
	return errors.Join(err, s.syncNames())
}

func (s *segmentSet) closeAll() (err error) {
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
