package fence

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/timing"
)

// Member is the membership for which a Renewal obtains the lease.
type Member struct {
	Config *ring.Config
	Slot   int
	State  *lifecycle.State
	// ListPredecessors returns those of Config that are known.
	ListPredecessors func() []*ring.Config
}

// Renewal keeps the lease of one range. Each registration renews the peer's lease for all ranges, so a Renewal sends
// requests only after a restart or a pause, and while the supervisor is down.
type Renewal struct {
	service *Service
	member  Member
	// dueSince is zero while the lease needs no renewal.
	dueSince, requestedAt, roundStartedAt time.Duration
	requestCount                          int
	// rounds are the requests to other members that are in progress.
	rounds []*round
	// isIsolated is set while the member suspects so many others that the rest could grant it no lease.
	isIsolated bool
}

// NewRenewal returns the Renewal of member.
func (s *Service) NewRenewal(member Member) *Renewal { return &Renewal{service: s, member: member} }

func (r *Renewal) needsLease() bool {
	return !r.member.State.Has(lifecycle.Stopped) && !r.service.leases.Covers(r.member.Config.Prefix, r.service.options.Timing.LeaseMargin)
}

// Renew runs at each tick of the member.
func (r *Renewal) Renew() {
	if r.member.State.Has(lifecycle.Replaced | lifecycle.Stopped) {
		return
	}
	r.revokeIfIsolated()
	o, isDue := r.service.options, r.needsLease()
	timing.TrackCondition(&r.dueSince, o.Env.Now(), isDue)
	// The supervisor's probes repeat the request too, so its return needs no frequent retries.
	interval := min(max(o.Timing.Tick, (o.Env.Now()-r.dueSince)/2), o.Network.Timing.Lease/3)
	if !isDue || !env.TryStartInterval(o.Env, &r.requestedAt, interval) {
		return
	}
	r.service.RequestFromSupervisor(r.member.Slot + r.requestCount)
	r.requestCount++
	// A supervisor's grant, also a slow one, spares the requests to the members.
	delay := o.Timing.Overdue
	if !r.service.IsFenced(r.member.Config.Prefix) {
		delay = o.Timing.LeaseMargin / 4
	} else if r.member.State.Has(lifecycle.Joined) && len(r.member.ListPredecessors()) > 0 {
		delay = 0
	}
	o.Env.After(delay, r.requestFromMembers)
}

// revokeIfIsolated interrupts the member as soon as it notices an isolation, and again when that ends. The bound of the
// fence does not depend on it, but a group that meets again between two silences then cannot renew its own leases.
func (r *Renewal) revokeIfIsolated() {
	config := r.member.Config
	isIsolated := config.Size()-r.service.options.ListSuspects(config).Count() <= config.FaultLimit()
	if isIsolated != r.isIsolated && !r.member.State.Has(lifecycle.Promised) {
		r.isIsolated, r.dueSince, r.requestedAt = isIsolated, 0, 0
		r.service.leases.Revoke(config.Prefix)
		for _, running := range r.rounds {
			running.stop()
		}
	}
}

// requestFromMembers also calls the predecessors of a fenced member. Its own configuration may have too few members with
// a lease, as after a merge, whose members hold that of one half.
func (r *Renewal) requestFromMembers() {
	r.rounds = slices.DeleteFunc(r.rounds, func(running *round) bool { return running.isStopped })
	if !r.needsLease() || len(r.rounds) > 0 {
		return
	}
	o, own := r.service.options, r.member.Config
	if !env.TryStartInterval(o.Env, &r.roundStartedAt, min((o.Env.Now()-r.dueSince)*2/3, o.Network.Timing.Lease/2)) {
		return
	}
	for _, predecessor := range r.member.ListPredecessors() {
		prefix := predecessor.Prefix
		if prefix.Covers(own.Prefix) {
			prefix = own.Prefix
		}
		if r.service.IsFenced(prefix) {
			r.startRound(predecessor, prefix)
		}
	}
	r.startRound(own, own.Prefix)
}

func (r *Renewal) startRound(config *ring.Config, prefix keyspace.Prefix) {
	others := config.ListOtherSlots(r.service.options.ID)
	started := &round{
		service: r.service, isNeeded: r.needsLease, config: config, prefix: prefix,
		request: r.service.leases.StartRequest(), others: others, unqueried: others,
	}
	r.rounds = append(r.rounds, started)
	started.runStep(0, r.service.options.Timing.Overdue)
}
