package driver

import (
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
)

const (
	// derivationsPerTurn keeps the driver's turns short, so that it does not take them for a pause of its machine.
	derivationsPerTurn = 20_000
	seedBatchSize      = 1024
	// concurrentSeedings overlaps the signatures of one peer with the commit of another.
	concurrentSeedings = 8
)

// seedStores puts the last initial version of each record directly into the stores of this machine's members.
func (d *driver) seedStores(onDone func()) {
	peers := d.filterProcesses(func(p *process) bool { return p.status.Registered })
	prefixesByPeer, draftsByPrefix := make([][]keyspace.Prefix, len(peers)), map[keyspace.Prefix][]Draft{}
	listPrefixes := func(index int, next func()) {
		d.requireReply(peers[index], Request{Action: ActionStatus}, func(reply *Reply) {
			for _, membership := range reply.Status.Memberships {
				prefixesByPeer[index] = append(prefixesByPeer[index], membership.Ref.Prefix)
				draftsByPrefix[membership.Ref.Prefix] = nil
			}
			next()
		})
	}
	seedPeer := func(index int, next func()) {
		var drafts []Draft
		for _, prefix := range prefixesByPeer[index] {
			drafts = append(drafts, draftsByPrefix[prefix]...)
		}
		d.seedStore(peers[index], drafts, next)
	}
	runWorkers(len(peers), concurrentSeedings, listPrefixes, func() {
		d.deriveDrafts(draftsByPrefix, 0, 0, func() { runWorkers(len(peers), concurrentSeedings, seedPeer, onDone) })
	})
}

// deriveDrafts appends the drafts of the preloaded keys, from rank firstRank of kind on, to the prefixes that draftsByPrefix has.
func (d *driver) deriveDrafts(draftsByPrefix map[keyspace.Prefix][]Draft, kind, firstRank int, onDone func()) {
	if kind == len(d.catalogs) || len(draftsByPrefix) == 0 {
		onDone()
		return
	}
	endRank := min(firstRank+derivationsPerTurn, d.catalogs[kind].size())
	for rank := firstRank; rank < endRank; rank++ {
		k := d.derivePreloadedKey(kind, rank)
		prefix := k.position.Prefix(d.setup.Network.GenesisDepth)
		if drafts, isHeld := draftsByPrefix[prefix]; isHeld {
			draft := d.buildInitialDraft(&k)
			draft.Sequence = uint64(max(1, d.scenario.Records.InitialVersions))
			draftsByPrefix[prefix] = append(drafts, draft)
		}
	}
	if endRank == d.catalogs[kind].size() {
		kind, endRank = kind+1, 0
	}
	d.backend.After(0, func() { d.deriveDrafts(draftsByPrefix, kind, endRank, onDone) })
}

func (d *driver) seedStore(p *process, drafts []Draft, onDone func()) {
	batches := slices.Collect(slices.Chunk(drafts, seedBatchSize))
	runWorkers(len(batches), 1, func(index int, next func()) {
		d.requireReply(p, Request{Action: ActionStore, Drafts: batches[index]}, func(*Reply) { next() })
	}, onDone)
}

// requireReply ends the run if request fails.
func (d *driver) requireReply(p *process, request Request, onSuccess func(*Reply)) {
	request.Timeout = preloadBatchTimeout
	d.sendRequest(&operation{client: p, start: d.backend.Now(), onDone: func(reply *Reply) {
		if reply.isOK() {
			onSuccess(reply)
		} else {
			d.finish(fmt.Errorf("request of action %d to %s: %s", request.Action, p.getClientName(), reply.describeFailure()))
		}
	}}, request)
}
