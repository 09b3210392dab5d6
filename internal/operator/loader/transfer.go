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
	draftKind      = "draft"
	openingKind    = "opening"
	sealedNote     = "the range serves nothing until a rerun finishes the reset"
)

// transfer takes the range of one new group through its steps, from the seal to the opening.
type transfer struct {
	*loader
	plannedRange

	onDone     func(parts ...plannedRange)
	collection *export.Collection
	// deadline ends the wait for missing members.
	deadline time.Duration
	sources  reset.Sources
	// sealedProofCount is the number of proofs that the plan had for the range when sources were found.
	sealedProofCount int
	// suppliers holds the sealed members of each old group that have supplied all their records, and supply grades them.
	suppliers map[ring.Ref]ring.Slots
	supply    supply
	// witnesses are those of the last attempt. probeDeadline is zero until they have been probed.
	witnesses     *ring.Config
	probeDeadline time.Duration
	// lateMembers holds those of each old group that have stored the commit of a rollback without having supplied their records.
	lateMembers map[ring.Ref]ring.Slots
	// isRepeated is set once the commit has found a better source than the export had.
	isRepeated bool
	// isLoaded is set while the new group holds the records of all suppliers.
	isLoaded bool
	// first proves the first configuration of the new group, and route its latest one.
	first, route *ring.Proof
	recordCount  uint64
	outcome      Outcome
}

func (l *loader) startTransfer(r plannedRange, onDone func(parts ...plannedRange)) {
	t := &transfer{loader: l, plannedRange: r, onDone: onDone, collection: l.client.NewCollection(r.prefix)}
	t.suppliers, t.lateMembers = map[ring.Ref]ring.Slots{}, map[ring.Ref]ring.Slots{}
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
	isOpening, err := readState(t.Workspace, t.buildStateName(openingKind), wire.Func(t.codeOpening))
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
	return formatStateName(kind, t.plan.getNumber(), t.prefix)
}

func formatStateName(kind string, resetNumber uint32, prefix keyspace.Prefix) string {
	return fmt.Sprintf("%s-%d-%x-%d", kind, resetNumber, prefix.Bits, prefix.Length)
}

// hasState reports whether the Workspace has name, or cannot tell.
func (l *loader) hasState(name string) bool {
	data, err := l.Workspace.Read(name)
	return data != nil || err != nil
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
		t.plan.addProofs(sources.Proofs)
		t.sources, t.sealedProofCount = sources, len(t.plan.listProofs(t.prefix))
		t.checkSources(isLastAttempt)
	})
}

// checkSources starts the export, unless the sources show that the plan needs other ranges or eras.
func (t *transfer) checkSources(isLastAttempt bool) {
	err, required, boundaries := t.driver.CheckCurrent(t.prefix), t.listRequiredRanges(), t.listGroupBoundaries()
	switch {
	case err != nil:
		t.finishWithError(err)
	case len(boundaries) > 0 && t.hasState(t.buildStateName(draftKind)):
		t.finishWithNextRound(plannedRange{prefix: t.prefix, era: t.era})
	case len(boundaries) > 0:
		t.finishWithParts(boundaries)
	case len(required) > 0:
		t.finishWithNextRound(append(required, plannedRange{prefix: t.prefix, era: t.era})...)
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
			t.drawWitnesses(func() { t.sealSources(true) })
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
		t.isLoaded = t.isLoaded && merged&^t.suppliers[source.Config.Ref] == 0
		t.suppliers[source.Config.Ref] |= merged
		t.readSources(groups[1:], isLastAttempt)
	})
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
		t.confirmSilence(t.startRollback)
	case t.outcome != OutcomeDiscarded || t.isNewEra:
		t.loadOrCommit()
	case t.findHighestEra() >= record.MaxEra:
		t.finishWithError(fmt.Errorf("range %s cannot discard its records: the network has reached era %d", t.prefix, record.MaxEra))
	default:
		t.confirmSilence(t.finishWithDiscard)
	}
}

// startRollback leaves the range to the next round if the archive has it in a later era. If the operator has undone that
// discard, the records of the survivors stay valid.
func (t *transfer) startRollback() {
	era, isArchived := t.findArchivedEra(t.plannedRange)
	hasRestoredRecords := t.isDiscardUndone(era) && t.supply.level > levelNone
	if isArchived && era > t.era && !t.supply.hasIntactGroup && !hasRestoredRecords {
		t.finishWithNextRound(plannedRange{prefix: t.prefix, era: era})
		return
	}
	t.loadOrCommit()
}

func (t *transfer) loadOrCommit() {
	if t.isLoaded {
		t.commitSources(t.computeDeadline())
	} else {
		t.sampleGroup()
	}
}

// findHighestEra includes all ranges, since the last group of a lost one may be unknown.
func (l *loader) findHighestEra() uint16 {
	era := l.Network.Resets.GetEra(keyspace.Prefix{})
	for _, route := range l.Node.Router.Routes() {
		era = max(era, route.Config().Era)
	}
	for _, archived := range l.listArchivedRanges(keyspace.Prefix{}) {
		era = max(era, archived.Era)
	}
	return era
}

// sampleGroup saves a draft, unless an earlier run has. A second draft would be a conflicting group.
func (t *transfer) sampleGroup() {
	t.reportStep(StepSample, t.prefix)
	name, draft := t.buildStateName(draftKind), new(ring.Config)
	exists, err := readState(t.Workspace, name, draft)
	if exists || err != nil {
		t.startGroup(draft, err)
		return
	}
	t.retryStep(StepSample, t.prefix, func(onResult func(error)) {
		t.driver.SampleGroup(t.prefix, func(sampled *ring.Config, err error) {
			draft = sampled
			if err == nil {
				err = t.checkGroupSize(sampled)
			}
			onResult(err)
		})
	}, func(err error) {
		if err == nil {
			err = writeState(t.Workspace, name, draft)
		}
		t.startGroup(draft, err)
	})
}

// checkGroupSize applies the minimum of a handoff, which a supervisor that knows no earlier group cannot. A lost group
// of unknown size counts as full.
func (t *transfer) checkGroupSize(draft *ring.Config) error {
	size := t.findArchivedGroupSize()
	for _, source := range t.sources.Groups {
		size = max(size, source.Config.Size())
	}
	previous := &ring.Config{Members: make([]ring.Member, cmp.Or(size, t.Network.GroupSize))}
	if minSize := t.Network.GetMinSuccessorSize(previous); draft.Size() < minSize && !t.IsNewRing {
		return fmt.Errorf("%d peers answered, and min_group_size is %d: start more peers", draft.Size(), minSize)
	}
	return nil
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
	t.startUpload(records, func() {
		t.isLoaded = true
		if t.outcome == OutcomeRollback {
			t.confirmRollback()
		} else {
			t.loadOrCommit()
		}
	})
}

// commitSources waits until deadline for as many members as the export had. Members that have left since have already
// supplied their records, so their absence needs only the assertion that they are gone.
func (t *transfer) commitSources(deadline time.Duration) {
	t.reportStep(StepCommit, t.prefix)
	isLastAttempt := t.Env.Now() >= deadline
	t.driver.Commit(t.sources, []*ring.Proof{t.first}, func(committed reset.Sources) {
		found := t.classifySources(committed, getSealed)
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
		case t.outcome == OutcomeRollback && t.addLateMembers(committed):
			t.sealSources(true)
		case found.level < levelQuorum:
			t.markForcedOpen(t.saveOpening)
		default:
			t.saveOpening()
		}
	})
}

// addLateMembers reports whether committed has a further member that was not read, and would delete its records. Each causes
// one more attempt, so a colluder cannot repeat that for ever.
func (t *transfer) addLateMembers(committed reset.Sources) (isAdded bool) {
	for _, source := range committed.Groups {
		added := source.Sealed &^ t.suppliers[source.Config.Ref] &^ t.lateMembers[source.Config.Ref]
		t.lateMembers[source.Config.Ref] |= added
		isAdded = isAdded || added != 0
	}
	return isAdded
}

func (t *transfer) saveOpening() {
	err := writeState(t.Workspace, t.buildStateName(openingKind), wire.Func(t.codeOpening))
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
	if t.route.Config().GetMinEra() < t.era {
		// The archive that has undone the discard may lack saved writes.
		t.outcome = OutcomeRollback
	}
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

func (t *transfer) finishWithNextRound(next ...plannedRange) {
	t.nextRanges = append(t.nextRanges, next...)
	t.release()
}

// finishWithParts leaves each part of the range to a transfer of its own.
func (t *transfer) finishWithParts(boundaries []keyspace.Prefix) {
	parts := t.plan.splitRange(t.plannedRange, boundaries)
	err := t.savePlan()
	if err != nil {
		t.finishWithError(err)
		return
	}
	t.collection.Close()
	t.progress.GroupCount += len(parts) - 1
	t.onDone(parts...)
}

func (t *transfer) finishWithDiscard() {
	t.discarded = append(t.discarded, t.plannedRange)
	t.release()
}

func (t *transfer) release() {
	if t.route != nil {
		t.plan.addProofs([]*ring.Proof{t.route})
	}
	t.isSilenceOutdated = t.isSilenceOutdated || len(t.discarded) > 0 && !slices.Contains(t.discarded, t.plannedRange)
	t.collection.Close()
	t.progress.FinishedCount++
	t.onDone()
}
