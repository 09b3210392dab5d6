package detector

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// slowDiskHeartbeatCount is the number of heartbeats for which a SlowDisk counts. Each slow statement renews it.
const slowDiskHeartbeatCount = 15

func (d *Detector) handleSlowDisk(request *rpc.Request, m *message.SlowDisk) {
	if peer := d.peers[request.From]; peer != nil {
		peer.syncDelay, peer.syncDelayAt = time.Duration(m.DelayMillis)*time.Millisecond, d.options.Env.Now()
	}
}

// GetQuorumSyncDelay returns the longest delay that more than FaultLimit members of config have recently
// reported for their disks. Every quorum includes one of those, and colluders cannot raise the result.
func (d *Detector) GetQuorumSyncDelay(config *ring.Config) time.Duration {
	delays := make([]time.Duration, config.Size())
	for slot, member := range config.Members {
		if peer := d.peers[member.ID]; peer != nil && env.IsRecent(peer.syncDelayAt, d.options.Env.Now(), slowDiskHeartbeatCount*d.options.Heartbeat) {
			delays[slot] = peer.syncDelay
		}
	}
	slices.Sort(delays)
	return delays[config.Quorum()-1]
}
