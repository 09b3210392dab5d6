package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"pollen.example/pollen/internal/eventloop"
	"pollen.example/pollen/internal/fileio"
)

// receiveBufferSize holds the votes of a few hundred concurrent lookups. The system may grant less.
const receiveBufferSize = 4 << 20

// receiveBufferLimitPath holds the largest receive buffer that Linux grants.
const receiveBufferLimitPath = "/proc/sys/net/core/rmem_max"

// checkReceiveBufferLimit logs a warning if the file at limitPath exists and holds less than receiveBufferSize.
func checkReceiveBufferLimit(logger *slog.Logger, limitPath string) {
	text, _ := os.ReadFile(limitPath) // Other systems lack the file.
	if limit, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && limit < receiveBufferSize {
		logger.Warn("net.core.rmem_max is small, so a large network may lose datagrams", "rmem_max", limit, "recommended", receiveBufferSize)
	}
}

// openLoop creates the event loop on socket, or if that is nil on a UDP socket bound to address.
func (h *host) openLoop(socket eventloop.Socket, address, directory string, clock eventloop.Clock) error {
	options := eventloop.Options{Logger: h.logger, Clock: clock}
	if socket == nil {
		connection, err := Listen(address, directory, portFileName, listenUDP)
		if err != nil {
			return err
		}
		_ = connection.SetReadBuffer(receiveBufferSize) // A smaller buffer only loses datagrams.
		if socket, err = eventloop.NewSocket(connection); err != nil {
			return errors.Join(err, connection.Close())
		}
		if h.isBusy {
			socket = eventloop.NewPipelinedSocket(socket)
			checkReceiveBufferLimit(h.logger, receiveBufferLimitPath)
		}
		h.address = connection.LocalAddr().(*net.UDPAddr).AddrPort()
		h.address = netip.AddrPortFrom(h.address.Addr().Unmap(), h.address.Port())
		options.BindAddress = h.address.Addr()
	}
	h.addRelease(func() error {
		_ = socket.Close() // The event loop has closed it already, unless it never ran.
		return nil
	})
	h.loop = eventloop.New(socket, options)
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
	_ = fileio.ReplaceCache(path, []byte(port)) // On a full disk, the next start picks another port.
	return socket, nil
}

// selectBindAddress returns address if it is on loopback, and else its port on all interfaces.
func selectBindAddress(address netip.AddrPort) string {
	if address.Addr().IsLoopback() {
		return address.String()
	}
	return fmt.Sprintf(":%d", address.Port())
}
