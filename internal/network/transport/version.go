package transport

import (
	"sync/atomic"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/packet"
)

// versionInterval separates the checks of a silent peer's version, and the warnings about it.
const versionInterval = time.Minute

// departedVersionInterval replaces it while other peers answer. A silent one has then usually left.
const departedVersionInterval = 10 * time.Minute

// versionState explains the silence of peers that drop the datagrams of this version.
type versionState struct {
	err                 atomic.Pointer[packet.VersionError]
	checkedAt, loggedAt time.Duration
	stopExpiry          env.Cancel
}

// GetVersionError returns a *packet.VersionError if a peer has recently reported another version. It
// is safe on any goroutine.
func (t *Endpoint) GetVersionError() error {
	if err := t.version.err.Load(); err != nil {
		return err
	}
	return nil
}

// checkVersionIfSilent asks the destination of a finished call for its version, if it has never answered.
func (t *Endpoint) checkVersionIfSilent(c *call) {
	if c.attemptCount == 0 || c.via.getNextHop(c.peer).lastReceived != 0 || c.options.IsNamedByRequester {
		return
	}
	interval := versionInterval
	if t.lastReceivedAt > t.version.checkedAt && t.version.err.Load() == nil {
		interval = departedVersionInterval
	}
	if now := t.env.Now(); now-c.startedAt > initialRTT && !env.IsRecent(t.version.checkedAt, now, interval) {
		t.version.checkedAt = now
		t.Discover(c.via.address, 2*initialRTT, func(identity.ID, error) {})
	}
}

func (t *Endpoint) recordVersionError(err *packet.VersionError) {
	v, now := &t.version, t.env.Now()
	v.err.Store(err)
	v.stopExpiry.Stop()
	v.stopExpiry = t.env.After(2*versionInterval, func() { v.err.Store(nil) })
	if !env.IsRecent(v.loggedAt, now, versionInterval) {
		v.loggedAt = now
		t.env.Logger().Warn("incompatible peer", "error", err)
	}
}
