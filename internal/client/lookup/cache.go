package lookup

import (
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
)

const (
	// maxMinVersions is the number of most recently used keys for which reads are monotonic.
	maxMinVersions = 32 << 10
	maxCachedBlobs = 512
	// maxCachedItems limits the items of all cached listings.
	maxCachedItems = 16 << 10
	// maxConfirmedBytes limits the records of confirmed minimum versions, each with cachedRecordOverhead bytes beside its name and value.
	maxConfirmedBytes    = 16 << 20
	cachedRecordOverhead = 256
)

// minVersionEntry is the oldest state of a key that a read may return.
type minVersionEntry struct {
	version   record.Version
	isExpired bool
	// era is the latest one in which the range has had version. A rollback to a later era may have lost it.
	era uint16
	// unconfirmed is the record of version if few members hold it. No read could succeed without it once they are gone.
	unconfirmed *record.Record
}

// versionCache remembers the newest version of each key that the client has returned or saved.
type versionCache struct {
	minVersions *lru.Cache[keyspace.Key, minVersionEntry]
	// confirmed holds the other records of minVersions, which a group can still lose before its fsync. blobs
	// are apart, because large values would displace them.
	confirmed *lru.Weighted[keyspace.Key, *record.Record]
	blobs     *lru.Cache[keyspace.Key, *record.Record]
	// listings holds the latest result for each listing key, so that the next one fetches only the changes.
	listings *lru.Weighted[keyspace.Key, *quorum.Listing]
}

func newVersionCache() *versionCache {
	return &versionCache{
		minVersions: lru.New[keyspace.Key, minVersionEntry](maxMinVersions),
		confirmed:   lru.NewWeighted[keyspace.Key](maxMinVersions, maxConfirmedBytes, measureRecord),
		blobs:       lru.New[keyspace.Key, *record.Record](maxCachedBlobs),
		listings:    lru.NewWeighted[keyspace.Key](MaxWatches, maxCachedItems, (*quorum.Listing).Count),
	}
}

func measureRecord(r *record.Record) int { return cachedRecordOverhead + len(r.Name) + len(r.Value) }

// getMinVersion returns the oldest version of key that a read may return. Members forget an expired blob.
func (c *versionCache) getMinVersion(key keyspace.Key) record.Version {
	minVersion, _ := c.minVersions.Get(key)
	if minVersion.version.GetBlobExpiry() != 0 {
		return record.Version{}
	}
	return minVersion.version
}

// hasExpired reports whether version is the minimum version of key, and was returned as expired.
func (c *versionCache) hasExpired(key keyspace.Key, version record.Version) bool {
	minVersion, _ := c.minVersions.Get(key)
	return minVersion.isExpired && minVersion.version == version
}

// getEra returns the era in which the minimum version of key was last seen.
func (c *versionCache) getEra(key keyspace.Key) uint16 {
	minVersion, _ := c.minVersions.Get(key)
	return minVersion.era
}

// getRecord returns the newest record of key that is cached, or nil. One that was last seen before era is no result, unless
// it is final: the votes for older versions would confirm it, although a rollback has lost it.
func (c *versionCache) getRecord(key keyspace.Key, era uint16) *record.Record {
	minVersion, _ := c.minVersions.Get(key)
	cached := minVersion.unconfirmed
	if cached == nil {
		cached, _ = c.confirmed.Get(key)
	}
	if cached == nil {
		cached, _ = c.blobs.Get(key)
	}
	if cached != nil && minVersion.era < era && !cached.IsFinal() {
		return nil
	}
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
	entry := minVersionEntry{version: version, isExpired: seen.Expired || c.hasExpired(key, version), era: max(seen.Era, r.Era())}
	if previous, _ := c.minVersions.Get(key); previous.version == version {
		entry.era = max(entry.era, previous.era)
	}
	c.confirmed.Remove(key)
	switch {
	case r.Kind == record.KindBlob && !entry.isExpired:
		// A blob that its group has lost is unavailable once it leaves blobs.
		c.blobs.Add(key, r)
	case seen.isConfirmed:
		c.confirmed.Add(key, r)
	default:
		entry.unconfirmed = r
	}
	c.minVersions.Add(key, entry)
}
