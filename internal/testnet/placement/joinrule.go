package placement

import (
	"math/rand/v2"
	"slices"
)

// maxJoinAttempts bounds the search for a group that accepts a join under Commensal.
const maxJoinAttempts = 1000

// joinRule models the rules under which every peer is a member of exactly one group. A colluder
// rejoins until it lands in the target group, and then stays.
type joinRule struct {
	Options
	random *rand.Rand
	// regions holds the peers of each region. Cuckoo divides a group into several regions.
	regions         [][]int32
	regionsPerGroup int
	// peerRegions has the colluders first.
	peerRegions   []int32
	colluderCount int32
	groups        []groupCounts
	moved         []int32
}

type groupCounts struct {
	size, colluderCount int
	// receivedCount is the number of moved peers since the group last accepted a join.
	receivedCount int
}

func newJoinRule(options Options, random *rand.Rand) *joinRule {
	r := &joinRule{
		Options: options, random: random, regionsPerGroup: 1, colluderCount: int32(options.countColluders()),
		peerRegions: make([]int32, options.PeerCount), groups: make([]groupCounts, options.GroupCount),
	}
	if options.Rule == Cuckoo {
		r.regionsPerGroup = max(1, options.PeerCount/options.GroupCount/options.MoveCount)
	}
	r.regions = make([][]int32, options.GroupCount*r.regionsPerGroup)
	for peer := range r.peerRegions {
		r.movePeer(int32(peer))
	}
	return r
}

func (r *joinRule) runTick(tick int, rings []observer) {
	honestCount := r.PeerCount - int(r.colluderCount)
	leaveRate := float64(honestCount) * r.computeLeaveRate()
	rejoinRate := float64(r.colluderCount) * r.RejoinFactor * r.computeLeaveRate()
	for range roundRandomly(leaveRate+rejoinRate, r.random) {
		if r.random.Float64()*(leaveRate+rejoinRate) < leaveRate {
			r.rejoinPeer(r.colluderCount + int32(r.random.IntN(honestCount)))
		} else if peer := r.random.Int32N(r.colluderCount); int(r.peerRegions[peer])/r.regionsPerGroup != targetGroup {
			r.rejoinPeer(peer)
		}
	}
	if tick%ticksPerList == 0 {
		for group, counts := range r.groups {
			rings[0].observeGroup(group, counts.colluderCount, counts.size)
		}
	}
}

func (r *joinRule) rejoinPeer(peer int32) {
	r.removePeer(int(r.peerRegions[peer]), slices.Index(r.regions[r.peerRegions[peer]], peer))
	region, moveCount := r.chooseRegion()
	r.moved = r.moved[:0]
	for range moveCount {
		r.moved = append(r.moved, r.removePeer(region, r.random.IntN(len(r.regions[region]))))
	}
	r.addPeer(region, peer)
	for _, moved := range r.moved {
		r.movePeer(moved)
	}
}

// chooseRegion returns the region of a joining peer, and how many of its peers must move.
func (r *joinRule) chooseRegion() (region, moveCount int) {
	region = r.random.IntN(len(r.regions))
	switch r.Rule {
	case Cuckoo:
		return region, len(r.regions[region])
	case Commensal:
		for attempt := 0; attempt < maxJoinAttempts && r.groups[region].receivedCount < r.MoveCount-1; attempt++ {
			region = r.random.IntN(len(r.regions))
		}
		r.groups[region].receivedCount = 0
		size := len(r.regions[region])
		return region, min(size, roundRandomly(float64(r.MoveCount*size*r.GroupCount)/float64(r.PeerCount), r.random))
	default:
		return region, 0
	}
}

func (r *joinRule) movePeer(peer int32) {
	region := r.random.IntN(len(r.regions))
	r.addPeer(region, peer)
	r.groups[region/r.regionsPerGroup].receivedCount++
}

func (r *joinRule) addPeer(region int, peer int32) {
	r.regions[region], r.peerRegions[peer] = append(r.regions[region], peer), int32(region)
	r.countPeer(region, peer, 1)
}

func (r *joinRule) removePeer(region, index int) int32 {
	peers := r.regions[region]
	peer := peers[index]
	peers[index] = peers[len(peers)-1]
	r.regions[region] = peers[:len(peers)-1]
	r.countPeer(region, peer, -1)
	return peer
}

func (r *joinRule) countPeer(region int, peer int32, delta int) {
	counts := &r.groups[region/r.regionsPerGroup]
	counts.size += delta
	if peer < r.colluderCount {
		counts.colluderCount += delta
	}
}
