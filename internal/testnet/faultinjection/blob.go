package faultinjection

import (
	"time"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
)

// startBlobOperation saves a blob with a short lifetime, or reads an earlier one. Members forget such blobs during handoffs.
func (r *run) startBlobOperation() {
	c, startedAt := pickRandom(r.random, r.clients[:]...), r.network.WallTime()
	switch {
	case !c.Host.IsRunning():
	case len(r.expiringBlobs) == 0 || r.random.IntN(2) == 0:
		options := lookup.WriteOptions{
			Lifetime:  time.Second + r.drawDuration(faultDuration/2),
			OnAttempt: func(sent *record.Record) { r.attempted[sent.Version()] = true },
		}
		c.Node.Client.Put(r.owner, record.Record{Kind: record.KindBlob, Value: r.drawValue()}, options, func(saved *record.Record, err error) {
			if err == nil {
				r.expiringBlobs = append(r.expiringBlobs, saved)
			}
		})
	default:
		blob := pickRandom(r.random, r.expiringBlobs...)
		c.Node.Client.Get(blob.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
			switch {
			case result.Err != nil:
			case result.Record != nil:
				r.checkResult(blob.Key(), result, startedAt)
			case uint64(r.network.WallTime().Unix()) < blob.ExpiresAt:
				r.reportKeyViolation(blob.Key(), "stale read: blob %.8s is absent before its expiry time %d", blob.Key(), blob.ExpiresAt)
			default:
				r.countSuccess("blob_forgotten", nil)
			}
		})
	}
}
