package transport

import (
	"slices"

	"pollen.example/pollen/internal/message"
)

// priorityWeights are the shares of the upload limit, in percent, while all priorities are busy.
// During an overload lookups fail anyway, and a handoff that takes minutes loses the group.
var priorityWeights = [...]struct{ usual, overloaded int }{
	message.PriorityMembership: {30, 30},
	message.PriorityControl:    {20, 7},
	message.PriorityNormal:     {10, 3},
	message.PriorityReconcile:  {30, 40},
	message.PriorityBulk:       {10, 20},
}

// fairQueue holds one queue for each class, and serves them by start-time fair queueing. The busy
// classes of a priority share its weight equally, so a burst of one message type delays no other.
type fairQueue struct {
	byClass map[class]*queue
	busy    []*queue
	// busyCounts and byteCounts are the busy queues of each priority, and their bytes.
	busyCounts, byteCounts [len(priorityWeights)]int
	// virtualTime is the virtual start time of the latest packet removed.
	virtualTime  int64
	isOverloaded bool
}

type queue struct {
	packets   []packet
	byteCount int
	// virtualTime is the virtual start time of the first packet.
	virtualTime int64
}

func (f *fairQueue) getWeight(priority message.Priority) int {
	if f.isOverloaded {
		return priorityWeights[priority].overloaded
	}
	return priorityWeights[priority].usual
}

// countBytesAhead returns the queued bytes that leave before the last of size further bytes of c,
// if no others arrive, and the bytes that do if all busy queues stay busy.
func (f *fairQueue) countBytesAhead(c class, size int) (lowest, highest float64) {
	busyCounts := f.busyCounts
	if own := f.byClass[c]; own != nil && own.byteCount > 0 {
		size += own.byteCount
	} else {
		busyCounts[c.priority]++
	}
	for _, q := range f.busy {
		other := q.packets[0].priority
		ratio := float64(f.getWeight(other)*busyCounts[c.priority]) / float64(f.getWeight(c.priority)*busyCounts[other])
		lowest, highest = lowest+min(float64(q.byteCount), ratio*float64(size)), highest+ratio*float64(size)
	}
	return lowest, highest
}

// countInteractiveBytes returns the queued bytes that are not bulk traffic.
func (f *fairQueue) countInteractiveBytes() (total int) {
	for _, byteCount := range f.byteCounts[:message.PriorityBulk] {
		total += byteCount
	}
	return total
}

func (f *fairQueue) addPacket(p packet) {
	q := f.byClass[p.class]
	if q == nil {
		q = new(queue)
		f.byClass[p.class] = q
	}
	if len(q.packets) == 0 {
		q.virtualTime = max(q.virtualTime, f.virtualTime)
		f.busy = append(f.busy, q)
		f.busyCounts[p.priority]++
	}
	q.packets = append(q.packets, p)
	f.countBytes(q, &p, p.getSize())
}

// removePacket returns the packet with the earliest virtual time. One must be eligible.
func (f *fairQueue) removePacket(skipBulk bool) packet {
	index := -1
	for other, q := range f.busy {
		if skipBulk && q.packets[0].priority == message.PriorityBulk {
			q.virtualTime = max(q.virtualTime, f.virtualTime)
		} else if index < 0 || q.virtualTime < f.busy[index].virtualTime {
			index = other
		}
	}
	q := f.busy[index]
	p := q.packets[0]
	q.packets[0] = packet{}
	q.packets = q.packets[1:]
	f.countBytes(q, &p, -p.getSize())
	f.virtualTime = max(f.virtualTime, q.virtualTime)
	q.virtualTime += int64(100 * p.getSize() * f.busyCounts[p.priority] / f.getWeight(p.priority))
	if len(q.packets) == 0 {
		q.packets, f.busy = nil, slices.Delete(f.busy, index, index+1)
		f.busyCounts[p.priority]--
	}
	return p
}

func (f *fairQueue) countBytes(q *queue, p *packet, sizeChange int) {
	q.byteCount += sizeChange
	f.byteCounts[p.priority] += sizeChange
	if p.hop != nil {
		p.hop.queuedBytes += sizeChange
	}
}
