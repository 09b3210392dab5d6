package lifecycle

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	ready  = TookOver | CaughtUp
	active = ready | Activated
)

func TestVotePermission(t *testing.T) {
	partial, continuing := Conditions{AllowsPartialVotes: true}, Conditions{IsContinuing: true}
	none, readOnly := Permission{}, Permission{Read: ReadFull}
	for name, test := range map[string]struct {
		state      State
		conditions Conditions
		expected   Permission
	}{
		"newcomer in a handoff":       {Joined, Conditions{}, none},
		"ready before the activation": {Joined | ready, Conditions{}, readOnly},
		"active":                      {active, Conditions{}, Permission{ReadFull, WriteOrdinary}},
		"restarted":                   {TookOver | Activated, partial, none},
		"restarted, before a quorum":  {active, Conditions{AwaitsQuorum: true}, readOnly},
		"exhausted list":              {active, Conditions{IsListExhausted: true}, readOnly},
		"fenced":                      {active, Conditions{IsFenced: true}, readOnly},

		"newcomer in a recovery": {Joined, partial, Permission{ReadPartial, WriteOrdinary}},
		"survivor in a recovery": {Joined | ready, partial, Permission{ReadFull, WriteOrdinary}},
		"fenced newcomer": {Joined, Conditions{AllowsPartialVotes: true, IsFenced: true},
			Permission{Read: ReadPartial}},
		"frozen newcomer": {Joined | Frozen, Conditions{AllowsPartialVotes: true, IsContinuing: true},
			Permission{Read: ReadPartial}},
		"promised newcomer":             {Joined | Promised, partial, none},
		"restarted newcomer":            {0, partial, none},
		"restarted late newcomer":       {Activated, partial, Permission{Write: WriteStoreOnly}},
		"late newcomer in a merge":      {Joined | Activated, Conditions{}, Permission{Write: WriteStoreOnly}},
		"fenced late newcomer":          {Joined | Activated, Conditions{IsFenced: true}, none},
		"frozen and departing":          {active | Frozen, Conditions{}, readOnly},
		"frozen and continuing":         {active | Frozen, continuing, Permission{ReadFull, WriteJoint}},
		"frozen, continuing and fenced": {active | Frozen, Conditions{IsContinuing: true, IsFenced: true}, readOnly},
		"frozen, restarted":             {TookOver | Activated | Frozen, continuing, none},
		"promised":                      {active | Frozen | Promised, continuing, none},
		"retired":                       {active | Frozen | Retired, continuing, none},
		"replaced without a retirement": {active | Frozen | Replaced, continuing, none},
		"sealed":                        {active | Stopped, Conditions{}, none},
		"loading":                       {active, Conditions{IsLoading: true}, Permission{Write: WriteLoad}},
		"loading and fenced": {active, Conditions{IsLoading: true, IsFenced: true},
			Permission{Write: WriteLoad}},
		"loading, frozen and continuing": {active | Frozen, Conditions{IsLoading: true, IsContinuing: true}, none},
		"loading and sealed":             {active | Stopped, Conditions{IsLoading: true}, none},
	} {
		require.Equal(t, test.expected, test.state.GetVotePermission(test.conditions), name)
	}
}

// listInputs yields every combination of events and conditions.
func listInputs() iter.Seq2[State, Conditions] {
	return func(yield func(State, Conditions) bool) {
		for state := range 2 * Stopped {
			for bits := range 1 << 6 {
				conditions := Conditions{bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0, bits&16 != 0, bits&32 != 0}
				if !yield(state, conditions) {
					return
				}
			}
		}
	}
}

func TestNoCombinationBreaksAnInvariant(t *testing.T) {
	for s, c := range listInputs() {
		p := s.GetVotePermission(c)
		for invariant, isBroken := range map[string]bool{
			"a member that has left gives no vote":  s.Has(Promised|Retired|Replaced|Stopped) && p != Permission{},
			"a fenced member takes no client write": c.IsFenced && p.Write != WriteNone && p.Write != WriteLoad,
			"a loading group serves only its loader": c.IsLoading && p != Permission{} &&
				p != Permission{Write: WriteLoad} ||
				!c.IsLoading && p.Write == WriteLoad,
			"a frozen member acknowledges only jointly": s.Has(Frozen) && p.Write != WriteNone && p.Write != WriteJoint,
			"an acknowledgement needs a vote on reads":  p.Write >= WriteJoint && p.Read == ReadNone,
			"a disk that may be old gives no vote": !s.Has(Joined|CaughtUp) &&
				(p.Read != ReadNone || p.Write > WriteStoreOnly),
			"a joint acknowledgement needs a catch-up": p.Write == WriteJoint && !s.Has(CaughtUp),
			"a full vote needs a catch-up":             p.Read == ReadFull && !s.Has(CaughtUp),
			"no write while a predecessor can save one": !s.Has(Activated|Frozen) && !c.AllowsPartialVotes &&
				p.Write != WriteNone,
		} {
			if isBroken {
				t.Fatalf("%s: state %010b with %+v permits %+v", invariant, s, c, p)
			}
		}
	}
}

func TestNoEventLowersTheStage(t *testing.T) {
	for state := range 2 * Stopped {
		for event := Joined; event <= Stopped; event <<= 1 {
			require.GreaterOrEqual(t, (state | event).GetStage(), state.GetStage(), "state %010b, event %010b", state,
				event)
		}
	}
}
