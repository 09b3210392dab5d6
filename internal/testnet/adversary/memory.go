package adversary

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// Limits of a colluder's memory.
const (
	maxKnownPeers  = 4096
	maxOldRecords  = 2048
	maxMemberships = 64
	maxOldProofs   = 64
	maxOldUpdates  = 64
	maxOldReplies  = 8
)

// memory is what a colluder keeps after an honest node would have forgotten it.
type memory struct {
	// colludes holds the peers that recognize has asked.
	colludes *lru.Cache[identity.ID, bool]
	// oldRecords holds the oldest version seen of each key.
	oldRecords *lru.Cache[keyspace.Key, *record.Record]
	// lastRecord is the record seen last.
	lastRecord *record.Record
	// memberships holds the current and former memberships, oldest first.
	memberships []*membership
	oldProofs   []*ring.Proof
	// oldReplies holds a sample of the colluder's replies by kind, and oldUpdates one of the
	// updates of other members.
	oldReplies map[message.Kind][]message.Message
	oldUpdates []*message.Update
	// targetResolvedAt is the time of the last route search for the target group.
	targetResolvedAt time.Duration
}

func newMemory() memory {
	m := memory{oldReplies: map[message.Kind][]message.Message{}}
	m.colludes = lru.New[identity.ID, bool](maxKnownPeers)
	m.oldRecords = lru.New[keyspace.Key, *record.Record](maxOldRecords)
	return m
}

// addSample adds element to samples. A full set replaces a random element, so some stay for long.
func addSample[T any](c *Colluder, samples []T, element T, limit int) []T {
	if len(samples) < limit {
		return append(samples, element)
	}
	index := c.env.Random().IntN(limit)
	samples[max(index, c.env.Random().IntN(limit))] = element
	return samples
}

func pickRandom[T any](c *Colluder, elements []T) T {
	return elements[c.env.Random().IntN(len(elements))]
}

// remember keeps what later tactics can use from an incoming message.
func (c *Colluder) remember(m message.Message) {
	switch m := m.(type) {
	case *message.Write:
		for _, r := range m.Records {
			c.rememberRecord(c.loadOwnRecord(r.Key()))
			c.rememberRecord(r)
		}
	case *message.RecordVoteReply:
		c.rememberRecord(m.Record)
	case *message.Update:
		if len(m.Statements) > 0 {
			c.oldUpdates = addSample(c, c.oldUpdates, m, maxOldUpdates)
		}
	}
}

func (c *Colluder) rememberReply(reply message.Message) {
	kind := message.GetType(reply).Kind
	c.oldReplies[kind] = addSample(c, c.oldReplies[kind], reply, maxOldReplies)
	if _, r := message.UnpackVoteReply(reply); r != nil {
		c.rememberRecord(r)
	}
}

func (c *Colluder) rememberRecord(r *record.Record) {
	if r == nil {
		return
	}
	c.lastRecord = r
	if old, found := c.oldRecords.Get(r.Key()); !found || r.Sequence < old.Sequence {
		c.oldRecords.Add(r.Key(), r)
	}
}

// loadOwnRecord returns the record that the honest node would serve for key, or nil.
func (c *Colluder) loadOwnRecord(key keyspace.Key) *record.Record {
	_, stored := message.UnpackVoteReply(c.queryOwnNode(&message.Read{Key: key, NeedsValue: true}))
	return stored
}

// rememberMemberships records the node's memberships, and one of its routes for later misuse.
func (c *Colluder) rememberMemberships() {
	for _, s := range c.memberships {
		s.isOpen = false
	}
	for _, status := range c.node.Groups.Statuses() {
		index := slices.IndexFunc(c.memberships, func(s *membership) bool { return s.config.Ref == status.Config.Ref })
		if index < 0 {
			c.memberships = append(c.memberships[max(0, len(c.memberships)+1-maxMemberships):], newMembership(status.Config, status.Slot))
			index = len(c.memberships) - 1
		}
		c.memberships[index].isOpen = status.Active && !status.Frozen
	}
	if routes := c.node.Router.Routes(); len(routes) > 0 {
		if proof := pickRandom(c, routes); !slices.Contains(c.oldProofs, proof) {
			c.oldProofs = addSample(c, c.oldProofs, proof, maxOldProofs)
		}
	}
}
