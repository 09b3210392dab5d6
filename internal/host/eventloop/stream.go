package eventloop

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// lengthPrefixSize is the size of the little-endian length before each frame.
	lengthPrefixSize = 2
	// maxQueuedFrames limits the frames of one stream that the kernel has not accepted.
	maxQueuedFrames = 64
	// kernelBufferBytes limits the kernel's send buffer, and so the age of a queued frame.
	kernelBufferBytes = 64 << 10
	// acceptRetryDelay follows a failed accept, for example for lack of file descriptors.
	acceptRetryDelay = 100 * time.Millisecond
)

// DialFunc opens a connection to address, unless ctx ends first.
type DialFunc func(ctx context.Context, address netip.AddrPort) (net.Conn, error)

// DialTCP is the DialFunc of the operating system.
func DialTCP(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address.String())
}

// Streams implements env.Streams for a Loop. Each Write to a connection is one whole frame.
type Streams struct {
	loop     *Loop
	dial     DialFunc
	listener net.Listener
	ctx      context.Context
	cancel   context.CancelFunc
	// turnMutex lets one connection at a time wait for the loop. The socket, the timers and the application would
	// otherwise each get one turn for a frame of every connection.
	turnMutex sync.Mutex
}

// NewStreams returns Streams that own listener, which is nil to accept no connections.
func NewStreams(loop *Loop, dial DialFunc, listener net.Listener) *Streams {
	ctx, cancel := context.WithCancel(context.Background())
	return &Streams{loop: loop, dial: dial, listener: listener, ctx: ctx, cancel: cancel}
}

// Close closes the listener and all connections.
func (s *Streams) Close() error {
	s.cancel()
	if s.listener == nil {
		return nil
	}
	return s.listener.Close()
}

// Dial implements env.Streams.
func (s *Streams) Dial(address netip.AddrPort, handler env.StreamHandler) env.Stream {
	c := s.newConnection()
	go func() {
		socket, err := s.dial(c.ctx, address)
		if err != nil {
			c.notify(handler.HandleClose)
			c.Close()
			return
		}
		c.notify(handler.HandleOpen)
		c.serve(socket, handler)
	}()
	return c
}

// Listen implements env.Streams. Connections are accepted once the loop runs.
func (s *Streams) Listen(accept func(netip.AddrPort, env.Stream) env.StreamHandler) {
	if s.listener != nil {
		s.loop.After(0, func() { go s.acceptConnections(accept) })
	}
}

func (s *Streams) acceptConnections(accept func(netip.AddrPort, env.Stream) env.StreamHandler) {
	for {
		socket, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		c, remote := s.newConnection(), socket.RemoteAddr().(*net.TCPAddr).AddrPort()
		var handler env.StreamHandler
		c.notify(func() { handler = accept(netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port()), c) })
		if handler != nil {
			go c.serve(socket, handler)
		} else {
			c.Close()
			_ = socket.Close()
		}
	}
}

// connection implements env.Stream with one goroutine that reads and one that writes.
type connection struct {
	streams *Streams
	queue   chan []byte
	ctx     context.Context
	cancel  context.CancelFunc
}

func (s *Streams) newConnection() *connection {
	ctx, cancel := context.WithCancel(s.ctx)
	return &connection{streams: s, queue: make(chan []byte, maxQueuedFrames), ctx: ctx, cancel: cancel}
}

func (c *connection) Write(frame []byte) {
	if len(frame) > env.MaxFrameSize {
		return
	}
	prefix := binary.LittleEndian.AppendUint16(make([]byte, 0, lengthPrefixSize+len(frame)), uint16(len(frame)))
	select {
	case c.queue <- append(prefix, frame...):
	default:
	}
}

func (c *connection) Close() { c.cancel() }

// notify runs callback on the loop, unless the connection is closed.
func (c *connection) notify(callback func()) {
	c.streams.turnMutex.Lock()
	defer c.streams.turnMutex.Unlock()
	_ = c.streams.loop.Do(func() {
		if c.ctx.Err() == nil {
			callback()
		}
	})
}

// serve passes the frames from socket to handler until the connection ends.
func (c *connection) serve(socket net.Conn, handler env.StreamHandler) {
	defer c.Close()
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		_ = tcp.SetWriteBuffer(kernelBufferBytes) // A larger buffer only adds delay.
	}
	go c.writeFrames(socket)
	reader, buffer := bufio.NewReader(socket), make([]byte, env.MaxFrameSize)
	for {
		frame, err := readFrame(reader, buffer)
		if err != nil {
			c.notify(handler.HandleClose)
			return
		}
		c.notify(func() { handler.HandleFrame(frame) })
	}
}

func (c *connection) writeFrames(socket net.Conn) {
	for {
		select {
		case data := <-c.queue:
			if _, err := socket.Write(data); err != nil {
				_ = socket.Close() // The reader reports it.
				return
			}
		case <-c.ctx.Done():
			return
		}
	}
}

// readFrame returns the next frame, which shares the memory of buffer.
func readFrame(reader io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(reader, buffer[:lengthPrefixSize]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint16(buffer))
	if size > len(buffer) {
		return nil, errors.New("frame exceeds env.MaxFrameSize")
	}
	_, err := io.ReadFull(reader, buffer[:size])
	return buffer[:size], err
}
