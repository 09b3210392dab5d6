package rounds

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// listUseful returns the voters in result that the client can probably count, for the key of read that has the fewest.
// own holds the local votes. Keys outside the configuration are ignored, because the client must read them elsewhere.
func listUseful(read *servedRead, result *message.ReadResult, own []message.Vote) ring.Slots {
	fewest := read.config.AllSlots()
	for index, key := range read.Keys {
		if !read.config.Prefix.Contains(key) {
			continue
		}
		if useful := listUsefulForKey(read.config, result, index, &own[index]); useful.Count() <= fewest.Count() {
			fewest = useful
		}
	}
	return fewest
}

func listUsefulForKey(config *ring.Config, result *message.ReadResult, keyIndex int, own *message.Vote) ring.Slots {
	sets := selectCommonRef(result, keyIndex)
	if len(sets) == 0 {
		return 0
	}
	limit := findCredibleVersion(config, sets)
	if own.Version.Compare(limit) > 0 {
		limit = own.Version
	}
	var useful, partial ring.Slots
	for _, set := range sets {
		if set.vote.Version.Compare(limit) <= 0 {
			useful |= set.voters
		}
		if set.vote.IsPartial {
			partial |= set.voters
		}
	}
	return quorum.LimitPartial(config, useful, partial)
}

// keyVote is one vote on one key, and the members that have cast it.
type keyVote struct {
	vote   *message.Vote
	voters ring.Slots
}

// selectCommonRef returns the votes on one key in the configuration that has the most.
func selectCommonRef(result *message.ReadResult, keyIndex int) []keyVote {
	sets := make([]keyVote, 0, len(result.Sets))
	for index := range result.Sets {
		if set := &result.Sets[index]; set.GetVote(result.Base, keyIndex).Status == message.VoteVersion {
			sets = append(sets, keyVote{set.GetVote(result.Base, keyIndex), set.Voters})
		}
	}
	var common ring.Ref
	bestCount := 0
	for _, candidate := range sets {
		var voters ring.Slots
		for _, set := range sets {
			if set.vote.Ref == candidate.vote.Ref {
				voters |= set.voters
			}
		}
		if voters.Count() > bestCount {
			common, bestCount = candidate.vote.Ref, voters.Count()
		}
	}
	return slices.DeleteFunc(sets, func(set keyVote) bool { return set.vote.Ref != common })
}

// findCredibleVersion returns the highest version that an honest member has reached, so that the client can fetch it.
func findCredibleVersion(config *ring.Config, sets []keyVote) record.Version {
	slices.SortFunc(sets, func(a, b keyVote) int { return b.vote.Version.Compare(a.vote.Version) })
	var reached ring.Slots
	for _, set := range sets {
		reached |= set.voters
		if reached.Count() > config.FaultLimit() {
			return set.vote.Version
		}
	}
	return record.Version{}
}
