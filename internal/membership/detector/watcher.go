package detector

import (
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
)

const (
	// sampleSize is the number of probes per heartbeat that unproven claims can cause. Each overdue
	// probe allows as many more.
	sampleSize = 8
	// correlatedFailureSize is the number of unexpected overdue probes that cause all members to be probed.
	correlatedFailureSize = 3
	// clientSampleSize is the number of probes that the notices of clients can cause in one ProbeTimeout.
	clientSampleSize = 5
	// replyCheckHeartbeats separates the probes of a member that answers, although it claims to receive nothing.
	replyCheckHeartbeats = 6
)

// Watcher chooses whom one member of a configuration probes. Monitors notice silence, because every
// member sends them heartbeats. The first member that finds several failures probes all others, and
// names the result in a FailureNotice. So the group's probes are proportional to its failures.
type Watcher struct {
	detector *Detector
	config   *ring.Config
	slot     int

	// accused and noticed are the members that reports and notices claim to have failed.
	accused, noticed ring.Slots
	// suspects is the result of the latest ProbeMembers, which last found one of many to have returned at returnedAt.
	suspects   ring.Slots
	returnedAt time.Duration
	// replyRequired are the members that RequireReplies has ever named.
	replyRequired ring.Slots
	// massNoticeSenders are the members whose notice has once caused probes beyond the budget.
	massNoticeSenders ring.Slots
	// budget is the number of probes that those claims may still cause until a heartbeat after refilledAt.
	budget                                                 int
	refilledAt, noticedAt, clientNoticeAt, massNoticeAt    time.Duration
	searchStartedAt, sampledAt, fullProbeAt, linkCheckedAt time.Duration
}

// GetBatchSize returns the number of suspects in config that are worth a report, and so an epoch.
func GetBatchSize(config *ring.Config) int { return max(1, config.Size()/ring.ListsPerTerm) }

// NewWatcher returns the watcher of the member in slot of config.
func (d *Detector) NewWatcher(config *ring.Config, slot int) *Watcher {
	return &Watcher{detector: d, config: config, slot: slot}
}

// ProbeMembers starts the probes that are due, and returns the time until the next may be. An honest
// member vouches for each accusation in confirmed, while colluders may have invented those in accused.
func (w *Watcher) ProbeMembers(accused, confirmed ring.Slots) (nextDelay time.Duration) {
	o, maxSilence := w.detector.options, time.Duration(math.MaxInt64)
	if w.config.Monitors().Has(w.slot) {
		maxSilence = overload.ExtendTimeout(o.Transport, o.Heartbeat*6/5, overload.Reply)
	}
	nextDelay = o.Heartbeat
	for slot := range w.config.AllSlots().Without(w.slot).All() {
		remaining := w.detector.watch(w.config, slot, maxSilence)
		if remaining > 0 {
			nextDelay = min(nextDelay, remaining)
		}
	}
	w.probeAfterReturn()
	w.accused = accused | confirmed
	w.probeUnchecked(confirmed, ring.MaxGroupSize, o.Heartbeat)
	w.probeClaims()
	return nextDelay
}

// probeAfterReturn probes all suspects once one of many has returned. The end of a partition then takes one report to withdraw.
func (w *Watcher) probeAfterReturn() {
	o, previous := w.detector.options, w.suspects
	w.suspects = w.detector.ListSuspects(w.config)
	hasReturned := previous&^w.suspects != 0 && 3*previous.Count() > w.config.FaultLimit()
	if hasReturned && !w.isNetworkSlow() && env.TryStartInterval(o.Env, &w.returnedAt, o.ProbeTimeout) {
		for slot := range w.suspects.All() {
			w.detector.Probe(w.config.Contact(slot))
		}
	}
}

// RequireReplies probes the members in slots, which may receive nothing although they send. Only a reply ends their suspicion.
func (w *Watcher) RequireReplies(slots ring.Slots) {
	for slot := range (slots & w.detector.ListSuspects(w.config)).All() {
		w.detector.peers[w.config.Members[slot].ID].needsReply = true
	}
	// Another datagram may just have ended the suspicion of a member that is new in slots.
	w.probeUnchecked(slots&^w.replyRequired, ring.MaxGroupSize, 0)
	w.probeUnchecked(slots, ring.MaxGroupSize, replyCheckHeartbeats*w.detector.options.Heartbeat)
	w.replyRequired |= slots
}

// HandleNotice probes the members that the member in senderSlot has found overdue. If they are too many for a quorum, it probes
// all at once. A colluder can cause that once in each configuration.
func (w *Watcher) HandleNotice(senderSlot int, overdue ring.Slots) {
	o := w.detector.options
	w.noticed, w.noticedAt = w.listNoticed()|overdue, o.Env.Now()
	if !w.massNoticeSenders.Has(senderSlot) && w.isQuorumLoss(overdue) && env.TryStartInterval(o.Env, &w.massNoticeAt, o.ProbeTimeout) {
		w.massNoticeSenders = w.massNoticeSenders.With(senderSlot)
		w.probeUnchecked(overdue, ring.MaxGroupSize, o.OverdueDelay)
		// Without any answer, the silence would count as local load.
		w.probeUnchecked(w.config.AllSlots()&^overdue, correlatedFailureSize, 0)
	}
	w.probeClaims()
}

// HandleClientNotice probes a sample of the members whose votes a client lacks, and passes its notice on if the sample confirms it.
func (w *Watcher) HandleClientNotice(missing ring.Slots) {
	o := w.detector.options
	if !w.isQuorumLoss(missing) || w.IsSearching() || !env.TryStartInterval(o.Env, &w.clientNoticeAt, o.ProbeTimeout) {
		return
	}
	w.probeUnchecked(missing, clientSampleSize, o.ProbeTimeout)
	overload.StartTimer(o.Env, o.Transport, o.OverdueDelay+time.Millisecond, overload.Fallback, func() { w.sendNotice(missing) })
}

// isQuorumLoss reports whether the group has no quorum without missing, and the local load cannot explain their silence.
func (w *Watcher) isQuorumLoss(missing ring.Slots) bool {
	o := w.detector.options
	isLoaded := overload.ExtendTimeout(o.Transport, 0, overload.Fallback) > o.OverdueDelay
	return (missing&w.config.AllSlots()).Count() > w.config.FaultLimit() && !isLoaded && !w.isNetworkSlow()
}

// HandleOverdue widens the probing, so that simultaneous failures fit in one report. The caller runs
// it for each Options.OnOverdue.
func (w *Watcher) HandleOverdue() {
	o, overdue := w.detector.options, w.listOverdue()
	if overdue == 0 {
		return
	}
	// Reports wait for a search, so at least half of the time must be free of searches.
	env.TryStartInterval(o.Env, &w.searchStartedAt, max(o.Heartbeat, 2*w.getSearchDuration()))
	w.budget += sampleSize
	w.probeClaims()
	unexpectedCount := (overdue &^ w.accused &^ w.listNoticed()).Count()
	// Suspicions of one outage begin up to a heartbeat apart, and an early report would evict its first victims.
	suspects, batchSize := w.detector.ListSuspects(w.config), GetBatchSize(w.config)
	precedesReport := unexpectedCount > 0 && (overdue|suspects).Count() >= batchSize && suspects.Count() < batchSize
	if (unexpectedCount >= correlatedFailureSize || precedesReport) && env.TryStartInterval(o.Env, &w.fullProbeAt, o.Heartbeat) {
		w.probeUnchecked(w.config.AllSlots(), ring.MaxGroupSize, o.ProbeTimeout)
		overload.StartTimer(o.Env, o.Transport, o.OverdueDelay+time.Millisecond, overload.Fallback, func() { w.sendNotice(0) })
	} else if unexpectedCount > 0 && !w.config.Monitors().Has(w.slot) && env.TryStartInterval(o.Env, &w.sampledAt, o.Heartbeat) {
		// The monitors, which would notice further failures, may have failed too.
		w.probeUnchecked(w.config.Monitors(), sampleSize, o.ProbeTimeout)
	}
	// An answer from any other member shows that the local link works.
	if !env.IsRecent(w.detector.repliedAt, o.Env.Now(), o.OverdueDelay) && env.TryStartInterval(o.Env, &w.linkCheckedAt, o.OverdueDelay/2) {
		w.probeUnchecked(w.config.AllSlots()&^w.accused&^w.listNoticed(), 2, 0)
	}
}

// IsSearching reports whether overdue probes will soon add suspects.
func (w *Watcher) IsSearching() bool {
	return env.IsRecent(w.searchStartedAt, w.detector.options.Env.Now(), w.getSearchDuration()) && w.listOverdue() != 0
}

// isNetworkSlow reports whether more members have recently answered late than colluders normally explain. An overdue
// probe is then no sign of a failure, and a search for further ones would only add to the load.
func (w *Watcher) isNetworkSlow() bool {
	o := w.detector.options
	late := w.detector.filterSlots(w.config, func(peer *health) bool { return env.IsRecent(peer.lateAt, o.Env.Now(), 3*o.Heartbeat) })
	return late.Count() > max((w.config.FaultLimit()+1)/2, correlatedFailureSize)
}

// listOverdue returns the members whose probe takes longer than usual.
func (w *Watcher) listOverdue() ring.Slots {
	if w.isNetworkSlow() {
		return 0
	}
	return w.detector.filterSlots(w.config, func(peer *health) bool { return peer.isOverdue })
}

// ListMissing returns the members that are overdue or suspects, once a search has hardly any other probe
// pending. Otherwise it returns none.
func (w *Watcher) ListMissing() ring.Slots {
	isPending := func(peer *health) bool { return peer.isProbing && !peer.isOverdue && !peer.isSuspect() }
	if !w.IsSearching() || w.detector.filterSlots(w.config, isPending).Count() >= correlatedFailureSize {
		return 0
	}
	return w.listOverdue() | w.detector.ListSuspects(w.config)
}

// getSearchDuration covers a sample and the full probe that follows it.
func (w *Watcher) getSearchDuration() time.Duration {
	o := w.detector.options
	return overload.ExtendTimeout(o.Transport, o.ProbeTimeout+2*o.OverdueDelay, overload.Fallback)
}

func (w *Watcher) listNoticed() ring.Slots {
	if o := w.detector.options; env.IsRecent(w.noticedAt, o.Env.Now(), o.ProbeTimeout) && !w.isNetworkSlow() {
		return w.noticed
	}
	return 0
}

// sendNotice names the overdue members and the suspects, if enough are news, and adds claimed to them.
func (w *Watcher) sendNotice(claimed ring.Slots) {
	overdue := w.listOverdue()
	if (overdue &^ w.listNoticed()).Count() < correlatedFailureSize {
		return
	}
	notice := &message.FailureNotice{Tag: message.NewTag(w.config.Hash()), Overdue: overdue | w.detector.ListSuspects(w.config) | claimed.Without(w.slot)}
	for slot := range (w.config.AllSlots().Without(w.slot) &^ notice.Overdue).All() {
		w.detector.options.Transport.Send(w.config.Contact(slot), notice)
	}
}

func (w *Watcher) probeClaims() {
	o := w.detector.options
	if env.TryStartInterval(o.Env, &w.refilledAt, o.Heartbeat) {
		w.budget = sampleSize * (1 + w.listOverdue().Count())
	}
	w.budget -= w.probeUnchecked(w.accused, w.budget, o.Heartbeat)
	// One member suffices for a notice, so notices leave half of the budget to the accusations.
	w.budget -= w.probeUnchecked(w.listNoticed(), w.budget-sampleSize/2, o.ProbeTimeout)
}

// probeUnchecked probes up to maxCount random members of slots that are not suspects and have not
// been probed within minAge, and returns their number.
func (w *Watcher) probeUnchecked(slots ring.Slots, maxCount int, minAge time.Duration) int {
	e := w.detector.options.Env
	slots &= w.detector.filterSlots(w.config, func(peer *health) bool {
		return !peer.isProbing && !peer.isSuspect() && e.Now()-peer.checkedAt >= minAge
	})
	targets := slices.Collect(slots.All())
	e.Random().Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	targets = targets[:max(0, min(maxCount, len(targets)))]
	for _, slot := range targets {
		w.detector.Probe(w.config.Contact(slot))
	}
	return len(targets)
}
