package group

import (
	"slices"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/ring"
)

const (
	// copyPartBits cuts a range into 16 parts, which are copied from different members.
	copyPartBits = 4
	// copyPassCount is the number of members from which each part is copied. The second pass
	// costs one digest, unless the first source withheld records.
	copyPassCount = 2
)

// rangeCopy copies one prefix from many members in parallel. It proves nothing; it makes the
// sessions of a later mergeFromQuorum short. A learner, a takeover and a catch-up of the same
// prefix share one rangeCopy, so that no record is fetched twice.
type rangeCopy struct {
	transfer
	prefix         keyspace.Prefix
	subscribers    []*copySubscriber
	remainingCount int
	// failed is shared by the parts, so that each unusable source costs one timeout at most.
	failed ring.Slots
}

type copySubscriber struct {
	buildSource func() (*ring.Config, reconcile.Scope)
	onDone      func()
}

// copyRange calls onDone once prefix is copied. buildSource names the members to copy from.
func (g *Manager) copyRange(prefix keyspace.Prefix, buildSource func() (*ring.Config, reconcile.Scope), onDone func()) env.Cancel {
	subscriber, c := &copySubscriber{buildSource, onDone}, g.copies[prefix]
	if c != nil {
		c.subscribers = append(c.subscribers, subscriber)
	} else {
		c = &rangeCopy{
			transfer: transfer{g, make([]env.Cancel, 1<<copyPartBits)},
			prefix:   prefix, subscribers: []*copySubscriber{subscriber}, remainingCount: 1 << copyPartBits,
		}
		g.copies[prefix] = c
		for part := range c.running {
			c.copyPart(part, 0, 0)
		}
	}
	return func() { c.unsubscribe(subscriber) }
}

func (c *rangeCopy) unsubscribe(subscriber *copySubscriber) {
	c.subscribers = slices.DeleteFunc(c.subscribers, func(other *copySubscriber) bool { return other == subscriber })
	if len(c.subscribers) == 0 && c.copies[c.prefix] == c {
		c.cancel()
		delete(c.copies, c.prefix)
	}
}

func (c *rangeCopy) copyPart(part, passCount, failureCount int) {
	if passCount == copyPassCount {
		c.finishPart()
		return
	}
	// After a failure the next subscriber's sources are tried: those of a learner retire.
	config, scope := c.subscribers[(len(c.subscribers)-1+failureCount)%len(c.subscribers)].buildSource()
	slot := c.chooseSource(config)
	session := reconcile.Session{Source: config.Contact(slot), Scope: scope, Prefix: c.prefix.Extend(uint64(part), copyPartBits)}
	c.running[part] = c.pullWithDeadline(session, func(result reconcile.Result) {
		if result.Err == nil {
			c.copyPart(part, passCount+1, 0)
			return
		}
		c.failed = c.failed.With(slot)
		c.retry(part, failureCount, func() { c.copyPart(part, passCount, failureCount+1) })
	})
}

// chooseSource prefers members that need no relay, if there are enough of them.
func (c *rangeCopy) chooseSource(config *ring.Config) int {
	usable := config.AllSlots() &^ c.failed &^ c.detector.listSuspects(config)
	if usable == 0 {
		usable, c.failed = config.AllSlots(), 0
	}
	if direct := usable & config.Reachable(); direct.Count() >= len(c.running)/2 {
		usable = direct
	}
	return c.pickSlot(usable)
}

func (c *rangeCopy) finishPart() {
	if c.remainingCount--; c.remainingCount > 0 {
		return
	}
	delete(c.copies, c.prefix)
	for len(c.subscribers) > 0 {
		next := c.subscribers[0]
		c.subscribers = c.subscribers[1:]
		next.onDone()
	}
}
