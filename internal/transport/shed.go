package transport

import (
	"time"

	"pollen.example/pollen/internal/message"
)

// A process that falls behind its socket drops the work that its senders have already hedged or
// repeated. Doing it late would only keep the processor busy; see journal/hot-keys.md.
const (
	// maxFanoutDelay applies to a request that causes further messages: a read to forward, or the
	// start of a registration.
	maxFanoutDelay = 400 * time.Millisecond
	// maxQueryDelay applies to other reads, route requests and datagrams to relay.
	maxQueryDelay = time.Second
)

// shedIfLate reports whether the current datagram has waited longer than limit, and counts the drop.
func (t *Endpoint) shedIfLate(limit time.Duration) bool {
	if t.env.GetReceiveDelay() <= limit {
		return false
	}
	t.stats.Drops[dropLateRequest]++
	return true
}

// shedLateRequest reports whether to drop m. Writes and membership messages are never dropped.
func (t *Endpoint) shedLateRequest(m message.Message) bool {
	switch m := m.(type) {
	case *message.Read:
		return m.Forward != 0 && t.shedIfLate(maxFanoutDelay) || t.shedIfLate(maxQueryDelay)
	case *message.AttestRequest, *message.PuzzleRequest:
		return t.shedIfLate(maxFanoutDelay)
	case *message.RouteRequest, *message.ReferralRequest, *message.SignRequest:
		return t.shedIfLate(maxQueryDelay)
	}
	return false
}
