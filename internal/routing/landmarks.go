package routing

import (
	"math"
	"time"

	"pollen.example/pollen/internal/directory"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
)

const (
	// landmarkRoundCount rounds, landmarkRoundInterval apart, keep one lost or queued datagram from deciding a distance.
	landmarkRoundCount    = 3
	landmarkRoundInterval = time.Second
	// maxLandmarkRetryDelay separates the rounds of a process that reaches no landmark.
	maxLandmarkRetryDelay = 10 * time.Minute
)

// GetLocation returns the location of the local process, or zero until it is measured.
func (r *Router) GetLocation() uint8 { return r.ranker.Distances.FindLocation() }

// listDistances returns what the discoveries have measured so far.
func (r *Router) listDistances(landmarks []directory.Landmark) (distances directory.Distances) {
	for _, landmark := range landmarks {
		if rtt := r.bootstrap[landmark.Index].rtt; rtt != 0 {
			distances = append(distances, message.Distance{Location: landmark.Location, Milliseconds: uint16(min(rtt.Milliseconds()+1, math.MaxUint16))})
		}
	}
	return distances
}

// measureDistances sets r.ranker.Distances after landmarkRoundCount rounds, or the first later one in which a landmark has answered.
func (r *Router) measureDistances(round int) {
	landmarks := directory.SelectLandmarks(r.listBootstrapContacts())
	if len(landmarks) < 2 {
		// Host names may add bootstrap peers.
		landmarks = nil
	}
	r.landmarks = landmarks
	distances := r.listDistances(landmarks)
	if round >= landmarkRoundCount && len(distances) > 0 {
		if r.ranker.Distances = distances; r.options.OnLocation != nil {
			r.options.OnLocation()
		}
		return
	}
	for _, landmark := range landmarks {
		if r.hasBudget(true, true) {
			r.discoverBootstrapID(landmark.Index, func(error) {})
		}
	}
	delay := ratelimit.ComputeBackoff(landmarkRoundInterval, maxLandmarkRetryDelay, max(round-landmarkRoundCount, 0))
	r.env.After(env.AddJitter(r.env, delay), func() { r.measureDistances(round + 1) })
}
