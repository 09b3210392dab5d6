package driver

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
)

// floodValueSize is the size of the records of a request flood.
const floodValueSize = 1000

// colluderState holds the colluders that attack.share accounts for.
type colluderState struct {
	initialColluderCount int
	// colluders are running. reserveColluders were stopped to hold the share, and keep their disks.
	colluders, reserveColluders []*process
	// withheldCount is the number of colluders that an event removed, and that are not replaced yet.
	withheldCount int
	// nextColluderSite is the next unused port of the current colluder address.
	nextColluderSite link.Site
}

// allocateColluderSite uses each address for attack.identities_per_address identities.
func (d *driver) allocateColluderSite() link.Site {
	if d.nextColluderSite.Instance%d.scenario.Attack.IdentitiesPerAddress == 0 {
		d.nextColluderSite = d.allocateSite("")
		// On several machines, the further instances use the real ports of the following hosts.
		d.hostCount += d.scenario.Attack.IdentitiesPerAddress - 1
	}
	site := d.nextColluderSite
	d.nextColluderSite.Instance++
	return site
}

// addColluder adds a colluder with a public address and an unlimited, lossless link.
func (d *driver) addColluder() *process {
	return d.addProcess(ProcessSpec{
		Kind: KindPeer, UploadLimit: unlimitedUpload, Profile: link.Profile{Site: d.allocateColluderSite(), Role: link.Colluder},
	})
}

// balanceColluders holds the share or the count of the colluders after the population changed.
// Surplus colluders outside the target groups leave first.
func (d *driver) balanceColluders() {
	attack, expectedCount := d.scenario.Attack, d.initialColluderCount
	if attack.ShareBasis == scenario.BasisOnline {
		expectedCount = d.shard.Round(attack.Share / (1 - attack.Share) * float64(d.honestCount))
	}
	expectedCount = max(0, expectedCount-d.withheldCount)
	d.colluders = slices.DeleteFunc(d.colluders, func(p *process) bool { return !p.isRunning })
	for len(d.colluders) > expectedCount {
		index := max(0, slices.IndexFunc(d.colluders, func(p *process) bool { return !d.holdsTargetKey(p) }))
		d.stopProcess(d.colluders[index], true)
		d.reserveColluders = append(d.reserveColluders, d.colluders[index])
		d.colluders = slices.Delete(d.colluders, index, index+1)
	}
	for len(d.colluders) < expectedCount {
		if len(d.reserveColluders) == 0 {
			d.reserveColluders = append(d.reserveColluders, d.addColluder())
		}
		last := len(d.reserveColluders) - 1
		d.startProcess(d.reserveColluders[last])
		d.colluders, d.reserveColluders = append(d.colluders, d.reserveColluders[last]), d.reserveColluders[:last]
	}
}

func (d *driver) holdsTargetKey(p *process) bool {
	return slices.ContainsFunc(p.status.Memberships, func(m Membership) bool {
		return !m.Retired && slices.ContainsFunc(d.setup.TargetKeys, m.Ref.Prefix.Contains)
	})
}

// seedTargetGroup restarts members of the target group in the other role, until the group has
// exactly attack.target_group_colluders colluders.
func (d *driver) seedTargetGroup(onReady func()) {
	expectedCount := d.scenario.Attack.TargetGroupColluders
	if expectedCount == 0 {
		onReady()
		return
	}
	members := d.listTargetMembers()
	slices.SortStableFunc(members, compareColludersFirst)
	for index, p := range members {
		if isColluder := index < expectedCount; isColluder != p.isColluder() {
			d.stopProcess(p, true)
			d.balanceColluders()
			p.isSeeded, p.spec.Profile.Role = isColluder, link.Honest
			if isColluder {
				// Colluders change their tactics together, by their wall clocks.
				p.spec.Profile.Role, p.spec.ClockOffset = link.Colluder, 0
			}
			d.startProcess(p)
		}
	}
	d.logProgress("the target group has %d colluders", min(expectedCount, len(members)))
	d.waitForRing(onReady)
}

func compareColludersFirst(a, b *process) int {
	return int(b.spec.Profile.Role) - int(a.spec.Profile.Role)
}

func (d *driver) scheduleAttack() {
	attack := d.scenario.Attack
	d.scheduleAt(attack.Start, d.backend.StartAttack)
	if slices.Contains(attack.Strategies, scenario.StrategyTargetedRejoin) {
		d.repeatForColluders(0, d.scenario.Duration, attack.RejoinsPerHour/time.Hour.Seconds(), d.rejoinColluder)
	}
}

// repeatForColluders runs a Poisson process with a rate, per second, for each online colluder.
func (d *driver) repeatForColluders(from, until time.Duration, rate float64, fire func(*process)) {
	d.repeatPoisson(from, until, func() float64 { return rate * float64(len(d.colluders)) }, func(time.Duration) {
		if len(d.colluders) == 0 {
			return
		}
		if p := d.colluders[d.random.IntN(len(d.colluders))]; p.isOnline() {
			fire(p)
		}
	})
}

// rejoinColluder abandons an identity outside the target groups, and takes a new one and a new site.
func (d *driver) rejoinColluder(p *process) {
	// Staying counts too: in a small ring, every colluder may hold a target slot for the whole run.
	d.measured.AttackActions[scenario.StrategyTargetedRejoin]++
	if d.holdsTargetKey(p) {
		return
	}
	d.stopProcess(p, true)
	d.backend.DamageDisk(p.spec.ID, DiskErased)
	p.spec.Profile.Site = d.allocateColluderSite()
	d.startProcess(p)
}

// startRequestFlood makes colluders look up honest keys, create keys of their own and register.
// These requests have no ID, so their replies are ignored and they are not in the history.
func (d *driver) startRequestFlood(event *scenario.Event) {
	send := func(p *process, request Request) {
		d.measured.AttackActions[scenario.EventRequestFlood]++
		request.Timeout = d.scenario.Load.LookupTimeout
		d.backend.Send(p.spec.ID, request)
	}
	d.repeatForColluders(event.At, d.getEnd(event), event.ColluderLookupRate, func(p *process) {
		send(p, Request{Action: ActionGet, Key: d.chooseLookupKey().position})
	})
	d.repeatForColluders(event.At, d.getEnd(event), event.ColluderWriteRate, func(p *process) {
		name := fmt.Sprintf("flood/%x", d.random.Uint64())
		position := record.DeriveKey(DeriveOwnerKey(d.scenario.Seed, p.number).ID(), name)
		send(p, Request{Action: ActionPut, Drafts: []Draft{{Owner: p.number, Name: name, ValueSize: floodValueSize, Key: position}}})
	})
	if event.ColluderRegistrationRate > 0 {
		d.repeatForColluders(event.At, d.getEnd(event), event.ColluderRegistrationRate, func(p *process) {
			send(p, Request{Action: ActionRegister})
		})
	}
}

// isRegistrationPending reports whether the join of p must go on. Only in a scenario with a flood
// of registrations does a join include the registration.
func (d *driver) isRegistrationPending(p *process) bool {
	return !p.status.Registered && slices.ContainsFunc(d.scenario.Events, func(e scenario.Event) bool { return e.ColluderRegistrationRate > 0 })
}
