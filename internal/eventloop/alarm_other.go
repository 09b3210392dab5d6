//go:build !linux

package eventloop

// NewAlarm returns an Alarm that is not set.
func NewAlarm() Alarm { return newRuntimeAlarm() }
