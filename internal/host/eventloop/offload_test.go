package eventloop

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOffloadedWorkIsLimitedAndDoesNotBlockTheLoop(t *testing.T) {
	l, _ := newLoop(t, Options{})
	offload, released, doneCount := l.NewOffload(2), make(chan struct{}), 0
	runLoop(t, l, func(stop func()) {
		for range maxOffloadedCount {
			assert.True(t, offload(func() { <-released }, func() {
				doneCount++
				if doneCount == maxOffloadedCount {
					assert.True(t, offload(func() {}, stop))
				}
			}))
		}
		assert.False(t, offload(func() {}, func() {}))
		l.After(0, func() { close(released) })
	}, nil)
}
