package replica

import (
	"container/list"
	"net/netip"
)

// subscriptionShares holds the subscriptions of each source, the oldest first. Identities are free, so a full
// table takes a slot from the source that has the most. Until then, any source can use the free ones.
type subscriptionShares struct {
	bySource map[netip.Prefix]*list.List
	// largest had the most at the latest addition or renewal of any source.
	largest netip.Prefix
}

func (s *subscriptionShares) count(source netip.Prefix) int {
	if held := s.bySource[source]; held != nil {
		return held.Len()
	}
	return 0
}

func (s *subscriptionShares) add(added *subscription) {
	if s.bySource == nil {
		s.bySource = map[netip.Prefix]*list.List{}
	}
	if s.bySource[added.source] == nil {
		s.bySource[added.source] = list.New()
	}
	added.element = s.bySource[added.source].PushBack(added)
	if s.count(added.source) > s.count(s.largest) {
		s.largest = added.source
	}
}

func (s *subscriptionShares) remove(removed *subscription) {
	s.bySource[removed.source].Remove(removed.element)
	if s.count(removed.source) == 0 {
		delete(s.bySource, removed.source)
	}
}

// makeRoom reports whether both the table and the key of added have room for it, after at most one eviction.
func (t *subscriptionTable) makeRoom(added *subscription) bool {
	var evicted *subscription
	switch competing := t.list(added.key); {
	case len(competing) >= maxKeySubscriptions:
		counts := map[netip.Prefix]int{}
		for _, other := range competing {
			counts[other.source]++
		}
		largestCount := counts[added.source] + 1
		for _, other := range competing {
			if counts[other.source] > largestCount {
				evicted, largestCount = other, counts[other.source]
			}
		}
	case t.count < maxSubscriptions:
		return true
	case t.shares.count(t.shares.largest) > t.shares.count(added.source)+1:
		evicted = t.shares.bySource[t.shares.largest].Front().Value.(*subscription)
	}
	if evicted != nil {
		t.remove(evicted)
	}
	return evicted != nil
}
