package group

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/storage/statesync"
)

func TestUnreadyMemberIsNoSourceForAPlanThatOmitsEarlierRecoveries(t *testing.T) {
	g := &Manager{views: map[message.Tag]*view{}}
	addView := func(origin ring.Origin, predecessors ...*view) *view {
		config := &ring.Config{Ref: ring.Ref{Epoch: uint64(len(g.views))}, Origin: origin, Members: make([]ring.Member, 1)}
		for _, predecessor := range predecessors {
			config.Predecessors = append(config.Predecessors, predecessor.hash)
		}
		v := g.internView(config)
		v.predecessors, v.proof = predecessors, new(ring.Proof)
		return v
	}
	isSource := func(source, successor *view, isReady bool) bool {
		m := &membership{services: &g.services, view: source, agreement: agreement.New(source.config, 0, agreement.State{})}
		m.successorSet = successorSet{own: source, ownState: &m.state}
		if isReady {
			m.state.Add(lifecycle.TookOver)
		}
		mayPromise := m.mayPromise(successor)
		source.member, m.promised, m.served = m, successor, []*view{successor}
		scope := statesync.Scope{Source: source.tag, Successor: successor.tag}
		isAccepted := g.GetSourceState(nil, scope, keyspace.Prefix{}) != statesync.SourceRefused
		require.Equal(t, isAccepted, mayPromise, "only a source may promise")
		return isAccepted
	}
	stalled := addView(ring.OriginRecovery)
	first := addView(ring.OriginRecovery, stalled)
	second := addView(ring.OriginRecovery, stalled, first)
	shortened := addView(ring.OriginRecovery, stalled, second)
	require.False(t, isSource(second, shortened, false))
	require.True(t, isSource(second, shortened, true))
	require.True(t, isSource(second, addView(ring.OriginRecovery, stalled, first, second), false), "the plan names every recovery")

	decided := addView(ring.OriginChange, stalled)
	late := addView(ring.OriginRecovery, stalled, decided)
	require.True(t, isSource(late, addView(ring.OriginRecovery, decided, late), false), "the plan omits only a configuration that has handed off")

	late.proof = nil
	require.True(t, isSource(late, addView(ring.OriginRecovery, decided, late), false), "nobody is ready in an unproven order")

	chain := []*view{stalled}
	for len(chain) <= ring.MaxPredecessors {
		chain = append(chain, addView(ring.OriginRecovery, slices.Clone(chain)...))
	}
	last, previous := chain[len(chain)-1], chain[len(chain)-2]
	last.proof, last.predecessors, previous.proof = nil, nil, nil
	require.False(t, isSource(last, addView(ring.OriginRecovery, stalled, last), false), "the member has missed the proof")
	require.True(t, isSource(previous, last, false), "a full plan omits nothing")
}
