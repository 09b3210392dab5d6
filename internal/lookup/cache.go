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
	// unconfirmed is the record of version if the group may lose it. No read could succeed without it then.
	unconfirmed *record.Record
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
	return minVersion.isExpired && minVersion.version == version
}

// getRecord returns a record of key, or nil. It may be below the minimum version.
func (c *versionCache) getRecord(key keyspace.Key) *record.Record {
	if minVersion, _ := c.minVersions.Get(key); minVersion.unconfirmed != nil {
		return minVersion.unconfirmed
	}
	cached, _ := c.records.Get(key)
	return cached
}

// remember raises the minimum version to that of seen, which the client returns or has stored.
func (c *versionCache) remember(seen observation) {
	r := seen.Record
	if r == nil {
		return
	}
	key, version := r.Key(), r.Version()
	if version.Compare(c.getMinVersion(key)) < 0 {
		return
	}
	minVersion := minVersionEntry{version: version, isExpired: seen.Expired || c.hasExpired(key, version)}
	if !seen.isConfirmed {
		minVersion.unconfirmed = r
	}
	// A blob has one version, so it needs an entry only to stay expired.
	if r.Kind != record.KindBlob || seen.Expired {
		c.minVersions.Add(key, minVersion)
	}
	if !r.Pruned {
		c.records.Add(key, r)
	}
}
