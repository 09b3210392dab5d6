package driver

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
)

// popularRankCount is the number of keys of each kind that reports call popular.
const popularRankCount = 4

// catalog lists the keys of one kind by descending popularity. The preloaded keys come first, and
// every machine derives them from their rank. Keys that this machine's peers create follow.
type catalog struct {
	cumulativeWeights []float64
	// keys holds the keys that this machine has used, by rank.
	keys map[int]*key
}

func (c *catalog) size() int { return len(c.cumulativeWeights) }

func (c *catalog) addRank(zipfExponent float64) (rank int) {
	rank = c.size()
	weight := math.Pow(float64(rank+1), -zipfExponent)
	if rank > 0 {
		weight += c.cumulativeWeights[rank-1]
	}
	c.cumulativeWeights = append(c.cumulativeWeights, weight)
	return rank
}

// chooseRank maps a uniform number in [0, 1) to a rank. The catalog must not be empty.
func (c *catalog) chooseRank(uniform float64) int {
	rank, _ := slices.BinarySearch(c.cumulativeWeights, uniform*c.cumulativeWeights[c.size()-1])
	return rank
}

// owner signs records. Each peer is the home of one owner.
type owner struct {
	// index is the argument of DeriveOwnerKey.
	index int
	id    identity.ID
	// home is nil if the peer is on another machine.
	home *process
}

func (d *driver) getOwner(index int) *owner {
	if d.owners[index] == nil {
		d.owners[index] = &owner{index: index, id: DeriveOwnerKey(d.scenario.Seed, index).ID()}
		if local := index / d.shard.MachineCount(); d.shard.Globalize(local) == index {
			d.owners[index].home = d.processes[local]
		}
	}
	return d.owners[index]
}

func (d *driver) getHomeOwner(p *process) *owner { return d.getOwner(p.number) }

// derivePreloadedKey deals the ranks to the workers in turn, and there to the initial honest peers.
func (d *driver) derivePreloadedKey(kind, rank int) key {
	worker := d.shard.SelectWorker(rank % d.shard.WorkerCount())
	honestCount, _ := d.countInitialPeers(worker)
	peerIndex := (rank/worker.WorkerCount() + kind*honestCount/len(d.catalogs)) % honestCount
	k := key{owner: d.getOwner(worker.Globalize(1 + peerIndex)), kind: kind, isSaved: true, isPopular: rank < popularRankCount}
	k.name = fmt.Sprintf("%s/%d", d.scenario.Records.Kinds[kind].Name, rank)
	d.setPosition(&k)
	return k
}

func (d *driver) getKey(kind, rank int) *key {
	keys := d.catalogs[kind].keys
	if keys[rank] == nil {
		keys[rank] = new(d.derivePreloadedKey(kind, rank))
	}
	return keys[rank]
}

// createKeys fills the catalogs. A machine holds only the preloaded keys that its peers own, and
// those that it loads: the workers load equal ranges of the key space.
func (d *driver) createKeys() {
	records := &d.scenario.Records
	d.owners, d.catalogs = map[int]*owner{}, make([]catalog, len(records.Kinds))
	share := 0.0
	for kind := range d.catalogs {
		d.catalogs[kind].keys = map[int]*key{}
		share += records.Kinds[kind].Share
		for total := int(math.Round(share * records.CountPerPeer * float64(d.scenario.PeerCount()))); d.nameCount < total; d.nameCount++ {
			d.addPreloadedKey(kind)
		}
	}
	d.chooseTargets()
}

func (d *driver) addPreloadedKey(kind int) {
	rank := d.catalogs[kind].addRank(d.scenario.Load.ZipfExponent)
	derived := d.derivePreloadedKey(kind, rank)
	loaderIndex, _ := bits.Mul64(binary.BigEndian.Uint64(derived.position[:]), uint64(d.shard.WorkerCount())) //nolint:gosec // It is positive.
	distance := (d.shard.WorkerIndex() + d.shard.WorkerCount() - int(loaderIndex)) % d.shard.WorkerCount()    //nolint:gosec // It is below WorkerCount.
	isLoaded := d.shard.WorkerIndex() >= 0 && distance <= maxStandbyRanges
	if !isLoaded && derived.owner.home == nil {
		return
	}
	k := new(derived)
	d.catalogs[kind].keys[rank], d.keys = k, append(d.keys, k)
	k.registerAtHome()
	if isLoaded {
		d.loadedKeys[distance] = append(d.loadedKeys[distance], k)
	}
}

// chooseTargets makes the most popular keys the targets of the attack.
func (d *driver) chooseTargets() {
	targetCount := min(d.scenario.Attack.CountTargetKeys(), d.nameCount)
	for rank := 0; len(d.targets) < targetCount; rank++ {
		for kind := range d.catalogs {
			if rank < d.catalogs[kind].size() && len(d.targets) < targetCount {
				k := d.getKey(kind, rank)
				k.isTarget = true
				d.targets, d.setup.TargetKeys = append(d.targets, k), append(d.setup.TargetKeys, k.position)
			}
		}
	}
	if targetCount == 0 {
		d.setup.TargetKeys = []keyspace.Key{{}}
	}
}
