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
	// fast are the members whose latest reply came so soon that they get requests of twice the size.
	// slow are those whose latest batch came later or not at all. Their uplinks are needed for lookups.
	fast, slow ring.Slots
	window     window
	// untried are the members behind a relay that may be picked once, because a transfer can open a direct path.
	untried ring.Slots
	// sparesMonitors prefers the other members. If most are behind NAT, the monitors carry all their traffic.
	sparesMonitors bool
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
	// After a storm, the members that have just sent an invitation or a reply are the live ones.
	usable &^= p.failed
	for _, preferred := range [...]ring.Slots{p.responsive, heard} {
		if (p.failed != 0 || p.resetCount > 0) && (usable&preferred).Count() > p.Config.FaultLimit() {
			usable &= preferred
		}
	}
	if spare := usable &^ p.Config.Monitors(); p.sparesMonitors && (spare&direct).Count() >= minDirectCount/2 {
		usable = spare & (direct | p.untried)
	} else if (usable & direct).Count() >= minDirectCount {
		usable &= direct | p.untried
	}
	if (usable & p.fast).Count() >= minDirectCount/2 {
		usable &^= p.slow
	}
	slot := slices.Collect(usable.All())[p.service.Env.Random().IntN(usable.Count())]
	p.untried = p.untried.Without(slot)
	return slot
}

// MarkFailed avoids slot from now on.
func (p *Picker) MarkFailed(slot int) {
	p.failed, p.responsive = p.failed.With(slot), p.responsive.Without(slot)
}

func (p *Picker) markResponsive(slot int) { p.responsive = p.responsive.With(slot) }

func (p *Picker) rateSpeed(slot int, isFast bool) {
	p.fast, p.slow = p.fast.Without(slot), p.slow.With(slot)
	if isFast {
		p.fast, p.slow = p.fast.With(slot), p.slow.Without(slot)
	}
}

func (p *Picker) hasDirectPath(slot int) bool {
	member := p.Config.Members[slot]
	return member.Address.IsValid() || p.service.Transport.GetLink(member.ID).Address.IsValid()
}
