package daemon

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/host/node"
)

const (
	routeCacheVersion = 1
	// maxCachedRoutes limits the file to about 3 MB with full groups.
	maxCachedRoutes = 1024
	// The delay between saves doubles from the first value to the second, so that a process that
	// is killed early has a cache too.
	firstSaveDelay = 10 * time.Second
	maxSaveDelay   = 10 * time.Minute
	// writebackDelay is the age at which the system has written an unsynced file: twice the default of Linux.
	writebackDelay = time.Minute
)

// routeList is the format of the cache file. The router verifies its proofs again.
type routeList []*ring.Proof

// Code implements wire.Value.
func (l *routeList) Code(c *wire.Codec) {
	c.Version(routeCacheVersion, "unsupported route cache version")
	wire.SliceFunc(c, (*[]*ring.Proof)(l), maxCachedRoutes, wire.Ref[ring.Proof])
}

// routeCache keeps the routes of one network in a file. A failure costs only routing hops, so
// it is logged and otherwise ignored.
type routeCache struct {
	// previousPath keeps the file that a save at the exit has replaced.
	path, previousPath string
	logger             *slog.Logger
	// savedHash is the digest of the content that was read or written last.
	savedHash [sha256.Size]byte
	// isSynced is set once this process has saved the file, which only the last save does without a sync.
	isSynced bool
}

func newRouteCache(directory string, networkID [32]byte, logger *slog.Logger) *routeCache {
	cache := &routeCache{logger: logger}
	if directory != "" {
		cache.path = filepath.Join(directory, fmt.Sprintf("routes-%x", networkID[:8]))
		cache.previousPath = filepath.Join(directory, "previous-"+filepath.Base(cache.path))
	}
	return cache
}

func (c *routeCache) load() []*ring.Proof {
	routes, hash, err := readRoutes(c.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.logger.Warn("route cache ignored", "path", c.path, "error", err)
		routes, _, _ = readRoutes(c.previousPath)
	}
	c.savedHash = hash
	return routes
}

// readRoutes returns the routes in the file at path, and its digest.
func readRoutes(path string) (routes routeList, hash [sha256.Size]byte, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = wire.Decode(data, &routes)
	}
	if err != nil {
		return nil, hash, err
	}
	return routes, sha256.Sum256(data), nil
}

// replaceAtExit does not wait for the disk, which must not delay the exit of a command. A power loss can then
// damage the new file, so a valid one that has reached the disk stays at previousPath.
func (c *routeCache) replaceAtExit(path string, data []byte) error {
	if info, err := os.Stat(path); err == nil && (c.isSynced || time.Since(info.ModTime()).Abs() > writebackDelay) {
		if _, _, err := readRoutes(path); err == nil {
			// The new file is saved even on a file system without hard links.
			_ = os.Remove(c.previousPath)
			_ = os.Link(path, c.previousPath)
		}
	}
	return fileio.ReplaceUnsynced(path, data)
}

func (c *routeCache) save(d *Daemon, replaceFile func(path string, data []byte) error) {
	var routes routeList
	d.Do(func(n *node.Node) { routes = n.Router.Routes() })
	routes = routes[:min(len(routes), maxCachedRoutes)]
	data := wire.Encode(&routes)
	hash := sha256.Sum256(data)
	if len(routes) == 0 || hash == c.savedHash {
		return
	}
	if err := replaceFile(c.path, data); err != nil {
		c.logger.Warn("route cache not saved", "path", c.path, "error", err)
		return
	}
	c.savedHash, c.isSynced = hash, true
}

// maintain saves the routes of d periodically, and once more when ctx ends.
func (c *routeCache) maintain(ctx context.Context, d *Daemon) {
	for delay := firstSaveDelay; waitFor(ctx, delay); delay = min(2*delay, maxSaveDelay) {
		c.save(d, fileio.ReplaceCache)
	}
	c.save(d, c.replaceAtExit)
}
