package scale

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/client/aggregation"
	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/serving/replica"
	"pollen.example/pollen/internal/testnet/link"
)

// rowVariantCount is the number of rows of one group of aggregators that the peers of one location share, to save time.
const rowVariantCount = 8

// hotKey is the key of RateOptions.HotRate.
type hotKey struct {
	key              keyspace.Key
	group            *history
	aggregatorGroups []*history
	rows             map[rowVariant]directory.Page
}

type rowVariant struct {
	group           *history
	location, index int
}

// scheduleHotLoad schedules the lookups of one key of the first sample. CrashShare of its aggregators crash too.
func (w *workload) scheduleHotLoad() {
	s, g := w.study, w.samples[0]
	hot := &hotKey{key: s.ensureRecord(g.names[namesPerGroup-1], s.scenario.Records.Kinds[0]), group: g.history, rows: map[rowVariant]directory.Page{}}
	s.hot = hot
	for _, prefix := range aggregation.ListGroups(hot.key, g.prefix) {
		aggregators := s.getGroup(prefix.FirstKey())
		hot.aggregatorGroups = append(hot.aggregatorGroups, aggregators)
		for _, p := range aggregators.members {
			if s.random.Float64() < w.CrashShare && p.profile.Role == link.Honest {
				w.crashingMembers = append(w.crashingMembers, p)
			}
		}
	}
	w.scheduleArrivals(w.HotRate, w.result.hot, func(at time.Duration, t *tally) {
		w.scheduleLookup(at, t, g, func() keyspace.Key { return hot.key })
	})
}

// serveHotKey makes the member p shed and aggregate reads, as a complete node does.
func (p *peer) serveHotKey(mux *rpc.Mux, voter *replica.Replica) {
	client := p.node.Client.Aggregation()
	voter.ServeHotKeys(mux, p.key, client.BuildHint)
	client.Serve(mux, transport.DefaultUploadLimit, func() netip.AddrPort { return p.Address })
	if p.group != nil {
		p.node.Router.Add(p.group.getProof(0))
	}
	p.loadRow(p.study.hot.group.prefix)
	p.loadAggregatorRows()
}

// loadAggregatorRows gives the running peer p its rows of the groups that aggregate the hot key.
func (p *peer) loadAggregatorRows() {
	hot, distances := p.study.hot, p.measureDistances()
	for _, g := range hot.aggregatorGroups {
		variant := rowVariant{g, int(distances.FindLocation()), p.profile.Site.Host % rowVariantCount}
		if _, found := hot.rows[variant]; !found {
			hot.rows[variant] = p.replayRow(g, distances)
		}
		p.node.Router.RestoreDirectory(distances, hot.rows[variant])
	}
}
