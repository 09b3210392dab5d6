package candidates

import (
	"errors"
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// MemberOptions are the dependencies of the Invitations and the Fetcher of one member.
type MemberOptions struct {
	Env       env.Env
	Transport rpc.Transport
	// Config is that of the member, and Tag names it.
	Config *ring.Config
	Tag    message.Tag
	// FindList returns its current list, or nil.
	FindList func() *ring.CandidateList
	// IsBusy reports whether a transition waits for the candidates.
	IsBusy func() bool
	// ScheduleTick makes the member evaluate its candidates within delay.
	ScheduleTick func(delay time.Duration)
	Timing       *timing.Intervals
}

// Invitations tracks one member's invitations to the candidates of one list, by list index.
type Invitations struct {
	options MemberOptions
	list    *ring.CandidateList
	states  map[uint16]*invitation
	// advancedAt is when states was last reset, or the reports first skipped skippedCount candidates.
	advancedAt   time.Duration
	skippedCount int
}

type invitation struct {
	sentAt                                       time.Duration
	isPending, hasAnswered, hasFailed, hasCopied bool
	// repeatCount is the number of repetitions that were due before a renewal.
	repeatCount int
	// defersCopy is that of the latest message.
	defersCopy bool
}

// NewInvitations returns Invitations that have invited nobody.
func NewInvitations(options MemberOptions) *Invitations { return &Invitations{options: options} }

// Update must precede Invite. It starts over if the list is new, or if the group needs candidates and the search has not
// advanced for a batch interval, so that the failed ones get another chance. The reports skip skippedCount candidates.
func (i *Invitations) Update(skippedCount int, needsCandidates bool) {
	list, now := i.options.FindList(), i.options.Env.Now()
	if i.list != list || needsCandidates && now-i.advancedAt > i.options.Timing.Batch {
		*i = Invitations{options: i.options, list: list, states: map[uint16]*invitation{}, advancedAt: now}
	}
	if skippedCount > i.skippedCount {
		i.skippedCount, i.advancedAt = skippedCount, now
	}
}

// IsAdvancing reports whether the search for running candidates advances, although the invitations and reports of its next
// step take time.
func (i *Invitations) IsAdvancing() bool {
	return i.options.Env.Now()-i.advancedAt < i.extendTimeout(3*i.options.Timing.Probe)
}

func (i *Invitations) extendTimeout(timeout time.Duration) time.Duration {
	return overload.ExtendTimeout(i.options.Transport, timeout, overload.Fallback)
}

// Invite sends or renews the invitation to the candidate with index, unless the latest one is recent.
func (i *Invitations) Invite(index uint16, defersCopy bool) {
	o, state := i.options, i.states[index]
	if state == nil {
		state = &invitation{}
		i.states[index] = state
	}
	// Every member invites every candidate, and a transition that lasts has usually stalled.
	renewalInterval, isRepetition := o.Timing.Batch*2/3, false
	var interval time.Duration
	switch {
	case state.hasAnswered && state.defersCopy != defersCopy:
		interval = o.Timing.Debounce
	case state.hasAnswered && (defersCopy || !o.IsBusy()):
		// A learner reports its copy by itself, so this only renews it.
		interval = renewalInterval
	default:
		interval, isRepetition = ratelimit.ComputeBackoff(o.Timing.Heartbeat*3/4, renewalInterval, state.repeatCount), state.sentAt != 0
	}
	if state.isPending || !env.TryStartInterval(o.Env, &state.sentAt, interval) {
		return
	}
	if isRepetition {
		state.repeatCount++
	}
	state.isPending, state.defersCopy = true, defersCopy
	o.ScheduleTick(o.Timing.Overdue + o.Timing.Debounce)
	request := &message.Invitation{Tag: o.Tag, DefersCopy: defersCopy}
	candidate := i.list.Candidates[index]
	hasFailed := state.hasFailed || o.Transport.GetLink(candidate.ID).FailureCount > 0
	options := rpc.CallOptions{Timeout: i.extendTimeout(o.Timing.Probe), Once: hasFailed, PostponesRetry: rpc.LimitAttempts(ring.MaxRelays)}
	rpc.Call(o.Transport, candidate, request, options, func(status *message.LearnerStatus, err error) {
		state.isPending = false
		if errors.Is(err, rpc.ErrOverloaded) {
			return
		}
		state.hasAnswered, state.hasFailed = err == nil, err != nil
		state.hasCopied = err == nil && (status.Copied || state.hasCopied)
		o.ScheduleTick(o.Timing.Debounce)
	})
}

// MarkCopied records that the candidate id has reported its copy.
func (i *Invitations) MarkCopied(id identity.ID) {
	for index, state := range i.states {
		if i.list.Candidates[index].ID == id && !state.hasCopied {
			state.hasCopied = true
			i.options.ScheduleTick(i.options.Timing.Debounce)
		}
	}
}

// ForgetFailures lets the candidates that have failed be invited like new ones.
func (i *Invitations) ForgetFailures() {
	maps.DeleteFunc(i.states, func(_ uint16, state *invitation) bool { return state.hasFailed })
}

// Count returns the number of invited candidates.
func (i *Invitations) Count() int { return len(i.states) }

// CountCopied returns the number of the invited candidates in indexes that have copied the range, and whether all the
// others have answered.
func (i *Invitations) CountCopied(indexes []uint16) (count int, haveAnswered bool) {
	haveAnswered = true
	for _, index := range indexes {
		if state := i.states[index]; state.hasCopied {
			count++
		} else if !state.hasAnswered {
			haveAnswered = false
		}
	}
	return count, haveAnswered
}

// ListAnswered returns the candidates that have answered their latest invitation.
func (i *Invitations) ListAnswered() []uint16 {
	return i.filter(func(state *invitation) bool { return state.hasAnswered })
}

// ListFailed returns the candidates whose latest invitation has timed out.
func (i *Invitations) ListFailed() []uint16 {
	return i.filter(func(state *invitation) bool { return state.hasFailed })
}

// ListOverdue returns the candidates that have failed, or will probably not answer their first invitation.
func (i *Invitations) ListOverdue() []uint16 {
	return i.filter(func(state *invitation) bool {
		return state.hasFailed || !state.hasAnswered && i.options.Env.Now()-state.sentAt > i.extendTimeout(i.options.Timing.Overdue)
	})
}

// ListCopying returns the candidates that the member has asked for a copy, and that have not finished it.
func (i *Invitations) ListCopying() []uint16 {
	return i.filter(func(state *invitation) bool { return state.hasAnswered && !state.defersCopy && !state.hasCopied })
}

// filter returns, in ascending order, the invited candidates of the current list that satisfy condition.
func (i *Invitations) filter(condition func(*invitation) bool) (indexes []uint16) {
	if i.list != i.options.FindList() {
		return nil
	}
	for _, index := range slices.Sorted(maps.Keys(i.states)) {
		if condition(i.states[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
