// Package candidates holds both sides of filling a slot before the epoch that assigns it. Members keep the supervisor's
// Lists and send Invitations. An invited candidate becomes one of the peer's Learners, and copies the range.
package candidates

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/storage/store"
)

// Lists holds the newest verified candidate list of each prefix, durably.
type Lists struct {
	network *ring.Network
	table   stored.Table[*ring.CandidateList]
	lists   []*ring.CandidateList
}

// LoadLists reads the lists in s that network still accepts.
func LoadLists(s *store.Store, network *ring.Network) (*Lists, error) {
	table := stored.OpenLists(s)
	lists, err := table.ReadAll()
	l := &Lists{network, table, lists}
	l.DropRevoked()
	return l, err
}

// Find returns the newest list that the members of config may use, or nil. After a split or merge, the list of a
// predecessor serves until the supervisor sends one for the new prefix.
func (l *Lists) Find(config *ring.Config) (newest *ring.CandidateList) {
	for _, list := range l.lists {
		if isNewerList(list, newest, config) {
			newest = list
		}
	}
	return newest
}

func isNewerList(list, held *ring.CandidateList, config *ring.Config) bool {
	return list.Prefix.Overlaps(config.Prefix) && list.Number >= config.ListNumber && list.Number > held.GetNumber()
}

// Accept keeps list, which may be nil, if it is valid and newer than the list of one of configs. It reports whether it did.
func (l *Lists) Accept(list *ring.CandidateList, configs []*ring.Config) bool {
	isNewer := func(config *ring.Config) bool { return isNewerList(list, l.Find(config), config) }
	if list == nil || !slices.ContainsFunc(configs, isNewer) || list.Verify(l.network) != nil {
		return false
	}
	l.lists = slices.DeleteFunc(l.lists, func(held *ring.CandidateList) bool { return held.Prefix == list.Prefix })
	l.lists = append(l.lists, list)
	l.table.Write(list)
	return true
}

// DropUnused removes the lists that none of configs uses.
func (l *Lists) DropUnused(configs []*ring.Config) {
	l.drop(func(list *ring.CandidateList) bool {
		return !slices.ContainsFunc(configs, func(config *ring.Config) bool { return l.Find(config) == list })
	})
}

// DropRevoked removes the lists of a supervisor key that is no longer accepted.
func (l *Lists) DropRevoked() {
	l.drop(func(list *ring.CandidateList) bool { return list.Verify(l.network) != nil })
}

func (l *Lists) drop(condition func(*ring.CandidateList) bool) {
	var kept []*ring.CandidateList
	for _, list := range l.lists {
		if condition(list) {
			l.table.Delete(list)
		} else {
			kept = append(kept, list)
		}
	}
	l.lists = kept
}
