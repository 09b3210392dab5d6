package rounds

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// BusyHold is the time for which a pooled read waits for others in a busy group. It rises to message.MaxHold between
	// these utilizations, where the alternative is a longer wait for the processors.
	BusyHold                         = 250 * time.Millisecond
	highUtilization, fullUtilization = 0.75, 0.95
	// minHold is the shortest wait that saves enough rounds to pay for the detour to a pooled leader.
	minHold = 130 * time.Millisecond
	// viewMargin is the utilization by which the view of a leader may exceed that of an entry.
	viewMargin = 0.1
	// Reads are pooled from idleUtilization of the median member, and all of them from pooledUtilization. The hold
	// reaches BusyHold at busyUtilization, before queues grow.
	idleUtilization, pooledUtilization, busyUtilization = 0.2, 0.3, 0.6
	// The hold also rises between these utilizations of the leader's uplink. The leader accepts fewer reads above targetUpload.
	idleUpload, busyUpload, targetUpload = 0.3, 0.6, 0.7
	// Between these utilizations of its uplink, an entry stops leading near reads.
	minNearUpload, maxNearUpload = 0.4, 0.55
	// memberCost is in bytes, and includes the replies to the client. demandWindow is the time constant of the demand.
	memberCost, demandWindow = 170, 4 * time.Second
	// entryShare is the part of the reads of a group that its busiest entry gets.
	entryShare = 0.45
	// The reports of one round stand for the group for reportLifetime, but show an overload only for overloadLifetime.
	reportLifetime, overloadLifetime = time.Minute, 5 * time.Second
	// The accepted share changes once in shareInterval. At minShare a leader accepts nothing, because its rounds would be too small.
	shareInterval, minShare = 250 * time.Millisecond, 0.1
	// maxLeaderQueue is the upload queue at which a leader declines every read.
	maxLeaderQueue = 100 * time.Millisecond
)

// loadState is the local view of the utilization, and of the time that a round takes.
type loadState struct {
	// groupUtilization is the median of the reports in the round that ended at reportedAt.
	groupUtilization float64
	reportedAt       time.Duration
	// roundDemand counts the reads of rounds, and entryDemand those of clients.
	roundDemand, entryDemand demandMeter
	// share is the part of all reads that the local peer leads if it is asked to.
	share      float64
	adjustedAt time.Duration
	// roundTime is a moving average over the local rounds with a quorum, and failedAt is when the latest one ended without.
	roundTime, failedAt time.Duration
}

// computeRamp returns 0 up to low, 1 from high, and rises linearly in between.
func computeRamp(value, low, high float64) float64 { return min(max((value-low)/(high-low), 0), 1) }

func (s *Server) getOwnUtilization() float64 {
	return min(max(s.env.GetProcessorUtilization(), s.transport.GetUploadUtilization()), 1)
}

// addReports takes the UtilizationPercent of most members. Faulty ones are too few to move the median.
func (s *Server) addReports(percents []uint8) {
	slices.Sort(percents)
	s.load.groupUtilization, s.load.reportedAt = float64(percents[len(percents)/2])/100, s.env.Now()
}

// getGroupUtilization falls back on the local processor. If that wrongly seems idle, the peer leads a round, and gets reports.
func (s *Server) getGroupUtilization() float64 {
	switch l, now := &s.load, s.env.Now(); {
	case env.IsRecent(l.reportedAt, now, overloadLifetime):
		return l.groupUtilization
	case env.IsRecent(l.reportedAt, now, reportLifetime):
		return min(l.groupUtilization, max(busyUtilization, s.env.GetProcessorUtilization()))
	}
	return s.env.GetProcessorUtilization()
}

// drawShare returns a number in [0, 1) that is the same at all peers for one read and one salt.
func drawShare(id ring.Hash, salt identity.ID) float64 {
	generator := rand.NewPCG(binary.LittleEndian.Uint64(id[8:]), binary.LittleEndian.Uint64(salt[:])^binary.LittleEndian.Uint64(id[16:]))
	return float64(generator.Uint64()>>11) / (1 << 53)
}

// shouldPool reports whether the group is too busy to give read a round of its own. Entries with similar views agree on most reads.
func (s *Server) shouldPool(read *servedRead) bool {
	return drawShare(read.id, identity.ID{}) < s.getPooledShare()
}

func (s *Server) getPooledShare() float64 {
	return computeRamp(max(s.getGroupUtilization(), s.getDemand()), idleUtilization, pooledUtilization)
}

// demandMeter is an exponential average of the utilization that the monitors' uplinks would have if no read shared its round.
type demandMeter struct {
	utilization float64
	updatedAt   time.Duration
}

func (m *demandMeter) getUtilization(now time.Duration) float64 {
	m.utilization, m.updatedAt = m.utilization*math.Exp(-float64(now-m.updatedAt)/float64(demandWindow)), now
	return m.utilization
}

// countReads adds reads of config to meter.
func (s *Server) countReads(meter *demandMeter, config *ring.Config, readCount int) {
	capacity := max(float64(config.Monitors().Count()*s.transport.GetUploadRate()), 1)
	meter.utilization = meter.getUtilization(s.env.Now()) + float64(readCount*config.Size()*memberCost)/capacity/demandWindow.Seconds()
}

// getDemand counts the reads in rounds. Few rounds ask a slow member, which extrapolates from the reads of its own clients.
func (s *Server) getDemand() float64 {
	return max(s.load.roundDemand.getUtilization(s.env.Now()), s.load.entryDemand.getUtilization(s.env.Now())/entryShare)
}

// computeHold returns how long a pooled read waits for others.
func (s *Server) computeHold() time.Duration {
	ofGroup := computeRamp(max(s.getGroupUtilization(), s.getDemand()), pooledUtilization, busyUtilization)
	ofUplink := computeRamp(s.transport.GetUploadUtilization(), idleUpload, busyUpload)
	return minHold + time.Duration(max(ofGroup, ofUplink)*float64(BusyHold-minHold)) + computeExtraHold(s.getGroupUtilization())
}

func computeExtraHold(utilization float64) time.Duration {
	return time.Duration(computeRamp(utilization, highUtilization, fullUtilization) * float64(message.MaxHold-BusyHold))
}

// computeHoldLimit returns the hold that the local entry allows a leader.
func (s *Server) computeHoldLimit() time.Duration {
	return BusyHold + computeExtraHold(s.getGroupUtilization()+viewMargin)
}

// getShares returns the parts of the reads that the local peer leads. That of the pooled ones steers its upload to targetUpload.
func (s *Server) getShares() message.Shares {
	l, now := &s.load, s.env.Now()
	if stepCount := (now - l.adjustedAt) / shareInterval; stepCount > 0 {
		l.adjustedAt = now
		// The measured utilization lags by seconds, so a full correction in each step would oscillate.
		factor := math.Pow(targetUpload/max(s.transport.GetUploadUtilization(), targetUpload/4), float64(min(stepCount, 16))/4)
		if s.transport.GetQueueDelay() >= maxLeaderQueue {
			factor = min(factor, 1) * 0.8
		}
		l.share = min(max(l.share*factor, minShare), 1)
	}
	nearShare := 1 - max(s.getPooledShare(), computeRamp(s.transport.GetUploadUtilization(), minNearUpload, maxNearUpload))
	shares := message.Shares{Near: uint8(nearShare * message.FullShare)}
	if l.share > minShare {
		shares.Pooled = uint8(l.share * message.FullShare)
	}
	return shares
}

// isInShare reports whether leader accepts the read id while it advertises shares. It drops the near reads in the order in which entries pool them.
func isInShare(id ring.Hash, leader identity.ID, shares message.Shares, isPooled bool) bool {
	if isPooled {
		return drawShare(id, leader)*message.FullShare < float64(shares.Pooled)
	}
	return (1-drawShare(id, identity.ID{}))*message.FullShare <= float64(shares.Near)
}

// acceptsRead reports whether the local peer has the capacity to lead the read id.
func (s *Server) acceptsRead(id ring.Hash, isPooled bool) bool {
	return isInShare(id, s.transport.Self(), s.getShares(), isPooled) && s.transport.GetQueueDelay() < maxLeaderQueue
}
