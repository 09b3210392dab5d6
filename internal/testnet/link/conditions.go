package link

import (
	"slices"
	"time"
)

// Direction selects packets by direction, seen from a peer or from a partitioned region.
type Direction uint8

// The directions are bit flags.
const (
	Inbound Direction = 1 << iota
	Outbound
	Both = Inbound | Outbound
)

// Role decides on which side of a partition a process is.
type Role uint8

// The roles of a process.
const (
	Honest Role = iota
	Colluder
	Supervisor
)

// Conditions are the faults that currently apply to a link. The zero value is a healthy link.
type Conditions struct {
	// AddressChanges counts the address changes so far. A new value discards the NAT mappings.
	AddressChanges int
	// Partitions are enforced by the receiver, so every link needs the same list.
	Partitions []Partition
	Stalls     []Stall
	Saturation Saturation
}

// Partition cuts one region off from the others.
type Partition struct {
	Region int
	// Direction is Inbound to drop the packets that enter Region, Outbound for those that leave it.
	Direction Direction
	// ColludersBridge lets colluders exchange packets with both sides.
	ColludersBridge bool
	// SupervisorInside puts the supervisor on the side of Region, and otherwise on the other side.
	SupervisorInside bool
}

// party is one end of a packet.
type party struct {
	region int
	role   Role
}

func (p Partition) contains(end party) bool {
	if end.role == Supervisor {
		return p.SupervisorInside
	}
	return end.region == p.Region
}

func (p Partition) separates(sender, receiver party) bool {
	isBridged := p.ColludersBridge && (sender.role == Colluder || receiver.role == Colluder)
	if isBridged || p.contains(sender) == p.contains(receiver) {
		return false
	}
	if p.contains(sender) {
		return p.Direction&Outbound != 0
	}
	return p.Direction&Inbound != 0
}

// Stall drops packets during the first Length of each Period, shifted by Phase.
type Stall struct {
	Direction             Direction
	Length, Period, Phase time.Duration
}

func (c *Conditions) isStalled(now time.Duration, direction Direction) bool {
	return slices.ContainsFunc(c.Stalls, func(stall Stall) bool {
		return stall.Direction&direction != 0 && stall.Period > 0 && (now+stall.Phase)%stall.Period < stall.Length
	})
}

// Saturation is other traffic on the uplink. It takes the fraction Utilization of the rate and
// keeps the same fraction of Queue filled.
type Saturation struct {
	Utilization float64
	Queue       time.Duration
}
