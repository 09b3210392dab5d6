package process

import "sync"

// serialQueue runs actions one at a time and in order. Posting never blocks, and an idle queue
// has no goroutine.
type serialQueue struct {
	mutex     sync.Mutex
	actions   []func()
	isRunning bool
}

func (q *serialQueue) post(action func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.actions = append(q.actions, action)
	if !q.isRunning {
		q.isRunning = true
		go q.drain()
	}
}

func (q *serialQueue) drain() {
	for actions := q.takeActions(); len(actions) > 0; actions = q.takeActions() {
		for _, action := range actions {
			action()
		}
	}
}

func (q *serialQueue) takeActions() (actions []func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	actions, q.actions = q.actions, nil
	q.isRunning = len(actions) > 0
	return actions
}
