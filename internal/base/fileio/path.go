package fileio

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// maxLinkCount limits a chain of symbolic links.
const maxLinkCount = 40

// ResolvePath returns an absolute path that names the same file as path, also after filepath.Join.
// That function removes "link/..", whereas Unix goes to the parent of the link's target. An empty path stays empty.
func ResolvePath(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	if runtime.GOOS == "windows" {
		return filepath.Abs(path)
	}
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	index := strings.LastIndex(path+"/", "/../")
	if index < 0 {
		return filepath.Clean(path), nil
	}
	end := index + len("/..")
	parent, err := filepath.EvalSymlinks(path[:end])
	return filepath.Join(parent, path[end:]), err
}

// followLinks returns the file that opening path would create or modify. It need not exist.
func followLinks(path string) (string, error) {
	for range maxLinkCount {
		resolved, err := ResolvePath(path)
		if err != nil {
			return "", err
		}
		info, err := os.Lstat(resolved)
		if errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode()&fs.ModeSymlink == 0 {
			return resolved, nil
		}
		path, err = os.Readlink(resolved)
		if err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = filepath.Dir(resolved) + string(filepath.Separator) + path
		}
	}
	return "", fmt.Errorf("%s: more than %d symbolic links", path, maxLinkCount)
}
