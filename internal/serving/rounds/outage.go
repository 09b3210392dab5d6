package rounds

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/ring"
)

// outageRoundInterval separates the rounds of one leader during an outage.
const outageRoundInterval = time.Second

// outageProbeRate limits the queries of all local rounds to the silent members of an outage.
var outageProbeRate = ratelimit.Rate{Interval: time.Second, Burst: maxProbes}

// listOutageMembers returns the members of config that have been silent since a call timed out, if they are too many for a
// quorum by more than lost datagrams explain. During such an outage all reads are pooled, because they will probably fail.
func (s *Server) listOutageMembers(config *ring.Config) (silent ring.Slots) {
	for slot, member := range config.Members {
		if link := s.transport.GetLink(member.ID); link.FailureCount > 0 && !env.IsRecent(link.LastReceived, s.env.Now(), roundTimeout) {
			silent = silent.With(slot)
		}
	}
	if silent.Count() <= config.FaultLimit()+spareCount {
		return 0
	}
	return silent
}

// withholdSilentMembers moves the silent members of an outage from candidates to withheld, and probes those with the fewest timeouts.
func (r *round) withholdSilentMembers() {
	s := r.server
	r.silent = s.listOutageMembers(r.config)
	r.withheld = slices.DeleteFunc(slices.Clone(r.candidates), func(slot int) bool { return !r.silent.Has(slot) })
	r.candidates = slices.DeleteFunc(r.candidates, r.silent.Has)
	getFailureCount := func(slot int) int { return s.transport.GetLink(r.config.Members[slot].ID).FailureCount }
	slices.SortStableFunc(r.withheld, func(a, b int) int { return cmp.Compare(getFailureCount(a), getFailureCount(b)) })
	for ; len(r.withheld) > 0 && s.outageProbes.Take(r.startedAt, outageProbeRate); r.withheld = r.withheld[1:] {
		r.queryMember(r.withheld[0], r.request, false)
	}
}

// getOutageHold returns the time that read may wait for a round besides its hold.
func (read *servedRead) getOutageHold() time.Duration {
	if read.silent == 0 {
		return 0
	}
	return outageRoundInterval
}
