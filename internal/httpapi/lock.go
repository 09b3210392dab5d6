package httpapi

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"pollen.example/pollen"
)

// addressLocks runs the writes of each address one at a time, in the order of their arrival.
type addressLocks struct {
	mutex sync.Mutex
	locks map[pollen.Address]*addressLock
}

type addressLock struct {
	held *semaphore.Weighted
	// userCount counts the holder and those who wait.
	userCount int
}

// acquireLock returns the function that releases the lock of address. That is idempotent.
func (l *addressLocks) acquireLock(ctx context.Context, address pollen.Address) (release func(), err error) {
	lock := l.changeUserCount(address, 1)
	if err := lock.held.Acquire(ctx, 1); err != nil {
		l.changeUserCount(address, -1)
		return nil, fmt.Errorf("wait for earlier writes of %s: %w", address, err)
	}
	return sync.OnceFunc(func() {
		lock.held.Release(1)
		l.changeUserCount(address, -1)
	}), nil
}

func (l *addressLocks) changeUserCount(address pollen.Address, change int) *addressLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.locks == nil {
		l.locks = map[pollen.Address]*addressLock{}
	}
	lock := l.locks[address]
	if lock == nil {
		lock = &addressLock{held: semaphore.NewWeighted(1)}
		l.locks[address] = lock
	}
	if lock.userCount += change; lock.userCount == 0 {
		delete(l.locks, address)
	}
	return lock
}
