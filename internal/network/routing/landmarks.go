package routing

import (
	"math"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/message"
)

const (
	// landmarkRoundCount rounds, landmarkRoundInterval apart, keep one lost or queued datagram from deciding a distance.
	landmarkRoundCount    = 3
	landmarkRoundInterval = time.Second
	// maxLandmarkRetryDelay separates the rounds of a process that reaches no landmark.
	maxLandmarkRetryDelay = 4 * time.Minute
)

// GetLocation returns the location of the local process, or zero until it is measured.
func (r *Router) GetLocation() uint8 { return r.location }

// measureDistances updates ranker.Distances with each reply of a landmark. It sets the location after
// landmarkRoundCount rounds, or the first later one in which a landmark has answered.
func (r *Router) measureDistances(round int) {
	if round >= landmarkRoundCount && len(r.ranker.Distances) > 0 {
		r.location = r.ranker.Distances.FindLocation()
		if r.options.OnLocation != nil {
			r.options.OnLocation()
		}
		return
	}
	// Host names may add bootstrap peers.
	landmarks := directory.SelectLandmarks(r.listBootstrapContacts())
	for _, landmark := range landmarks {
		if len(landmarks) > 1 && r.hasBudget(true, true) {
			r.discoverBootstrapID(landmark.Index, func(error) { r.updateDistances(landmarks) })
		}
	}
	delay := ratelimit.ComputeBackoff(landmarkRoundInterval, maxLandmarkRetryDelay, max(round-landmarkRoundCount, 0))
	r.env.After(env.AddJitter(r.env, delay), func() { r.measureDistances(round + 1) })
}

func (r *Router) updateDistances(landmarks []directory.Landmark) {
	var distances directory.Distances
	for _, landmark := range landmarks {
		if rtt := r.bootstrap.peers[landmark.Index].rtt; rtt != 0 {
			milliseconds := uint16(min(rtt.Milliseconds()+1, math.MaxUint16))
			distances = append(distances, message.Distance{Location: landmark.Location, Milliseconds: milliseconds})
		}
	}
	if len(distances) >= len(r.ranker.Distances) {
		r.ranker.Distances = distances
	}
}
