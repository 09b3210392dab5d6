package transport

import "time"

// ForgetIdleLinks removes the least recently used links, up to the first that has carried a datagram
// within maxIdleTime. It lets the memory of an Endpoint with a high MaxLinks follow its traffic.
func (t *Endpoint) ForgetIdleLinks(maxIdleTime time.Duration) {
	for {
		_, oldest, found := t.links.byID.GetOldest()
		if !found || t.env.Now()-max(oldest.lastReceived, oldest.lastSent) <= maxIdleTime {
			return
		}
		t.links.byID.RemoveOldest()
	}
}
