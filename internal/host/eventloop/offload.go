package eventloop

import "pollen.example/pollen/internal/base/env"

// maxOffloadedCount limits the tasks of one env.Offload that run or wait.
const maxOffloadedCount = 1024

// NewOffload returns an env.Offload that runs up to threadCount tasks at once. Only callbacks of l may call it.
func (l *Loop) NewOffload(threadCount int) env.Offload {
	running, pendingCount := make(chan struct{}, threadCount), 0
	return func(work, onDone func()) bool {
		if pendingCount == maxOffloadedCount {
			return false
		}
		pendingCount++
		go func() {
			running <- struct{}{}
			work()
			<-running
			l.Post(func() {
				pendingCount--
				onDone()
			})
		}()
		return true
	}
}
