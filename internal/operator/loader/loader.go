// Package loader runs "pollen ring reset": it signs a reset, reads each range from its sealed members and from an
// archive, and loads and opens the new groups. Package reset has the protocol of each step.
//
// The loader saves what it has signed before it sends it, so a later run resumes. It saves no records: the sealed
// members keep them until the new group serves. Without the saved state, a later run signs another reset and finds
// those members again.
//
// A run has one round for each reset. A second follows if the sealed members show that a range is wider or in a later
// era than planned, if a new group fails or a neighbour stalls, and to discard records. So an era ends only after the
// sealed members have had their whole time to answer. chooseOutcome decides what a range may lose.
package loader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/operator/export"
)

const (
	maxRoundCount = 4
	maxErrorCount = 8
	retryInterval = time.Second
	// stepTimeout covers a supervisor that has just started, and samples no group until its registry has refilled.
	stepTimeout = 15 * time.Minute
)

// Errors of a run, besides ring.ErrReset and those of the archive and the Workspace.
var (
	// ErrNotPermitted means that a range has no source that the Request permits.
	ErrNotPermitted = errors.New("no permitted source")
	// ErrUnavailable means that the supervisor or a new group did not answer.
	ErrUnavailable = errors.New("unavailable")
	// ErrOtherReset means that the Workspace holds an unfinished reset of other ranges.
	ErrOtherReset = errors.New("another reset is unfinished")
	// ErrInvalidState means that the Workspace is damaged, or that a copy of it has continued the reset.
	ErrInvalidState = errors.New("the saved state of an unfinished reset is damaged or outdated")
)

// Request is what the operator asks for. Each range gets its best source, and a flag only permits a worse one.
type Request struct {
	Prefixes []keyspace.Prefix
	// Archive, if set, is merged with the records of the members.
	Archive *archive.Reader
	// MembersGone asserts that the members that do not answer will never serve again without the reset.
	MembersGone bool
	// AcceptRollback permits a source that may lack saved writes, and DiscardRecords a new era. Both need MembersGone.
	AcceptRollback, DiscardRecords bool
	// UndoDiscard makes the records valid again that the latest discard of each named range has invalidated. It needs Archive.
	UndoDiscard bool
	// MembersFaulty asserts that members which answer a ping but supply no records are faulty, up to the fault limit.
	MembersFaulty bool
	// IsNewRing asserts that the network has never had a ring.
	IsNewRing bool
}

// Options are the dependencies of a run.
type Options struct {
	Request

	Env     env.Env
	Network *ring.Network
	// Node is a client that follows network updates. Its key is LoaderKey, the result of LoadKey.
	Node               *node.Node
	LoaderKey, RootKey *identity.Key
	Workspace          Workspace
	// SignedResets, if set, is the verified list that RootKey has last signed. Network may lack some of it.
	SignedResets *ring.ResetList
	// SaveResets durably puts the list into the operator's network file.
	SaveResets func(*ring.ResetList) error
	// OnProgress runs before each step, and after each batch of records.
	OnProgress func(Progress)
}

// Step is a part of a run.
type Step string

// The steps, in their order. Those from StepSeal on run once for each new group.
const (
	StepSurvey  Step = "asking the members"
	StepCheck   Step = "waiting until the supervisor is ready"
	StepSign    Step = "signing the reset"
	StepPublish Step = "waiting for the supervisor to store the reset"
	StepSeal    Step = "sealing the old members"
	StepExport  Step = "reading the records"
	StepWait    Step = "waiting for missing members"
	StepProbe   Step = "checking that the missing members are gone"
	StepSample  Step = "waiting for the supervisor to sample a group"
	StepStart   Step = "starting the new group"
	StepLoad    Step = "loading the records"
	StepCommit  Step = "committing at the old members"
	StepOpen    Step = "opening the new group"
)

// Progress describes a run.
type Progress struct {
	Step   Step
	Prefix keyspace.Prefix
	// Cause, if set, says why the step is repeated.
	Cause string
	// FinishedCount of the GroupCount new groups of the round are finished. LoadedCount is the number of their records.
	FinishedCount, GroupCount, LoadedCount int
}

// Result describes one range after a run.
type Result struct {
	Prefix  keyspace.Prefix `json:"prefix"`
	Era     uint16          `json:"era"`
	Outcome Outcome         `json:"outcome"`
	// MemberCount members of a group of GroupSize have supplied the range. GroupSize is zero if no group was found.
	MemberCount uint8  `json:"member_count"`
	GroupSize   uint8  `json:"group_size"`
	RecordCount uint64 `json:"record_count"`
}

// loader is the state of one run.
type loader struct {
	Options

	client *export.Client
	driver *reset.Driver
	onDone func([]Result, error)
	plan   plan
	// isResumed is set while the round is that of an earlier run.
	isResumed  bool
	roundCount int
	// fencedAt is when each old group that still runs has either learned of the reset or stopped acknowledging writes.
	fencedAt time.Duration
	progress Progress
	results  []Result
	errs     []error
	// nextRanges are those of the next round.
	nextRanges []plannedRange
	// discarded are the ranges of the round whose members were silent. isSilenceOutdated is set if another range has
	// delayed the round since.
	discarded         []plannedRange
	isSilenceOutdated bool
}

// Start runs a reset, or resumes the one in the Workspace. onDone runs once, also with the results of a run that has
// failed in part. After a success the caller deletes the Workspace. To interrupt a run, stop its process.
func Start(options Options, onDone func([]Result, error)) {
	l := &loader{Options: options, onDone: onDone, client: export.NewClient(options.Env, options.Network, options.Node)}
	l.Prefixes = keyspace.Union(l.Prefixes)
	l.Node.Transport.DisableSuppression()
	l.driver = reset.NewDriver(l.Env, l.Node.Transport, l.Network, l.LoaderKey)
	l.client.HasPassed = l.driver.HasPassed
	l.Env.After(0, func() {
		l.reportStep(StepSurvey, l.Prefixes[0])
		l.fetchResets(l.beginRun)
	})
}

// beginRun resumes the saved reset if it is still the latest of its ranges. known is the union of all lists.
func (l *loader) beginRun(known *ring.ResetList, conflicting []keyspace.Prefix) {
	isLatest := func(r plannedRange) bool { return known.IsLoader(l.LoaderKey.ID(), r.prefix) }
	isUnfinished := slices.ContainsFunc(l.plan.ranges, isLatest)
	// The union of two lists has no signature, also if they differ only in entries without ranges.
	hasConflict := len(conflicting) > 0 || known != nil && known.Verify(l.Network) != nil
	switch {
	case isUnfinished && !slices.Equal(keyspace.Union(slices.Concat(l.Prefixes, l.plan.requested)), l.Prefixes):
		l.finish(fmt.Errorf("%w: it has the ranges %s", ErrOtherReset, l.plan.requested))
	case isUnfinished && !hasConflict && slices.Equal(l.Prefixes, l.plan.requested) && l.isPlanCurrent(known):
		l.checkPlanProgress(func(isValid bool) {
			l.isResumed = isValid
			if isValid {
				l.publishResets(known)
			} else {
				l.startNewPlan(known, conflicting)
			}
		})
	default:
		l.startNewPlan(known, conflicting)
	}
}

func (l *loader) startNewPlan(known *ring.ResetList, conflicting []keyspace.Prefix) {
	l.findUnfinishedRanges(known, func(unfinished []keyspace.Prefix) {
		l.surveyRanges(known, slices.Concat(conflicting, unfinished), func(ranges []plannedRange) { l.startRound(known, ranges) })
	})
}

// checkPlanProgress reports whether the groups that earlier runs have opened still stand for the request: they were
// loaded with its archive, and still run, and some range is left to open. The Workspace may be left over from a reset long ago.
func (l *loader) checkPlanProgress(onDone func(isValid bool)) {
	var opened []keyspace.Prefix
	for _, r := range l.plan.ranges {
		if l.hasState(formatStateName(openingKind, l.plan.getNumber(), r.prefix)) {
			opened = append(opened, r.prefix)
		}
	}
	if saved, err := l.Workspace.Read(l.buildArchiveStateName()); err != nil || !bytes.Equal(saved, l.hashArchive()) {
		onDone(false)
		return
	}
	l.pollGroups(opened, func(polled []surveyed) {
		isLoading := func(s surveyed) bool { return s.route != nil && s.route.Config().IsLoading() }
		isUnfinished := len(opened) < len(l.plan.ranges) || slices.ContainsFunc(polled, isLoading)
		onDone(isUnfinished && !slices.ContainsFunc(polled, func(s surveyed) bool { return s.lacksQuorum() }))
	})
}

// isPlanCurrent reports whether the reset of the plan has this loader's key, and no later one in list overlaps it.
func (l *loader) isPlanCurrent(list *ring.ResetList) bool {
	return !slices.ContainsFunc(l.plan.ranges, func(r plannedRange) bool {
		return !list.IsLoader(l.LoaderKey.ID(), r.prefix) || list.FindLatest(r.prefix).Number != l.plan.getNumber() ||
			!l.hasRequestedEras(list, r)
	})
}

// startRound signs a reset of ranges that follows those of known.
func (l *loader) startRound(known *ring.ResetList, ranges []plannedRange) {
	l.reportStep(StepSign, ranges[0].prefix)
	ranges = assignEras(known, ranges)
	if err := l.checkUndo(known, ranges); err != nil {
		l.finish(err)
		return
	}
	var listed []ring.ResetRange
	for _, r := range ranges {
		listed = append(listed, l.buildResetRange(known, r))
	}
	list, err := known.Append(l.Network.ID, l.RootKey, l.LoaderKey.ID(), listed, l.Env.WallTime())
	if err == nil {
		l.plan = plan{requested: l.Prefixes, resets: list, ranges: ranges, proofs: l.plan.proofs}
		err = l.savePlan()
	}
	if err == nil && l.Archive != nil {
		err = l.Workspace.Write(l.buildArchiveStateName(), l.hashArchive())
	}
	if err != nil {
		l.finish(err)
		return
	}
	l.isResumed, l.nextRanges = false, nil
	l.publishResets(list)
}

// adoptResets puts list into the network file, and into the requests of the loader.
func (l *loader) adoptResets(list *ring.ResetList) error {
	err := l.SaveResets(list)
	if err == nil {
		_, err = l.Network.ApplyResets(list)
	}
	return err
}

func (l *loader) publishResets(list *ring.ResetList) {
	err := l.adoptResets(list)
	if err != nil {
		l.finish(err)
		return
	}
	l.Node.Router.DropRevokedRoutes()
	l.roundCount++
	l.reportStep(StepPublish, l.plan.ranges[0].prefix)
	l.runStep(StepPublish, listPrefixes(l.plan.ranges), l.fetchSealedProofs, func() {
		l.fencedAt = l.Env.Now() + l.Network.Timing.GetFenceWait()
		l.loadGroups()
	})
}

// fetchSealedProofs has the supervisor store the reset, and adds the old configurations that it knows to the plan.
func (l *loader) fetchSealedProofs(prefix keyspace.Prefix, onDone func(error)) {
	l.driver.Publish(prefix, l.MembersGone, func(sealed []*ring.Proof, err error) {
		l.plan.addProofs(sealed)
		onDone(err)
	})
}

// loadGroups fixes the prefixes of the new groups, unless an earlier run has, and takes each through its steps.
func (l *loader) loadGroups() {
	if !l.plan.isPartitioned {
		l.plan.ranges, l.plan.isPartitioned = l.partitionRanges(), true
	}
	err := l.savePlan()
	if err != nil {
		l.finish(err)
		return
	}
	l.progress.FinishedCount, l.progress.GroupCount = 0, len(l.plan.ranges)
	runConcurrently(l.plan.ranges, l.startTransfer, l.finishRound)
}

// finishRound looks for stalled neighbours again, because one may have stalled since the survey. Before that, it repeats
// the transfers whose members may have returned while other ranges were loaded.
func (l *loader) finishRound() {
	discarded, isSilenceOutdated := l.discarded, l.isSilenceOutdated
	l.discarded, l.isSilenceOutdated = nil, false
	if len(l.errs) > 0 {
		l.finish(joinErrors(l.errs))
		return
	}
	if isSilenceOutdated {
		l.progress.FinishedCount -= len(discarded)
		runConcurrently(discarded, l.startTransfer, l.finishRound)
		return
	}
	for _, r := range discarded {
		l.nextRanges = append(l.nextRanges, plannedRange{prefix: r.prefix, era: l.findHighestEra() + 1, isNewEra: true})
	}
	l.addStalledRanges(l.Network.Resets, l.nextRanges, func(ranges []plannedRange, stalled []Result) {
		switch {
		case len(ranges) == 0:
			l.results = append(l.results, stalled...)
			l.finish(nil)
		case l.roundCount == maxRoundCount:
			l.finish(fmt.Errorf("%w: range %s has no new group after %d resets", ErrUnavailable, ranges[0].prefix, l.roundCount))
		default:
			l.startRound(l.Network.Resets, ranges)
		}
	})
}

// joinErrors shortens the errors of many ranges, which are mostly alike.
func joinErrors(errs []error) error {
	if len(errs) > maxErrorCount {
		errs = append(errs[:maxErrorCount:maxErrorCount], fmt.Errorf("and %d more ranges", len(errs)-maxErrorCount))
	}
	return errors.Join(errs...)
}

func (l *loader) finish(err error) {
	slices.SortStableFunc(l.results, func(a, b Result) int { return a.Prefix.Compare(b.Prefix) })
	l.onDone(l.results, err)
}

func (l *loader) reportStep(step Step, prefix keyspace.Prefix) {
	l.progress.Step, l.progress.Prefix = step, prefix
	l.OnProgress(l.progress)
}

func (l *loader) reportRetry(step Step, prefix keyspace.Prefix, cause error) {
	progress := l.progress
	progress.Step, progress.Prefix, progress.Cause = step, prefix, cause.Error()
	l.OnProgress(progress)
}

// retryStep repeats attempt until it succeeds or is not permitted, a later reset has replaced this one, or
// stepTimeout has passed.
func (l *loader) retryStep(step Step, prefix keyspace.Prefix, attempt func(onResult func(error)), onDone func(error)) {
	deadline := l.Env.Now() + stepTimeout
	var handleResult func(error)
	handleResult = func(err error) {
		switch {
		case err == nil || errors.Is(err, ErrNotPermitted) || errors.Is(err, ring.ErrReset) || errors.Is(err, ring.ErrResetConflict):
			onDone(err)
		case l.Env.Now() >= deadline:
			onDone(fmt.Errorf("%w after %s of %s: %w", ErrUnavailable, stepTimeout, step, err))
		default:
			l.reportRetry(step, prefix, err)
			l.Env.After(retryInterval, func() { attempt(handleResult) })
		}
	}
	attempt(handleResult)
}

// runStep is retryStep for each of prefixes. It ends the run at an error.
func (l *loader) runStep(step Step, prefixes []keyspace.Prefix, attempt func(keyspace.Prefix, func(error)), onPassed func()) {
	var firstErr error
	runConcurrently(prefixes, func(prefix keyspace.Prefix, onDone func(...keyspace.Prefix)) {
		if firstErr != nil {
			l.Env.After(0, func() { onDone() })
			return
		}
		l.retryStep(step, prefix, func(onResult func(error)) { attempt(prefix, onResult) }, func(err error) {
			firstErr = cmp.Or(firstErr, err)
			onDone()
		})
	}, func() {
		if firstErr != nil {
			l.finish(firstErr)
			return
		}
		onPassed()
	})
}

// runConcurrently runs task for each of ranges, and for the parts that a task passes on, export.WorkerCount at a time. No
// task ends from inside its call.
func runConcurrently[R any](ranges []R, task func(r R, onDone func(parts ...R)), onDone func()) {
	if len(ranges) == 0 {
		onDone()
		return
	}
	pending, runningCount := slices.Clone(ranges), 0
	var startTasks func()
	startTasks = func() {
		for len(pending) > 0 && runningCount < export.WorkerCount {
			r := pending[0]
			pending, runningCount = pending[1:], runningCount+1
			task(r, func(parts ...R) {
				pending, runningCount = append(pending, parts...), runningCount-1
				if len(pending)+runningCount == 0 {
					onDone()
				} else {
					startTasks()
				}
			})
		}
	}
	startTasks()
}
