package tunnel

import (
	"time"

	"pollen.example/pollen/internal/base/env"
)

// idleTimer expires when usedAt is older than a timeout. Updating usedAt costs no timer.
type idleTimer struct {
	usedAt time.Duration
	cancel env.Cancel
}

func (i *idleTimer) start(e env.Env, timeout time.Duration, onIdle func()) {
	var check func()
	check = func() {
		if remaining := i.usedAt + timeout - e.Now(); remaining > 0 {
			i.cancel = e.After(remaining, check)
		} else {
			onIdle()
		}
	}
	i.usedAt = e.Now()
	check()
}
