package routing

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

const (
	// fingerBits is the number of key bits that one hop resolves: radix 64.
	fingerBits            = 6
	fingerRefreshInterval = 30 * time.Minute
	// fingerPassInterval separates two passes over the fingers. A pass sends nothing for
	// fingers that lookups have confirmed recently.
	fingerPassInterval = time.Minute
	// fingerWorkerCount is the number of searches that fill an empty table at once.
	fingerWorkerCount = 2
	// seedPeerDelay gives the supervisor time to name seed peers before the first pass.
	seedPeerDelay = time.Second
	// After a failed search, the next pass starts after a delay that doubles up to a limit.
	minFingerRetryDelay = time.Second
	maxFingerRetryDelay = 16 * time.Second
)

// fingers keeps, for each digit of each local range, a route for every value of that digit.
type fingers struct {
	router *Router
	// targets holds the keys that the current pass has yet to check.
	targets     []keyspace.Key
	workerCount int
	hasFailed   bool
	retryDelay  time.Duration
}

func startFingers(r *Router) {
	f := &fingers{router: r}
	var delay time.Duration
	if r.options.ListSeedPeers != nil {
		delay = seedPeerDelay
	}
	r.env.After(delay, f.startPass)
}

func (f *fingers) startPass() {
	var own []keyspace.Prefix
	if f.router.options.OwnPrefixes != nil {
		own = f.router.options.OwnPrefixes()
	}
	f.targets = append(f.targets, ListFingerKeys(f.router.transport.Self(), own)...)
	f.router.env.Random().Shuffle(len(f.targets), func(i, j int) { f.targets[i], f.targets[j] = f.targets[j], f.targets[i] })
	f.hasFailed, f.workerCount = false, fingerWorkerCount
	for range fingerWorkerCount {
		f.checkNext()
	}
}

// ListFingerKeys returns the keys to which the peer self keeps routes while it holds the ranges own.
func ListFingerKeys(self identity.ID, own []keyspace.Prefix) (keys []keyspace.Key) {
	if len(own) == 0 { // A peer without a slot keeps the first digit only, at a position of its own.
		own = []keyspace.Prefix{keyspace.Key(self).Prefix(fingerBits)}
	}
	for _, position := range own {
		keys = append(keys, listDigitKeys(position, keyspace.Key(self))...)
	}
	return keys
}

// listDigitKeys returns the keys that differ from position in one digit. Bits beyond position
// come from filler.
func listDigitKeys(position keyspace.Prefix, filler keyspace.Key) (keys []keyspace.Key) {
	own := position.Bits | filler.Prefix(ring.MaxDepth).Bits&^filler.Prefix(position.Length).Bits
	for offset := uint8(0); offset < position.Length; offset += fingerBits {
		shift := keyspace.MaxPrefixLength - fingerBits - offset
		for digit := range uint64(1 << fingerBits) {
			keys = append(keys, keyspace.Prefix{Bits: own ^ digit<<shift}.FirstKey())
		}
	}
	return keys
}

// checkNext searches for the next finger that is missing or due.
func (f *fingers) checkNext() {
	for len(f.targets) > 0 && !f.hasFailed {
		key := f.targets[0]
		f.targets = f.targets[1:]
		if found := f.router.FindRoute(key); found == nil || !found.IsConfirmedSince(f.router.env.Now()-fingerRefreshInterval) {
			f.router.Search(key, SearchOptions{ConfirmationCount: backgroundConfirmations, isBackground: true}, func(_ *Route, err error) {
				f.hasFailed = f.hasFailed || err != nil
				f.checkNext()
			})
			return
		}
	}
	if f.workerCount--; f.workerCount == 0 {
		f.schedulePass()
	}
}

func (f *fingers) schedulePass() {
	delay := fingerPassInterval
	if f.hasFailed {
		delay = min(max(2*f.retryDelay, minFingerRetryDelay), maxFingerRetryDelay)
		f.retryDelay = delay
	} else {
		f.retryDelay = 0
	}
	f.targets = nil
	f.router.env.After(env.AddJitter(f.router.env, delay), f.startPass)
}
