package overload

// classWeights divide the upload between the busy classes. Lookups can be repeated, but a group that
// cannot replace its members loses its records.
var classWeights = [ClassCount]int{
	ClassMembership:  4,
	ClassHandoff:     4,
	ClassOwn:         3,
	ClassRead:        3,
	ClassWrite:       3,
	ClassDirectWrite: 1,
	ClassBulk:        4,
	ClassLearner:     1,
	ClassExcessWrite: 1,
	ClassVote:        8,
}

func getWeight(classIndex int) int { return classWeights[Class(classIndex)%ClassCount] }

// quantum is the number of bytes that a flow sends in its turn.
const quantum = 1280

// Flow names the traffic that shares one queue: that of one requester in one class.
type Flow struct {
	Class  Class
	Source Source
	// IsLocal marks traffic that no other peer has asked for. It has the weight of its class for
	// itself, and Source only separates it from other local flows.
	IsLocal bool
}

func (f Flow) getClassIndex() int {
	if f.IsLocal {
		return int(ClassCount + f.Class)
	}
	return int(f.Class)
}

// Entry is an element of a Queue.
type Entry[T any] struct {
	Value T
	size  int
	// flow is nil unless the entry is queued.
	flow *flowQueue[T]
	next *Entry[T]
}

// IsQueued reports whether e was pushed and not removed.
func (e *Entry[T]) IsQueued() bool { return e.flow != nil }

// Queue orders outgoing traffic. Classes share the upload by start-time fair queueing, and the
// flows of a class by deficit round robin. The zero Queue is empty.
type Queue[T any] struct {
	classes [2 * ClassCount]classQueue[T]
	flows   map[Flow]*flowQueue[T]
	// virtualTime is the virtual start time of the entry that Peek returned last.
	virtualTime int64
	byteCount   int
}

type classQueue[T any] struct {
	// flows take turns. The first one is sending.
	flows       []*flowQueue[T]
	byteCount   int
	virtualTime int64
}

type flowQueue[T any] struct {
	key Flow
	// The list from first to last may contain removed entries.
	first, last        *Entry[T]
	byteCount, deficit int
}

// Push appends a new entry of size bytes, which must be positive, to flow.
func (q *Queue[T]) Push(entry *Entry[T], flow Flow, size int) {
	class, f := &q.classes[flow.getClassIndex()], q.flows[flow]
	if class.byteCount == 0 {
		class.virtualTime = max(class.virtualTime, q.virtualTime)
	}
	if f == nil {
		if q.flows == nil {
			q.flows = map[Flow]*flowQueue[T]{}
		}
		f = &flowQueue[T]{key: flow, deficit: quantum}
		q.flows[flow], class.flows = f, append(class.flows, f)
	}
	if f.byteCount == 0 {
		f.first = entry
	} else {
		f.last.next = entry
	}
	f.last, entry.flow, entry.size = entry, f, size
	q.countBytes(f, size)
}

// Peek returns the entry to send next. The queue must not be empty.
func (q *Queue[T]) Peek() *Entry[T] {
	var class *classQueue[T]
	for index := range q.classes {
		if other := &q.classes[index]; other.byteCount > 0 && (class == nil || other.virtualTime < class.virtualTime) {
			class = other
		}
	}
	q.virtualTime = class.virtualTime
	f := class.flows[0]
	for ; f.byteCount == 0 || f.deficit <= 0; f = class.flows[0] {
		class.flows[0], class.flows = nil, class.flows[1:]
		if f.byteCount == 0 {
			delete(q.flows, f.key)
			continue
		}
		f.deficit += quantum
		class.flows = append(class.flows, f)
	}
	for !f.first.IsQueued() {
		f.first = f.first.next
	}
	return f.first
}

// Remove takes a queued entry out, in or out of its turn. If isSent, it counts against the shares
// of its flow and class.
func (q *Queue[T]) Remove(entry *Entry[T], isSent bool) {
	f := entry.flow
	entry.flow = nil
	q.countBytes(f, -entry.size)
	if f.byteCount == 0 {
		f.first, f.last = nil, nil
	}
	if isSent {
		f.deficit -= entry.size
		q.classes[f.key.getClassIndex()].virtualTime += int64(100 * entry.size / getWeight(f.key.getClassIndex()))
	}
}

func (q *Queue[T]) countBytes(f *flowQueue[T], sizeChange int) {
	f.byteCount += sizeChange
	q.classes[f.key.getClassIndex()].byteCount += sizeChange
	q.byteCount += sizeChange
}

// IsEmpty reports whether no entry is queued.
func (q *Queue[T]) IsEmpty() bool { return q.byteCount == 0 }

// CountBytes returns the size of the entries, with or without those of copies.
func (q *Queue[T]) CountBytes(includesCopies bool) int {
	if includesCopies {
		return q.byteCount
	}
	return q.byteCount - q.classes[ClassBulk].byteCount - q.classes[ClassCount+ClassBulk].byteCount - q.classes[ClassLearner].byteCount
}

// IsBulkOnly reports whether all entries belong to copies.
func (q *Queue[T]) IsBulkOnly() bool { return q.CountBytes(false) == 0 }

// CountBytesAhead returns the queued bytes that would leave before the last of size further bytes of flow.
func (q *Queue[T]) CountBytesAhead(flow Flow, size int) (total int) {
	if own := q.flows[flow]; own != nil {
		size += own.byteCount
	}
	classBytes := 0
	for _, f := range q.classes[flow.getClassIndex()].flows {
		classBytes += min(f.byteCount, max(size, quantum))
	}
	for index := range q.classes {
		total += min(q.classes[index].byteCount, classBytes*getWeight(index)/getWeight(flow.getClassIndex()))
	}
	return total
}
