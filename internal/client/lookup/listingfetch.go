package lookup

import (
	"cmp"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
)

const (
	// maxListedItems limits the set of one member.
	maxListedItems = 1 << 16
	// Anyone can sign entries, so a set adds at most firstAllowance items that may have no honest holder. That doubles
	// every retryTickCount ticks.
	firstAllowance = 16
)

// setFetcher obtains the sets for which the members of one configuration have voted.
type setFetcher struct {
	*listingRead

	route *routing.Route
	// votes outlast the rounds of the call, because a busy collection has another set each time that a member votes.
	votes *quorum.Tally
	// sets is in the order of the first votes.
	sets []*votedSet
	// holders has, for each missing item, the voters of the known sets that include it.
	holders map[record.Item]ring.Slots
	// firstRequests holds the first request for each item, by any set.
	firstRequests map[record.Item]*fetchRequest
	// window limits the active requests for records. The latest useful reply to one has arrived in progressTick.
	window, progressTick int
	tickCount            int
}

// votedSet is the progress with one version that members have voted for.
type votedSet struct {
	version record.Version
	voters  ring.Slots
	// missing is valid once isListed is set. It holds the items that the listing lacks.
	missing  []record.Item
	isListed bool
	// maxPagedCount is the highest number of items that the pages of one voter have had.
	maxPagedCount int
	// running holds the requests that have not ended, and latestRequests the latest one for each item.
	running        []*fetchRequest
	latestRequests map[record.Item]*fetchRequest
	// The latest request to a voter has been answered, promptly or slowly, or has failed.
	prompt, slow, failed ring.Slots
	firstTick            int
}

func newSetFetcher(r *listingRead, route *routing.Route) *setFetcher {
	return &setFetcher{
		listingRead: r, route: route, votes: quorum.NewTally(route.Config),
		holders: map[record.Item]ring.Slots{}, firstRequests: map[record.Item]*fetchRequest{}, window: firstFetchWindow,
	}
}

// isComplete reports whether the listing has every saved item, except those of the overfull tags.
func (f *setFetcher) isComplete(minControl uint64) bool {
	_, omitting := f.listOverfull()
	undecided, hasQuorum := f.listUndecided(minControl, omitting)
	return hasQuorum && len(undecided) == 0
}

// listUndecided applies the read rule to each key: a quorum without ignored, whose control records have at least minControl,
// holds nothing newer than the listing there. The quorums may differ, so entries that a sender has given to few members need
// not be fetched. Without hasQuorum, no key is decided.
func (f *setFetcher) listUndecided(minControl uint64, ignored ring.Slots) (undecided []keyspace.Key, hasQuorum bool) {
	var known ring.Slots
	for _, set := range f.sets {
		if set.version.Sequence > minControl && (set.isListed || f.covered[set.version]) {
			known |= set.voters &^ ignored
		}
	}
	if !f.votes.IsDecisive(known) {
		return nil, false
	}
	newerHolders := map[keyspace.Key]ring.Slots{}
	for _, set := range f.sets {
		for _, item := range set.missing {
			newerHolders[item.Key] |= set.voters
		}
	}
	// A newer control record can stand for the item of any key.
	known &^= newerHolders[record.MaskItem(f.key)]
	for key, holders := range newerHolders {
		if !f.votes.IsDecisive(known &^ holders) {
			undecided = append(undecided, key)
		}
	}
	return undecided, f.votes.IsDecisive(known)
}

// listOverfull returns the tags of which an honest voter has omitted items, and the voters that have omitted those of others.
func (f *setFetcher) listOverfull() (tags []uint32, omitting ring.Slots) {
	votersByTag := map[uint32]ring.Slots{}
	for _, set := range f.sets {
		for _, tag := range f.omittedTags[set.version] {
			votersByTag[tag] |= set.voters
		}
	}
	for tag, voters := range votersByTag {
		if f.votes.IncludesHonestMember(voters) {
			tags = append(tags, tag)
		} else {
			omitting |= voters
		}
	}
	slices.Sort(tags)
	return tags, omitting
}

// buildPartial returns the items that a quorum has not replaced, or nil if it is too early for that or no key is decided.
func (f *setFetcher) buildPartial() *quorum.Listing {
	if f.client.env.Now() < f.deadline.at-f.partialMargin || f.held.GetControl().Record == nil {
		return nil
	}
	undecided, hasQuorum := f.listUndecided(f.options.MinControl, 0)
	if !hasQuorum {
		return nil
	}
	partial := f.held.Clone()
	partial.IsPartial, partial.Undecided = true, undecided
	for _, key := range undecided {
		partial.Remove(key)
	}
	return partial
}

// listUnconfirmed returns the voters whose votes are of no use, and those whose sets are slow and may have no honest voter.
func (f *setFetcher) listUnconfirmed() (failed, slow ring.Slots) {
	failed = f.votes.Filter(func(vote *message.Vote) bool { return vote.Version.Sequence <= f.options.MinControl })
	_, slow = f.listOverfull()
	for _, set := range f.sets {
		switch {
		case f.covered[set.version]:
		case set.voters&^set.failed == 0:
			failed |= set.voters
		case !f.votes.IncludesHonestMember(set.voters) && (f.tickCount > set.firstTick || set.failed != 0):
			slow |= set.voters
		}
	}
	return failed, slow
}

// addVotes takes the first vote of each member from latest, and a later one if that is of more use.
func (f *setFetcher) addVotes(latest *quorum.Tally) {
	failed, _ := f.listUnconfirmed()
	for slot := range latest.FilterStatus(message.VoteVersion).All() {
		vote, previous := latest.GetVote(slot), f.votes.GetVote(slot)
		isBetter := failed.Has(slot) || f.covered[vote.Version] && !f.covered[previous.Version] || previous.IsPartial && !vote.IsPartial
		if f.votes.Voted().Has(slot) && (!isBetter || vote == previous) {
			continue
		}
		f.votes.Retain(f.votes.Voted().Without(slot))
		f.votes.Add(f.route.Config.Members[slot].ID, vote)
		if !slices.ContainsFunc(f.sets, func(set *votedSet) bool { return set.version == vote.Version }) {
			f.sets = append(f.sets, &votedSet{version: vote.Version, latestRequests: map[record.Item]*fetchRequest{}, firstTick: f.tickCount})
		}
	}
}

// tick lets the voters that have failed try again from time to time.
func (f *setFetcher) tick() {
	f.tickCount++
	for _, set := range f.sets {
		if (f.tickCount-set.firstTick)%retryTickCount == 0 {
			set.failed = 0
		}
	}
}

// advance fetches a set with an honest voter at once, and the others once a quorum has voted or a tick has passed.
func (f *setFetcher) advance(latest *quorum.Tally) {
	f.addVotes(latest)
	for _, set := range f.sets {
		set.voters = f.votes.Filter(func(vote *message.Vote) bool { return vote.Version == set.version })
		for _, item := range set.missing {
			f.holders[item] |= set.voters
		}
	}
	f.sets = slices.DeleteFunc(f.sets, func(set *votedSet) bool { return set.voters == 0 })
	for _, set := range f.sets {
		f.dropCovered(set)
	}
	if f.isComplete(f.options.MinControl) {
		return
	}
	for _, set := range f.sets {
		isDue := f.votes.IncludesHonestMember(set.voters) || f.votes.IsQuorum(f.votes.Voted()) || f.tickCount > 0
		if isDue && !f.covered[set.version] {
			f.sendRequests(set)
		}
	}
}

// dropCovered shortens the missing items of set. An honest holder has verified an acknowledgement, which has no content.
func (f *setFetcher) dropCovered(set *votedSet) {
	control := f.held.GetControl().Record
	set.missing = slices.DeleteFunc(set.missing, func(item record.Item) bool {
		_, state := record.SplitInboxSequence(item.Version.Sequence)
		if control != nil && control.Kind == record.KindInbox && state == record.StateAcknowledged && f.hasHonestHolder(item) {
			f.held.Add(item, nil)
		}
		return f.held.Covers(item)
	})
	if set.isListed && len(set.missing) == 0 {
		f.covered[set.version] = true
	}
}

func (f *setFetcher) hasHonestHolder(item record.Item) bool {
	return f.votes.IncludesHonestMember(f.holders[item])
}

// setItems notes the items of set. It orders them so that a flood delays neither the control record nor other senders.
func (f *setFetcher) setItems(set *votedSet, items []record.Item) {
	counts := map[uint32]int{}
	var omittedTags []uint32
	for _, item := range items {
		tag := record.GetItemID(item.Key).GetTicketTag()
		counts[tag]++
		if item.IsOverflowMarker() {
			omittedTags = append(omittedTags, tag)
		}
	}
	getRank := func(item record.Item) int {
		if record.IsControlKey(item.Key) {
			return 0
		}
		return counts[record.GetItemID(item.Key).GetTicketTag()]
	}
	slices.SortStableFunc(items, func(a, b record.Item) int {
		// In an account, the devices that are left have the higher sequences.
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(b.Version.Sequence, a.Version.Sequence))
	})
	set.missing, set.isListed, f.omittedTags[set.version] = items, true, omittedTags
}
