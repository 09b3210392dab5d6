// Package certificate defines the state certificate of a group, the short headers that authenticate
// its signers, and their verification. Package certified gives the rules.
package certificate

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/wire"
)

const (
	statementDomain = "pollen state certificate v1\x00"
	// wallToleranceSeconds is the largest difference between Claim.WallTime and a signer's wall clock.
	// It is fixed, so that a collector cannot make the expiry of many records undecidable.
	wallToleranceSeconds = 5
)

// Claim is what a collector proposes.
type Claim struct {
	Ref  ring.Ref
	Root store.Digest
	// ExpiresAt is E, the age of Origin from which Root may lack a saved write. It is in whole milliseconds.
	Origin    timebound.OriginID
	ExpiresAt time.Duration
	// WallTime is in Unix seconds.
	WallTime uint64
}

// Code implements wire.Value.
func (m *Claim) Code(c *wire.Codec) {
	m.Ref.Code(c)
	m.Root.Code(c)
	m.Origin.Code(c)
	timebound.CodeAge(c, &m.ExpiresAt)
	wire.Uint(c, &m.WallTime)
}

// MatchesWallTime reports whether a member whose wall clock shows wallTime may sign m.
func (m *Claim) MatchesWallTime(wallTime time.Time) bool {
	seconds := uint64(max(wallTime.Unix(), 0))
	return max(seconds, m.WallTime)-min(seconds, m.WallTime) <= wallToleranceSeconds
}

// Statement is what a member signs: a Claim, and what a reader must know of the member's configuration.
type Statement struct {
	Claim
	ConfigHash ring.Hash
	Era        uint16
	FaultLimit uint8
	Lifetime   time.Duration
}

// NewStatement returns the Statement of claim for the members of config.
func NewStatement(claim Claim, config *ring.Config) Statement {
	return Statement{claim, config.Hash(), config.Era, uint8(config.FaultLimit()), config.CertificateLifetime()}
}

// Code implements wire.Value.
func (s *Statement) Code(c *wire.Codec) {
	s.Claim.Code(c)
	s.ConfigHash.Code(c)
	wire.Uint(c, &s.Era)
	wire.Uint(c, &s.FaultLimit)
	timebound.CodeAge(c, &s.Lifetime)
}

// BuildSignedMessage returns the bytes that members sign.
func (s *Statement) BuildSignedMessage(networkID [32]byte) []byte {
	return wire.Append(append([]byte(statementDomain), networkID[:]...), s)
}

// HasPassed reports whether the wall clock of every honest signer had reached unixSeconds when it signed.
func (s *Statement) HasPassed(unixSeconds uint64) bool {
	return unixSeconds+wallToleranceSeconds <= s.WallTime
}

// IsBefore reports whether the wall clock of every honest signer stays below unixSeconds until s expires.
func (s *Statement) IsBefore(unixSeconds uint64) bool {
	return unixSeconds > s.WallTime+wallToleranceSeconds+uint64(ring.AddDrift(s.Lifetime)/time.Second)+1
}

// ComputeThreshold returns the number of signers that s needs among those of header, which may describe an
// earlier configuration. It is a quorum of both. So the honest signers, who are members of the configuration
// of s, intersect each of its quorums, and also the promises that let a recovery replace it.
//
// An earlier header can hold colluders that have left, which the fault limit of a recovery does not count. Its
// signers must intersect a majority even if it holds as many as it tolerates: 53 of 64.
func (s *Statement) ComputeThreshold(network *ring.Network, header *Header) int {
	headerSize := int(header.Size)
	threshold := computeQuorum(headerSize)
	if header.Ref != s.Ref {
		// Three sizes share one fault limit. The largest one counts, which is exact for a full group.
		size, colluderCount := min(3*int(s.FaultLimit)+3, network.GroupSize), headerSize-threshold
		threshold = max(threshold, computeQuorum(size), colluderCount+(size+1)/2)
	}
	return threshold
}

// Certificate shows that, until it expires, Root holds each saved write of its range or a newer version.
type Certificate struct {
	Statement
	Signature Multisignature
}

// Code implements wire.Value.
func (t *Certificate) Code(c *wire.Codec) {
	t.Statement.Code(c)
	t.Signature.Code(c)
}

// Verify checks the signature of t against the last header of a verified Chain.
func (t *Certificate) Verify(network *ring.Network, header *Header) error {
	if !header.Ref.Prefix.Covers(t.Ref.Prefix) {
		return fmt.Errorf("%w: the signers of %s cannot certify %s", ring.ErrUnproven, header.Ref, t.Ref)
	}
	return t.Signature.Verify(header, t.BuildSignedMessage(network.ID), t.ComputeThreshold(network, header))
}
