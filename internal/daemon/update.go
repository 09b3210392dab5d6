package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

const updateFileVersion = 1

// updateFile keeps the newest network update beside the route cache. The network file itself may be
// read-only, or embedded in a program.
type updateFile struct {
	// path is empty without a data directory.
	path string
	// original is the network before any update.
	original ring.Network
	logger   *slog.Logger
	changed  signal
}

func newUpdateFile(directory string, original *ring.Network, logger *slog.Logger) *updateFile {
	f := &updateFile{original: *original, logger: logger, changed: newSignal()}
	if directory != "" {
		f.path = filepath.Join(directory, fmt.Sprintf("network-update-%x", original.ID[:8]))
	}
	return f
}

// ReadSavedRevision returns the revision of original, or that of a newer update in directory.
func ReadSavedRevision(directory string, original *ring.Network) uint64 {
	return newUpdateFile(directory, original, slog.New(slog.DiscardHandler)).load().Revision
}

func wrapUpdate(update *ring.NetworkUpdate) wire.Func {
	return func(c *wire.Codec) {
		c.Version(updateFileVersion, "unsupported network update version")
		update.Code(c)
	}
}

// load returns a copy of the original network, with the saved update if that is newer and valid.
func (f *updateFile) load() *ring.Network {
	network, update := f.original, new(ring.NetworkUpdate)
	data, err := fileio.Read(f.path)
	if err == nil {
		err = wire.Decode(data, wrapUpdate(update))
	}
	if err == nil {
		network.ApplyUpdate(update)
	} else if !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("saved network update ignored", "path", f.path, "error", err)
	}
	return &network
}

// save writes update, unless another client of the same directory has saved one that is as new.
func (f *updateFile) save(update *ring.NetworkUpdate) error {
	if f.path == "" || update == nil || update.Revision <= f.load().Revision {
		return nil
	}
	return fileio.Replace(f.path, wire.Encode(wrapUpdate(update)), fileio.PrivateMode)
}

// maintain saves the update of network, which belongs to the event loop of h, until h stops.
func (f *updateFile) maintain(h *host, network *ring.Network) {
	h.runInBackground(func(ctx context.Context) {
		for isRunning := true; isRunning; {
			isRunning = f.changed.wait(ctx, maxSaveDelay)
			var update *ring.NetworkUpdate
			_ = h.loop.Do(func() { update = network.Update })
			if err := f.save(update); err != nil {
				f.logger.Warn("network update not saved", "path", f.path, "error", err)
			}
		}
	})
}
