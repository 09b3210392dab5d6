package env

// Offload runs work, possibly on another thread, and then onDone as a callback, possibly before it returns. work
// must not touch protocol state. If too much work is pending, Offload runs neither and returns false.
type Offload func(work, onDone func()) (isAccepted bool)

// RunInline is the Offload of a host with one thread.
func RunInline(work, onDone func()) bool {
	work()
	onDone()
	return true
}
