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
	// offsets are those of the existing files, in ascending order. A restore can add a second file.
	offsets []int64
	// syncDirectory is the function of that name, unless a test observes it.
	syncDirectory func(directory string) error
}

// openMarker finds the marker in directory, or creates one.
func openMarker(directory string) (*marker, error) {
	offsets, err := listFileNumbers(directory, markerNameFormat)
	m := &marker{directory: directory, offsets: offsets, syncDirectory: syncDirectory}
	if err != nil || len(offsets) > 0 {
		return m, err
	}
	m.offsets = []int64{0}
	file, err := openTrackedFile(m.getPath())
	if err != nil {
		return nil, err
	}
	return m, errors.Join(file.Sync(), file.Close())
}

func (m *marker) getOffset() int64 { return m.offsets[len(m.offsets)-1] }

func (m *marker) getPath() string { return m.buildPath(m.getOffset()) }

func (m *marker) buildPath(offset int64) string {
	return filepath.Join(m.directory, fmt.Sprintf(markerNameFormat, offset))
}

// setOffset runs once the header that ends at offset is durable. The commit waits for it, because a marker
// behind an acknowledged commit could match a backup that lacks that commit.
func (m *marker) setOffset(offset int64) error {
	for len(m.offsets) > 1 {
		if err := os.Remove(m.buildPath(m.offsets[0])); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		m.offsets = m.offsets[1:]
	}
	err := os.Rename(m.getPath(), m.buildPath(offset))
	if errors.Is(err, os.ErrNotExist) {
		return nil // A store whose marker was deleted opens as a copy.
	}
	if err != nil {
		return err
	}
	m.offsets[0] = offset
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
