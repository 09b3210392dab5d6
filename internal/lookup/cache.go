package lookup

import (
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/record"
)

const (
	// maxFloors is the number of most recently used keys for which reads are monotonic.
	maxFloors        = 32 << 10
	maxCachedRecords = 512
)

// versionFloor is the oldest state of a key that a read may return.
type versionFloor struct {
	version   record.Version
	isExpired bool
}

// versionCache remembers the newest version of each key that the client has returned or saved.
type versionCache struct {
	floors  *lru.Cache[keyspace.Key, versionFloor]
	records *lru.Cache[keyspace.Key, *record.Record]
}

func newVersionCache() *versionCache {
	floors := lru.New[keyspace.Key, versionFloor](maxFloors)
	records := lru.New[keyspace.Key, *record.Record](maxCachedRecords)
	return &versionCache{floors, records}
}

// getFloor returns the oldest version of key that a read may return.
func (c *versionCache) getFloor(key keyspace.Key) record.Version {
	floor, _ := c.floors.Get(key)
	return floor.version
}

// hasExpired reports whether version is the floor of key, and was returned as expired.
func (c *versionCache) hasExpired(key keyspace.Key, version record.Version) bool {
	floor, _ := c.floors.Get(key)
	return floor == versionFloor{version, true}
}

// markExpired records that the floor of key was returned as expired.
func (c *versionCache) markExpired(key keyspace.Key) {
	c.floors.Add(key, versionFloor{c.getFloor(key), true})
}

// getRecord returns an unpruned record of key, or nil. It may be below the floor.
func (c *versionCache) getRecord(key keyspace.Key) *record.Record {
	cached, _ := c.records.Get(key)
	return cached
}

// remember raises the floor of the key of r, which is verified.
func (c *versionCache) remember(r *record.Record) {
	key, version := r.Key(), r.Version()
	if version.Compare(c.getFloor(key)) < 0 {
		return
	}
	c.floors.Add(key, versionFloor{version, c.hasExpired(key, version)})
	if !r.Pruned {
		c.records.Add(key, r)
	}
}
