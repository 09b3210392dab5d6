package adversary

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	floodStrategy = "request_flood"
	// maxFloodRate bounds each flood of one colluder, in requests per second.
	maxFloodRate = 1000
	// maxGrindAttempts bounds the names that a colluder tries for one record.
	maxGrindAttempts = 1 << 14
	// ticksPerGroundRecord spaces the writes of identity_grinding. Floods cover higher rates.
	ticksPerGroundRecord = 12
	// forwardTimeout is how long the colluder accepts the replies to a request.
	forwardTimeout = time.Second
)

// startFlood calls send at rate per second, as a Poisson process, until it is cancelled.
func (c *Colluder) startFlood(rate float64, send func(*ring.Config, keyspace.Key) bool) env.Cancel {
	if rate <= 0 {
		return nil
	}
	var cancel env.Cancel
	var schedule func()
	schedule = func() {
		interval := time.Duration(c.env.Random().ExpFloat64() / min(rate, maxFloodRate) * float64(time.Second))
		cancel = c.env.After(interval, func() {
			schedule()
			if config, key := c.chooseVictim(c.env.Random().IntN(2) == 0); config != nil && send(config, key) {
				c.counts[floodStrategy]++
			}
		})
	}
	schedule()
	return func() { cancel() }
}

// chooseVictim returns a target key if prefersTarget is set and there is one, or else a random
// key, with its configuration. It returns nil, and starts a search, if no route is cached.
func (c *Colluder) chooseVictim(prefersTarget bool) (*ring.Config, keyspace.Key) {
	key := keyspace.Prefix{Bits: c.env.Random().Uint64()}.FirstKey()
	if prefersTarget && len(c.plan.TargetKeys) > 0 {
		key = pickRandom(c, c.plan.TargetKeys)
	}
	route := c.node.Router.Find(key)
	// The colluder ignores the replies that would reveal a newer route, so it refreshes by time.
	isStale := c.env.Now()-c.refreshedAt > c.network.Timing.Heartbeat
	if !c.isResolving && (route == nil || isStale) {
		c.isResolving, c.refreshedAt = true, c.env.Now()
		c.node.Router.Resolve(key, true, func(*ring.Proof, error) { c.isResolving = false })
	}
	if route == nil {
		return nil, key
	}
	return route.Config(), key
}

// sendAmplified asks one anchor of config to forward query to every other member, which costs the
// group the most for each byte of the colluder. It bypasses the budgets of the honest client.
func (c *Colluder) sendAmplified(config *ring.Config, buildQuery func(message.QueryHeader) message.Query) bool {
	slot := c.env.Random().IntN(config.Size())
	if anchors := config.Anchors() &^ c.listColluders(config); anchors != 0 {
		slot = pickRandom(c, slices.Collect(anchors.All()))
	}
	header := message.QueryHeader{Ref: config.Ref, Forward: config.AllSlots().Without(slot)}
	binary.BigEndian.PutUint64(header.Nonce[:], c.env.Random().Uint64())
	options := rpc.CallOptions{Timeout: forwardTimeout, Once: true, Stream: true}
	c.transport.Call(config.Contact(slot), buildQuery(header), options, func(message.Message, error) {})
	return true
}

func (c *Colluder) sendRead(config *ring.Config, key keyspace.Key) bool {
	return c.sendAmplified(config, func(header message.QueryHeader) message.Query {
		return &message.Read{QueryHeader: header, Key: key, WantValue: true}
	})
}

// sendGroundWrite searches for an owner key and a name whose record key is in the range of
// config, and writes a new record of the largest size there.
func (c *Colluder) sendGroundWrite(config *ring.Config, _ keyspace.Key) bool {
	owner := identity.NewKey(identity.Seed(c.hashShared(binary.BigEndian.AppendUint64(nil, c.env.Random().Uint64()))))
	for attempt := range maxGrindAttempts {
		name := strconv.Itoa(attempt)
		if !config.Prefix.Contains(record.DeriveKey(owner.ID(), name)) {
			continue
		}
		draft := record.Record{Name: name, Sequence: uint64(config.Era)<<record.EraShift + 1, Value: make([]byte, record.MaxValueSize)}
		signed, err := record.Sign(draft, c.network.ID, owner)
		return err == nil && c.sendAmplified(config, func(header message.QueryHeader) message.Query {
			return &message.Write{QueryHeader: header, Records: []*record.Record{signed}}
		})
	}
	return false
}

// fillTargetGroup adds records to the group of a target key. Member keys do not affect placement,
// so records are all that a search for keys can aim at a group.
func fillTargetGroup(c *Colluder) bool {
	if c.env.Random().IntN(ticksPerGroundRecord) != 0 {
		return false
	}
	config, key := c.chooseVictim(true)
	return config != nil && c.sendGroundWrite(config, key)
}
