// Package fileio reads the text files that users edit and writes files so that a crash leaves
// either the old or the new content.
package fileio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Permissions of the files and directories that Pollen creates.
const (
	PublicMode    os.FileMode = 0o644
	PrivateMode   os.FileMode = 0o600
	DirectoryMode os.FileMode = 0o700
)

const createFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL

// maxTextSize limits a configuration or key file.
const maxTextSize = 1 << 20

// setMode is a variable, so that a test can emulate a file system without modes.
var setMode = (*os.File).Chmod

// Read returns the content of a configuration or key file.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxTextSize+1))
	if len(data) > maxTextSize {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, maxTextSize)
	}
	return data, err
}

// DecodeText converts data to UTF-8 according to its byte order mark, and removes the mark.
func DecodeText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// DecodeTOML fills target from data. Errors name the line and the key; an unknown key is one.
func DecodeTOML(data []byte, target any) error {
	text, err := DecodeText(data)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		lines := strings.Split(string(text), "\n")
		return fmt.Errorf("line %d (%.100s): %w", line, strings.TrimSpace(lines[min(max(line, 1), len(lines))-1]), err)
	}
	return err
}

// Replace atomically and durably sets the content of path, creating its directory if necessary.
func Replace(path string, data []byte, mode os.FileMode) error {
	path, err := followLinks(path)
	if err == nil {
		err = writeFile(path, mode, writeBytes(data), (*os.File).Sync, rename)
	}
	if err == nil {
		_ = SyncDirectory(filepath.Dir(path)) // The content is written, and some file systems refuse the call.
	}
	return err
}

// ReplaceCache is Replace for a private file that is often set to the content that it has. It needs no free space then.
func ReplaceCache(path string, data []byte) error {
	if current, err := os.ReadFile(path); err == nil && bytes.Equal(current, data) {
		return nil
	}
	return Replace(path, data, PrivateMode)
}

// ReplaceUnsynced replaces a private file without waiting for the disk, so a power loss soon after may damage it.
func ReplaceUnsynced(path string, data []byte) error {
	return writeFile(path, PrivateMode, writeBytes(data), func(*os.File) error { return nil }, rename)
}

func writeBytes(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// writeFile fills a temporary file, and has move give it the name path.
func writeFile(
	path string, mode os.FileMode, write func(io.Writer) error,
	sync func(*os.File) error, move func(source, target string) error,
) error {
	path, err := prepareTarget(path)
	if err != nil {
		return err
	}
	file, err := createFile(filepath.Join(filepath.Dir(path), ".pollen-"+rand.Text()), mode)
	if err != nil {
		return err
	}
	_ = setMode(file, mode) // That only undoes the umask, and some file systems refuse the call.
	err = errors.Join(write(file), sync(file), file.Close())
	if err == nil {
		err = move(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// Create atomically and durably writes a new file, creating its directory if necessary. If path exists, the
// error matches fs.ErrExist and the file is unchanged.
func Create(path string, data []byte, mode os.FileMode) error {
	return CreateStreamed(path, mode, writeBytes(data))
}

// CreateStreamed is Create with the content that write produces. If write fails, no file remains.
func CreateStreamed(path string, mode os.FileMode, write func(io.Writer) error) error {
	path, err := prepareTarget(path)
	if err != nil {
		return err
	}
	if err := checkAbsent(path); err != nil {
		return err
	}
	if err := writeFile(path, mode, write, (*os.File).Sync, moveIfAbsent); err != nil {
		return err
	}
	_ = SyncDirectory(filepath.Dir(path)) // The content is written, and some file systems refuse the call.
	return nil
}

func checkAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return &os.PathError{Op: "create", Path: path, Err: os.ErrExist}
	}
	return nil
}

// moveIfAbsent is os.Rename for a target that must not exist. On a file system without hard links,
// such as FAT, it can replace a target that another process creates at the same moment.
func moveIfAbsent(source, target string) error {
	if os.Link(source, target) == nil {
		return os.Remove(source)
	}
	if err := checkAbsent(target); err != nil {
		return err
	}
	return rename(source, target)
}

func createFile(path string, mode os.FileMode) (*os.File, error) {
	if mode == PrivateMode {
		return createPrivateFile(path)
	}
	return os.OpenFile(path, createFlags, mode)
}

// prepareTarget follows the symbolic links of path, and creates the directory of the result.
func prepareTarget(path string) (string, error) {
	target, err := followLinks(path)
	if err != nil {
		return "", err
	}
	return target, os.MkdirAll(filepath.Dir(target), DirectoryMode)
}

// SyncDirectory makes the creation and removal of files durable. Windows has no such call.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
