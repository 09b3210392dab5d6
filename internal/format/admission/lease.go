package admission

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// Lease is the durable form of an eligible entry.
type Lease struct {
	contact ring.Contact
	source  netip.AddrPort
	build   capabilities.Build
}

// Code implements wire.Value.
func (l *Lease) Code(c *wire.Codec) {
	l.contact.Code(c)
	c.Address(&l.source)
	l.build.Code(c)
}

// ListLeases returns the eligible and responsive ones among count entries, from the position start on. A removal moves the
// last entry, so a scan in several calls can miss or repeat a few.
func (r *Registry) ListLeases(start, count int, now time.Duration) (leases []Lease) {
	for _, entry := range r.entries[min(start, len(r.entries)):min(start+count, len(r.entries))] {
		if entry.isEligible(now) && !entry.isSilent {
			leases = append(leases, Lease{*entry.Contact, entry.Source, entry.GetBuild()})
		}
	}
	return leases
}

// RestoreLeases adds eligible entries that last for one lease.
func (r *Registry) RestoreLeases(leases []Lease, now time.Duration) {
	for _, lease := range leases {
		entry, err := r.Register(lease.contact, lease.source, now)
		if err == nil {
			entry.eligibleAt, entry.isRestored = 0, true
			entry.SetBuild(lease.build)
		}
	}
}
