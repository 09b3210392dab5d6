package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

const markerNameFormat = "store-%016d.marker"

// marker is an empty file whose name follows the synced end of the log. A copy of it is another file,
// and a tool that overwrites the other files with older contents leaves it ahead of the log.
type marker struct {
	directory string
	// offsets are those of the existing files. The first is the original one. A restore or a refused rename adds others.
	offsets []int64
	// rename is renameFile, unless a test makes it fail.
	rename func(source, target string) error
	// syncDirectory is the function of that name, unless a test observes it.
	syncDirectory func(directory string) error
}

// openMarker finds the marker in directory, or creates one.
func openMarker(directory string) (*marker, error) {
	offsets, err := listFileNumbers(directory, markerNameFormat)
	m := &marker{directory: directory, offsets: offsets, rename: renameFile, syncDirectory: syncDirectory}
	if err != nil || len(offsets) > 0 {
		return m, err
	}
	m.offsets = []int64{0}
	return m, m.createFile(0)
}

func (m *marker) createFile(offset int64) error {
	file, err := openTrackedFile(m.buildPath(offset))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (m *marker) getOffset() int64 { return slices.Max(m.offsets) }

// getPath returns the file whose identity the fingerprint holds.
func (m *marker) getPath() string { return m.buildPath(m.offsets[0]) }

func (m *marker) buildPath(offset int64) string {
	return filepath.Join(m.directory, fmt.Sprintf(markerNameFormat, offset))
}

// setOffset runs once the header that ends at offset is durable. The commit waits for it, because a marker
// behind an acknowledged commit could match a backup that lacks that commit.
func (m *marker) setOffset(offset int64) error {
	err := m.rename(m.getPath(), m.buildPath(offset))
	kept := []int64{offset}
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil // A store whose marker was deleted opens as a copy.
	case err != nil:
		// Another program holds the file, as a virus scanner does on Windows. A substitute has the offset meanwhile.
		if createErr := m.createFile(offset); createErr != nil {
			return errors.Join(err, createErr)
		}
		kept = []int64{m.offsets[0], offset}
	}
	for _, other := range m.offsets[1:] {
		if slices.Contains(kept, other) {
			continue
		}
		if err := os.Remove(m.buildPath(other)); err != nil && !errors.Is(err, os.ErrNotExist) {
			kept = append(kept, other)
		}
	}
	m.offsets = kept
	return m.syncDirectory(m.directory)
}

// listFileNumbers returns the sorted numbers for which directory has a file named by nameFormat.
func listFileNumbers(directory, nameFormat string) (numbers []int64, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		var number int64
		if _, err := fmt.Sscanf(entry.Name(), nameFormat, &number); err == nil && number >= 0 && entry.Name() == fmt.Sprintf(nameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}
