package daemon

import (
	"net"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/host/eventloop"
)

// StreamOptions supply the connections that carry datagrams where UDP is blocked.
type StreamOptions struct {
	// Dial is nil to use no connections at all.
	Dial eventloop.DialFunc
	// Listener is nil to accept none.
	Listener net.Listener
}

// openStreams returns TCP on the port of the UDP socket, if the daemon bound that itself, and else
// the streams of options. The result may be nil.
func (h *host) openStreams(options StreamOptions, isListening bool) env.Streams {
	if h.address.IsValid() {
		options = StreamOptions{Dial: eventloop.DialTCP}
		if isListening {
			options.Listener = h.listenTCP()
		}
	}
	if options.Dial == nil {
		return nil
	}
	streams := eventloop.NewStreams(h.loop, options.Dial, options.Listener)
	h.addRelease(streams.Close)
	return streams
}

// listenTCP returns nil if the port is taken, because only peers without UDP need it.
func (h *host) listenTCP() net.Listener {
	listener, err := net.Listen("tcp", h.address.String())
	if err != nil {
		h.logger.Warn("TCP port is unavailable; peers without UDP cannot connect", "error", err)
	}
	return listener
}
