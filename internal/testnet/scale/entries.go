package scale

import (
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
)

// EntryQuality describes the first three entry points that a client knew when its lookup began.
type EntryQuality struct {
	// KnownShare is the share of the lookups with any. The other figures cover only those.
	KnownShare report.Number `json:"known_share"`
	// MemberShare and HonestShare are the shares of the entries that were members, and honest ones.
	MemberShare report.Number `json:"member_share"`
	HonestShare report.Number `json:"honest_share"`
	// NoMemberShare is the share of the lookups without any member among them.
	NoMemberShare report.Number `json:"no_member_share"`
	// NearestHonest is the round-trip time to the nearest honest member among them. It fails if there is none.
	NearestHonest report.Latency `json:"nearest_honest"`
}

type entryTally struct {
	lookupCount, noMemberCount, entryCount, memberCount, honestCount int
	milliseconds                                                     report.Histogram
}

// add compares the entries that client knows of key with the members.
func (t *entryTally) add(client *peer, key keyspace.Key) {
	s, entries := client.study, client.node.Router.ListEntries(key)
	t.lookupCount++
	if len(entries) == 0 {
		return
	}
	members, previousCount, nearest := s.getGroup(key).members, t.memberCount, math.Inf(1)
	for _, entry := range entries[:min(len(entries), 3)] {
		t.entryCount++
		slot := slices.IndexFunc(members, func(p *peer) bool { return p.ID == entry.ID })
		if slot < 0 {
			continue
		}
		t.memberCount++
		if members[slot].profile.Role == link.Honest {
			t.honestCount++
			rtt := s.topology.RTT(client.profile.Site.Host, members[slot].profile.Site.Host)
			nearest = min(nearest, float64(rtt)/float64(time.Millisecond))
		}
	}
	t.milliseconds.Add(nearest)
	if t.memberCount == previousCount {
		t.noMemberCount++
	}
}

func (t *entryTally) merge(other *entryTally) {
	t.lookupCount, t.noMemberCount = t.lookupCount+other.lookupCount, t.noMemberCount+other.noMemberCount
	t.entryCount, t.memberCount, t.honestCount = t.entryCount+other.entryCount, t.memberCount+other.memberCount, t.honestCount+other.honestCount
	report.AddCounts(t.milliseconds, other.milliseconds)
}

func (t *entryTally) summarize() EntryQuality {
	knownCount, entryCount := report.Number(t.milliseconds.Count()), report.Number(t.entryCount)
	return EntryQuality{
		KnownShare: knownCount / report.Number(t.lookupCount), NoMemberShare: report.Number(t.noMemberCount) / knownCount,
		MemberShare: report.Number(t.memberCount) / entryCount, HonestShare: report.Number(t.honestCount) / entryCount,
		NearestHonest: report.NewLatency(t.milliseconds),
	}
}
