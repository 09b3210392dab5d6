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

	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

const (
	routeCacheVersion = 1
	// maxCachedRoutes limits the file to about 3 MB with full groups.
	maxCachedRoutes = 1024
	// The delay between saves doubles from the first value to the second, so that a process that
	// is killed early has a cache too.
	firstSaveDelay = 10 * time.Second
	maxSaveDelay   = 10 * time.Minute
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
	path   string
	logger *slog.Logger
	// savedHash is the digest of the content that was read or written last.
	savedHash [sha256.Size]byte
}

func newRouteCache(directory string, networkID [32]byte, logger *slog.Logger) *routeCache {
	cache := &routeCache{logger: logger}
	if directory != "" {
		cache.path = filepath.Join(directory, fmt.Sprintf("routes-%x", networkID[:8]))
	}
	return cache
}

func (c *routeCache) load() []*ring.Proof {
	var routes routeList
	data, err := os.ReadFile(c.path)
	if err == nil {
		err = wire.Decode(data, &routes)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			c.logger.Warn("route cache ignored", "path", c.path, "error", err)
		}
		return nil
	}
	c.savedHash = sha256.Sum256(data)
	return routes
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
	c.savedHash = hash
}

// maintain saves the routes of d periodically, and once more when ctx ends.
func (c *routeCache) maintain(ctx context.Context, d *Daemon) {
	for delay := firstSaveDelay; waitFor(ctx, delay); delay = min(2*delay, maxSaveDelay) {
		c.save(d, fileio.ReplaceCache)
	}
	// A slow disk must not delay the exit of a command.
	c.save(d, fileio.ReplaceUnsynced)
}
