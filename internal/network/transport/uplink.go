package transport

import (
	"cmp"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/overload"
)

// maxTransferDelay replaces overload.MaxQueueDelay for work that is mostly done: the replies of state
// transfer, and the messages of an admitted request.
const maxTransferDelay = 8 * time.Second

// One in bypassShareDivisor bytes of the upload rate may bypass the queue.
const bypassShareDivisor = 4

// outgoing is a frame on its way out. It is sealed when it leaves, together with other frames for its hop.
type outgoing struct {
	frame frame
	// padding is the size of a padding frame in the same datagram.
	padding  int
	transfer *transfer
	address  netip.AddrPort
	// hop is nil if the payload of frame is a complete datagram.
	hop  *link
	form packet.Form
	// isReturn is that of the path.
	isReturn bool
	// nextForHop links the entries from link.firstQueued to link.lastQueued.
	nextForHop *queueEntry
}

type queueEntry = overload.Entry[outgoing]

// getSize returns an upper bound of the size, at the IP layer, of a datagram with only o.
func (o *outgoing) getSize() int {
	if o.transfer.isFullSize {
		return packet.GetIPSize(o.address, packet.MaxSize)
	}
	if o.hop == nil {
		return packet.GetIPSize(o.address, len(o.frame.payload))
	}
	return packet.GetIPSize(o.address, o.form.GetOverhead()+2*cookieFrameSize+o.getFrameSize())
}

func (o *outgoing) getFrameSize() int {
	if o.padding > 0 {
		return o.frame.getSize() + paddingHeaderSize + o.padding
	}
	return o.frame.getSize()
}

// uplink holds what waits for the upload rate, or for the end of the current callback.
type uplink struct {
	pacer     overload.Pacer
	meter     uploadMeter
	queue     overload.Queue[outgoing]
	stopTimer env.Cancel
	wakeAt    time.Duration
	// bypassed is charged with the datagrams of bypassQueue.
	bypassed ratelimit.Bucket
	// flush is Endpoint.Flush, bound once.
	flush func()
}

// estimateDelay returns how long size further bytes of flow would wait for those already queued.
func (t *Endpoint) estimateDelay(flow overload.Flow, size int) time.Duration {
	if t.uplink.queue.IsEmpty() {
		return 0
	}
	return t.uplink.pacer.EstimateDelay(t.env.Now(), t.uplink.queue.CountBytesAhead(flow, size))
}

// GetQueueDelay implements rpc.Transport.
func (t *Endpoint) GetQueueDelay() time.Duration {
	size := t.uplink.pacer.GetRate()
	return max(t.estimateDelay(overload.Flow{Class: overload.ClassOwn, IsLocal: true}, size), t.estimateDelay(overload.Flow{Class: overload.ClassRead}, size))
}

// admitTransfer reports whether x can leave before its deadline. It is queued whole or not at all.
func (t *Endpoint) admitTransfer(x *transfer) bool {
	limit := overload.MaxQueueDelay
	if x.isStateTransfer() || x.isAdmitted {
		limit = maxTransferDelay
	}
	if !x.bypassesQueue && t.estimateDelay(x.flow, len(x.payload)) >= min(limit, x.deadline-t.env.Now()) {
		t.stats.Drops[dropQueueFull]++
		return false
	}
	return true
}

// queueDatagram queues a complete datagram, unless the queue of label is full. It retains the slice.
func (t *Endpoint) queueDatagram(label label, to netip.AddrPort, datagram []byte) {
	if x := (&transfer{label: label, deadline: noDeadline}); t.admitTransfer(x) {
		x.queuedCount++
		t.queueEntry(&queueEntry{Value: outgoing{frame: frame{payload: datagram}, transfer: x, address: to}})
	}
}

func (t *Endpoint) queueEntry(entry *queueEntry) {
	o := &entry.Value
	if o.transfer.bypassesQueue {
		t.bypassQueue(o)
		return
	}
	t.uplink.queue.Push(entry, o.transfer.flow, o.getSize())
	if hop := o.hop; hop != nil && hop.firstQueued == nil {
		hop.firstQueued, hop.lastQueued = entry, entry
	} else if hop != nil {
		hop.lastQueued.Value.nextForHop, hop.lastQueued = entry, entry
	}
	t.scheduleFlush()
}

// shouldBypassQueue reports whether pong would wait for the upload rate, and the share of bypassQueue has room for it.
func (t *Endpoint) shouldBypassQueue(pong *transfer) bool {
	u, now := &t.uplink, t.env.Now()
	wouldWait := u.pacer.GetWait(now, false) > 0 || t.estimateDelay(pong.flow, len(pong.payload)) > 0
	return wouldWait && u.bypassed.GetBacklog(now) < overload.MaxQueueDelay
}

// bypassQueue sends a probe or a pong at once. A probe would take a pong that the local queue drops for an overflow in the
// link of its sender, so saturated peers that probe each other would all fall to the lowest rate.
func (t *Endpoint) bypassQueue(o *outgoing) {
	u, now := &t.uplink, t.env.Now()
	o.transfer.queuedCount--
	u.bypassed.Charge(now, ratelimit.ByteRate{PerSecond: u.pacer.GetRate()}.ComputeCost(bypassShareDivisor*t.transmit(o, now)))
}

func (t *Endpoint) scheduleFlush() {
	u, now := &t.uplink, t.env.Now()
	if wait := u.pacer.GetWait(now, u.queue.IsBulkOnly()); u.stopTimer == nil || u.wakeAt > now+wait {
		u.stopTimer.Stop()
		u.wakeAt, u.stopTimer = now+wait, t.env.After(wait, u.flush)
	}
}

// Flush sends what the upload rate allows. It runs by itself after each callback that has sent a
// message, so only a host that is about to stop calls it.
func (t *Endpoint) Flush() {
	u, now := &t.uplink, t.env.Now()
	switch {
	case u.pacer.GetWait(now, u.queue.IsBulkOnly()) > 0:
	case t.isProbeDue(now):
		t.probeBurst(t.sendBurst)
	default:
		t.sendBurst()
	}
	u.stopTimer.Stop()
	u.stopTimer = nil
	if !u.queue.IsEmpty() {
		t.scheduleFlush()
	}
}

func (t *Endpoint) sendBurst() {
	u, now := &t.uplink, t.env.Now()
	learnerBytes := 0
	for maySend := true; maySend && !u.queue.IsEmpty(); maySend = u.pacer.GetWait(now, u.queue.IsBulkOnly()) == 0 {
		entry := u.queue.Peek()
		if t.dequeueEntry(entry, now) {
			size := t.transmit(&entry.Value, now)
			if entry.Value.transfer.flow.Class == overload.ClassLearner {
				learnerBytes += size
			}
		}
	}
	u.pacer.PauseCopies(now, learnerBytes)
}

// dequeueEntry removes entry from the queue, and reports whether it is still worth sending.
func (t *Endpoint) dequeueEntry(entry *queueEntry, now time.Duration) (isUseful bool) {
	x := entry.Value.transfer
	isUseful = now < x.deadline
	t.uplink.queue.Remove(entry, isUseful)
	if hop := entry.Value.hop; hop != nil {
		for hop.firstQueued != nil && !hop.firstQueued.IsQueued() {
			hop.firstQueued = hop.firstQueued.Value.nextForHop
		}
		if hop.firstQueued == nil {
			hop.lastQueued = nil
		}
	}
	x.queuedCount--
	if isUseful {
		// The caller extends its deadline while fragments arrive.
		x.firstSentAt, x.sentAt, x.deadline = cmp.Or(x.firstSentAt, now), now, noDeadline
	} else {
		t.stats.Drops[dropExpired]++
	}
	return isUseful
}

// transmit returns the size of the datagram at the IP layer.
func (t *Endpoint) transmit(first *outgoing, now time.Duration) (size int) {
	datagram, bundledBytes := first.frame.payload, 0
	if first.hop != nil {
		datagram, bundledBytes = t.sealBundle(first, now)
	}
	size = packet.GetIPSize(first.address, len(datagram))
	t.uplink.pacer.ChargeBytes(now, size)
	t.uplink.meter.addBytes(now, first.transfer.flow.Class, size)
	t.probe.sentBytes += size
	t.stats.countSent(first.transfer.name, size-bundledBytes, 1, 1)
	use := t.openAddressUse(first.address)
	use.sentAt = now
	if first.transfer.hasChosenDestination && !first.isReturn {
		use.chosenAt, use.chosenID = max(now, 1), first.hop.id
	}
	t.env.Send(first.address, datagram)
	return size
}
