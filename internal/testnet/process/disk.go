package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/testnet/driver"
)

// corruptByteCount is the number of bytes that driver.DiskCorrupt inverts.
const corruptByteCount = 16

func (m *machine) getImageDirectory(image int) string {
	return fmt.Sprintf("%s.image%d", m.dataDirectory, image)
}

// saveDisk suspends a running child during the copy, so that the files are from one instant.
func (m *machine) saveDisk(image int) error {
	if m.child != nil && !m.isPaused {
		m.child.setSuspended(true)
		defer m.child.setSuspended(false)
	}
	return replaceDirectory(m.getImageDirectory(image), m.dataDirectory)
}

func (m *machine) restoreDisk(image int) error {
	return replaceDirectory(m.dataDirectory, m.getImageDirectory(image))
}

// replaceDirectory makes destination a copy of source. A source that does not exist is empty.
func replaceDirectory(destination, source string) error {
	if err := errors.Join(os.RemoveAll(destination), os.MkdirAll(source, fileio.DirectoryMode)); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

func (m *machine) damageDisk(fault driver.DiskFault) error {
	switch fault {
	case driver.DiskErased:
		return os.RemoveAll(m.dataDirectory)
	case driver.DiskCorrupt:
		return corruptLargestFile(filepath.Join(m.dataDirectory, "store"))
	case driver.DiskFull:
		m.isDiskFull = true
	}
	return nil
}

// corruptLargestFile inverts bytes in the middle of the largest file in directory, if there is one.
func corruptLargestFile(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path, size := "", int64(0)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > size {
			path, size = filepath.Join(directory, entry.Name()), info.Size()
		}
	}
	if path == "" {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for index := len(data) / 2; index < min(len(data)/2+corruptByteCount, len(data)); index++ {
		data[index] ^= 0xff
	}
	return os.WriteFile(path, data, fileio.PrivateMode)
}
