package group

import (
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

// buildCopyScope asks for the state of v from any member that is ready and has not retired.
func buildCopyScope(v *view) reconcile.Scope { return reconcile.Scope{Source: v.tag, Successor: v.tag} }

// isTakeover reports whether scope asks for the state of sources that are frozen for a successor.
func isTakeover(scope reconcile.Scope) bool {
	return scope.Successor != scope.Source && scope.Successor != [8]byte{}
}

// GetSourceState implements reconcile.Host. The scope names the configuration whose state is
// requested and, for a takeover, the successor that the source must be frozen for. request
// is nil if nobody has asked.
func (g *Manager) GetSourceState(request *rpc.Request, scope reconcile.Scope, prefix keyspace.Prefix) uint8 {
	source, successor := message.Tag(scope.Source), message.Tag(scope.Successor)
	if isTakeover(scope) && request != nil {
		g.requestDescription(successor, buildSenderContact(request))
	}
	m := g.findMembership(source)
	if m == nil || !m.config.Prefix.Covers(prefix) {
		return reconcile.SourceRefused
	}
	if isTakeover(scope) {
		v := g.views[successor]
		if !slices.Contains(m.served, v) || m.promised != nil && m.promised != v {
			return reconcile.SourceRefused
		}
	} else if !m.ready || m.retired || m.promised != nil || len(m.successors) > 0 && successor != source {
		return reconcile.SourceRefused
	}
	if !m.knowsOwnHistory() {
		return reconcile.SourceRestored
	}
	if m.caughtUp {
		return reconcile.SourceRunning
	}
	return reconcile.SourceRestarted
}

// AcceptRecord implements reconcile.Host. A source may prune a value only after the group's
// agreed time has passed its expiry, and may not supply records of a future era.
func (g *Manager) AcceptRecord(r *record.Record) bool {
	agreedTime, era := g.findAgreedTime(r.Key())
	return (!r.Pruned || r.ExpiresAt <= agreedTime) && r.Era() <= era
}
