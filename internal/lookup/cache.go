package lookup

import (
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/record"
)

const (
	// maxMinVersions is the number of most recently used keys for which reads are monotonic.
	maxMinVersions   = 32 << 10
	maxCachedRecords = 512
)

// minVersionEntry is the oldest state of a key that a read may return.
type minVersionEntry struct {
	version   record.Version
	isExpired bool
}

// versionCache remembers the newest version of each key that the client has returned or saved.
type versionCache struct {
	minVersions *lru.Cache[keyspace.Key, minVersionEntry]
	records     *lru.Cache[keyspace.Key, *record.Record]
}

func newVersionCache() *versionCache {
	minVersions := lru.New[keyspace.Key, minVersionEntry](maxMinVersions)
	records := lru.New[keyspace.Key, *record.Record](maxCachedRecords)
	return &versionCache{minVersions, records}
}

// getMinVersion returns the oldest version of key that a read may return.
func (c *versionCache) getMinVersion(key keyspace.Key) record.Version {
	minVersion, _ := c.minVersions.Get(key)
	return minVersion.version
}

// hasExpired reports whether version is the minimum version of key, and was returned as expired.
func (c *versionCache) hasExpired(key keyspace.Key, version record.Version) bool {
	minVersion, _ := c.minVersions.Get(key)
	return minVersion == minVersionEntry{version, true}
}

// markExpired records that the minimum version of key was returned as expired.
func (c *versionCache) markExpired(key keyspace.Key) {
	c.minVersions.Add(key, minVersionEntry{c.getMinVersion(key), true})
}

// getRecord returns an unpruned record of key, or nil. It may be below the minimum version.
func (c *versionCache) getRecord(key keyspace.Key) *record.Record {
	cached, _ := c.records.Get(key)
	return cached
}

// remember raises the minimum version of the key of r, which is verified.
func (c *versionCache) remember(r *record.Record) {
	key, version := r.Key(), r.Version()
	if version.Compare(c.getMinVersion(key)) < 0 {
		return
	}
	c.minVersions.Add(key, minVersionEntry{version, c.hasExpired(key, version)})
	if !r.Pruned {
		c.records.Add(key, r)
	}
}
