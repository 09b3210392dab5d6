package group

import (
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

// Grades of a source.
const (
	gradeRefused = iota
	// gradeUnconfirmed is a member that has not caught up since it started.
	gradeUnconfirmed
	gradeRunning
)

// buildCopyScope asks for the state of v from any member that is ready and has not retired.
func buildCopyScope(v *view) reconcile.Scope { return reconcile.Scope{Source: v.tag, Successor: v.tag} }

// GradeSource implements reconcile.Host. The scope names the configuration whose state is
// requested and, for a takeover, the successor that the source must be frozen for.
func (g *Manager) GradeSource(request *rpc.Request, scope reconcile.Scope, prefix keyspace.Prefix) uint8 {
	source, successor := message.Tag(scope.Source), message.Tag(scope.Successor)
	isTakeover := successor != source && successor != message.Tag{}
	if isTakeover {
		g.requestDescription(successor, buildSenderContact(request))
	}
	m := g.findMembership(source)
	if m == nil || !m.config.Prefix.Covers(prefix) {
		return gradeRefused
	}
	if isTakeover {
		v := g.views[successor]
		if !slices.Contains(m.served, v) || m.promised != nil && m.promised != v {
			return gradeRefused
		}
	} else if !m.ready || m.retired || m.promised != nil || len(m.successors) > 0 && successor != source {
		return gradeRefused
	}
	if m.caughtUp {
		return gradeRunning
	}
	return gradeUnconfirmed
}

// AcceptRecord implements reconcile.Host. A source may prune a value only after the group's
// agreed time has passed its expiry, and may not plant records of a future era.
func (g *Manager) AcceptRecord(r *record.Record) bool {
	agreedTime, era := g.findAgreedTime(r.Key())
	return (!r.Pruned || r.ExpiresAt <= agreedTime) && r.Sequence>>record.EraShift <= uint64(era)
}
