package certifier

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
)

// minCheckpointInterval bounds the number of checkpoints. A skipped one only makes a deadline earlier.
const minCheckpointInterval = 50 * time.Millisecond

// maxMissingCount limits the entries from which a refusal draws those that it names.
const maxMissingCount = 256

// checkpoint is what a member knew just before it stored a version. Each version that index lacks
// has a deadline of at least the earliest time in reading plus L, in each of configs.
type checkpoint struct {
	takenAt time.Duration
	index   store.Index
	reading timebound.Reading
	configs []*ring.Config
}

// allowsOmission reports whether claim expires by the deadline of every version that is newer than p.
func (p *checkpoint) allowsOmission(claim *certificate.Claim, config *ring.Config) bool {
	bounds, found := p.reading.Find(claim.Origin)
	return found && slices.Contains(p.configs, config) && claim.ExpiresAt <= bounds.Earliest+config.CertificateLifetime()
}

func (c *Certifier) takeCheckpoint() checkpoint {
	return checkpoint{c.Env.Now(), c.Store.Snapshot(), c.Time.Clock.Read(), c.ListConfigs()}
}

// checkpointLog holds recent checkpoints, the oldest first.
type checkpointLog []checkpoint

func (l *checkpointLog) add(now time.Duration, takeCheckpoint func() checkpoint) {
	if len(*l) == 0 || now-(*l)[len(*l)-1].takenAt >= minCheckpointInterval {
		l.removeExpired(now)
		*l = append(*l, takeCheckpoint())
	}
}

func (l *checkpointLog) removeExpired(now time.Duration) {
	*l = slices.DeleteFunc(*l, func(p checkpoint) bool { return now-p.takenAt > ring.MaxCertificateLifetime })
}

// listMissing applies the signing rule. If isTimely is false, the member cannot sign claim. Otherwise it
// can once state holds the returned entries, or newer ones; so at once if there are none.
func (c *Certifier) listMissing(claim *certificate.Claim, config *ring.Config, state store.Index) (missing []statesync.Entry, isTimely bool) {
	for _, p := range append(slices.Clip(c.checkpoints), c.takeCheckpoint()) {
		if p.allowsOmission(claim, config) {
			return listNewer(c.OmitUnacknowledged(config, p.index), state, config.Prefix, maxMissingCount), true
		}
	}
	return nil, false
}
