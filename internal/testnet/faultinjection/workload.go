package faultinjection

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/simulate"
)

const (
	clientCount = 3
	// keyCount keys give each of the smallest ranges two.
	keyCount          = 2 << maxDepth
	operationInterval = 300 * time.Millisecond
)

// workload is the clients and the records of one owner.
type workload struct {
	owner   *identity.Key
	names   []string
	clients [clientCount]*client
	// oldRoutes are the cached routes of a client from earlier in the run.
	oldRoutes []*ring.Proof
	// attempted holds every version that a client has sent.
	attempted map[record.Version]bool
}

type client struct {
	*simulate.Peer
	// newest holds the newest version of each key that this client has returned or saved.
	newest map[keyspace.Key]record.Version
}

func listTargetKeys() []keyspace.Key { return []keyspace.Key{{}} }

func (r *run) startWorkload() env.Cancel {
	r.owner, r.attempted = identity.GenerateKey(r.control.Random()), map[record.Version]bool{}
	for attempt := 0; len(r.names) < keyCount; attempt++ {
		prefix := keyspace.Prefix{}.Extend(uint64(len(r.names)%(1<<maxDepth)), maxDepth)
		if name := strconv.Itoa(attempt); prefix.Contains(r.deriveKey(name)) {
			r.names = append(r.names, name)
		}
	}
	for index := range r.clients {
		r.restartClient(index, nil)
	}
	env.Repeat(r.control, heartbeat/2, r.saveDiskImage)
	return env.Repeat(r.control, operationInterval, r.startOperation)
}

func (r *run) deriveKey(name string) keyspace.Key { return record.DeriveKey(r.owner.ID(), name) }

func (r *run) restartClient(index int, routes []*ring.Proof) {
	options := r.buildPeerOptions(fmt.Sprintf("client-%d", index), firstClientIndex+index)
	options.Node.Routes = routes
	r.clients[index] = &client{mustStartPeer(options), map[keyspace.Key]record.Version{}}
}

func (r *run) startOperation() {
	c, name := pickRandom(r.random, r.clients[:]...), pickRandom(r.random, r.names...)
	switch choice := r.random.IntN(40); {
	case choice == 0:
		// The client dies during its writes, and returns with routes that have become stale.
		routes := r.oldRoutes
		r.oldRoutes = r.clients[0].Node.Router.Routes()
		r.restartClient(0, routes)
	case choice < 16:
		r.read(c, name, func(error) {})
	default:
		r.write(c, name, func(error) {})
	}
}

func (r *run) read(c *client, name string, onDone func(error)) {
	key := r.deriveKey(name)
	checkFreshness, newest := r.monitor.BeginRead(key), c.newest[key]
	c.Node.Client.Get(key, lookup.GetOptions{}, func(result lookup.GetResult) {
		defer onDone(result.Err)
		if result.Err != nil {
			c.Host.Logger().Debug("read failed", "key", key, "error", result.Err)
			return
		}
		var version record.Version
		if found := result.Record; found != nil {
			if version = found.Version(); !r.attempted[version] || found.Key() != key || found.Verify(r.ring.ID) != nil || result.Expired {
				r.monitor.ReportViolation("forged read: key %.8s returned sequence %d, which its owner did not write", key, version.Sequence)
			}
		}
		if checkFreshness(version); version.Compare(newest) < 0 {
			r.monitor.ReportViolation("non-monotonic read: key %.8s returned sequence %d after %d", key, version.Sequence, newest.Sequence)
		}
		r.result.ReadCount++
		c.rememberVersion(key, version)
	})
}

func (r *run) write(c *client, name string, onDone func(error)) {
	draft := record.Record{Name: name, Value: binary.BigEndian.AppendUint64(nil, r.random.Uint64())}
	options := lookup.WriteOptions{OnAttempt: func(signed *record.Record) { r.attempted[signed.Version()] = true }}
	c.Node.Client.Put(r.owner, draft, options, func(saved *record.Record, err error) {
		defer onDone(err)
		if errors.Is(err, lookup.ErrQuota) {
			r.monitor.ReportViolation("false refusal: %v", err)
		}
		if err != nil {
			c.Host.Logger().Debug("write failed", "key", r.deriveKey(name), "error", err)
			return
		}
		c.Host.Logger().Debug("write saved", "key", saved.Key(), "sequence", saved.Sequence)
		r.result.WriteCount++
		c.rememberVersion(saved.Key(), saved.Version())
		r.monitor.RecordSaved(saved.Key(), saved.Version())
		r.fireTriggers(stepSaved)
	})
}

func (c *client) rememberVersion(key keyspace.Key, version record.Version) {
	if version.Compare(c.newest[key]) > 0 {
		c.newest[key] = version
	}
}

// runAudit has a client without state read and then write every key, and returns the ranges in which
// that did not succeed in time.
func (r *run) runAudit() (failed []keyspace.Prefix) {
	r.log("audit starts")
	r.restartClient(0, nil)
	pending := slices.Clone(r.names)
	for _, name := range r.names {
		r.retry(r.read, name, func() {
			r.retry(r.write, name, func() { pending = slices.DeleteFunc(pending, func(other string) bool { return other == name }) })
		})
	}
	r.waitUntil(auditTimeout, func() bool { return len(pending) == 0 })
	for _, name := range pending {
		failed = append(failed, r.deriveKey(name).Prefix(maxDepth))
	}
	return failed
}

// retry repeats operation until it succeeds.
func (r *run) retry(operation func(*client, string, func(error)), name string, onSuccess func()) {
	operation(r.clients[0], name, func(err error) {
		if err == nil {
			onSuccess()
		} else {
			r.network.After(time.Second, func() { r.retry(operation, name, onSuccess) })
		}
	})
}
