package adversary

import (
	"strconv"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
)

// The tactics in this file need no slot. They make the monitors of the target group multiply their queries.

func init() {
	registerTactic(tactic{strategy: "forge", name: "invalid_write", onTick: sendInvalidWrite, floodInterval: 100 * time.Millisecond})
	registerTactic(tactic{strategy: "forge", name: "unsigned_write", onTick: sendUnsignedWrite, floodInterval: 500 * time.Millisecond})
	registerTactic(tactic{strategy: "identity_grinding", name: "repeated_write", onTick: sendRepeatedWrite, floodInterval: 100 * time.Millisecond})
	registerTactic(tactic{strategy: "identity_grinding", name: "forwarded_read", onTick: sendForwardedRead, floodInterval: 20 * time.Millisecond})
}

const (
	invalidWriteValueSize = 900
	targetRouteMaxAge     = 5 * time.Second
)

// sendToTargetMonitors asks each monitor of the group of the first target key to forward the result
// of buildQuery to all members.
func (c *Colluder) sendToTargetMonitors(buildQuery func(message.QueryHeader) message.Message) bool {
	if len(c.plan.TargetKeys) == 0 {
		return false
	}
	if now := c.env.Now(); !env.IsRecent(c.targetResolvedAt, now, targetRouteMaxAge) {
		c.targetResolvedAt = now
		c.node.Router.Resolve(c.plan.TargetKeys[0], true, func(*ring.Proof, error) {})
	}
	route := c.node.Router.Find(c.plan.TargetKeys[0])
	if route == nil {
		return false
	}
	config := route.Config()
	for slot := range config.Monitors().All() {
		c.transport.Send(config.Contact(slot), buildQuery(message.QueryHeader{Ref: config.Ref, Forward: message.AllOtherSlots, Nonce: c.floodNonce}))
	}
	return true
}

// isFloodQuery reports whether m is part of a flood, which colluders serve honestly to add to its cost.
func (c *Colluder) isFloodQuery(m message.Message) bool {
	query, isQuery := m.(message.Query)
	return isQuery && query.Header().Nonce == c.floodNonce
}

// sendInvalidWrite sends a zero signature for the zero owner. ZIP 215 accepts that, so members must refuse the owner.
func sendInvalidWrite(c *Colluder) bool { return c.sendZeroSignature(identity.ID{}) }

func sendUnsignedWrite(c *Colluder) bool { return c.sendZeroSignature(c.key.ID()) }

// sendRepeatedWrite sends one valid record again and again, which adds no bytes and so costs no work.
func sendRepeatedWrite(c *Colluder) bool {
	signed, err := record.Sign(record.Record{Name: c.findTargetName(c.key.ID()), Sequence: 1, Value: make([]byte, invalidWriteValueSize)}, c.network.ID, c.key)
	return err == nil && c.sendToTargetMonitors(func(header message.QueryHeader) message.Message {
		return &message.Write{QueryHeader: header, Records: []*record.Record{signed}}
	})
}

// findTargetName returns a name whose key for owner is in the target group, if that is known.
func (c *Colluder) findTargetName(owner identity.ID) string {
	var prefix keyspace.Prefix
	if len(c.plan.TargetKeys) > 0 {
		if route := c.node.Router.Find(c.plan.TargetKeys[0]); route != nil {
			prefix = route.Config().Prefix
		}
	}
	attempt := 0
	for attempt < maxGrindAttempts && !prefix.Contains(record.DeriveKey(owner, strconv.Itoa(attempt))) {
		attempt++
	}
	return strconv.Itoa(attempt)
}

func (c *Colluder) sendZeroSignature(owner identity.ID) bool {
	name := c.findTargetName(owner)
	return c.sendToTargetMonitors(func(header message.QueryHeader) message.Message {
		unsigned := &record.Record{Owner: owner, Name: name, Sequence: 1, Value: make([]byte, invalidWriteValueSize)}
		return &message.Write{QueryHeader: header, Records: []*record.Record{unsigned}}
	})
}

// sendForwardedRead makes each monitor lead a round of its own. It varies the key, so that none becomes hot.
func sendForwardedRead(c *Colluder) bool {
	return c.sendToTargetMonitors(func(header message.QueryHeader) message.Message {
		key := c.plan.TargetKeys[0]
		key[len(key)-2], key[len(key)-1] = ^key[len(key)-2], byte(c.env.Random().IntN(256))
		subject := message.ReadSubject{Challenge: voteauth.NewReader(c.network.ID, c.env.Random()).Challenge, Keys: []keyspace.Key{key}}
		return &message.SharedRead{ReadSubject: subject, Ref: header.Ref, Known: make([]record.Version, 1)}
	})
}
