package rounds

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
)

const (
	// BusyHold is the time for which a pooled read waits for others in a busy group. It rises to message.MaxHold between
	// these utilizations, where the alternative is a longer wait for the processors.
	BusyHold                         = 200 * time.Millisecond
	highUtilization, fullUtilization = 0.75, 0.95
	// viewMargin is the utilization by which the view of a leader may exceed that of an entry.
	viewMargin = 0.1
	// Reads are pooled from idleUtilization of the median member, and all of them from pooledUtilization. The hold
	// reaches BusyHold at busyUtilization, well before queues grow.
	idleUtilization, pooledUtilization, busyUtilization = 0.2, 0.3, 0.4
	// The hold also rises between these utilizations of the leader's uplink. The leader accepts fewer reads above targetUpload.
	idleUpload, busyUpload, targetUpload = 0.2, 0.45, 0.6
	// reportLifetime is how long the reports of one round stand for the group.
	reportLifetime = time.Minute
	// The accepted share changes once in shareInterval, and rises by at least shareStep.
	shareInterval = 250 * time.Millisecond
	shareStep     = 1.0 / 32
	// maxLeaderQueue is the upload queue at which a leader declines every read.
	maxLeaderQueue = 100 * time.Millisecond
)

// loadState is the local view of the utilization, and of the time that a round takes.
type loadState struct {
	// groupUtilization is the median of the reports in the round that ended at reportedAt.
	groupUtilization float64
	reportedAt       time.Duration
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
	if env.IsRecent(s.load.reportedAt, s.env.Now(), reportLifetime) {
		return s.load.groupUtilization
	}
	return s.env.GetProcessorUtilization()
}

// drawShare returns a number in [0, 1) that is the same at all peers for one read and one salt.
func drawShare(read *servedRead, salt identity.ID) float64 {
	generator := rand.NewPCG(binary.LittleEndian.Uint64(read.id[8:]), binary.LittleEndian.Uint64(salt[:])^binary.LittleEndian.Uint64(read.id[16:]))
	return float64(generator.Uint64()>>11) / (1 << 53)
}

// shouldPool reports whether the group is too busy to give read a round of its own. Entries with similar views agree on most reads.
func (s *Server) shouldPool(read *servedRead) bool {
	return drawShare(read, identity.ID{}) < computeRamp(s.getGroupUtilization(), idleUtilization, pooledUtilization)
}

// computeHold returns how long a pooled read waits for others.
func (s *Server) computeHold() time.Duration {
	ofGroup := computeRamp(s.getGroupUtilization(), idleUtilization, busyUtilization)
	ofUplink := computeRamp(s.transport.GetUploadUtilization(), idleUpload, busyUpload)
	return time.Duration(max(ofGroup, ofUplink)*float64(BusyHold)) + computeExtraHold(s.getGroupUtilization())
}

func computeExtraHold(utilization float64) time.Duration {
	return time.Duration(computeRamp(utilization, highUtilization, fullUtilization) * float64(message.MaxHold-BusyHold))
}

// computeHoldLimit returns the hold that the local entry allows a leader.
func (s *Server) computeHoldLimit() time.Duration {
	return BusyHold + computeExtraHold(s.getGroupUtilization()+viewMargin)
}

// getShare returns the RelayedResults.Share of the local peer, which steers its upload to targetUpload.
func (s *Server) getShare() uint8 {
	l, now := &s.load, s.env.Now()
	if stepCount := (now - l.adjustedAt) / shareInterval; stepCount > 0 {
		l.adjustedAt = now
		if upload := s.transport.GetUploadUtilization(); upload > targetUpload {
			l.share *= max(targetUpload/upload, 0.5)
		} else {
			l.share = min(l.share+float64(stepCount)*shareStep*(1+4*(targetUpload-upload)), 1)
		}
	}
	return uint8(l.share * message.FullShare)
}

// isInShare reports whether leader accepts read while it advertises share.
func isInShare(read *servedRead, leader identity.ID, share uint8) bool {
	return drawShare(read, leader)*message.FullShare < float64(share)
}

// acceptsRead reports whether the local peer has the capacity to lead read.
func (s *Server) acceptsRead(read *servedRead) bool {
	return isInShare(read, s.transport.Self(), s.getShare()) && s.transport.GetQueueDelay() < maxLeaderQueue
}
