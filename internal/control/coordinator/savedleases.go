package coordinator

import (
	"fmt"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/wire"
)

// A restarted supervisor waits for its registry to refill. Meanwhile it draws the lists that cannot wait from the leases
// that it has saved, in which those who register first gain nothing.

const (
	leaseHeaderStateName = "supervisor/lease-header"
	leaseStatePrefix     = "supervisor/leases/"
	// leasesPerState is the number of entries that one tick saves: about 130 kB.
	leasesPerState = 1024
	// savesPerLease sets the shortest time between two scans of the registry: a minute.
	savesPerLease = 10
	// maxSavedLeaseAge is in leases. In that hour, a seventh of the honest peers leave, and the colluders stay.
	maxSavedLeaseAge = 6
)

// leaseSaving is the state of the scans.
type leaseSaving struct {
	scanStartedAt time.Duration
	// nextStateIndex is zero between two scans.
	nextStateIndex int
}

// leaseHeader follows a scan of a complete registry.
type leaseHeader struct {
	unixSeconds uint64
	// address is the supervisor's. After a move, the peers behind NAT could not answer its challenges.
	address netip.AddrPort
}

// Code implements wire.Value.
func (h *leaseHeader) Code(c *wire.Codec) {
	wire.Uint(c, &h.unixSeconds)
	c.Address(&h.address)
}

func (s *Supervisor) buildLeaseHeader() *leaseHeader {
	return &leaseHeader{uint64(max(0, s.env.WallTime().Unix())), s.network.GetSupervisor(max(0, s.getIndex())).Address}
}

func codeLeases(leases *[]admission.Lease) wire.Func {
	return func(c *wire.Codec) { wire.Slice(c, leases, leasesPerState) }
}

func buildLeaseStateName(index int) string { return fmt.Sprintf("%s%04d", leaseStatePrefix, index) }

// saveLeases saves the next part of the registry. In a sharded network, the other supervisors stand in for a restarted one.
func (s *Supervisor) saveLeases() {
	if s.refill.isActive || s.genesis.isAllowed || s.network.IsSharded() || s.store.Err() != nil {
		s.nextStateIndex = 0
		return
	}
	if s.nextStateIndex == 0 && !env.TryStartInterval(s.env, &s.scanStartedAt, s.network.Timing.Lease/savesPerLease) {
		return
	}
	leases := s.registry.ListLeases(s.nextStateIndex*leasesPerState, leasesPerState, s.env.Now())
	s.writeState(buildLeaseStateName(s.nextStateIndex), codeLeases(&leases))
	s.nextStateIndex++
	if s.nextStateIndex*leasesPerState < s.registry.EntryCount() {
		return
	}
	for _, name := range s.store.StateNames(leaseStatePrefix) {
		if name >= buildLeaseStateName(s.nextStateIndex) {
			s.store.SetState(name, nil)
		}
	}
	s.writeState(leaseHeaderStateName, s.buildLeaseHeader())
	s.nextStateIndex = 0
}

// restoreLeases fills the registry of a supervisor that has been down briefly. Leases are soft state, so it carries on
// without those that it cannot read.
func (s *Supervisor) restoreLeases() {
	saved, current := new(leaseHeader), s.buildLeaseHeader()
	err := s.readState(leaseHeaderStateName, saved)
	age := time.Duration(int64(current.unixSeconds)-int64(saved.unixSeconds)) * time.Second
	if err != nil || saved.address != current.address || age.Abs() > maxSavedLeaseAge*s.network.Timing.Lease || s.network.IsSharded() {
		return
	}
	for _, name := range s.store.StateNames(leaseStatePrefix) {
		var leases []admission.Lease
		if s.readState(name, codeLeases(&leases)) == nil {
			s.registry.RestoreLeases(leases, s.env.Now())
		}
	}
	s.refill.savedLeasesEndAt = s.env.Now() + s.network.Timing.Lease
}

// isRefillingFromSavedLeases reports whether the supervisor may sign urgent lists during its refill.
func (s *Supervisor) isRefillingFromSavedLeases() bool {
	return s.refill.isActive && s.env.Now() < s.refill.savedLeasesEndAt && s.getIndex() >= 0 && !s.network.IsSharded()
}

// lacksPeers reports whether a sample of the registry would favour the peers that have registered first.
func (s *Supervisor) lacksPeers() bool { return s.refill.isActive && !s.isRefillingFromSavedLeases() }
