//go:build !linux

package eventloop

// NewWakeTimer returns a WakeTimer that is not set.
func NewWakeTimer() WakeTimer { return newRuntimeWakeTimer() }
