package checkpoint

import (
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

// durationPerRecord is the time that each missing record adds to a takeover, while all members fetch.
const durationPerRecord = 40 * time.Millisecond

// maxBackgroundDuration limits the time for which a fetch yields to lookups.
const maxBackgroundDuration = 2 * callTimeout

// A fetch advances if it stores one in progressDivisor of its missing records in each progressInterval. A colluder can
// feign that, so it counts for at most maxFetchDuration.
const (
	progressDivisor  = 8
	progressInterval = 3 * stepDelay
	maxFetchDuration = 4 * callTimeout
)

// takeover is the role of a member of the successor. It downloads all known checkpoints at once,
// because that of a colluding proposer may name records that nobody supplies.
type takeover struct {
	handoff     *handoff
	subscribers []*func()
	// pickers choose among the members of the predecessor and of the successor.
	pickers    [2]*statesync.Picker
	cancelPoll env.Cancel
	cancels    []env.Cancel
	// hasFetched is set by the first checkpoint. A colluder could sign ever more that nobody can complete.
	hasFetched bool
}

// TakeOver calls onDone once the store holds a checkpoint of the handoff from predecessor to
// successor. The store should hold a recent copy of the range. onDone never runs from inside the call.
func (s *Service) TakeOver(predecessor, successor *ring.Config, onDone func()) env.Cancel {
	h, release := s.acquireHandoff(predecessor, successor)
	t := h.takeover
	if t == nil {
		t = &takeover{handoff: h, pickers: [2]*statesync.Picker{h.sync.NewPicker(predecessor), h.sync.NewPicker(successor)}}
		if replaced := predecessor.ListAbsentFrom(successor); replaced.Count() <= predecessor.FaultLimit() {
			// Most replaced members have failed, which a member that is no monitor may not have noticed.
			t.pickers[0].Avoided = replaced
		}
		h.takeover = t
		t.schedulePoll(0)
		for _, r := range h.roots {
			if r.checkpoint != nil {
				t.startDownload(r)
			}
		}
	}
	var subscriber func()
	unsubscribe := sync.OnceFunc(func() {
		release()
		t.subscribers = slices.DeleteFunc(t.subscribers, func(other *func()) bool { return other == &subscriber })
		if len(t.subscribers) == 0 {
			t.stop()
		}
	})
	subscriber = func() {
		unsubscribe()
		onDone()
	}
	t.subscribers = append(t.subscribers, &subscriber)
	return unsubscribe
}

// schedulePoll asks random members for a checkpoint, in case the collector does not send one.
func (t *takeover) schedulePoll(pollCount int) {
	h := t.handoff
	delay := ratelimit.ComputeBackoff(stepDelay, callTimeout/2, pollCount/4)
	if h.predecessor.FindSlot(h.transport.Self()) >= 0 {
		// A frozen member first waits for a proposal.
		delay += stepDelay
	}
	t.cancelPoll = h.startFallbackTimer(env.AddJitter(h.env, delay), overload.Reply, func() {
		t.schedulePoll(pollCount + 1)
		picker := t.pickers[pollCount%len(t.pickers)]
		member := picker.Config.Contact(picker.PickSlot(0))
		options := rpc.CallOptions{Timeout: callTimeout, Once: true}
		rpc.Call(h.transport, member, &message.CheckpointRequest{Scope: h.scope}, options, func(checkpoint *message.Checkpoint, err error) {
			if err == nil {
				h.acceptCheckpoint(checkpoint, member)
			}
		})
	})
}

// startDownload obtains the index of r, which has a checkpoint, and then the records.
func (t *takeover) startDownload(r *root) {
	h := t.handoff
	if r.cancelPublication != nil {
		t.fetchRecords(r)
		return
	}
	t.cancels = append(t.cancels, h.startDownload(&download{
		digest: r.digest, firstDelay: stepDelay,
		chooseSource: func(attemptIndex int) ring.Contact {
			switch {
			case attemptIndex == 0:
				return r.source
			case attemptIndex%2 == 1:
				return h.predecessor.Contact(t.pickers[0].PickSlot(^r.checkpoint.Certificate.Signers))
			}
			return h.successor.Contact(t.pickers[1].PickSlot(0))
		},
		onIndex: func(index store.Index, hints []statesync.Entry, source ring.Contact) {
			t.fetchRecords(h.publishRoot(index, hints, source))
		},
	}))
}

func (t *takeover) fetchRecords(r *root) {
	h := t.handoff
	missing := h.listMissing(r.index)
	if !t.hasFetched {
		t.hasFetched = true
		h.postponeFallbacks(min(2*stepDelay+time.Duration(len(missing))*durationPerRecord, 2*callTimeout))
		t.watchProgress(missing, h.env.Now()+maxFetchDuration)
	}
	// The suppliers are mostly monitors, which lead the reads. A single batch for each member delays none.
	startedAt := h.env.Now()
	isBackground := func() bool {
		return len(missing) > message.MaxKeyCount && !h.isUrgent() && h.env.Now()-startedAt < maxBackgroundDuration
	}
	t.cancels = append(t.cancels, h.sync.FetchAll(missing, t.pickers[0], h.predecessor.FindSlot(r.source.ID), isBackground, func() {
		h.log("checkpoint stored", "record_count", len(missing))
		for h.stored = r; len(t.subscribers) > 0; {
			(*t.subscribers[0])()
		}
	}))
}

// watchProgress postpones the fallbacks while the fetch of missing advances, because a further merge would only delay it.
func (t *takeover) watchProgress(missing []statesync.Entry, deadline time.Duration) {
	h := t.handoff
	if len(missing) < message.MaxKeyCount || h.isUrgent() || h.env.Now()+progressInterval > deadline {
		return
	}
	t.cancels = append(t.cancels, h.env.After(progressInterval, func() {
		remaining := statesync.ListNewer(missing, h.sync.Store)
		if progressDivisor*(len(missing)-len(remaining)) >= len(missing) {
			h.postponeFallbacks(progressInterval + stepDelay)
		}
		t.watchProgress(remaining, deadline)
	}))
}

func (t *takeover) stop() {
	t.cancelPoll()
	for _, cancel := range t.cancels {
		cancel()
	}
	t.handoff.takeover = nil
}
