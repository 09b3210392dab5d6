package faultinjection

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/simulate"
)

const (
	clientCount = 3
	// keyCount keys give each of the smallest ranges two.
	keyCount          = 2 << maxDepth
	blobCount         = 2
	operationInterval = 300 * time.Millisecond
)

// workload is the clients and the records of one owner.
type workload struct {
	owner   *identity.Key
	keys    []keyspace.Key
	drafts  map[keyspace.Key]record.Record
	clients [clientCount]*client
	// oldRoutes are the cached routes of a client from earlier in the run.
	oldRoutes []*ring.Proof
	// attempted holds every version that a client has sent.
	attempted map[record.Version]bool
	lastSent  map[keyspace.Key]*record.Record
	// revocableKey is watched, and may be revoked. isRevoked is set once that is saved.
	revocableKey                keyspace.Key
	isRevocationSent, isRevoked bool
	// watched holds the latest version that each watch has reported.
	watched map[keyspace.Key]record.Version
	// A seed has one of an inbox, an account and saved blobs with a lifetime.
	expiringBlobs []*record.Record
	inbox         *inboxWorkload
	account       *accountWorkload
}

type client struct {
	*simulate.Peer
	// newest holds the newest version of each key that this client has returned or saved.
	newest map[keyspace.Key]record.Version
}

func listTargetKeys() []keyspace.Key { return []keyspace.Key{{}} }

func (r *run) startWorkload() env.Cancel {
	r.owner, r.attempted = identity.GenerateKey(r.control.Random()), map[record.Version]bool{}
	r.drafts, r.watched = map[keyspace.Key]record.Record{}, map[keyspace.Key]record.Version{}
	r.lastSent = map[keyspace.Key]*record.Record{}
	for attempt := 0; len(r.keys) < keyCount+blobCount; attempt++ {
		draft := record.Record{Name: strconv.Itoa(attempt)}
		key := record.DeriveKey(r.owner.ID(), draft.Name)
		if len(r.keys) >= keyCount {
			draft = record.Record{Kind: record.KindBlob, Value: []byte(draft.Name)}
			key = record.DeriveBlobKey(r.owner.ID(), sha256.Sum256(draft.Value), 0)
		}
		if (keyspace.Prefix{}).Extend(uint64(len(r.keys)%(1<<maxDepth)), maxDepth).Contains(key) {
			r.keys, r.drafts[key] = append(r.keys, key), draft
		}
	}
	r.revocableKey = r.keys[0]
	r.restartClients()
	env.Repeat(r.control, heartbeat/2, r.saveDiskImage)
	stopOperations := env.Repeat(r.control, operationInterval, r.startOperation)
	stopContention := env.Repeat(r.control, contentionInterval, r.startContention)
	var stopCollections env.Cancel
	switch r.result.Seed % 3 {
	case 0:
		if r.hasExpiry {
			stopCollections = env.Repeat(r.control, collectionInterval, r.startBlobOperation)
		}
	case 1:
		r.startInbox()
		stopCollections = env.Repeat(r.control, collectionInterval, r.startInboxOperation)
	case 2:
		r.startAccount()
		stopCollections = env.Repeat(r.control, collectionInterval, r.startAccountOperation)
	}
	return func() {
		stopCollections.Stop()
		stopOperations()
		stopContention()
	}
}

// restartClients ends all operations, and starts the watches again.
func (r *run) restartClients() {
	for index := range r.clients {
		r.restartClient(index, nil)
	}
	for _, key := range r.keys[:keyCount/2] {
		r.watch(r.clients[1], key)
	}
}

func (r *run) restartClient(index int, routes []*ring.Proof) {
	options := r.buildPeerOptions(fmt.Sprintf("client-%d", index), firstClientIndex+index)
	options.Node.Routes = routes
	r.clients[index] = &client{mustStartPeer(options), map[keyspace.Key]record.Version{}}
}

func (r *run) startOperation() {
	c, key := pickRandom(r.random, r.clients[:]...), pickRandom(r.random, r.keys...)
	switch choice := r.random.IntN(40); {
	case choice == 0:
		// The client dies during its writes, and returns with routes that have become stale.
		routes := r.oldRoutes
		r.oldRoutes = r.clients[0].Node.Router.Routes()
		r.restartClient(0, routes)
	case !c.Host.IsRunning():
	case choice < 16:
		r.read(c, key, func(error) {})
	default:
		r.write(c, key, func(error) {})
	}
}

func (r *run) read(c *client, key keyspace.Key, onDone func(error)) {
	r.readVersion(c, key, func(_ record.Version, err error) { onDone(err) })
}

func (r *run) readVersion(c *client, key keyspace.Key, onDone func(record.Version, error)) {
	startedAt := r.network.WallTime()
	checkFreshness, newest := r.monitor.BeginRead(key), c.newest[key]
	c.Node.Client.Get(key, lookup.GetOptions{}, func(result lookup.GetResult) {
		if result.Err != nil {
			c.Host.Logger().Debug("read failed", "key", key, "error", result.Err)
			onDone(record.Version{}, result.Err)
			return
		}
		version := r.checkResult(key, result, startedAt)
		checkFreshness(version)
		if version.Compare(newest) < 0 {
			r.monitor.ReportDefect("non-monotonic read: key %.8s returned sequence %d after %d", key, version.Sequence, newest.Sequence)
		}
		r.result.ReadCount++
		c.rememberVersion(key, version)
		onDone(version, nil)
	})
}

func (c *client) rememberVersion(key keyspace.Key, version record.Version) {
	if version.Compare(c.newest[key]) > 0 {
		c.newest[key] = version
	}
}

// runAudit has a client without state read and then write every key outside the skipped ranges, and
// waits for the watches to report those writes. It returns the ranges in which that did not succeed in time.
func (r *run) runAudit(skipped []keyspace.Prefix) (failed []keyspace.Prefix) {
	r.log("audit starts")
	r.restartClient(0, nil)
	pending := slices.DeleteFunc(slices.Clone(r.keys), func(key keyspace.Key) bool { return slices.Contains(skipped, key.Prefix(maxDepth)) })
	written := map[keyspace.Key]record.Version{}
	for _, key := range pending {
		r.retry(r.read, key, func() { r.retry(r.write, key, func() { written[key] = r.clients[0].newest[key] }) })
	}
	if r.inbox != nil && !slices.Contains(skipped, r.getInboxKey().Prefix(maxDepth)) {
		pending = append(pending, r.getInboxKey())
		r.auditInbox(func() { written[r.getInboxKey()] = record.Version{} })
	}
	if r.account != nil && !slices.Contains(skipped, r.getAccountKey().Prefix(maxDepth)) {
		pending = append(pending, r.getAccountKey())
		r.auditAccount(func() { written[r.getAccountKey()] = record.Version{} })
	}
	r.waitUntil(auditTimeout, func() bool {
		pending = slices.DeleteFunc(pending, func(key keyspace.Key) bool {
			version, isWritten := written[key]
			reported, isWatched := r.watched[key]
			return isWritten && (!isWatched || reported.Compare(version) >= 0)
		})
		return len(pending) == 0
	})
	for _, key := range pending {
		r.log("audit incomplete", "key", key, "written", written[key].Sequence, "watched", r.watched[key].Sequence)
		failed = append(failed, key.Prefix(maxDepth))
	}
	return failed
}

// retry repeats operation until it succeeds.
func (r *run) retry(operation func(*client, keyspace.Key, func(error)), key keyspace.Key, onSuccess func()) {
	operation(r.clients[0], key, func(err error) {
		if err == nil {
			onSuccess()
		} else {
			r.network.After(time.Second, func() { r.retry(operation, key, onSuccess) })
		}
	})
}
