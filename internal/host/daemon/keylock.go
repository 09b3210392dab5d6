package daemon

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"pollen.example/pollen/internal/format/keyspace"
)

// keyLocks holds a lock for each key that has a holder.
type keyLocks struct {
	mutex sync.Mutex
	locks map[keyspace.Key]*keyLock
}

type keyLock struct {
	held *semaphore.Weighted
	// userCount counts the holder and those who wait.
	userCount int
}

// LockKey waits for the earlier callers with that key, in the order of their arrival, or until ctx ends.
func (l *keyLocks) LockKey(ctx context.Context, key keyspace.Key) (release func(), err error) {
	lock := l.changeUserCount(key, 1)
	if err := lock.held.Acquire(ctx, 1); err != nil {
		l.changeUserCount(key, -1)
		return nil, err
	}
	return func() {
		lock.held.Release(1)
		l.changeUserCount(key, -1)
	}, nil
}

func (l *keyLocks) changeUserCount(key keyspace.Key, change int) *keyLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.locks == nil {
		l.locks = map[keyspace.Key]*keyLock{}
	}
	lock := l.locks[key]
	if lock == nil {
		lock = &keyLock{held: semaphore.NewWeighted(1)}
		l.locks[key] = lock
	}
	lock.userCount += change
	if lock.userCount == 0 {
		delete(l.locks, key)
	}
	return lock
}
