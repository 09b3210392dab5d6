package simulate

import (
	"runtime"
	"sync"
	"time"

	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	// parallelLaneCount is fixed, so that the results do not depend on the number of cores.
	parallelLaneCount = 16
	// minWindow is the shortest window. A datagram with a lower latency can arrive that much late.
	minWindow = time.Millisecond
)

// lane is an event queue for some of the processes. A sequential run has one lane, which is also
// the driver's. In a parallel run, all lanes advance through one window of virtual time at once, and
// then the driver's lane follows alone. No datagram arrives in the window in which it was sent.
type lane struct {
	*virtual.Network
	index int
	// outboxes holds the events for other lanes, by their index. They move to inboxes between windows.
	outboxes, inboxes [parallelLaneCount + 1][]postedEvent
}

type postedEvent struct {
	at       time.Duration
	callback func()
}

// post runs callback in target at a virtual time.
func (l *lane) post(target *lane, at time.Duration, callback func()) {
	if target == l {
		l.After(at-l.Now(), callback)
	} else {
		l.outboxes[target.index] = append(l.outboxes[target.index], postedEvent{at, callback})
	}
}

// collectPosts moves the events that senders have posted to the inboxes of l, which must be empty.
func (l *lane) collectPosts(senders []*lane) {
	for _, sender := range senders {
		l.inboxes[sender.index], sender.outboxes[l.index] = sender.outboxes[l.index], l.inboxes[sender.index]
	}
}

func (l *lane) scheduleInboxes() {
	for index, inbox := range l.inboxes {
		for _, event := range inbox {
			l.After(event.at-l.Now(), event.callback)
		}
		clear(inbox)
		l.inboxes[index] = inbox[:0]
	}
}

func (b *Backend) createLanes() {
	createLane := func(index int, seed uint64) *lane {
		l := &lane{Network: virtual.New(seed), index: index}
		l.SetLink(b.transmit)
		l.SetLogOutput(b.options.LogOutput, b.options.LogLevel)
		return l
	}
	b.driver = createLane(parallelLaneCount, b.setup.Scenario.Seed)
	if !b.options.IsParallel {
		b.lanes = []*lane{b.driver}
		return
	}
	for index := range parallelLaneCount {
		b.lanes = append(b.lanes, createLane(index, b.driver.Random().Uint64()))
	}
}

func (b *Backend) getLane(site link.Site) *lane { return b.lanes[b.getCoreIndex(site)%len(b.lanes)] }

// runFor advances all lanes by at least duration, or until Finish.
func (b *Backend) runFor(duration time.Duration) {
	isFinished := func() bool { return b.isFinished }
	if !b.options.IsParallel {
		b.driver.RunUntil(duration, isFinished)
		return
	}
	window := max(minWindow, time.Duration(b.setup.Scenario.Network.RTTMilliseconds.Quantile(0)/2*float64(time.Millisecond)))
	// The workers outlive a window, because a new goroutine would have to grow its stack again.
	var running sync.WaitGroup
	dueLanes := make(chan *lane, len(b.lanes))
	defer close(dueLanes)
	for range runtime.GOMAXPROCS(0) {
		go func() {
			for l := range dueLanes {
				l.scheduleInboxes()
				l.RunFor(window)
				running.Done()
			}
		}()
	}
	for end := b.Now() + duration; b.Now() < end && !b.isFinished; {
		for _, l := range b.lanes {
			l.collectPosts(b.lanes)
		}
		running.Add(len(b.lanes))
		for _, l := range b.lanes {
			dueLanes <- l
		}
		running.Wait()
		b.driver.collectPosts(b.lanes)
		b.driver.scheduleInboxes()
		b.driver.RunUntil(window, isFinished)
	}
}
