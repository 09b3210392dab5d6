package replica

import (
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lru"
)

const (
	// A member that has failed ranks last for minAvoidance, which doubles with each further failure
	// up to maxAvoidanceDoublings times. A forwarder remembers maxFailures members.
	minAvoidance          = 4 * time.Second
	maxAvoidanceDoublings = 7
	maxFailures           = 1024
)

// failure is the recent history of a member that did not answer or voted unlike the others.
type failure struct {
	count      uint8
	avoidUntil time.Duration
}

// failureTable holds the failures that a forwarder has seen. It affects only speed.
type failureTable struct {
	byID *lru.Cache[identity.ID, failure]
}

func (t *failureTable) get(id identity.ID) failure {
	if t.byID == nil {
		t.byID = lru.New[identity.ID, failure](maxFailures)
	}
	found, _ := t.byID.Get(id)
	return found
}

func (t *failureTable) addOutcome(id identity.ID, succeeded bool, now time.Duration) {
	switch f := t.get(id); {
	case succeeded && f.count <= 1:
		t.byID.Remove(id)
	case succeeded:
		t.byID.Add(id, failure{count: f.count / 2})
	case now >= f.avoidUntil:
		t.byID.Add(id, failure{min(f.count+1, maxAvoidanceDoublings), now + minAvoidance<<f.count})
	}
}
