package transport

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/packet"
)

// versionInterval separates the checks of a silent peer's version, and the warnings about it.
const versionInterval = time.Minute

// versionState explains the silence of peers that drop the datagrams of this version.
type versionState struct {
	err                           *packet.VersionError
	checkedAt, failedAt, loggedAt time.Duration
}

// GetVersionError returns a *packet.VersionError if a peer has recently reported another version.
func (t *Endpoint) GetVersionError() error {
	if env.IsRecent(t.version.failedAt, t.env.Now(), 2*versionInterval) {
		return t.version.err
	}
	return nil
}

// checkVersionIfSilent asks the destination of a finished call for its version, if it has never answered.
func (t *Endpoint) checkVersionIfSilent(c *call) {
	if c.attemptCount == 0 || c.via.getNextHop(c.peer).lastReceived != 0 || c.options.IsNamedByRequester {
		return
	}
	if now := t.env.Now(); now-c.startedAt > initialRTT && !env.IsRecent(t.version.checkedAt, now, versionInterval) {
		t.version.checkedAt = now
		t.Discover(c.via.address, 2*initialRTT, func(identity.ID, error) {})
	}
}

func (t *Endpoint) recordVersionError(err *packet.VersionError) {
	v, now := &t.version, t.env.Now()
	v.err, v.failedAt = err, now
	if !env.IsRecent(v.loggedAt, now, versionInterval) {
		v.loggedAt = now
		t.env.Logger().Warn("incompatible peer", "error", err)
	}
}
