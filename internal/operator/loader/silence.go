package loader

import (
	"cmp"
	"fmt"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// A range loses records only if its members are silent to the loader and to the supervisor, in an interval in which
// each of the two reaches witnesses: a majority of a group's worth of randomly drawn peers. So neither a failed link
// nor a firewall passes for the loss of the members, unless it separates them from all of these. See journal/reset-faults.md.

// MembersFaultyFlag is in the advice of a refusal that Request.MembersFaulty would end.
const MembersFaultyFlag = "--members-faulty"

// drawWitnesses precedes the last attempt, because a supervisor that can draw them has refilled its registry, and so
// knows the sealed groups that run.
func (t *transfer) drawWitnesses(onDrawn func()) {
	t.retryStep(StepSample, t.prefix, func(onResult func(error)) {
		t.driver.SampleWitnesses(t.prefix, func(witnesses *ring.Config, err error) {
			if err != nil {
				onResult(err)
				return
			}
			t.witnesses = witnesses
			t.fetchSealedProofs(t.prefix, onResult)
		})
	}, func(err error) {
		if err != nil {
			t.finishWithError(err)
			return
		}
		onDrawn()
	})
}

// confirmRollback repeats the checks of a loaded rollback, since members may have returned during the upload.
func (t *transfer) confirmRollback() {
	t.probeDeadline = 0
	t.drawWitnesses(func() {
		if len(t.plan.listProofs(t.prefix)) == t.sealedProofCount {
			t.checkSupply(true)
		} else {
			t.sealSources(true)
		}
	})
}

// confirmSilence runs onConfirmed if the members that the last attempt has missed are gone. Otherwise it repeats that
// attempt, for up to stepTimeout.
func (t *transfer) confirmSilence(onConfirmed func()) {
	t.reportStep(StepProbe, t.prefix)
	groups := t.sources.Groups
	if len(groups) == 0 {
		groups = []reset.Source{{}}
	}
	t.probeSources(groups, func(err error) {
		if t.probeDeadline == 0 {
			t.probeDeadline = t.Env.Now() + stepTimeout
		}
		switch {
		case err == nil:
			onConfirmed()
		case t.Env.Now() >= t.probeDeadline:
			t.finishWithError(fmt.Errorf("%w: range %s keeps its records: %w; %s", ErrUnavailable, t.prefix, err, sealedNote))
		default:
			t.reportRetry(StepProbe, t.prefix, err)
			t.waitForMembers()
		}
	})
}

// probeSources passes the first failed check to onDone. The Config of a source is nil if no group was found.
func (t *transfer) probeSources(groups []reset.Source, onDone func(error)) {
	var firstErr error
	runConcurrently(groups, func(source reset.Source, onProbed func(...reset.Source)) {
		t.probeSource(source, func(err error) {
			firstErr = cmp.Or(firstErr, err)
			onProbed()
		})
	}, func() { onDone(firstErr) })
}

// probeSource asks the members of source from the supervisor, from the loader and through the witnesses, all at once.
func (t *transfer) probeSource(source reset.Source, onDone func(error)) {
	var own, supervisorResult message.ResetProbeResult
	var supervisorErr error
	pendingCount := 2
	finishOne := func() {
		pendingCount--
		if pendingCount == 0 {
			onDone(cmp.Or(supervisorErr, t.checkProbe("command", source, own), t.checkProbe("supervisor", source, supervisorResult)))
		}
	}
	t.driver.ProbeFromSupervisor(t.witnesses, source.Config, func(result message.ResetProbeResult, err error) {
		supervisorResult, supervisorErr = result, err
		finishOne()
	})
	reset.Probe(t.Env, t.Node.Transport, t.Network.Timing, t.witnesses, source.Config, func(result message.ResetProbeResult) {
		own.Witnesses, own.Members = result.Witnesses, own.Members|result.Members
		finishOne()
	})
	if source.Config != nil {
		pendingCount++
		reset.ProbeThroughWitnesses(t.Node.Transport, t.witnesses, source.Config, func(answered ring.Slots) {
			own.Members |= answered
			finishOne()
		})
	}
}

// checkProbe returns an error if prober reaches too few witnesses, or members of source that the loader has not read.
func (t *transfer) checkProbe(prober string, source reset.Source, result message.ResetProbeResult) error {
	expectedCount := t.findGroupSize(source.Config)/2 + 1
	if result.Witnesses.Count() < expectedCount {
		return fmt.Errorf("the %s reaches %d sampled peers, expected %d: repair its connection, or start more peers",
			prober, result.Witnesses.Count(), expectedCount)
	}
	if source.Config == nil {
		return nil
	}
	config, suppliers := source.Config, t.suppliers[source.Config.Ref]
	missed := (result.Members | source.Sealed) &^ source.Declined &^ suppliers
	// Colluders may answer a ping and supply nothing. They look exactly like survivors behind a faulty link, and only the
	// operator can tell them apart. They then get one more attempt.
	isFaulty := t.MembersFaulty && missed.Count() <= config.FaultLimit()
	if missed != 0 && (!isFaulty || t.probeDeadline == 0) {
		hint := "check their disks and this machine's clock, and run the command where it reaches them"
		if !t.MembersFaulty && missed.Count() <= config.FaultLimit() {
			hint += ", or pass " + MembersFaultyFlag + " if they withhold their records"
		}
		return fmt.Errorf("the %s reaches %d members of %s that have not supplied their records: %s",
			prober, missed.Count(), config.Ref, hint)
	}
	return nil
}

// findGroupSize returns the size of the lost group, or of the witnesses if they are more. The witnesses alone do not
// suffice: in a ring of one group, they may be the only peer on the supervisor's side of a failed link.
func (t *transfer) findGroupSize(config *ring.Config) int {
	lostSize := t.findArchivedGroupSize()
	if config != nil {
		lostSize = config.Size()
	}
	return max(t.witnesses.Size(), cmp.Or(lostSize, min(t.Network.GenesisPeers, t.Network.GroupSize)))
}
