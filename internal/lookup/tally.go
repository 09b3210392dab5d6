package lookup

import (
	"slices"

	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/ring"
)

// tally holds the authenticated votes of one call in one proven configuration that contains
// the key. Votes of different tallies never add up.
type tally struct {
	*route
	*quorum.Tally
	// isAbandoned is set for the rest of a round once too many members declined to vote here.
	isAbandoned bool
	// wasTarget is set once the call has sent queries to this configuration.
	wasTarget bool
}

func newTally(proven *route) *tally {
	return &tally{route: proven, Tally: quorum.NewTally(proven.config)}
}

// findTally returns the tally of ref, and creates it if the router has a proof of ref that
// contains the key. Otherwise it returns nil.
func (c *call) findTally(ref ring.Ref) *tally {
	if index := slices.IndexFunc(c.tallies, func(t *tally) bool { return t.config.Ref == ref }); index >= 0 {
		return c.tallies[index]
	}
	if proven := c.router.table.findRef(ref); proven != nil && ref.Prefix.Contains(c.key) {
		return c.addTally(proven)
	}
	return nil
}

func (c *call) addTally(proven *route) *tally {
	t := newTally(proven)
	c.tallies = append(c.tallies, t)
	return t
}
