package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"pollen.example/pollen/internal/base/savedport"
	"pollen.example/pollen/internal/host/eventloop"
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
		connection, err := savedport.Listen(address, directory, portFileName, listenUDP)
		if err != nil {
			return err
		}
		_ = connection.SetReadBuffer(receiveBufferSize) // A smaller buffer only loses datagrams.
		socket, err = eventloop.NewSocket(connection)
		if err != nil {
			return errors.Join(err, connection.Close())
		}
		if h.isBusy {
			socket = eventloop.NewPipelinedSocket(socket)
			checkReceiveBufferLimit(h.logger, receiveBufferLimitPath)
		}
		h.address = connection.LocalAddr().(*net.UDPAddr).AddrPort()
		h.address = netip.AddrPortFrom(h.address.Addr().Unmap(), h.address.Port())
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

// selectBindAddress returns address if it is on loopback, and else its port on all interfaces.
func selectBindAddress(address netip.AddrPort) string {
	if address.Addr().IsLoopback() {
		return address.String()
	}
	return fmt.Sprintf(":%d", address.Port())
}
