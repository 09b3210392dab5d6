package eventloop

import (
	"errors"
	"runtime"
	"sync"
)

// maxPostedCount limits the callbacks that wait in the queue of Post.
const maxPostedCount = 1 << 16

// ErrOverloaded is returned by Run if the queue of Post overflowed.
var ErrOverloaded = errors.New("too many posted callbacks")

// Post queues callback and returns at once. Callbacks run in the order of posting, and never
// from inside the call to Post. Post can neither block nor drop a single callback, so a full
// queue stops the loop: use Do for work whose rate is not otherwise limited.
func (l *Loop) Post(callback func()) {
	switch needsTurn, err := l.posted.push(callback); {
	case err != nil:
		_ = l.socket.Close()
	case needsTurn:
		l.requestTurn()
	}
}

func (l *Loop) requestTurn() {
	select {
	case l.turnRequests <- struct{}{}:
	default:
	}
}

// serveTurnRequests is one lasting goroutine, because a new one would grow its stack in each turn.
func (l *Loop) serveTurnRequests(finished <-chan struct{}) {
	for {
		select {
		case <-l.turnRequests:
			runtime.Gosched() // The socket goes first.
			_ = l.Do(func() {})
		case <-finished:
			return
		}
	}
}

func (l *Loop) runPosted() bool {
	callback := l.posted.pop()
	if callback != nil {
		l.turnTime = l.options.Clock.Now()
		callback()
	}
	return callback != nil
}

// postQueue holds the posted callbacks. It has its own mutex, so that callbacks can post.
type postQueue struct {
	mutex     sync.Mutex
	callbacks []func()
	// hasTurn reports that a running or scheduled turn will look at callbacks.
	hasTurn    bool
	overflowed bool
}

func (q *postQueue) push(callback func()) (needsTurn bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.overflowed = q.overflowed || len(q.callbacks) == maxPostedCount
	if q.overflowed {
		return false, ErrOverloaded
	}
	q.callbacks = append(q.callbacks, callback)
	needsTurn, q.hasTurn = !q.hasTurn, true
	return needsTurn, nil
}

func (q *postQueue) pop() (callback func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.callbacks) > 0 {
		callback, q.callbacks[0] = q.callbacks[0], nil
		q.callbacks = q.callbacks[1:]
	}
	return callback
}

func (q *postQueue) beginTurn() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasTurn = true
}

// endTurn reports whether the caller must schedule another turn.
func (q *postQueue) endTurn() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasTurn = len(q.callbacks) > 0
	return q.hasTurn
}

func (q *postQueue) hasOverflowed() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.overflowed
}
