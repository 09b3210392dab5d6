package world

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/scenario"
)

// probeKind is the kind of the keys that belong to no record kind: absent keys and join probes.
const probeKind = -1

// probeValueSize is the size of a join probe.
const probeValueSize = 100

// key is one named record.
type key struct {
	position    keyspace.Key
	name        string
	owner       *process
	kind        int
	preloadSize int
	// isSaved is set by the first acknowledged write, and isWritten by a write after the preload.
	isSaved, isWritten     bool
	isTarget, isFlashCrowd bool
}

func (k *key) String() string { return k.owner.ownerID.String() + "/" + k.name }

// keyTable holds the keys that exist or that a write may have created.
type keyTable struct {
	keys      []*key
	targets   []*key
	popular   []zipfTable
	nameCount int
}

// zipfTable lists the keys of one kind by descending popularity.
type zipfTable struct {
	keys              []*key
	cumulativeWeights []float64
}

func (t *zipfTable) add(k *key, exponent float64) {
	weight := math.Pow(float64(len(t.keys)+1), -exponent)
	if len(t.keys) > 0 {
		weight += t.cumulativeWeights[len(t.keys)-1]
	}
	t.keys, t.cumulativeWeights = append(t.keys, k), append(t.cumulativeWeights, weight)
}

// choose maps a uniform number in [0, 1) to a key. The table must not be empty.
func (t *zipfTable) choose(uniform float64) *key {
	index, _ := slices.BinarySearch(t.cumulativeWeights, uniform*t.cumulativeWeights[len(t.keys)-1])
	return t.keys[index]
}

// createKeys deals the preloaded keys to the initial honest peers. The target keys are the most
// popular keys.
func (d *driver) createKeys() {
	records, owners := &d.scenario.Records, d.filterProcesses((*process).isHonestPeer)
	d.popular = make([]zipfTable, len(records.Kinds))
	for range int(math.Round(records.CountPerPeer * float64(d.scenario.PeerCount()))) {
		kind := d.chooseKind(func(kind *scenario.RecordKind) float64 { return kind.Share })
		k := d.addKey(owners[(len(d.popular[kind].keys)+kind*len(owners)/len(d.popular))%len(owners)], kind)
		k.preloadSize = d.drawValueSize(k)
		d.publishKey(k)
	}
	for rank := 0; len(d.targets) < min(d.scenario.Attack.CountTargetKeys(), len(d.keys)); rank++ {
		for _, table := range d.popular {
			if rank < len(table.keys) && len(d.targets) < d.scenario.Attack.CountTargetKeys() {
				table.keys[rank].isTarget = true
				d.targets = append(d.targets, table.keys[rank])
				d.setup.TargetKeys = append(d.setup.TargetKeys, table.keys[rank].position)
			}
		}
	}
	if len(d.targets) == 0 {
		d.setup.TargetKeys = []keyspace.Key{{}}
	}
}

// makeKey returns a key that was never used.
func (d *driver) makeKey(owner *process, kind int) *key {
	if owner.ownerID == (identity.ID{}) {
		owner.ownerID = DeriveOwnerKey(d.scenario.Seed, int(owner.spec.ID)).ID()
		owner.ownedKeys = make([][]*key, len(d.popular))
	}
	kindName := "probe"
	if kind != probeKind {
		kindName = d.scenario.Records.Kinds[kind].Name
	}
	d.nameCount++
	name := fmt.Sprintf("%s/%d", kindName, d.nameCount)
	return &key{position: record.DeriveKey(owner.ownerID, name), name: name, owner: owner, kind: kind}
}

// addKey returns a new key that the audit covers.
func (d *driver) addKey(owner *process, kind int) *key {
	k := d.makeKey(owner, kind)
	d.keys = append(d.keys, k)
	return k
}

// publishKey makes k the least popular key of its kind, and a key that its owner updates.
func (d *driver) publishKey(k *key) {
	if k.kind != probeKind {
		d.popular[k.kind].add(k, d.scenario.Load.ZipfExponent)
		k.owner.ownedKeys[k.kind] = append(k.owner.ownedKeys[k.kind], k)
	}
}

// chooseKind returns probeKind if no kind has a positive share.
func (d *driver) chooseKind(getShare func(*scenario.RecordKind) float64) int {
	chosen, uniform := probeKind, d.random.Float64()
	for index := range d.scenario.Records.Kinds {
		if share := getShare(&d.scenario.Records.Kinds[index]); share > 0 && uniform >= 0 {
			chosen, uniform = index, uniform-share
		}
	}
	return chosen
}

func (d *driver) drawValueSize(k *key) int {
	if k.kind == probeKind {
		return probeValueSize
	}
	return int(math.Round(d.scenario.Records.Kinds[k.kind].SizeBytes.Draw(d.random)))
}

// chooseLookupKey returns a key by popularity, or an absent key.
func (d *driver) chooseLookupKey() *key {
	kind := d.chooseKind(func(kind *scenario.RecordKind) float64 { return kind.LookupShare })
	if kind == probeKind || len(d.popular[kind].keys) == 0 || d.drawChance(d.scenario.Load.AbsentKeyShare) {
		return d.makeKey(d.processes[SupervisorID], probeKind)
	}
	return d.popular[kind].choose(d.random.Float64())
}

// chooseWriteKey returns one of the owner's keys, or a new one.
func (d *driver) chooseWriteKey(owner *process) *key {
	kind := d.chooseKind(func(kind *scenario.RecordKind) float64 { return kind.WriteShare })
	if owner.ownedKeys == nil || len(owner.ownedKeys[kind]) == 0 || (d.isCreatedByLoad(kind) && d.drawChance(d.scenario.Load.CreateShare)) {
		return d.addKey(owner, kind)
	}
	return owner.ownedKeys[kind][d.random.IntN(len(owner.ownedKeys[kind]))]
}

// isCreatedByLoad reports whether load.create_share applies to a kind: to the manifests, or to
// all kinds in a scenario without manifests.
func (d *driver) isCreatedByLoad(kind int) bool {
	isManifest := func(kind scenario.RecordKind) bool { return strings.Contains(kind.Name, "manifest") }
	return isManifest(d.scenario.Records.Kinds[kind]) || !slices.ContainsFunc(d.scenario.Records.Kinds, isManifest)
}
