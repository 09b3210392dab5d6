package lookup

import (
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/record"
)

const (
	// maxMinVersions is the number of most recently used keys for which reads are monotonic.
	maxMinVersions = 32 << 10
	maxCachedBlobs = 512
)

// minVersionEntry is the oldest state of a key that a read may return.
type minVersionEntry struct {
	version   record.Version
	isExpired bool
	// record has that version. A group can lose it however many members have voted for it: before their
	// fsync, or in a reopening. No read of the key could then succeed without it.
	record *record.Record
}

// versionCache remembers the newest version of each key that the client has returned or saved.
type versionCache struct {
	minVersions *lru.Cache[keyspace.Key, minVersionEntry]
	blobs       *lru.Cache[keyspace.Key, *record.Record]
}

func newVersionCache() *versionCache {
	minVersions := lru.New[keyspace.Key, minVersionEntry](maxMinVersions)
	blobs := lru.New[keyspace.Key, *record.Record](maxCachedBlobs)
	return &versionCache{minVersions, blobs}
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

// getRecord returns the record of the minimum version of key, a cached blob, or nil.
func (c *versionCache) getRecord(key keyspace.Key) *record.Record {
	if minVersion, _ := c.minVersions.Get(key); minVersion.record != nil {
		return minVersion.record
	}
	cached, _ := c.blobs.Get(key)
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
	entry := minVersionEntry{version, seen.Expired || c.hasExpired(key, version), r}
	if r.Kind == record.KindBlob && !entry.isExpired {
		// Large values would fill the memory. A blob that its group has lost is unavailable once it leaves blobs.
		entry.record = nil
		c.blobs.Add(key, r)
	}
	c.minVersions.Add(key, entry)
}
