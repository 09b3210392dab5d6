package loader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/operator/export"
)

const (
	maxOutcomeSize = 32
	sealedNote     = "the range serves nothing until a rerun finishes the reset"
)

// transfer takes the range of one new group through its steps, from the seal to the opening.
type transfer struct {
	*loader
	plannedRange

	onDone     func()
	collection *export.Collection
	// deadline ends the wait for missing members.
	deadline time.Duration
	sources  reset.Sources
	// suppliers holds the sealed members of each old group that have supplied all their records, and supply grades them.
	suppliers map[ring.Ref]ring.Slots
	supply    supply
	// witnesses are those of the last attempt. probeDeadline is zero until they have been probed.
	witnesses     *ring.Config
	probeDeadline time.Duration
	// isRepeated is set once the commit has found a better source than the export had.
	isRepeated bool
	// first proves the first configuration of the new group, and route its latest one.
	first, route *ring.Proof
	recordCount  uint64
	outcome      Outcome
}

func (l *loader) startTransfer(r plannedRange, onDone func()) {
	t := &transfer{loader: l, plannedRange: r, onDone: onDone, collection: l.client.NewCollection(r.prefix)}
	t.suppliers = map[ring.Ref]ring.Slots{}
	t.deadline = t.computeDeadline()
	if l.isResumed {
		l.Node.Router.Resolve(r.prefix.FirstKey(), true, func(route *ring.Proof, _ error) { t.resume(route) })
	} else {
		t.sealSources(r.isNewEra)
	}
}

// computeDeadline returns the end of a wait for missing members that begins now.
func (t *transfer) computeDeadline() time.Duration {
	return max(t.fencedAt, t.Env.Now()+t.Network.Timing.Heartbeat)
}

// resume does not return to the old members once the group may have opened, since they then delete their records.
func (t *transfer) resume(route *ring.Proof) {
	isOpening, err := readState(t.Workspace, t.buildStateName("opening"), wire.Func(t.codeOpening))
	switch {
	case err != nil:
		t.finishWithError(err)
	case isOpening:
		t.Node.Router.Add(t.route)
		t.openGroup()
	case route != nil && route.Config().ResetNumber() == t.plan.getNumber() && !route.Config().IsLoading():
		t.finishWithError(fmt.Errorf("%w: range %s is open", ErrInvalidState, t.prefix))
	default:
		t.sealSources(t.isNewEra)
	}
}

func (t *transfer) buildStateName(kind string) string {
	return fmt.Sprintf("%s-%d-%x-%d", kind, t.plan.getNumber(), t.prefix.Bits, t.prefix.Length)
}

// codeOpening codes what a later run needs to open the group and to report on it.
func (t *transfer) codeOpening(c *wire.Codec) {
	wire.Ref(c, &t.route)
	c.String((*string)(&t.outcome), maxOutcomeSize)
	wire.Uint(c, &t.supply.memberCount)
	wire.Uint(c, &t.supply.groupSize)
	wire.Uint(c, &t.recordCount)
}

// sealSources begins an attempt to read the range. The last one begins after the deadline, unless one has a quorum.
func (t *transfer) sealSources(isLastAttempt bool) {
	t.reportStep(StepSeal, t.prefix)
	t.driver.Seal(t.prefix, t.plan.listProofs(t.prefix), func(sources reset.Sources) {
		t.sources = sources
		t.plan.addProofs(sources.Proofs)
		t.checkSources(isLastAttempt)
	})
}

// checkSources starts the export, unless the sources show that the plan needs another range or era.
func (t *transfer) checkSources(isLastAttempt bool) {
	required, err := plannedRange{prefix: t.sources.RequiredPrefix, era: t.era}, t.driver.CheckCurrent(t.prefix)
	for _, source := range t.sources.Groups {
		required.era = max(required.era, source.Config.GetMinEra())
	}
	// Only the newest configurations count, as in the next round. An outdated one would otherwise end every round.
	hasManyGroups := slices.ContainsFunc(t.plan.partitionByNewest(t.prefix), func(part ring.Part) bool {
		return part.Prefix.Length > t.prefix.Length+1
	})
	switch {
	case err != nil:
		t.finishWithError(err)
	case hasManyGroups && !t.sources.IsComplete && !isLastAttempt:
		t.waitForMembers()
	case hasManyGroups || required.era > t.era || !t.Network.Resets.FindLatest(t.prefix).Covers(required.prefix):
		t.finishWithNextRound(required)
	default:
		t.reportStep(StepExport, t.prefix)
		t.readSources(t.sources.Groups, isLastAttempt)
	}
}

// waitForMembers asks the supervisor again before the next attempt. One that has lost its store learns of the sealed
// groups only as their members register.
func (t *transfer) waitForMembers() {
	t.reportStep(StepWait, t.prefix)
	t.Env.After(retryInterval, func() {
		isLastAttempt := t.Env.Now() >= t.deadline
		if isLastAttempt && t.MembersGone {
			t.startLastAttempt()
		} else {
			t.fetchSealedProofs(t.prefix, func(error) { t.sealSources(isLastAttempt) })
		}
	})
}

// readSources reads each of groups that has a sealed member which has not supplied its records yet.
func (t *transfer) readSources(groups []reset.Source, isLastAttempt bool) {
	if len(groups) == 0 {
		t.supply = t.classifySources(t.sources, func(source reset.Source) ring.Slots { return t.suppliers[source.Config.Ref] })
		t.checkSupply(isLastAttempt)
		return
	}
	source := export.Source{Config: groups[0].Config, Slots: groups[0].Sealed}
	if source.Slots&^t.suppliers[source.Config.Ref] == 0 {
		t.readSources(groups[1:], isLastAttempt)
		return
	}
	t.collection.Read(func() export.Source { return source }, func(merged ring.Slots) {
		t.suppliers[source.Config.Ref] |= merged
		t.readSources(groups[1:], isLastAttempt)
	})
}

// classifySources returns the supply of the worst group in sources.
func (t *transfer) classifySources(sources reset.Sources, getMembers func(reset.Source) ring.Slots) supply {
	var supplies []supply
	for _, source := range sources.Groups {
		supplies = append(supplies, classifyGroup(source.Config, getMembers(source).Count(), t.era))
	}
	if !sources.IsComplete {
		supplies = append(supplies, supply{})
	}
	worst := findWorstSupply(supplies...)
	if slices.ContainsFunc(supplies, func(s supply) bool { return s.level > levelNone }) {
		worst.level = max(worst.level, levelFew)
	}
	return worst
}

// checkSupply checks the request against what was really exported. It leaves a discard to a reset with a new era.
func (t *transfer) checkSupply(isLastAttempt bool) {
	var err error
	t.outcome, err = t.chooseOutcome(t.plannedRange, t.supply)
	conflictingList, conflict := t.driver.GetConflict()
	switch {
	case t.supply.level < levelQuorum && conflict != nil:
		// Members with that list refuse the seal, but are not gone. The rerun may not reach them before it signs.
		err = writeState(t.Workspace, conflictName, conflictingList)
		t.finishWithError(errors.Join(fmt.Errorf("range %s: %w", t.prefix, conflict), err))
	case t.supply.level < levelQuorum && !isLastAttempt:
		t.waitForMembers()
	case err != nil:
		t.finishWithError(fmt.Errorf("%w; %s", err, sealedNote))
	case t.outcome == OutcomeRollback:
		t.confirmSilence(t.sampleGroup)
	case t.outcome != OutcomeDiscarded || t.isNewEra:
		t.sampleGroup()
	case t.findHighestEra() >= record.MaxEra:
		t.finishWithError(fmt.Errorf("range %s cannot discard its records: the network has reached era %d", t.prefix, record.MaxEra))
	default:
		t.confirmSilence(func() {
			t.finishWithNextRound(plannedRange{prefix: t.prefix, era: t.findHighestEra() + 1, isNewEra: true})
		})
	}
}

// findHighestEra includes other ranges, since the last group of this one may be unknown.
func (t *transfer) findHighestEra() uint16 {
	era := t.Network.Resets.GetEra(keyspace.Prefix{})
	for _, route := range t.Node.Router.Routes() {
		era = max(era, route.Config().Era)
	}
	return era
}

// sampleGroup saves a draft, unless an earlier run has. A second draft would be a conflicting group.
func (t *transfer) sampleGroup() {
	t.reportStep(StepSample, t.prefix)
	name, draft := t.buildStateName("draft"), new(ring.Config)
	exists, err := readState(t.Workspace, name, draft)
	if exists || err != nil {
		t.startGroup(draft, err)
		return
	}
	t.retryStep(StepSample, t.prefix, func(onResult func(error)) {
		t.driver.SampleGroup(t.prefix, func(sampled *ring.Config, err error) {
			draft = sampled
			onResult(err)
		})
	}, func(err error) {
		if err == nil {
			err = writeState(t.Workspace, name, draft)
		}
		t.startGroup(draft, err)
	})
}

func (t *transfer) startGroup(draft *ring.Config, err error) {
	if err != nil {
		t.finishWithError(err)
		return
	}
	t.reportStep(StepStart, t.prefix)
	t.retryStep(StepStart, t.prefix, func(onResult func(error)) {
		t.driver.StartGroup(draft, func(first *ring.Proof, err error) {
			t.first = first
			onResult(err)
		})
	}, func(err error) {
		if err != nil {
			t.finishWithError(err)
			return
		}
		t.Node.Router.Add(t.first)
		t.route = t.first
		t.loadRecords()
	})
}

func (t *transfer) loadRecords() {
	t.reportStep(StepLoad, t.prefix)
	records, err := t.collection.ListRecords()
	if err != nil {
		t.finishWithError(err)
		return
	}
	t.startUpload(records, func() { t.commitSources(t.computeDeadline()) })
}

// commitSources waits until deadline for as many members as the export had. Members that have left since have already
// supplied their records, so their absence needs only the assertion that they are gone.
func (t *transfer) commitSources(deadline time.Duration) {
	t.reportStep(StepCommit, t.prefix)
	isLastAttempt := t.Env.Now() >= deadline
	t.driver.Commit(t.sources, []*ring.Proof{t.first}, func(committed reset.Sources) {
		found := t.classifySources(committed, func(source reset.Source) ring.Slots { return source.Sealed })
		err := t.driver.CheckCurrent(t.prefix)
		switch {
		case err != nil:
			t.finishWithError(err)
		case found.level < t.supply.level && !isLastAttempt:
			t.Env.After(retryInterval, func() { t.commitSources(deadline) })
		case found.level < t.supply.level && !t.MembersGone:
			t.finishWithError(
				fmt.Errorf("%w for range %s, where %s: %s; %s", ErrNotPermitted, t.prefix, found, membersGoneHint, sealedNote),
			)
		case found.level > t.supply.level && !t.isRepeated && !t.isNewEra:
			t.isRepeated = true
			t.sealSources(true)
		default:
			t.saveOpening()
		}
	})
}

func (t *transfer) saveOpening() {
	err := writeState(t.Workspace, t.buildStateName("opening"), wire.Func(t.codeOpening))
	if err != nil {
		t.finishWithError(err)
		return
	}
	t.openGroup()
}

func (t *transfer) openGroup() {
	t.reportStep(StepOpen, t.prefix)
	t.driver.Open(t.route.Config())
	deadline := t.Env.Now() + t.getGroupTimeout()
	var checkRoute func()
	checkRoute = func() {
		t.Node.Router.Resolve(t.prefix.FirstKey(), true, func(route *ring.Proof, _ error) {
			err := t.driver.CheckCurrent(t.prefix)
			t.route = cmp.Or(route, t.route)
			switch {
			case err != nil:
				t.finishWithError(err)
			case !t.route.Config().IsLoading():
				t.finishWithResult()
			case t.Env.Now() >= deadline:
				t.replaceGroup()
			default:
				t.driver.Open(t.route.Config())
				t.Env.After(retryInterval/4, checkRoute)
			}
		})
	}
	checkRoute()
}

// getGroupTimeout is the time without progress after which a new group counts as failed. It covers a recovery.
func (t *transfer) getGroupTimeout() time.Duration {
	return max(time.Minute, 15*t.Network.Timing.Heartbeat)
}

func (t *transfer) replaceGroup() {
	t.Env.Logger().Warn("the new group does not answer, and is replaced by a further reset", "prefix", t.prefix)
	t.finishWithNextRound(plannedRange{prefix: t.prefix, era: t.era})
}

func (t *transfer) finishWithResult() {
	t.results = append(t.results, Result{
		Prefix: t.prefix, Era: t.route.Config().Era, Outcome: t.outcome,
		MemberCount: t.supply.memberCount, GroupSize: t.supply.groupSize, RecordCount: t.recordCount,
	})
	t.release()
}

func (t *transfer) finishWithError(err error) {
	t.errs = append(t.errs, err)
	t.release()
}

func (t *transfer) finishWithNextRound(next plannedRange) {
	t.nextRanges = append(t.nextRanges, next)
	t.release()
}

func (t *transfer) release() {
	if t.route != nil {
		t.plan.addProofs([]*ring.Proof{t.route})
	}
	t.collection.Close()
	t.progress.FinishedCount++
	t.onDone()
}
