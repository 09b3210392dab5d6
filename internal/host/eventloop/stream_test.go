package eventloop

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
)

// eventRecorder is an env.StreamHandler that reports each event as text.
type eventRecorder chan string

func (r eventRecorder) HandleOpen()              { r <- "open" }
func (r eventRecorder) HandleFrame(frame []byte) { r <- "frame " + string(frame) }
func (r eventRecorder) HandleClose()             { r <- "close" }

// startStreams runs Streams that listen on the returned loopback address.
func startStreams(t *testing.T, accept func(netip.AddrPort, env.Stream) env.StreamHandler) (*Streams, netip.AddrPort) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	streams := NewStreams(New(socket, Options{}), DialTCP, listener)
	streams.Listen(accept)
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, streams.loop.Run(t.Context(), func(netip.AddrPort, []byte) {})) })
	t.Cleanup(func() {
		assert.NoError(t, streams.Close())
		running.Wait()
	})
	return streams, listener.Addr().(*net.TCPAddr).AddrPort()
}

func TestStreamCarriesFramesBothWaysUntilItCloses(t *testing.T) {
	dialerEvents, listenerEvents := make(eventRecorder, 8), make(eventRecorder, 8)
	streams, address := startStreams(t, func(_ netip.AddrPort, stream env.Stream) env.StreamHandler {
		stream.Write([]byte("hello"))
		return listenerEvents
	})
	stream := streams.Dial(address, dialerEvents)
	assert.Equal(t, "open", <-dialerEvents)
	assert.Equal(t, "frame hello", <-dialerEvents)
	largest := bytes.Repeat([]byte("x"), env.MaxFrameSize)
	stream.Write(append(largest, 'x'))
	stream.Write(largest)
	assert.Equal(t, "frame "+string(largest), <-listenerEvents)
	stream.Close()
	assert.Equal(t, "close", <-listenerEvents)
	assert.Empty(t, dialerEvents)
}

func TestRefusedStreamCloses(t *testing.T) {
	streams, address := startStreams(t, func(netip.AddrPort, env.Stream) env.StreamHandler { return nil })
	events := make(eventRecorder, 8)
	streams.Dial(address, events)
	assert.Equal(t, "open", <-events)
	assert.Equal(t, "close", <-events)
}

func TestStreamNeverBlocksItsWriterAndRejectsAnOversizedFrame(t *testing.T) {
	events, written := make(eventRecorder, 8), make(chan struct{})
	_, address := startStreams(t, func(_ netip.AddrPort, stream env.Stream) env.StreamHandler {
		for range 10 * maxQueuedFrames {
			stream.Write([]byte("x"))
		}
		close(written)
		return events
	})
	socket, err := DialTCP(t.Context(), address)
	require.NoError(t, err)
	defer socket.Close()
	<-written
	_, err = io.ReadFull(socket, make([]byte, maxQueuedFrames*(lengthPrefixSize+1)))
	require.NoError(t, err)
	_, err = socket.Write([]byte{0xff, 0xff})
	require.NoError(t, err)
	assert.Equal(t, "close", <-events)
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{2, 0, 'a', 'b', 'c'})
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, err := readFrame(bytes.NewReader(data), make([]byte, env.MaxFrameSize)); err == nil {
			assert.Equal(t, data[lengthPrefixSize:][:len(frame)], frame)
		}
	})
}

func TestBusyConnectionsShareOneTurnOfTheLoop(t *testing.T) {
	const connectionCount = 64
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l, _ := newLoop(t, Options{})
	streams := NewStreams(l, DialTCP, nil)
	var frameCount atomic.Int64
	var readers sync.WaitGroup
	for range connectionCount {
		readers.Go(func() {
			for c := streams.newConnection(); c.ctx.Err() == nil; {
				c.notify(func() {
					frameCount.Add(1)
					time.Sleep(time.Millisecond)
				})
			}
		})
	}
	for frameCount.Load() < 2*connectionCount {
		time.Sleep(time.Millisecond)
	}
	countBefore := frameCount.Load()
	assert.NoError(t, l.Do(func() { assert.Less(t, frameCount.Load()-countBefore, int64(connectionCount/4)) }))
	assert.NoError(t, streams.Close())
	readers.Wait()
}
