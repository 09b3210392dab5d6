package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/ring"
)

// The values of Diagnosis.Health.
const (
	// HealthUnavailable means that no quorum votes on reads.
	HealthUnavailable = "unavailable"
	// HealthReadOnly means that a quorum votes on reads, but none acknowledges writes.
	HealthReadOnly = "read_only"
	// HealthUnknown means that no recent probe was conclusive.
	HealthUnknown = "unknown"
	// HealthDegraded means that the range serves, but may soon stop.
	HealthDegraded = "degraded"
	HealthOK       = "ok"
)

// healthLifetimeHeartbeats is how long the result of a probe counts, beside the timeouts of the next one.
const healthLifetimeHeartbeats = 2

// Diagnosis is the health of a range. Cause and NextStep are sentences for the operator, and empty with HealthOK.
type Diagnosis struct {
	Health, Cause, NextStep string
}

func (d Diagnosis) isOutage() bool {
	return d.Health == HealthUnavailable || d.Health == HealthReadOnly
}

func (d Diagnosis) isServing() bool { return d.Health == HealthOK || d.Health == HealthDegraded }

// healthState holds the results of the probes of one group.
type healthState struct {
	isProbing             bool
	nextProbeAt, probedAt time.Duration
	// lastProbe is nil until a probe has ended.
	lastProbe *healthProbe
	diagnosis Diagnosis
	entry     entryState
	// needsFullProbe keeps a sample, which may consist of colluders, from ending an outage.
	needsFullProbe bool
	// isConfirmed is set once a probe has shown that the supervisor knew the current configuration.
	isConfirmed bool
	// proofRejectedAt is when the proof of a newer configuration last failed verification.
	proofRejectedAt time.Duration
	// outageStartedAt and outageEndedAt bound the latest outage. Zero means not yet.
	outageStartedAt, outageEndedAt time.Duration
}

func (h *healthState) isInOutage() bool { return h.outageStartedAt != 0 && h.outageEndedAt == 0 }

// diagnoseGroup interprets a probe of all members. previous is the probe before it, or nil.
func diagnoseGroup(p, previous *healthProbe) Diagnosis {
	config := p.config
	describeCount := func(count int, predicate string) string {
		return fmt.Sprintf("%d of %d members %s, and a quorum is %d.", count, config.Size(), predicate, config.Quorum())
	}
	// Every handoff pauses writes briefly, so one probe does not show an outage.
	refusesWrites := p.lacksWriteQuorum() && previous != nil && previous.config == config && previous.lacksWriteQuorum()
	switch {
	case p.hasUnknownSuccessor():
		return Diagnosis{HealthUnknown, "The members are in a configuration that the supervisor has not learned.", "Wait for the next probe."}
	case config.IsLoading():
		return diagnoseLoading(p)
	case p.answerCount < config.Quorum():
		return Diagnosis{HealthUnavailable, describeCount(p.answerCount, "answer"), suggestRepair(p)}
	case p.readerCount < config.Quorum() && p.hasReadQuorum():
		return Diagnosis{HealthDegraded, describeCount(p.readerCount, "have copied the recovered range"), "Wait for the other copies. The range serves meanwhile."}
	case p.readerCount < config.Quorum():
		return Diagnosis{HealthUnavailable, describeCount(p.readerCount, "have current records"),
			"Wait for the others to catch up, and restart any missing peer. If it lasts, follow \"Repair a range\" in docs/operations.md. " +
				"If they were restored from backups, follow \"Restore a whole network\" there."}
	case p.lacksWriteQuorum() && config.IsListExhausted():
		return Diagnosis{HealthReadOnly, "The group has exhausted its candidate list.", "Check that peers register and that the supervisor's state is running."}
	case refusesWrites:
		return Diagnosis{HealthReadOnly, describeCount(p.writerCount, "accept writes"), "Wait for the handoff or a recovery. If it lasts, check the members' disks."}
	case isMarginLow(config, config.Size()-p.readerCount):
		return Diagnosis{HealthDegraded, describeCount(p.readerCount, "vote"), "Wait for the group to replace the others. If it lasts, start more peers."}
	case p.stalledCount > config.FaultLimit():
		return Diagnosis{HealthDegraded, "The group cannot agree on its next configuration.", "Wait for the automatic recovery."}
	default:
		return Diagnosis{Health: HealthOK}
	}
}

// suggestRepair follows the table in docs/operations.md.
func suggestRepair(p *healthProbe) string {
	const restart = "Restart the missing peers, and check the supervisor's connectivity. If their directories were copied or restored, run pollen export on them, and then pollen ring reset --archive. " +
		"No recovery is automatic from fewer than %d members. If the missing disks are gone, read the risk in docs/operations.md and run: "
	switch prefix := p.config.Prefix; {
	case p.answerCount >= p.config.Majority():
		return fmt.Sprintf("Wait for the automatic recovery, which in a public network needs %d running peers. "+
			"If there is none within minutes, rule out a partition and run: pollen ring recover '%s'", p.config.Quorum(), prefix)
	case p.answerCount >= p.config.MinPromises():
		return fmt.Sprintf(restart+"pollen ring recover '%s' --promises %d", p.config.Majority(), prefix, p.answerCount)
	default:
		return fmt.Sprintf(restart+"pollen ring reset '%s' --members-gone, which says what else it needs", p.config.Majority(), prefix)
	}
}

func diagnoseIncompleteProbe(p *healthProbe) Diagnosis {
	cause := fmt.Sprintf("%d of %d sampled members vote, and too many ranges are failing to ask all members.", p.readerCount, p.queriedCount)
	return Diagnosis{HealthUnknown, cause, "Check the supervisor's connectivity, and look for a network-wide outage."}
}

// recordHealth ends the probe p of g.
func (s *Supervisor) recordHealth(g *group, p *healthProbe, diagnosis Diagnosis) {
	h, now := &g.health, s.env.Now()
	h.isProbing = false
	if p.config != g.config() && diagnosis.Health != HealthOK {
		// Members that have just been replaced no longer vote.
		h.nextProbeAt = now
		return
	}
	if diagnosis.isServing() && p.lacksWriteQuorum() && h.diagnosis.Health == HealthReadOnly {
		// A new configuration ends the outage only once it accepts writes.
		diagnosis = h.diagnosis
	}
	h.isConfirmed = h.isConfirmed || diagnosis.Health == HealthOK && p.newerCount == 0 || p.readerCount-p.newerCount > p.config.FaultLimit()
	mayBeOutdated := diagnosis.isOutage() && !h.isConfirmed
	if (mayBeOutdated || p.hasUnknownSuccessor()) && env.IsRecent(h.proofRejectedAt, now, s.network.Timing.Lease) {
		diagnosis = Diagnosis{HealthUnavailable, diagnosis.Cause + " A newer configuration has a proof that the supervisor cannot verify.",
			"After a key was retired, wait a minute for the members to confirm it. If it lasts, follow \"If the key is stolen\" in docs/operations.md."}
	} else if mayBeOutdated && now < s.ringLearnedAt {
		diagnosis = Diagnosis{HealthUnknown, diagnosis.Cause + " The group may have replaced them while the supervisor was down.", "Wait until the peers have registered again."}
	}
	needsRecovery := p.answerCount < p.config.Quorum() || p.stalledCount > p.config.FaultLimit()
	// In a stalled handoff, the request comes from the predecessor, which no probe asks.
	isRequestDeclined := env.IsRecent(g.requestDeclinedAt, now, 2*s.getOrderTimeout()) && g.requestDeclinedAt >= g.learnedAt
	if isRequestDeclined && p.isFull() && diagnosis.Health == HealthOK {
		diagnosis = Diagnosis{Health: HealthDegraded, Cause: "The range serves, but its group cannot complete a handoff."}
	}
	if (needsRecovery || isRequestDeclined) && p.isFull() && diagnosis.Health != HealthUnknown {
		orderers := ring.FindOrderers(p.config.Prefix, p.config)
		if isRequestDeclined {
			orderers = g.declinedOrderers
		}
		diagnosis.NextStep = cmp.Or(s.suggestOrdererStep(g, p, orderers), diagnosis.NextStep)
	}
	switch {
	case diagnosis.isOutage() && !h.isInOutage():
		h.outageStartedAt, h.outageEndedAt = now, 0
		s.env.Logger().Warn("range outage", "config", p.config.Ref, "health", diagnosis.Health, "cause", diagnosis.Cause)
	case h.isInOutage() && p.isFull() && diagnosis.isServing():
		h.outageEndedAt = now
		s.env.Logger().Info("range recovered", "config", p.config.Ref, "outage_duration", now-h.outageStartedAt)
	}
	h.lastProbe, h.probedAt, h.diagnosis, h.needsFullProbe = p, now, diagnosis, h.isInOutage() || p.lacksWriteQuorum() || isRequestDeclined
	if p.lacksWriteQuorum() || p.hasUnknownSuccessor() {
		h.nextProbeAt = min(h.nextProbeAt, now+s.network.Timing.Heartbeat/2)
		s.crawlRange(g.prefix())
	}
}

func (s *Supervisor) getDiagnosis(g *group) Diagnosis {
	switch {
	case s.getIndex() < 0 && !slices.Contains(s.network.PreviousSupervisorKeys, s.key.ID()):
		return Diagnosis{HealthUnavailable, "A newer revision of the network file has revoked the supervisor's key.",
			"Restart the supervisor with that file and its key. Without them, run the three steps of: pollen network replace-key"}
	case g.health.lastProbe == nil:
		return Diagnosis{HealthUnknown, "The range has not been probed yet.", "Wait for the first probe."}
	case s.env.Now()-g.health.probedAt > healthLifetimeHeartbeats*s.network.Timing.Heartbeat+3*probeTimeout:
		return Diagnosis{HealthUnknown, "The latest probe is too old.", "Check the supervisor's load and connectivity."}
	default:
		return s.diagnoseUnconfirmed(diagnoseEntry(g.health.entry, g.health.diagnosis), g.prefix())
	}
}
