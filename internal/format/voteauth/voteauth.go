// Package voteauth lets a client verify that votes from an untrusted forwarder are authentic, and were cast during its read.
//
// The Challenge of a read is a new public key. A member agrees on a secret with it, and returns a short MAC, the tag, of the
// digest of its votes. Only that member and the client can compute the tag, and the member needs the challenge, so every
// valid tag was made after the challenge had left the client. A forwarder cannot verify tags, until the client discloses
// the Secret of a read that has ended. See journal/vote-format.md.
package voteauth

import (
	"slices"

	"golang.org/x/crypto/blake2s"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// ChallengeSize is the encoded size of a Challenge.
	ChallengeSize = len(identity.ID{})
	// MaxItems is the largest number of reads in a round.
	MaxItems = 64
	// tagSize lets a guessed tag pass with probability 2^-32.
	tagSize = 4
)

// Challenge identifies one read.
type Challenge [ChallengeSize]byte

// Code implements wire.Value.
func (ch *Challenge) Code(c *wire.Codec) { c.Fixed(ch[:]) }

// Item is one member's answer to one read.
type Item struct {
	Challenge Challenge
	// Digest covers the keys of the read, and the member's votes for them.
	Digest [32]byte
}

type tag [tagSize]byte

// Code implements wire.Value.
func (t *tag) Code(c *wire.Codec) { c.Fixed(t[:]) }

// computeTag is keyed BLAKE2s. It covers member, because both parties hold tagKey.
func computeTag(tagKey [32]byte, member identity.ID, digest [32]byte) tag {
	mac, _ := blake2s.New256(tagKey[:]) // It fails only for a longer key.
	input := slices.Concat(member[:], digest[:])
	mac.Write(input)
	return tag(mac.Sum(input[:0]))
}

// Authenticator covers all items of one member in a round.
type Authenticator struct{ tags []tag }

// Code implements wire.Value.
func (a *Authenticator) Code(c *wire.Codec) { wire.Slice(c, &a.tags, MaxItems) }

// Signer is the side of a member.
type Signer struct {
	self    identity.ID
	deriver *packet.KeyDeriver
}

// NewSigner returns the Signer of the member that holds key.
func NewSigner(key *identity.Key, networkID [32]byte) *Signer {
	return &Signer{key.ID(), packet.NewKeyDeriver(key, networkID)}
}

// Authenticate returns the authenticator of 1 to MaxItems items. Each takes a key agreement.
func (s *Signer) Authenticate(items []Item) Authenticator {
	tags := make([]tag, len(items))
	for index, item := range items {
		// No client has a challenge that is not a valid key, so its tag stays zero.
		tagKey, err := s.deriver.DeriveTagKey(identity.ID(item.Challenge))
		if err == nil {
			tags[index] = computeTag(tagKey, s.self, item.Digest)
		}
	}
	return Authenticator{tags}
}
