package httpapi

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// capacityPollInterval is how often a waiting Accept looks for closed and released connections.
const capacityPollInterval = 5 * time.Millisecond

// anonymousListener limits the connections that have not shown a token. It makes room by closing one of them, because
// a new connection that waited for long would let idle ones keep everybody out.
type anonymousListener struct {
	*net.TCPListener
	// maxByteCount limits what all of them have sent, of which the server buffers several copies.
	maxConnectionCount, maxByteCount int
	// minAge is the age that the oldest connection must have before Accept evicts any.
	minAge time.Duration

	mutex sync.Mutex
	// connections holds the oldest first.
	connections []*trackedConnection
	byteCount   int
}

// trackedConnection is a connection of an anonymousListener, whose mutex guards byteCount and isReleased.
type trackedConnection struct {
	*net.TCPConn
	listener   *anonymousListener
	source     netip.Addr
	acceptedAt time.Time
	byteCount  int
	isReleased bool
}

func limitAnonymousConnections(listener net.Listener, maxConnectionCount, maxByteCount int, minAge time.Duration) net.Listener {
	return &anonymousListener{TCPListener: listener.(*net.TCPListener), maxConnectionCount: maxConnectionCount, maxByteCount: maxByteCount, minAge: minAge}
}

// Accept closes the oldest connection of the source that has the most, if there are too many.
func (l *anonymousListener) Accept() (net.Conn, error) {
	for l.isFullOfNewConnections() {
		time.Sleep(capacityPollInterval)
	}
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	accepted := &trackedConnection{TCPConn: socket, listener: l, source: remote.AddrPort().Addr(), acceptedAt: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = append(l.connections, accepted)
	if len(l.connections) > l.maxConnectionCount {
		sourceCounts := map[netip.Addr]int{}
		for _, c := range l.connections {
			sourceCounts[c.source]++
		}
		l.evictLargestLocked(func(c *trackedConnection) int { return sourceCounts[c.source] })
	}
	return accepted, nil
}

// isFullOfNewConnections reports whether a further connection would evict one that has had no time to send its request.
func (l *anonymousListener) isFullOfNewConnections() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.connections) >= l.maxConnectionCount && time.Since(l.connections[0].acceptedAt) < l.minAge
}

// evictLargestLocked closes the oldest of the connections with the highest result of getSize.
func (l *anonymousListener) evictLargestLocked(getSize func(*trackedConnection) int) {
	evicted := slices.MaxFunc(l.connections, func(a, b *trackedConnection) int { return cmp.Compare(getSize(a), getSize(b)) })
	evicted.releaseLocked()
	_ = evicted.TCPConn.Close() // Its next read reports that to the server.
}

func (c *trackedConnection) Read(buffer []byte) (int, error) {
	size, err := c.TCPConn.Read(buffer)
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !c.isReleased {
		c.byteCount, l.byteCount = c.byteCount+size, l.byteCount+size
		for l.byteCount > l.maxByteCount {
			l.evictLargestLocked(func(other *trackedConnection) int { return other.byteCount })
		}
	}
	return size, err
}

func (c *trackedConnection) Close() error {
	c.release()
	return c.TCPConn.Close()
}

// release exempts c from the limits.
func (c *trackedConnection) release() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.releaseLocked()
}

func (c *trackedConnection) releaseLocked() {
	if l := c.listener; !c.isReleased {
		c.isReleased, l.byteCount = true, l.byteCount-c.byteCount
		l.connections = slices.DeleteFunc(l.connections, func(other *trackedConnection) bool { return other == c })
	}
}
