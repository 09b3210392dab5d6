package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

func TestGroupChangesItsOrdererOnlyIfItShouldNameAnother(t *testing.T) {
	lastRange := func(length uint8) keyspace.Prefix { return keyspace.Prefix{}.Extend(1<<length-1, length) }
	lowerHalf, arbiter := keyspace.Prefix{Length: 1}, &ring.Orderer{}
	oldStore, newStore := &ring.Orderer{Store: ring.StoreID{1}}, &ring.Orderer{Store: ring.StoreID{2}}
	upperHalfReset := &ring.ResetList{Resets: []ring.Reset{{Number: 5, Ranges: []ring.ResetRange{{Prefix: lastRange(1)}}}}}
	for name, test := range map[string]struct {
		prefix          keyspace.Prefix
		named, expected *ring.Orderer
		offered         ring.StoreID
		resets          *ring.ResetList
	}{
		"unnamed":                        {prefix: lowerHalf, expected: arbiter},
		"unnamed last range":             {prefix: lastRange(1)},
		"offer to an unnamed last range": {prefix: lastRange(1), offered: newStore.Store, expected: newStore},
		"offer of another store":         {prefix: lastRange(0), named: oldStore, offered: newStore.Store, expected: newStore},
		"offer to another range":         {prefix: lowerHalf, named: arbiter, offered: newStore.Store},
		"lower half of a split":          {prefix: lowerHalf, named: oldStore},
		"deepest with the supervisor":    {prefix: lastRange(ring.MaxSupervisorDepth), named: oldStore},
		"split beyond that":              {prefix: lastRange(ring.MaxSupervisorDepth + 1), named: oldStore, expected: arbiter},
		"merge without an offer":         {prefix: lastRange(ring.MaxSupervisorDepth), named: arbiter},
		"reset of the arbiter":           {prefix: lowerHalf, named: arbiter, resets: upperHalfReset, expected: &ring.Orderer{ResetNumber: 5}},
		"reset of another range":         {prefix: keyspace.Prefix{Length: 2}, named: arbiter, resets: upperHalfReset},
		"reset that the member lacks":    {prefix: lowerHalf, named: &ring.Orderer{ResetNumber: 5}},
	} {
		current := buildGroup(4)
		current.Prefix = test.prefix
		if test.named != nil {
			current.SetOrderer(*test.named)
		}
		p := &Planner{Reports: Reports{Config: current}, Network: &ring.Network{Resets: test.resets}, OfferedStore: test.offered}
		next := p.deriveOrdererChange()
		require.Equal(t, test.expected != nil, next != nil, name)
		if next != nil {
			actual, _ := next.Orderer()
			require.Equal(t, *test.expected, actual, name)
			require.Equal(t, current.Members, next.Members, name)
		}
	}
}
