package record

import "encoding/binary"

// announcementTag is in the ItemID of an Announcement. The tag of an entry is zero or odd.
const announcementTag = 2

// Announcement is the promise of a control record of an inbox, and is saved before that is signed. It is stored as an
// acknowledgement in the generation of the new floor, whose ItemID holds the fields. So each listing has the announcements
// of its floor and of the next. spec/inbox_limits.pml is the model.
type Announcement struct {
	InboxLimits
	// IsRotation says that the signer only repeats limits that an earlier control record has had.
	IsRotation bool
	// Peak has the highest capacities that the inbox has had, InboxLimits included.
	Peak Capacities
}

// Capacities are those of InboxLimits.
type Capacities struct{ Stranger, Ticket uint16 }

// BuildID returns the ItemID of a.
func (a Announcement) BuildID() (id ItemID) {
	for index, field := range []uint16{a.StrangerCapacity, a.TicketCapacity, a.Peak.Stranger, a.Peak.Ticket} {
		binary.BigEndian.PutUint16(id[2*index:], field)
	}
	id[8], id[len(id)-1] = a.WorkBits, announcementTag
	if a.IsRotation {
		id[9] = 1
	}
	return id
}

// IsAnnouncement reports whether id is that of an Announcement, if it belongs to an inbox.
func (id ItemID) IsAnnouncement() bool { return id.GetTicketTag() == announcementTag }

// DecodeAnnouncement is the inverse of Announcement.BuildID.
func (id ItemID) DecodeAnnouncement() Announcement {
	decodeCapacity := func(index int) uint16 { return min(binary.BigEndian.Uint16(id[2*index:]), MaxInboxCapacity) }
	return Announcement{InboxLimits{decodeCapacity(0), decodeCapacity(1), id[8]}, id[9] == 1, Capacities{decodeCapacity(2), decodeCapacity(3)}}
}

// FindPeakCapacities returns the highest capacities of limits, and of the announcements in items.
func FindPeakCapacities(items []Item, limits ...InboxLimits) (peak Capacities) {
	raisePeak := func(other Capacities) {
		peak = Capacities{max(peak.Stranger, other.Stranger), max(peak.Ticket, other.Ticket)}
	}
	for _, l := range limits {
		raisePeak(Capacities{l.StrangerCapacity, l.TicketCapacity})
	}
	for _, item := range items {
		if id := GetItemID(item.Key); id.IsAnnouncement() {
			raisePeak(id.DecodeAnnouncement().Peak)
		}
	}
	return peak
}
