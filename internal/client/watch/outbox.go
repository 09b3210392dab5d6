package watch

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// A Set has up to maxCalls requests in flight, and from minCalls only while its upload queue is shorter than maxQueueDelay.
	minCalls, maxCalls = 4, 64
	maxQueueDelay      = 20 * time.Millisecond
	// sendDelay lets the keys of consecutive reads share their requests.
	sendDelay = 20 * time.Millisecond
)

// batchKind orders the requests. A lower one leaves first.
type batchKind int

const (
	urgentRenewal batchKind = iota
	otherRenewal
	leaseEnd
	batchKindCount
)

// outbox collects the requests for each member into datagrams, and paces them.
type outbox struct {
	queues [batchKindCount][]*batch
	// open holds the queued batches that are not full.
	open       map[batchKey]*batch
	callCount  int
	cancelSend env.Cancel
}

type batchKey struct {
	member identity.ID
	kind   batchKind
}

// batch is one message.Subscribe. It has either subscriptions or ended keys.
type batch struct {
	member        ring.Contact
	subscriptions []*subscription
	ended         []keyspace.Key
}

// openBatch returns a queued batch with room for one key, which the caller adds.
func (s *Set) openBatch(member ring.Contact, kind batchKind) *batch {
	o, key := &s.outbox, batchKey{member.ID, kind}
	b := o.open[key]
	if b == nil {
		b = &batch{member: member}
		o.open[key], o.queues[kind] = b, append(o.queues[kind], b)
		s.scheduleSend()
	}
	if len(b.subscriptions)+len(b.ended)+1 == message.MaxSubscribedKeys {
		delete(o.open, key)
	}
	return b
}

func (s *Set) enqueueRenewal(renewed *subscription, isUrgent bool) {
	kind := otherRenewal
	if isUrgent || s.outbox.open[batchKey{renewed.member.ID, urgentRenewal}] != nil {
		kind = urgentRenewal
	}
	b := s.openBatch(renewed.member, kind)
	b.subscriptions, renewed.isQueued, renewed.isUrgent = append(b.subscriptions, renewed), true, kind == urgentRenewal
}

// shareRenewal renews a subscription early if that needs no further datagram.
func (s *Set) shareRenewal(renewed *subscription) {
	if s.outbox.open[batchKey{renewed.member.ID, urgentRenewal}] != nil {
		s.enqueueRenewal(renewed, true)
	}
}

// enqueueEnd does nothing while the queue is full, because every lease also ends by itself.
func (s *Set) enqueueEnd(member ring.Contact, key keyspace.Key) {
	if len(s.outbox.queues[leaseEnd]) < message.MaxClientSubscriptions/message.MaxSubscribedKeys*subscriptionCount {
		b := s.openBatch(member, leaseEnd)
		b.ended = append(b.ended, key)
	}
}

func (s *Set) scheduleSend() {
	if s.outbox.cancelSend == nil {
		s.outbox.cancelSend = s.env.After(sendDelay, func() {
			s.outbox.cancelSend = nil
			s.sendBatches()
		})
	}
}

// sendBatches sends as many batches as the limits allow. Second and third subscriptions wait for the first states of other keys.
func (s *Set) sendBatches() {
	o := &s.outbox
	for kind := range batchKindCount {
		for len(o.queues[kind]) > 0 && !s.isSilent() && o.callCount < maxCalls {
			hasCompetition := s.transport.GetQueueDelay() >= maxQueueDelay || kind != urgentRenewal && s.reads.runningCount >= maxRunningReads/4
			if hasCompetition && (o.callCount >= minCalls || kind == leaseEnd) {
				s.scheduleSend()
				return
			}
			b := o.queues[kind][0]
			o.queues[kind][0], o.queues[kind] = nil, o.queues[kind][1:]
			if key := (batchKey{b.member.ID, kind}); o.open[key] == b {
				delete(o.open, key)
			}
			s.sendEnds(b)
			s.sendRenewals(b)
		}
	}
}

// sendEnds omits a key that has got a new subscription at the same member.
func (s *Set) sendEnds(b *batch) {
	var states []message.WatchedState
	for _, key := range b.ended {
		w := s.byKey[key]
		if w == nil || !slices.ContainsFunc(w.subscriptions[:], func(other subscription) bool { return other.member.ID == b.member.ID }) {
			states = append(states, message.WatchedState{Key: key})
		}
	}
	if len(states) > 0 {
		s.transport.Send(b.member, &message.Subscribe{States: states, Serial: s.allocateSerial()})
	}
}

// sendRenewals omits the keys without a state. Their next successful read renews all subscriptions.
func (s *Set) sendRenewals(b *batch) {
	var states []message.WatchedState
	var renewed []*subscription
	now, duration := s.env.Now(), subscriptionCount*s.computeCheckInterval()
	for _, queued := range b.subscriptions {
		queued.isQueued = false
		if queued.watch.isFresh {
			queued.isInFlight, queued.sent, queued.sentAt, queued.renewAt = true, queued.watch.getState(), now, now+duration+leaseMargin/2
			states, renewed = append(states, queued.sent), append(renewed, queued)
		}
	}
	if len(renewed) == 0 {
		return
	}
	request := &message.Subscribe{States: states, Serial: s.allocateSerial(), LeaseSeconds: uint16((duration + leaseMargin) / time.Second), Relays: s.relays.list()}
	s.outbox.callCount++
	rpc.Call(s.transport, b.member, request, rpc.CallOptions{Timeout: 2 * callTimeout, PostponesRetry: s.isSilent}, func(reply *message.SubscribeReply, err error) {
		s.outbox.callCount--
		if err == nil {
			s.noteAnswer()
		} else {
			s.noteTimeout()
			reply = new(message.SubscribeReply)
		}
		for index, answered := range renewed {
			answered.isInFlight = false
			if answered.watch.isFresh {
				answered.handleReply(reply.ServedMask&(1<<index) != 0, reply.CurrentMask&(1<<index) != 0)
			}
		}
		s.sendBatches()
	})
}
