package admission

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// MaxRegistrationRate limits new entries per second. Puzzles reach MaxWork when
	// registrations and renewals together reach it.
	MaxRegistrationRate = 8000
	// PuzzleLifetime is the time within which a puzzle must be solved.
	PuzzleLifetime = time.Minute
	// demandWindow is the time constant of the demand estimate.
	demandWindow = 5 * time.Second
)

// Errors of Admit.
var (
	ErrInvalidSolution = errors.New("puzzle is expired, foreign or unsolved")
	ErrReplayed        = errors.New("puzzle was already used")
	ErrRateLimited     = errors.New("registration rate limit reached")
)

// Gate guards a Registry with proof of work and a rate limit.
type Gate struct {
	registry *Registry
	mac      hash.Hash
	limiter  ratelimit.Bucket
	random   *rand.Rand
	// evicted holds the puzzleIssuedAt of evicted entries for at least PuzzleLifetime.
	evicted *lru.Cache[identity.ID, uint64]
	// demand is the exponential average of solved puzzles per second, at demandAt.
	demand   float64
	demandAt time.Duration
}

// NewGate returns a gate whose puzzles no other gate accepts.
func NewGate(registry *Registry, random *rand.Rand) *Gate {
	g := &Gate{registry: registry, random: random}
	g.evicted = lru.New[identity.ID, uint64](MaxRegistrationRate * int(1+PuzzleLifetime/time.Second))
	var secret []byte
	for len(secret) < sha256.Size {
		secret = binary.BigEndian.AppendUint64(secret, random.Uint64())
	}
	g.mac = hmac.New(sha256.New, secret)
	return g
}

// EstimateDemand returns the recent number of solved puzzles per second.
func (g *Gate) EstimateDemand(now time.Duration) float64 {
	return g.demand * math.Exp(-float64(now-g.demandAt)/float64(demandWindow))
}

// ComputeWork returns the work of a puzzle for an address without entries. It grows
// exponentially with the demand, from MinWork to MaxWork.
func (g *Gate) ComputeWork(now time.Duration) uint32 {
	load := min(1, g.EstimateDemand(now)/MaxRegistrationRate)
	return uint32(MinWork * math.Pow(MaxWork/MinWork, load))
}

// IssuePuzzle returns the puzzle that id must solve to register from source. Each entry that
// the address already has adds the base work once more.
func (g *Gate) IssuePuzzle(id identity.ID, source netip.AddrPort, now time.Duration) *Puzzle {
	work := uint64(g.ComputeWork(now)) * uint64(1+g.registry.countAddressEntries(source.Addr()))
	puzzle := &Puzzle{IssuedAt: uint64(now), Work: uint32(min(work, MaxWork))}
	puzzle.Tag = g.computeTag(puzzle, id, source)
	return puzzle
}

// computeTag leaves out the port, because a NAT may change it between two requests.
func (g *Gate) computeTag(puzzle *Puzzle, id identity.ID, source netip.AddrPort) [16]byte {
	mac := g.mac
	mac.Reset()
	mac.Write(wire.Encode(&Puzzle{IssuedAt: puzzle.IssuedAt, Work: puzzle.Work}))
	mac.Write(id[:])
	mac.Write(source.Addr().Unmap().AsSlice())
	return [16]byte(mac.Sum(nil))
}

// Admit registers contact if nonce solves a puzzle that was issued to it at source. Each puzzle
// pays for one registration or renewal.
func (g *Gate) Admit(contact ring.Contact, source netip.AddrPort, puzzle *Puzzle, nonce uint64, now time.Duration) error {
	tag := g.computeTag(puzzle, contact.ID, source)
	if !hmac.Equal(tag[:], puzzle.Tag[:]) || now-time.Duration(puzzle.IssuedAt) > PuzzleLifetime || !puzzle.IsSolvedBy(nonce) {
		return ErrInvalidSolution
	}
	if g.isReplay(contact.ID, puzzle) {
		return ErrReplayed
	}
	if g.registry.findAt(contact.ID, source.Addr()) == nil {
		if !g.limiter.Take(now, ratelimit.Rate{Interval: time.Second / MaxRegistrationRate, Burst: MaxRegistrationRate}) {
			return ErrRateLimited
		}
		if evicted := g.registry.selectEviction(source.Addr(), g.random); evicted != nil {
			previous, _ := g.evicted.Get(evicted.Contact.ID)
			g.evicted.Add(evicted.Contact.ID, max(previous, evicted.puzzleIssuedAt))
			g.registry.Remove(evicted)
		}
	}
	entry, err := g.registry.Register(contact, source, now)
	if err != nil {
		return err
	}
	entry.puzzleIssuedAt = puzzle.IssuedAt
	g.demand, g.demandAt = g.EstimateDemand(now)+1/demandWindow.Seconds(), now
	return nil
}

func (g *Gate) isReplay(id identity.ID, puzzle *Puzzle) bool {
	latest := g.registry.Find(id)
	evictedIssuedAt, wasEvicted := g.evicted.Get(id)
	return latest != nil && puzzle.IssuedAt <= latest.puzzleIssuedAt || wasEvicted && puzzle.IssuedAt <= evictedIssuedAt
}

// Deregister ends the sampling of id if its latest registration solved the puzzle of puzzleIssuedAt.
func (g *Gate) Deregister(id identity.ID, puzzleIssuedAt uint64) {
	if entry := g.registry.Find(id); entry != nil && entry.puzzleIssuedAt == puzzleIssuedAt {
		g.registry.Abandon(id)
	}
}
