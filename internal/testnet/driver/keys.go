package driver

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/scenario"
)

// probeKind is the kind of the keys that belong to no record kind: absent keys and join probes.
const probeKind = -1

// probeValueSize is the size of a join probe.
const probeValueSize = 100

// minBlobSize keeps the values of two blobs distinct.
const minBlobSize = 16

// key is one named record or blob.
type key struct {
	position keyspace.Key
	name     string
	owner    *owner
	kind     int
	// isSaved is set for preloaded keys and by an acknowledged write, and isWritten by a write after the preload.
	isSaved, isWritten                bool
	isTarget, isFlashCrowd, isPopular bool
	// lastSent is the version that a write sent last, and lastWriteStart the start of that write.
	lastSent       Version
	lastWriteStart time.Duration
	// savedSequence is the highest that a write has saved.
	savedSequence uint64
}

func (k *key) String() string { return k.owner.id.String() + "/" + k.name }

// registerAtHome makes k a key that its owner updates.
func (k *key) registerAtHome() {
	if home := k.owner.home; home != nil {
		if home.ownedKeys == nil {
			home.ownedKeys = map[int][]*key{}
		}
		home.ownedKeys[k.kind] = append(home.ownedKeys[k.kind], k)
	}
}

// keyTable holds the keys that exist or that a write may have created.
type keyTable struct {
	// keys are those that this machine preloads or may write.
	keys []*key
	// loadedKeys holds the keys that this worker preloads, and then those of the workers before it.
	loadedKeys [1 + maxStandbyRanges][]*key
	targets    []*key
	catalogs   []catalog
	owners     map[int]*owner
	nameCount  int
}

// makeKey returns a key that was never used.
func (d *driver) makeKey(home *process, kind int) *key {
	kindName := "probe"
	if kind != probeKind {
		kindName = d.scenario.Records.Kinds[kind].Name
	}
	d.nameCount++
	k := &key{name: fmt.Sprintf("%s/%d", kindName, d.nameCount), owner: d.getHomeOwner(home), kind: kind}
	d.setPosition(k)
	return k
}

// getKind returns the record kind of k.
func (d *driver) getKind(k *key) *scenario.RecordKind {
	if k.kind == probeKind {
		return new(scenario.RecordKind)
	}
	return &d.scenario.Records.Kinds[k.kind]
}

// deriveInitialSize depends only on the owner and the name, so that all machines build the same record.
func (d *driver) deriveInitialSize(k *key) int {
	return int(math.Round(d.getKind(k).SizeBytes.Draw(rand.New(rand.NewChaCha8(record.DeriveKey(k.owner.id, k.name))))))
}

func (d *driver) setPosition(k *key) {
	k.position = record.DeriveKey(k.owner.id, k.name)
	if d.getKind(k).IsBlob {
		k.position = record.DeriveBlobKey(k.owner.id, sha256.Sum256(d.buildInitialDraft(k).BuildRecord(0).Value), 0)
	}
}

func (d *driver) buildInitialDraft(k *key) Draft {
	draft := Draft{Owner: k.owner.index, Name: k.name, Key: k.position, ValueSize: d.deriveInitialSize(k)}
	if d.getKind(k).IsBlob {
		draft.Kind, draft.ValueSize = record.KindBlob, max(minBlobSize, draft.ValueSize)
	}
	return draft
}

// drawDraft returns the record of a write after the preload.
func (d *driver) drawDraft(k *key) Draft {
	draft, kind := d.buildInitialDraft(k), d.getKind(k)
	switch {
	case kind.IsBlob:
	case kind.DeleteShare > 0 && d.drawBernoulli(kind.DeleteShare):
		draft.Kind, draft.ValueSize = record.KindTombstone, 0
	default:
		draft.ValueSize = d.drawValueSize(k)
		if kind.LifetimeSeconds != nil {
			draft.ExpiresAt = d.backend.WallTime().Add(d.drawSeconds(kind.LifetimeSeconds)).Unix()
		}
	}
	return draft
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
		catalog := &d.catalogs[k.kind]
		catalog.keys[catalog.addRank(d.scenario.Load.ZipfExponent)] = k
		k.registerAtHome()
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
	if kind == probeKind || d.catalogs[kind].size() == 0 || d.drawBernoulli(d.scenario.Load.AbsentKeyShare) {
		return d.makeKey(d.processes[SupervisorID], probeKind)
	}
	return d.getKey(kind, d.catalogs[kind].chooseRank(d.random.Float64()))
}

// chooseWriteKey returns one of the owner's keys, or a new one.
func (d *driver) chooseWriteKey(owner *process) *key {
	kind := d.chooseKind(func(kind *scenario.RecordKind) float64 { return kind.WriteShare })
	if len(owner.ownedKeys[kind]) == 0 || d.scenario.Records.Kinds[kind].IsBlob || (d.isCreatedByLoad(kind) && d.drawBernoulli(d.scenario.Load.CreateShare)) {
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
