package group

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
)

// buildCopyScope asks for the state of v from any member that is ready and has not retired.
func buildCopyScope(v *view) statesync.Scope { return statesync.Scope{Source: v.tag, Successor: v.tag} }

// isTakeover reports whether scope asks for the state of sources that are frozen for a successor.
func isTakeover(scope statesync.Scope) bool {
	return scope.Successor != scope.Source && scope.Successor != [8]byte{}
}

// GetSourceState implements statesync.Host. The scope names the configuration whose state is
// requested and, for a takeover, the successor that the source must be frozen for. request
// is nil if nobody has asked.
func (g *Manager) GetSourceState(request *rpc.Request, scope statesync.Scope, prefix keyspace.Prefix) uint8 {
	// The loader of a reset has learned from the seals which members count, so it asks for the store as it is.
	if scope == (statesync.Scope{}) && request != nil && g.network.Resets.IsLoader(request.From, prefix) {
		return statesync.SourceRunning
	}
	source, successor := message.Tag(scope.Source), message.Tag(scope.Successor)
	if isTakeover(scope) && request != nil {
		g.requestDescription(successor, buildSenderContact(request))
	}
	m := g.findMembership(source)
	if m == nil || !m.config.Prefix.Covers(prefix) {
		return statesync.SourceRefused
	}
	// A member that catches up is ready, so it needs only the acknowledgements of a quorum. It must first learn of a freeze.
	if successor == (message.Tag{}) && len(m.successors) == 0 && m.getCoverage() == lifecycle.ReadPartial {
		return statesync.SourceRunning
	}
	if isTakeover(scope) {
		v := g.views[successor]
		if !slices.Contains(m.served, v) || m.promised != nil && m.promised != v || m.lacksOmittedState(v) {
			return statesync.SourceRefused
		}
	} else if !m.state.Has(lifecycle.TookOver) || m.state.Has(lifecycle.Promised|lifecycle.Retired) ||
		len(m.successors) > 0 && successor != source {
		return statesync.SourceRefused
	}
	if m.state.Has(lifecycle.CaughtUp) {
		return statesync.SourceRunning
	}
	return statesync.SourceRestarted
}

// AcceptRecord implements statesync.Host. A source may prune a value only after its
// expiry, and may not supply records of a future era.
func (g *Manager) AcceptRecord(r *record.Record, sources *ring.Config, slot int) bool {
	return (!r.Pruned || g.mayBePruned(r.Key(), r.ExpiresAt, sources, slot)) && r.Era() <= g.findHighestEra(r.Key())
}

// ListSuspects implements statesync.Host.
func (g *Manager) ListSuspects(config *ring.Config) ring.Slots {
	return g.detector.ListSuspects(config)
}

// findHighestEra returns the highest era among the configurations that the peer holds, copies or routes to for key.
func (g *Manager) findHighestEra(key keyspace.Key) (era uint16) {
	include := func(config *ring.Config) {
		if config.Prefix.Contains(key) {
			era = max(era, config.Era)
		}
	}
	for _, m := range g.memberships {
		include(m.config)
	}
	for source := range g.learners.ListSources() {
		include(source.Config)
	}
	if route := g.router.Find(key); route != nil {
		include(route.Config())
	}
	return era
}
