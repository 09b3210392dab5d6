//go:build !linux

package eventloop

import "time"

// ReadIdleTime returns false, because only Linux supplies the idle time.
func ReadIdleTime() (time.Duration, bool) { return 0, false }
