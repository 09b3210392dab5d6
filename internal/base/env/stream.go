package env

import "net/netip"

// MaxFrameSize is the largest frame on a Stream, in bytes.
const MaxFrameSize = 1448

// Streams supplies connections that carry frames in order: TCP, in a daemon. No callback runs
// from inside a call to Streams or to a Stream.
type Streams interface {
	// Dial starts to connect to address. It has no timeout: the caller closes the Stream.
	Dial(address netip.AddrPort, handler StreamHandler) Stream
	// Listen passes each incoming connection to accept, which returns nil to refuse it.
	Listen(accept func(remote netip.AddrPort, stream Stream) StreamHandler)
}

// Stream is one end of a connection.
type Stream interface {
	// Write queues frame on an open connection, or drops it if the queue is full. It does not
	// block and does not retain the slice.
	Write(frame []byte)
	// Close ends the connection. Its handler is not called afterwards. Close is idempotent.
	Close()
}

// StreamHandler receives the events of one Stream.
type StreamHandler interface {
	// HandleOpen reports that Dial has succeeded. It is not called for an incoming connection.
	HandleOpen()
	// HandleFrame must not retain frame.
	HandleFrame(frame []byte)
	// HandleClose reports that Dial has failed or that the connection has ended.
	HandleClose()
}
