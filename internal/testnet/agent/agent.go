// Package agent performs the requests of the scenario driver inside one peer or client. Both
// backends use it, on the thread of the node.
package agent

import (
	"crypto/sha256"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/driver"
)

// maxRoutes limits a route snapshot.
const maxRoutes = 1024

// Agent wraps one node.
type Agent struct {
	// SeedRecords, if set, replaces the write path in the preload.
	SeedRecords func(records []*record.Record, onDone func(error))

	node      *node.Node
	setup     *driver.Setup
	env       env.Env
	freezes   *FreezeMeter
	ownerKeys map[int]*identity.Key
}

// New returns the agent of n, whose transport freezes wraps.
func New(n *node.Node, setup *driver.Setup, freezes *FreezeMeter) *Agent {
	if n.Groups != nil {
		freezes.listStatuses = n.Groups.Statuses
	}
	return &Agent{node: n, env: freezes.env, freezes: freezes, setup: setup, ownerKeys: map[int]*identity.Key{}}
}

// Handle starts request and passes its replies to emit. An attempt is emitted before its records
// are sent, so emit must have handed it over when it returns.
func (a *Agent) Handle(request driver.Request, emit func(driver.Reply)) {
	reply := func(reply driver.Reply) {
		reply.ID = request.ID
		emit(reply)
	}
	switch request.Action {
	case driver.ActionGet:
		recorder, start := LookupRecorder{IsTraced: request.IsTraced}, a.env.Now()
		a.node.Client.Get(request.Key, recorder.BuildOptions(request.Timeout), func(result lookup.GetResult) {
			reply(recorder.BuildReply(result, a.env.Now()-start))
		})
	case driver.ActionWatch:
		a.node.Client.Watch(request.Key, func(result lookup.GetResult) { reply(DescribeLookup(result)) })
	case driver.ActionPut:
		a.putRecord(request, reply)
	case driver.ActionPreload:
		a.preloadRecords(request, reply)
	case driver.ActionStore:
		a.storeRecords(request, reply)
	case driver.ActionRegister:
		a.registerAgain(request.Timeout)
	case driver.ActionInspect:
		a.inspectStores(request, reply)
	case driver.ActionStatus:
		reply(driver.Reply{Status: a.getStatus()})
	case driver.ActionRoutes:
		routes := routeList(a.node.Router.Routes())
		routes = routes[:min(len(routes), maxRoutes)]
		reply(driver.Reply{Routes: wire.Encode(&routes)})
	}
}

// DescribeLookup returns the reply for result, without an ID.
func DescribeLookup(result lookup.GetResult) driver.Reply {
	switch result.Classify() {
	case lookup.OutcomeNotFound:
		return driver.Reply{Outcome: driver.OutcomeNotFound}
	case lookup.OutcomeDeleted:
		return driver.Reply{Outcome: driver.OutcomeDeleted, Versions: listVersions(result.Record)}
	case lookup.OutcomeExpired: // The value may have been erased.
		return driver.Reply{Outcome: driver.OutcomeExpired, Versions: []driver.Version{{Sequence: result.Record.Sequence, Hash: result.Record.Hash()}}}
	default:
		return describeResult(result.Err, result.Record)
	}
}

func describeResult(err error, records ...*record.Record) driver.Reply {
	if err != nil {
		return driver.Reply{Outcome: driver.OutcomeUnavailable, Error: err.Error()}
	}
	return driver.Reply{Versions: listVersions(records...)}
}

// listVersions hashes the values themselves, and does not trust the value hashes of the records.
func listVersions(records ...*record.Record) (versions []driver.Version) {
	for _, r := range records {
		rehashed := *r
		rehashed.ValueHash = sha256.Sum256(r.Value)
		versions = append(versions, driver.Version{Sequence: r.Sequence, Hash: rehashed.Hash()})
	}
	return versions
}

// buildRecord returns the owner's key and the unsigned record.
func (a *Agent) buildRecord(draft driver.Draft, salt uint64) (*identity.Key, record.Record) {
	if a.ownerKeys[draft.Owner] == nil {
		a.ownerKeys[draft.Owner] = driver.DeriveOwnerKey(a.setup.Scenario.Seed, draft.Owner)
	}
	return a.ownerKeys[draft.Owner], draft.BuildRecord(salt)
}

func (a *Agent) putRecord(request driver.Request, reply func(driver.Reply)) {
	owner, draft := a.buildRecord(request.Drafts[0], request.ID)
	options := lookup.WriteOptions{Timeout: request.Timeout, OnAttempt: func(r *record.Record) {
		reply(driver.Reply{Outcome: driver.OutcomeAttempt, Versions: listVersions(r)})
	}}
	a.node.Client.Put(owner, draft, options, func(saved *record.Record, err error) { reply(describeResult(err, saved)) })
}

// preloadRecords salts with the sequence number, so that a retried batch sends the same records.
func (a *Agent) preloadRecords(request driver.Request, reply func(driver.Reply)) {
	records, err := a.signDrafts(request.Drafts)
	if err != nil {
		reply(describeResult(err))
		return
	}
	reply(driver.Reply{Outcome: driver.OutcomeAttempt, Versions: listVersions(records...)})
	onDone := func(err error) { reply(describeResult(err, records...)) }
	switch {
	case request.IsSeeded:
		onDone(nil)
	case a.SeedRecords != nil:
		a.SeedRecords(records, onDone)
	default:
		a.node.Client.Write(records, lookup.WriteOptions{Timeout: request.Timeout}, onDone)
	}
}

func (a *Agent) getStatus() *driver.Status {
	nodeStatus := a.node.Status()
	status := &driver.Status{Registered: nodeStatus.Registered, StoredBytes: nodeStatus.ByteCount, Messages: map[string]driver.Traffic{}}
	status.Freezes = a.freezes.takeFreezes()
	for _, m := range nodeStatus.Memberships {
		recordCount, _ := a.node.Groups.Store().Usage(m.Config.Prefix)
		status.Memberships = append(status.Memberships, driver.Membership{
			Ref: m.Config.Ref, GroupSize: m.Config.Size(), Ready: m.Ready, Active: m.Active, Retired: m.Retired,
			Stage: m.State, IsStalled: m.Stalled, SuspectCount: m.Suspects.Count(), RecordCount: recordCount,
		})
	}
	for name, traffic := range a.node.Transport.Stats().Sent {
		status.Messages[name] = driver.Traffic{Bytes: traffic.Bytes, Datagrams: traffic.Datagrams}
	}
	return status
}

// routeList is the format of driver.Reply.Routes.
type routeList []*ring.Proof

// Code implements wire.Value.
func (l *routeList) Code(c *wire.Codec) {
	wire.SliceFunc(c, (*[]*ring.Proof)(l), maxRoutes, wire.Ref[ring.Proof])
}

// DecodeRoutes decodes a route snapshot. It returns nil for an empty or invalid one.
func DecodeRoutes(data []byte) []*ring.Proof {
	var routes routeList
	if wire.Decode(data, &routes) != nil {
		return nil
	}
	return routes
}
