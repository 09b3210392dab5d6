package reader

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// refusalPenalty and failurePenalty are the reply times that a refusal, and a missing or invalid
	// answer, count as.
	refusalPenalty = 400 * time.Millisecond
	failurePenalty = 4 * time.Second
	// penaltyHalfLife is the time in which the excess of a reply time over the round trip halves.
	penaltyHalfLife = 2 * time.Minute
)

// serverStats is the measured time until a server's valid answer. A peer cannot fake a low one.
type serverStats struct{ replyTime, updatedAt time.Duration }

func (r *Reader) estimateReplyTime(id identity.ID) time.Duration {
	link := r.transport.GetLink(id)
	rtt := cmp.Or(link.RTT, rpc.AssumedRTT) + time.Duration(link.FailureCount)*refusalPenalty
	stats, _ := r.servers.Peek(id)
	return rtt + max(stats.replyTime-rtt, 0)>>((r.env.Now()-stats.updatedAt)/penaltyHalfLife)
}

func (r *Reader) addReplyTime(id identity.ID, sample time.Duration) {
	r.servers.Add(id, serverStats{(r.estimateReplyTime(id) + sample) / 2, r.env.Now()})
}

// rankServers returns the monitors of config, the fastest first. Those behind a NAT router come last.
func (r *Reader) rankServers(config *ring.Config) []int {
	slots, frontends := slices.Collect(config.Monitors().All()), config.Frontends()
	var scores [ring.MaxGroupSize]time.Duration
	for _, slot := range slots {
		// The random part spreads the clients of a hot key over servers at a similar distance.
		estimate := r.estimateReplyTime(config.Members[slot].ID)
		scores[slot] = estimate + time.Duration(r.env.Random().Int64N(int64(estimate/4+1)))
		if config.Members[slot].ID == r.transport.Self() {
			scores[slot] = 0
		} else if !frontends.Has(slot) {
			scores[slot] += refusalPenalty
		}
	}
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
	return slots
}
