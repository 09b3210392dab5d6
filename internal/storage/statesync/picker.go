package statesync

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// minDirectCount is the number of members without a relay that can carry a transfer by themselves.
	minDirectCount = 8
	// maxSilence is the time since its latest datagram within which a member is probably alive.
	maxSilence = 10 * time.Second
	// slowBatchFactor is the multiple of the usual duration of a batch from which its supplier is spared.
	slowBatchFactor = 3
	// maxDeclineExcess limits the round trips that a transfer loses if all members are saturated.
	maxDeclineExcess = 4
)

// Picker chooses random members of one configuration, and avoids those that have failed.
type Picker struct {
	Config *ring.Config
	// Avoided are the members that FetchAll asks only after several misses.
	Avoided ring.Slots
	service *Service
	// failed is cleared when it holds most members, which resetCount counts.
	failed     ring.Slots
	resetCount int
	// responsive are the members that have given a valid reply.
	responsive ring.Slots
	// slow are the members whose batch took much longer than usual.
	slow ring.Slots
	// declineExcess is the number of declined requests minus that of the answered ones.
	declineExcess int
	// queried are the members whose batch is pending. A slow one would get several before its first reply.
	queried ring.Slots
	// usualDuration is a moving average of the durations of batches.
	usualDuration time.Duration
	window        window
	// untried are the members behind a relay that may be picked once, because a transfer can open a direct path.
	untried ring.Slots
	// avoidsMonitors prefers the other members. If most are behind NAT, the monitors carry all their traffic.
	avoidsMonitors bool
}

// NewPicker returns a Picker for config.
func (s *Service) NewPicker(config *ring.Config) *Picker { return &Picker{Config: config, service: s} }

// PickSlot returns another member, outside excluded if there is one.
func (p *Picker) PickSlot(excluded ring.Slots) int { return p.pickSlot(excluded, 0) }

// pickSupplier is PickSlot for a large reply. It avoids the members that are far busier than the others, then the slow ones, and
// with isBackground the next busiest. Faulty members claim to be idle, so it spares at most a third of all.
func (p *Picker) pickSupplier(excluded ring.Slots, isBackground bool) int {
	var spared ring.Slots
	spare := func(slot int) {
		if spared.Count() < p.Config.Size()/3 {
			spared = spared.With(slot)
		}
	}
	ranking := p.service.rankMembers(p.Config)
	for _, member := range ranking {
		if computeExcessLevel(member.utilization, ranking) > 0 {
			spare(member.slot)
		}
	}
	for slot := range p.slow.All() {
		spare(slot)
	}
	for _, member := range ranking {
		if isBackground && member.utilization >= minSparedUtilization {
			spare(member.slot)
		}
	}
	return p.pickSlot(excluded, spared)
}

func (p *Picker) pickSlot(excluded, spared ring.Slots) int {
	others, direct, heard := p.Config.AllSlots(), ring.Slots(0), ring.Slots(0)
	for slot, member := range p.Config.Members {
		if member.ID == p.service.Transport.Self() {
			others = others.Without(slot)
		} else if p.hasDirectPath(slot) {
			direct = direct.With(slot)
		}
		if env.IsRecent(p.service.Transport.GetLink(member.ID).LastReceived, p.service.Env.Now(), maxSilence) {
			heard = heard.With(slot)
		}
	}
	allowed := cmp.Or(others&^excluded, others, p.Config.AllSlots())
	usable := cmp.Or(allowed&^p.service.Host.ListSuspects(p.Config), allowed)
	if 4*(usable&p.failed).Count() > 3*usable.Count() {
		p.failed, p.resetCount = 0, p.resetCount+1
	}
	usable &^= p.failed
	// After a storm, the members that have just sent an invitation or a reply are the live ones.
	for _, preferred := range [...]ring.Slots{p.responsive, heard} {
		if (p.failed != 0 || p.resetCount > 0) && (usable&preferred).Count() > p.Config.FaultLimit() {
			usable &= preferred
		}
	}
	untried := usable & p.untried &^ direct
	prefer := func(preferred ring.Slots, minCount int) {
		if (usable & preferred).Count() >= minCount {
			usable = usable&preferred | untried
		}
	}
	prefer(direct, minDirectCount)
	prefer(direct&^spared, minDirectCount/2)
	if p.avoidsMonitors {
		prefer(direct&^p.Config.Monitors(), minDirectCount/2)
	}
	prefer(direct&^p.queried, 1)
	slot := slices.Collect(usable.All())[p.service.Env.Random().IntN(usable.Count())]
	p.untried = p.untried.Without(slot)
	return slot
}

// MarkFailed avoids slot from now on.
func (p *Picker) MarkFailed(slot int) {
	p.failed, p.responsive = p.failed.With(slot), p.responsive.Without(slot)
}

func (p *Picker) markResponsive(slot int) { p.responsive = p.responsive.With(slot) }

// allowsDecline reports whether a request to slot is optional. Once the utilization of slot is known, pickSupplier decides.
func (p *Picker) allowsDecline(slot int) bool {
	_, isKnown := p.service.findUtilization(p.Config.Members[slot].ID)
	// A saturated local processor suggests a general overload, under which every supplier would decline.
	return !isKnown && p.declineExcess < maxDeclineExcess && 100*p.service.Env.GetProcessorUtilization() < minDecliningPercent
}

// addBatchDuration spares slot if it is much slower than the others, because its uplink is needed for lookups.
func (p *Picker) addBatchDuration(slot int, duration time.Duration) {
	p.usualDuration = cmp.Or(p.usualDuration, duration)
	if duration > slowBatchFactor*p.usualDuration {
		p.slow = p.slow.With(slot)
	}
	p.usualDuration += (duration - p.usualDuration) / 16
}

func (p *Picker) hasDirectPath(slot int) bool {
	member := p.Config.Members[slot]
	address := p.service.Transport.GetLink(member.ID).Address
	// A gateway forwards each datagram, like a relay.
	return member.Address.IsValid() || address.IsValid() && !packet.IsAlias(address)
}
