// Package reconcile copies to the local store whatever an untrusted source holds beyond it. A
// session descends the Merkle trees of both stores where they differ, and fetches the records
// that are newer at the source. A merge runs sessions with a quorum of a group.
package reconcile

import (
	"crypto/sha256"
	"errors"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
)

// Errors of a session, besides those of package rpc and package store.
var (
	ErrRefused = errors.New("source refused the session")
	// ErrInvalidReply means that the source broke the protocol or withheld an advertised record.
	ErrInvalidReply = errors.New("invalid reply from source")
	// ErrRejected means that Host.AcceptRecord returned false.
	ErrRejected = errors.New("record rejected by the host")
	// ErrWorkLimit means that the source caused more work than one session allows.
	ErrWorkLimit = errors.New("session exceeded its work limit")
	// ErrUnconfirmed means that the source advertised too many records that others do not hold.
	ErrUnconfirmed = errors.New("too many unconfirmed records")
	// ErrSupplier wraps the failure of a request to Session.Supplier.
	ErrSupplier = errors.New("supplier failed")
)

// MaxRepairCount is the MaxRecordCount of a session that repairs a store which is nearly current.
// It bounds what a colluding source and supplier can inject.
const MaxRepairCount = 64

// Scope is opaque to this package. It is sent with each summary request.
type Scope = message.Scope

// Session describes one pull.
type Session struct {
	Source ring.Contact
	Scope  Scope
	Prefix keyspace.Prefix
	// Supplier, if set, is asked for the records that Source advertises. So the session stores only
	// records that two peers hold, and skips the others.
	Supplier *ring.Contact
	// MaxRecordCount is the number of requested records at which the session ends with ErrWorkLimit.
	// It may be exceeded by less than one batch. Zero selects 65,536.
	MaxRecordCount int
	// ProgressTimeout, if set, fails the session after so long with few new records in Prefix.
	ProgressTimeout time.Duration
}

// Result is the outcome of a session.
type Result struct {
	// SourceState is the lowest source state that the source gave itself in any reply, or zero after an error.
	SourceState uint8
	// Err is nil if the store now holds, for the prefix, at least all that the source held when
	// it first answered, except skipped records. That data is durable after the next Sync.
	Err error
	// FetchedCount is the number of records that the session stored, also if it failed.
	FetchedCount int
}

// Host makes the decisions that depend on group membership.
type Host interface {
	// GetSourceState rates the local store as a source of scope for prefix. Zero refuses.
	GetSourceState(from *rpc.Request, scope Scope, prefix keyspace.Prefix) uint8
	// AcceptRecord is called after signature verification. False fails the session.
	AcceptRecord(r *record.Record) bool
}

// Service runs the local sessions and answers those of other peers.
type Service struct {
	env       env.Env
	transport rpc.Transport
	store     *store.Store
	networkID [32]byte
	host      Host
	sessions  []*session
	// requestCounts counts the running fetches of each key, over all sessions.
	requestCounts  map[keyspace.Key]int
	isAwaitingDisk bool
	// merges holds the running merges that accept pushed digests.
	merges        []*merge
	frozenDigests *lru.Cache[digestKey, *message.FrozenDigest]
}

// New returns a Service and registers its handlers in mux.
func New(e env.Env, t rpc.Transport, mux *rpc.Mux, s *store.Store, networkID [32]byte, host Host) *Service {
	service := &Service{env: e, transport: t, store: s, networkID: networkID, host: host, requestCounts: map[keyspace.Key]int{}}
	service.frozenDigests = lru.New[digestKey, *message.FrozenDigest](maxFrozenDigests)
	rpc.Handle(mux, service.handleFrozenDigest)
	rpc.Handle(mux, service.handleSummaryRequest)
	rpc.Handle(mux, service.handleBatchRequest)
	return service
}

type salt = [8]byte

func computeFingerprint(salt salt, data []byte) message.Fingerprint {
	hash := sha256.Sum256(append(append(make([]byte, 0, 64), salt[:]...), data...))
	return message.Fingerprint(hash[:])
}

func (s *Service) fingerprintPrefix(salt salt, prefix keyspace.Prefix) message.Fingerprint {
	digest := s.store.Digest(prefix)
	return computeFingerprint(salt, digest[:])
}

func fingerprintEntry(salt salt, entry store.Entry) message.Fingerprint {
	return computeFingerprint(salt, entry.AppendIdentity(make([]byte, 0, 64)))
}

func (s *Service) countRecords(prefix keyspace.Prefix) uint64 {
	recordCount, _ := s.store.Usage(prefix)
	return recordCount
}
