package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

const updateFileVersion = 1

// updateFile keeps the newest network update and list of resets beside the route cache. The network file itself may be
// read-only, or embedded in a program.
type updateFile struct {
	// The paths are empty without a data directory.
	path, resetsPath string
	// original is the network before any update.
	original ring.Network
	logger   *slog.Logger
	changed  signal
}

func newUpdateFile(directory string, original *ring.Network, logger *slog.Logger) *updateFile {
	f := &updateFile{original: *original, logger: logger, changed: newSignal()}
	if directory != "" {
		f.path = filepath.Join(directory, fmt.Sprintf("network-update-%x", original.ID[:8]))
		f.resetsPath = filepath.Join(directory, fmt.Sprintf("network-resets-%x", original.ID[:8]))
	}
	return f
}

// ReadSavedNetwork returns a copy of original, with the update and the resets in directory if those are newer and valid.
func ReadSavedNetwork(directory string, original *ring.Network) *ring.Network {
	return newUpdateFile(directory, original, slog.New(slog.DiscardHandler)).load()
}

func addUpdateVersion(value wire.Value) wire.Func {
	return func(c *wire.Codec) {
		c.Version(updateFileVersion, "unsupported network update version")
		value.Code(c)
	}
}

// load returns a copy of the original network, with the saved update and resets if those are newer and valid.
func (f *updateFile) load() *ring.Network {
	network, update, resets := f.original, new(ring.NetworkUpdate), new(ring.ResetList)
	if f.read(f.path, update) {
		network.ApplyUpdate(update)
	}
	if f.read(f.resetsPath, resets) {
		if _, err := network.ApplyResets(resets); err != nil {
			f.logger.Warn("saved resets ignored", "path", f.resetsPath, "error", err)
		}
	}
	return &network
}

// read reports whether it has decoded the file at path into value.
func (f *updateFile) read(path string, value wire.Value) bool {
	data, err := fileio.Read(path)
	if err == nil {
		err = wire.Decode(data, addUpdateVersion(value))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("saved network update ignored", "path", path, "error", err)
	}
	return err == nil
}

// save writes the update and the resets of network, unless another client of the same directory has saved ones that are
// as new.
func (f *updateFile) save(network *ring.Network) (err error) {
	if f.path == "" {
		return nil
	}
	saved := f.load()
	if network.Update != nil && network.Update.Revision > saved.Revision {
		err = fileio.Replace(f.path, wire.Encode(addUpdateVersion(network.Update)), fileio.PrivateMode)
	}
	if !saved.Resets.Includes(network.Resets) {
		data := wire.Encode(addUpdateVersion(network.Resets))
		err = errors.Join(err, fileio.Replace(f.resetsPath, data, fileio.PrivateMode))
	}
	return err
}

// maintain saves the changes of network, which belongs to the event loop of h, until h stops.
func (f *updateFile) maintain(h *host, network *ring.Network) {
	h.runInBackground(func(ctx context.Context) {
		for isRunning := true; isRunning; {
			isRunning = f.changed.wait(ctx, maxSaveDelay)
			var snapshot ring.Network
			_ = h.loop.Do(func() { snapshot = *network })
			if err := f.save(&snapshot); err != nil {
				f.logger.Warn("network update not saved", "path", f.path, "error", err)
			}
		}
	})
}
