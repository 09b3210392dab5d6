// Package fence holds the write leases of a peer.
//
// A reset can start a range again while its members are gone. If a quorum of them returned and had not heard of it,
// they would save writes that are lost. So a member acknowledges writes only under a lease, which a supervisor grants,
// or more than f members that hold one. A grant counts only if the peer knows the granter's last reset. The loader of
// such a reset waits until all earlier leases have ended, after which the old group has nobody left to grant one.
//
// A lease runs from the moment at which its request was sent, so a delayed grant extends nothing. Leases are not
// durable. spec/fence.pml checks these rules.
package fence

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
)

// Leases are the write leases of one process.
type Leases struct {
	env                env.Env
	duration, maxPause time.Duration
	leases             []lease
	pauses             env.PauseDetector
	revocationCount    uint64
}

// Request marks the moment at which a lease was requested.
type Request struct {
	sentAt          env.PauseDetector
	revocationCount uint64
}

type lease struct {
	prefix keyspace.Prefix
	sentAt env.PauseDetector
}

// New returns an empty set of leases that last for duration. A pause of the process beyond maxPause revokes them.
func New(e env.Env, duration, maxPause time.Duration) *Leases {
	l := &Leases{env: e, duration: duration, maxPause: maxPause}
	env.Repeat(e, maxPause/4, l.detectPause)
	return l
}

func (l *Leases) detectPause() {
	if l.pauses.MeasureGap(l.env) > l.maxPause {
		l.Revoke(keyspace.Prefix{})
	}
	l.pauses.Mark(l.env)
}

// StartRequest must precede the sending of the request.
func (l *Leases) StartRequest() Request {
	l.detectPause()
	request := Request{revocationCount: l.revocationCount}
	request.sentAt.Mark(l.env)
	return request
}

// Add records that request was granted for prefix, unless a revocation has followed it.
func (l *Leases) Add(request Request, prefix keyspace.Prefix) {
	l.detectPause()
	if request.revocationCount != l.revocationCount {
		return
	}
	added := lease{prefix, request.sentAt}
	l.leases = slices.DeleteFunc(l.leases, func(held lease) bool {
		remaining := l.measureRemaining(held)
		return remaining <= 0 || prefix.Covers(held.prefix) && remaining <= l.measureRemaining(added)
	})
	l.leases = append(l.leases, added)
}

// Revoke ends the leases that share a key with prefix, and voids all pending requests.
func (l *Leases) Revoke(prefix keyspace.Prefix) {
	l.revocationCount++
	l.leases = slices.DeleteFunc(l.leases, func(held lease) bool { return held.prefix.Overlaps(prefix) })
}

// Covers reports whether each key of prefix has a lease that lasts for more than minRemaining.
func (l *Leases) Covers(prefix keyspace.Prefix, minRemaining time.Duration) bool {
	// A write that has waited in the socket can precede the timer that would detect a pause.
	l.detectPause()
	var parts []keyspace.Prefix
	for _, held := range l.leases {
		if !held.prefix.Overlaps(prefix) || l.measureRemaining(held) <= minRemaining {
			continue
		}
		if held.prefix.Covers(prefix) {
			return true
		}
		parts = append(parts, held.prefix)
	}
	return prefix.IsCoveredBy(parts)
}

func (l *Leases) measureRemaining(held lease) time.Duration {
	return l.duration - held.sentAt.MeasureGap(l.env)
}
