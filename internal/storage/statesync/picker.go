package statesync

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// minDirectCount is the number of members without a relay that can carry a transfer by themselves.
	minDirectCount = 8
	// maxSilence is the time since its latest datagram within which a member is probably alive.
	maxSilence = 10 * time.Second
	// slowBatchFactor is the multiple of the usual duration of a batch from which its supplier is spared.
	slowBatchFactor = 3
)

// Picker chooses random members of one configuration, and avoids those that have failed.
type Picker struct {
	Config  *ring.Config
	service *Service
	// failed is cleared when it holds most members, which resetCount counts.
	failed     ring.Slots
	resetCount int
	// responsive are the members that have given a valid reply.
	responsive ring.Slots
	// spared are the members that were slow or busy. Faulty members claim to be neither, so it holds at most a third of all.
	spared ring.Slots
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
func (p *Picker) PickSlot(excluded ring.Slots) int {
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
	prefer(direct&^p.spared, minDirectCount/2)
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

func (p *Picker) maySpareMore() bool { return p.spared.Count() < p.Config.Size()/3 }

func (p *Picker) spare(slot int) {
	if p.maySpareMore() {
		p.spared = p.spared.With(slot)
	}
}

// addBatchDuration spares slot if it is much slower than the others, because its uplink is needed for lookups.
func (p *Picker) addBatchDuration(slot int, duration time.Duration) {
	p.usualDuration = cmp.Or(p.usualDuration, duration)
	if duration > slowBatchFactor*p.usualDuration {
		p.spare(slot)
	}
	p.usualDuration += (duration - p.usualDuration) / 16
}

func (p *Picker) hasDirectPath(slot int) bool {
	member := p.Config.Members[slot]
	return member.Address.IsValid() || p.service.Transport.GetLink(member.ID).Address.IsValid()
}
