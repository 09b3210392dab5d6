package timebound

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

// reportedOriginCount covers the next origin, the one in use and the one before it.
const reportedOriginCount = 3

// Report is what the supervisor tells one peer about an origin. Its durations are lower bounds, so
// they remain true if the supervisor has paused.
type Report struct {
	Origin OriginID
	Age    time.Duration
	// Nonce is the peer's last one before the origin, or nil. It arrived NonceLead before the origin.
	Nonce     *Nonce
	NonceLead time.Duration
}

// Code implements wire.Value.
func (r *Report) Code(c *wire.Codec) {
	r.Origin.Code(c)
	CodeAge(c, &r.Age)
	wire.Optional(c, &r.Nonce)
	CodeAge(c, &r.NonceLead)
}

// ComputeBounds returns the bounds on the arrival of r. nonceAges holds the time since the peer drew
// each of its nonces.
func (r *Report) ComputeBounds(nonceAges map[Nonce]time.Duration) Bounds {
	bounds := Bounds{r.Origin, ring.SubtractDrift(r.Age), Unbounded}
	if r.Nonce != nil {
		if nonceAge, found := nonceAges[*r.Nonce]; found {
			bounds.Latest = ring.AddDrift(nonceAge) - ring.SubtractDrift(r.NonceLead)
		}
	}
	return bounds
}

// Ledger is the supervisor's record of origins and nonces. It is not durable: peers keep using the
// origins of an earlier process.
type Ledger struct {
	origins         []origin
	maxPollInterval time.Duration
	// arrivals holds the last two nonces of each peer, the newer one last.
	arrivals *lru.Cache[identity.ID, [2]arrival]
	// historyHash covers every nonce and origin so far. A supervisor that resumes from a snapshot of its
	// memory therefore does not give the ID of a known origin to another instant.
	historyHash [sha256.Size]byte
}

type origin struct {
	id        OriginID
	createdAt time.Duration
}

type arrival struct {
	nonce Nonce
	// isChained is set if the request has named a previous nonce.
	isChained bool
	arrivedAt time.Duration
}

// NewLedger returns a Ledger that remembers the nonces of maxPeerCount peers, each of which sends one
// within maxPollInterval. seed is random.
func NewLedger(maxPeerCount int, maxPollInterval time.Duration, seed uint64) *Ledger {
	l := &Ledger{maxPollInterval: maxPollInterval, arrivals: lru.New[identity.ID, [2]arrival](maxPeerCount)}
	binary.BigEndian.PutUint64(l.historyHash[:], seed)
	return l
}

func (l *Ledger) extendHistory(event []byte, now time.Duration) {
	l.historyHash = sha256.Sum256(append(binary.BigEndian.AppendUint64(l.historyHash[:], uint64(now)), event...))
}

// CreateOrigin names the instant now.
func (l *Ledger) CreateOrigin(now time.Duration) {
	l.extendHistory(nil, now)
	l.origins = append(l.origins[max(0, len(l.origins)+1-reportedOriginCount):], origin{OriginID(l.historyHash[:]), now})
}

// AddNonce records that nonce has arrived from peer, unless it may be a replay, which would displace a
// fresh one. It then returns the latest nonce of peer, which a fresh request can name as previous.
//
// previous is nil for build 770dcd6. Such a request counts only if no chained one has arrived within
// maxPollInterval, because it may be a recording from before the upgrade of peer.
func (l *Ledger) AddNonce(peer identity.ID, nonce Nonce, previous *Nonce, now time.Duration) (expectedPrevious *Nonce) {
	arrivals, _ := l.arrivals.Get(peer)
	latest := arrivals[1]
	isRolledBack := previous == nil && now-latest.arrivedAt > l.maxPollInterval
	switch {
	case latest.nonce == nonce:
	case !latest.isChained || isRolledBack || previous != nil && *previous == latest.nonce:
		l.arrivals.Add(peer, [2]arrival{latest, {nonce, previous != nil, now}})
		l.extendHistory(nonce[:], now)
	default:
		return &latest.nonce
	}
	return nil
}

// BuildReports returns the Report of each recent origin for peer.
func (l *Ledger) BuildReports(peer identity.ID, now time.Duration) (reports []Report) {
	arrivals, _ := l.arrivals.Peek(peer)
	for _, o := range l.origins {
		report := Report{Origin: o.id, Age: now - o.createdAt}
		for _, a := range arrivals {
			if a.arrivedAt != 0 && a.arrivedAt < o.createdAt {
				report.Nonce, report.NonceLead = &a.nonce, o.createdAt-a.arrivedAt
			}
		}
		reports = append(reports, report)
	}
	return reports
}
