// Package invariant checks the safety of a simulated network from the state of all its peers, and
// tells a violation of the protocol from a run that has left the protocol's assumptions. It requires that:
//
//   - no configuration has two successors, and every range serves again after the faults;
//   - no quorum would vote below a saved write, or below the promise or fence of a sent one, and each new member holds
//     the earlier ones, also after a reset;
//   - a write sends at most one record, which outranks all that were sent before the call, and an error without an
//     unknown outcome has had no effect;
//   - no conditional write skips a saved write.
//
// Nothing excuses a forged record, a client that goes back to an older version, or a group that the product has weakened.
// The exception is an open bug: a group that is not kept full shrinks in a partition, or by its erased members.
// A range leaves the assumptions if a configuration has more faulty members than it
// tolerates. A fault that takes its honest majority excuses only unavailability. A recovery excuses only wrong answers
// and what follows from them, and only if at most f of the survivors that it has relied on are honest. A peer is faulty for the rest of the run once it has
// restarted from an old disk image.
package invariant

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/storage/store"
)

// keysPerSweep is the number of saved keys that one Sweep checks, in rotation.
const keysPerSweep = 32

// Findings is the result of a run so far.
type Findings struct {
	// Violation describes the first broken invariant in a range whose assumptions held, or is empty.
	Violation string
	// BrokenAssumption describes the first fault beyond the protocol's assumptions, and ExcusedViolation
	// the first broken invariant in the range of such a fault. Each may be empty.
	BrokenAssumption, ExcusedViolation string
	// OpenBug describes the first state of a known bug in a range whose assumptions held, or is empty.
	OpenBug string
	// ShrunkGroup describes the first group that has shrunk beyond its fault limit beside spare peers, or is empty. That is
	// an open bug too, and the later violations in its range are ExcusedViolation.
	ShrunkGroup string
	// ConfigCounts counts the configurations that became active, by origin.
	ConfigCounts map[ring.Origin]int
}

// IsFailure reports whether an invariant broke while the assumptions held.
func (f Findings) IsFailure() bool { return f.Violation != "" }

// IsEmpty reports whether the run has kept every invariant and assumption, and has met no open bug.
func (f Findings) IsEmpty() bool {
	return f.Violation+f.BrokenAssumption+f.OpenBug+f.ShrunkGroup == ""
}

// Monitor observes the peers of one run. It changes nothing in them.
type Monitor struct {
	getTime  func() time.Duration
	findings Findings
	// Violations of safety are excused in excusedPrefixes, and unavailability in lostPrefixes.
	excusedPrefixes, lostPrefixes []keyspace.Prefix
	// groupSize, colluderLimit and areOtherPeersCutOff are set by SetGroupLimits.
	groupSize, colluderLimit int
	areOtherPeersCutOff      func(*ring.Config) bool
	requiresFullGroups       bool
	// shortListSizes holds the sizes that AllowShortList has set, by list number.
	shortListSizes map[uint64]int

	peers     []*peer
	peersByID map[identity.ID]*peer
	colluders map[identity.ID]bool
	oldDisks  map[identity.ID]bool
	erased    map[identity.ID]bool

	configs map[ring.Hash]*observedConfig
	// observed lists the values of configs.
	observed []*observedConfig
	// held lists the configurations that a live peer held at the last sweep.
	held       []*observedConfig
	successors map[ring.Hash][]*observedConfig
	// observedAt is the time of the last observation of all peers.
	observedAt time.Duration

	histories map[keyspace.Key]*keyHistory
	// keys lists the keys of histories.
	keys      []keyspace.Key
	keyCursor int
}

type peer struct {
	node  *node.Node
	store *store.Store
	// configs avoids hashing the peer's configurations again at each sweep.
	configs map[*ring.Config]*observedConfig
}

// NewMonitor returns a monitor that labels its findings with the time from getTime.
func NewMonitor(getTime func() time.Duration) *Monitor {
	return &Monitor{
		getTime: getTime, findings: Findings{ConfigCounts: map[ring.Origin]int{}},
		peersByID: map[identity.ID]*peer{}, colluders: map[identity.ID]bool{}, oldDisks: map[identity.ID]bool{},
		configs: map[ring.Hash]*observedConfig{}, successors: map[ring.Hash][]*observedConfig{},
		histories: map[keyspace.Key]*keyHistory{}, shortListSizes: map[uint64]int{}, erased: map[identity.ID]bool{},
	}
}

// Findings returns the result so far.
func (m *Monitor) Findings() Findings { return m.findings }

// AddPeer starts to observe a process that has just started.
func (m *Monitor) AddPeer(n *node.Node, s *store.Store) {
	p := &peer{node: n, store: s}
	m.peers, m.peersByID[n.Transport.Self()] = append(m.peers, p), p
}

// RemovePeer stops observing a process that is about to end.
func (m *Monitor) RemovePeer(id identity.ID) {
	if p := m.peersByID[id]; p != nil {
		m.observePeer(p)
		m.peers = slices.DeleteFunc(m.peers, func(other *peer) bool { return other == p })
		delete(m.peersByID, id)
	}
}

// MarkColluder makes the monitor assume that id casts any vote that would do harm.
func (m *Monitor) MarkColluder(id identity.ID) { m.colluders[id] = true }

// IsColluder reports whether MarkColluder was called for id.
func (m *Monitor) IsColluder(id identity.ID) bool { return m.colluders[id] }

// SetGroupLimits declares that the candidate lists give a group of groupSize at most colluderLimit colluders. A
// configuration beyond its fault limit is then a violation, unless those colluders and the old disks explain it.
// It is Findings.ShrunkGroup if the configuration is smaller than groupSize and satisfies areOtherPeersCutOff.
func (m *Monitor) SetGroupLimits(groupSize, colluderLimit int, areOtherPeersCutOff func(*ring.Config) bool) {
	m.groupSize, m.colluderLimit, m.areOtherPeersCutOff = groupSize, colluderLimit, areOtherPeersCutOff
}

// RequireFullGroups makes it a violation that a group shrinks from the size given to SetGroupLimits.
func (m *Monitor) RequireFullGroups() { m.requiresFullGroups = true }

// AllowShortList declares that the faults alone leave only groupSize peers for the configurations of the list listNumber.
// The first call for a list counts.
func (m *Monitor) AllowShortList(listNumber uint64, groupSize int) {
	m.shortListSizes[listNumber] = cmp.Or(m.shortListSizes[listNumber], groupSize)
}

// MarkOldDisk counts id against the fault limit from now on, because its disk has lost synced data.
func (m *Monitor) MarkOldDisk(id identity.ID) { m.oldDisks[id] = true }

// Sweep reads the memberships of all peers and checks them and some saved keys.
func (m *Monitor) Sweep() {
	m.observePeers()
	for range min(keysPerSweep, len(m.keys)) {
		m.keyCursor = (m.keyCursor + 1) % len(m.keys)
		m.checkKey(m.keys[m.keyCursor])
	}
}

// ReportViolation records a broken invariant in the range prefix.
func (m *Monitor) ReportViolation(prefix keyspace.Prefix, format string, arguments ...any) {
	if m.findings.Violation == "" && !m.isExcused(prefix) {
		// A configuration beyond the assumptions may have appeared since the last sweep.
		m.observePeers()
	}
	m.recordViolation(prefix, format, arguments...)
}

// ReportDefect records a violation that no fault excuses.
func (m *Monitor) ReportDefect(format string, arguments ...any) {
	m.findings.Violation = cmp.Or(m.findings.Violation, m.describe(format, arguments...))
}

func (m *Monitor) recordViolation(prefix keyspace.Prefix, format string, arguments ...any) {
	if m.isExcused(prefix) {
		m.recordExcusedViolation(prefix, format, arguments...)
	} else {
		m.ReportDefect(format, arguments...)
	}
}

func (m *Monitor) recordExcusedViolation(prefix keyspace.Prefix, format string, arguments ...any) {
	m.markLost(prefix)
	m.findings.ExcusedViolation = cmp.Or(m.findings.ExcusedViolation, m.describe(format, arguments...))
}

func (m *Monitor) markLost(prefix keyspace.Prefix) {
	if !slices.Contains(m.lostPrefixes, prefix) {
		m.lostPrefixes = append(m.lostPrefixes, prefix)
	}
}

// ReportUnavailability records that the range prefix does not serve after the faults.
func (m *Monitor) ReportUnavailability(prefix keyspace.Prefix, format string, arguments ...any) {
	m.recordUnavailability(&m.findings.Violation, prefix, m.describe(format, arguments...))
}

// ReportOpenBug is ReportUnavailability for the state of a known bug.
func (m *Monitor) ReportOpenBug(prefix keyspace.Prefix, format string, arguments ...any) {
	m.recordUnavailability(&m.findings.OpenBug, prefix, m.describe(format, arguments...))
}

func (m *Monitor) recordUnavailability(finding *string, prefix keyspace.Prefix, description string) {
	if slices.ContainsFunc(m.lostPrefixes, prefix.Overlaps) {
		finding = &m.findings.ExcusedViolation
	}
	*finding = cmp.Or(*finding, description)
}

// ReportBrokenAssumption records that later violations in the range prefix are not defects of the protocol.
func (m *Monitor) ReportBrokenAssumption(prefix keyspace.Prefix, format string, arguments ...any) {
	m.markLost(prefix)
	m.excuseWrongAnswers(prefix, format, arguments...)
}

// ReportLostMajority records that the range prefix need not serve again. Its answers must still be right.
func (m *Monitor) ReportLostMajority(prefix keyspace.Prefix, format string, arguments ...any) {
	m.markLost(prefix)
	m.findings.BrokenAssumption = cmp.Or(m.findings.BrokenAssumption, m.describe(format, arguments...))
}

func (m *Monitor) excuseWrongAnswers(prefix keyspace.Prefix, format string, arguments ...any) {
	if !slices.Contains(m.excusedPrefixes, prefix) {
		m.excusedPrefixes = append(m.excusedPrefixes, prefix)
		m.findings.BrokenAssumption = cmp.Or(m.findings.BrokenAssumption, m.describe(format, arguments...))
	}
}

func (m *Monitor) isExcused(prefix keyspace.Prefix) bool {
	return slices.ContainsFunc(m.excusedPrefixes, prefix.Overlaps)
}

func (m *Monitor) describe(format string, arguments ...any) string {
	return fmt.Sprintf("at %.3f s: %s", m.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}
