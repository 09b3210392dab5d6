package daemon

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"

	"pollen.example/pollen/internal/eventloop"
	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/store"
)

// The entries of a data directory.
const (
	// LockFileName is locked while a daemon runs.
	LockFileName       = "lock"
	storeDirectoryName = "store"
	portFileName       = "udp-port"

	networkStateName = "daemon/network/v1"
)

// receiveBufferSize holds the votes of a few hundred concurrent lookups. The system may grant less.
const receiveBufferSize = 4 << 20

// ErrLocked means that another daemon uses the data directory.
var ErrLocked = errors.New("in use by another daemon")

// lockDirectory creates the data directory and holds its lock until the daemon stops.
func (h *host) lockDirectory(directory string) error {
	if err := os.MkdirAll(directory, fileio.DirectoryMode); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, LockFileName))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = ErrLocked
	}
	if err != nil {
		return fmt.Errorf("data directory %s: %w", directory, err)
	}
	h.addRelease(lock.Close)
	return nil
}

// openStore opens the store of a locked directory and binds it to one network.
func (h *host) openStore(directory string, networkID [32]byte, post func(func())) error {
	disk, err := store.OpenFileDisk(filepath.Join(directory, storeDirectoryName), post)
	if err != nil {
		return fmt.Errorf("open store: %w", err)
	}
	h.addRelease(disk.Close)
	if h.store, err = store.Open(disk); err != nil {
		return fmt.Errorf("open store in %s: %w", directory, err)
	}
	if h.store.IsDamaged() {
		h.logger.Warn("store was damaged; its state is discarded", "directory", directory)
	}
	switch saved := h.store.State(networkStateName); {
	case saved == nil:
		h.store.SetState(networkStateName, networkID[:])
	case !bytes.Equal(saved, networkID[:]):
		return fmt.Errorf("data directory %s belongs to network %x, not %x: use another directory", directory, saved, networkID)
	}
	return nil
}

// openLoop creates the event loop on socket, or if that is nil on a UDP socket bound to address.
func (h *host) openLoop(socket eventloop.Socket, address, directory string, clock eventloop.Clock) error {
	if socket == nil {
		connection, err := Listen(address, directory, portFileName, listenUDP)
		if err != nil {
			return err
		}
		_ = connection.SetReadBuffer(receiveBufferSize) // A smaller buffer only loses datagrams.
		if socket, err = eventloop.NewSocket(connection); err != nil {
			return errors.Join(err, connection.Close())
		}
		h.address = connection.LocalAddr().(*net.UDPAddr).AddrPort()
		h.address = netip.AddrPortFrom(h.address.Addr().Unmap(), h.address.Port())
	}
	h.addRelease(func() error {
		_ = socket.Close() // The event loop has closed it already, unless it never ran.
		return nil
	})
	h.loop = eventloop.New(socket, eventloop.Options{Logger: h.logger, Clock: clock})
	return nil
}

func listenUDP(address string) (*net.UDPConn, net.Addr, error) {
	connection, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, nil, err
	}
	return connection.(*net.UDPConn), connection.LocalAddr(), nil
}

// Listen binds address with bind. For port 0 it prefers the port of the previous run, which it
// keeps in the file of that name in directory. An empty directory disables that.
func Listen[S interface{ Close() error }](address, directory, name string, bind func(address string) (S, net.Addr, error)) (socket S, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return socket, fmt.Errorf("listen address %q is not host:port: %w", address, err)
	}
	path, isRemembered := filepath.Join(directory, name), directory != "" && cmp.Or(port, "0") == "0"
	if isRemembered {
		saved, _ := os.ReadFile(path) // Without a usable file, the system picks a port.
		if previous, err := strconv.ParseUint(string(saved), 10, 16); err == nil && previous != 0 {
			if socket, _, err := bind(net.JoinHostPort(host, string(saved))); err == nil {
				return socket, nil
			}
		}
	}
	socket, bound, err := bind(address)
	if err != nil || !isRemembered {
		return socket, err
	}
	_, port, _ = net.SplitHostPort(bound.String())
	if err := fileio.ReplaceCache(path, []byte(port)); err != nil {
		return socket, errors.Join(fmt.Errorf("save port: %w", err), socket.Close())
	}
	return socket, nil
}
