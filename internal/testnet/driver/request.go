package driver

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
)

// Action selects what a Request does.
type Action uint8

// The actions.
const (
	// ActionGet looks up Key.
	ActionGet Action = iota
	// ActionPut saves Drafts[0] under a sequence number that the client chooses.
	ActionPut
	// ActionPreload signs all Drafts with their own sequence numbers and saves them as one batch.
	ActionPreload
	// ActionStatus returns Reply.Status.
	ActionStatus
	// ActionRoutes returns Reply.Routes.
	ActionRoutes
	// ActionRegister renews the registration of a peer. It has no reply.
	ActionRegister
	// ActionWatch watches Key until the process ends, and has one reply for each delivery.
	ActionWatch
	// ActionStore signs all Drafts like ActionPreload, and puts them into the store of the process.
	ActionStore
	// ActionInspect asks the members of the group of Key for their stored records. Reply.Versions has one version for each
	// member that answers, which is zero if it lacks the key.
	ActionInspect
)

// Request is one operation for a process.
type Request struct {
	ID      uint64
	Action  Action
	Timeout time.Duration
	Key     keyspace.Key
	Drafts  []Draft
	// MeasureResources asks the backend for Status.MemoryBytes, Status.CPUTime and Status.State.
	MeasureResources bool
	// IsTraced asks for Reply.Stages.
	IsTraced bool
	// IsSeeded makes ActionPreload only sign, because the members get the records by ActionStore.
	IsSeeded bool
}

// Draft describes a record that a process generates and signs.
type Draft struct {
	// Owner is the index that DeriveOwnerKey takes.
	Owner     int
	Name      string
	ValueSize int
	Sequence  uint64
	Kind      record.Kind
	Key       keyspace.Key
	// ExpiresAt is in Unix seconds, or zero for never.
	ExpiresAt int64
}

// BuildRecord returns the unsigned record. Its value depends only on the owner, the name, the size
// and, unless it is a blob, salt.
func (d Draft) BuildRecord(salt uint64) record.Record {
	r := record.Record{Kind: d.Kind, Name: d.Name, Sequence: d.Sequence, ExpiresAt: uint64(max(d.ExpiresAt, 0)), Value: make([]byte, d.ValueSize)}
	if d.Kind == record.KindBlob {
		r.Name, r.Sequence, salt = "", 1, 0
	}
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, d.Owner, d.Name, salt))).Read(r.Value) // It never fails.
	return r
}

// Outcome is the result of a Request.
type Outcome uint8

// The outcomes. Every outcome except OutcomeAttempt ends its request, unless that is a watch.
const (
	OutcomeOK Outcome = iota
	// OutcomeAttempt announces the Versions that a write is about to send.
	OutcomeAttempt
	OutcomeNotFound
	// OutcomeUnavailable is a failed lookup, or a write that may still take effect.
	OutcomeUnavailable
	// OutcomeDeleted and OutcomeExpired come with the version of their record.
	OutcomeDeleted
	OutcomeExpired
)

// Reply answers the Request with the same ID.
type Reply struct {
	ID      uint64
	Outcome Outcome
	// Versions holds the record that a lookup returned, or one version for each draft of an attempt.
	Versions []Version
	Error    string
	Status   *Status
	Routes   []byte
	// Route names the configuration that ActionInspect has asked.
	Route  string
	Stages *report.Stages
	// Trace has the events of a slow traced lookup.
	Trace []string
	// SentAt is when the process sent the reply, on the backend's clock. It is zero if the backend delivers it at once.
	SentAt time.Duration
}

// Version identifies a signed record.
type Version struct {
	Sequence uint64
	Hash     [sha256.Size]byte
}

// Status is a snapshot of a process. Counters are cumulative since the process started.
type Status struct {
	Registered  bool
	Memberships []Membership
	// StoredBytes is the size of the stored records.
	StoredBytes uint64
	// Messages counts what the process sent, by message type.
	Messages map[string]Traffic
	// Freezes holds those that have ended since the previous status.
	Freezes []Freeze

	// The backend fills in the remaining fields.
	Link link.Stats
	// AttackActions counts the actions of a colluder, by strategy and by tactic.
	AttackActions map[string]uint64
	// MemoryBytes is the proportional set size. It, CPUTime and GCPercent are zero if they were not measured.
	MemoryBytes uint64
	CPUTime     time.Duration
	GCPercent   int
	// State is the result of footprint.Measure, for a sample of simulated peers.
	State map[string]float64
}

// Freeze is a time for which a member took no writes because of a handoff. It began Age ago.
type Freeze struct{ Age, Length time.Duration }

// Traffic counts datagrams and their bytes at the IP layer.
type Traffic struct{ Bytes, Datagrams uint64 }

// Membership is one slot that a peer holds.
type Membership struct {
	Ref                    ring.Ref
	GroupSize              int
	Ready, Active, Retired bool
	// Stage is group.Status.State.
	Stage        string
	IsStalled    bool
	SuspectCount int
	// RecordCount is that of the range in the peer's store.
	RecordCount uint64
}

// DeriveOwnerKey returns the key of the owner with an index in the run with seed.
func DeriveOwnerKey(seed uint64, owner int) *identity.Key {
	return identity.NewKey(deriveSeed("owner", seed, uint64(owner))) //nolint:gosec // Indexes are not negative.
}

func deriveSeed(domain string, seed, index uint64) [sha256.Size]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(domain), seed), index))
}
