package voteauth

import (
	"crypto/hmac"
	"math/rand/v2"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// MaxInvalidTags is the number of invalid tags of one member after which a Reader accepts no more from it. It limits the
// guesses of a forwarder.
const MaxInvalidTags = 8

// Secret lets its holder verify, and forge, the tags of one read.
type Secret identity.Seed

// Code implements wire.Value.
func (s *Secret) Code(c *wire.Codec) { c.Fixed(s[:]) }

// Reader is the side of a client, for one read.
type Reader struct {
	// Challenge vouches only for calls that began before it left the process.
	Challenge   Challenge
	secret      Secret
	deriver     *packet.KeyDeriver
	members     map[identity.ID]*memberKey
	isDisclosed bool
}

type memberKey struct {
	tagKey       [32]byte
	invalidCount int
}

// NewReader returns a Reader with a new challenge from random.
func NewReader(networkID [32]byte, random *rand.Rand) *Reader {
	return newReader(networkID, identity.GenerateKey(random))
}

// OpenReader returns the Reader of a disclosed secret, for an audit. Compare its Challenge with that of the read.
func OpenReader(networkID [32]byte, secret Secret) *Reader {
	return newReader(networkID, identity.NewKey(identity.Seed(secret)))
}

func newReader(networkID [32]byte, key *identity.Key) *Reader {
	return &Reader{
		Challenge: Challenge(key.ID()), secret: Secret(key.Seed()), deriver: packet.NewKeyDeriver(key, networkID),
		members: map[identity.ID]*memberKey{},
	}
}

// Disclose returns the secret of r, which verifies no tag afterwards.
func (r *Reader) Disclose() Secret {
	r.isDisclosed = true
	return r.secret
}

// Verify returns the voters of proof that have authenticated, for the challenge of r, the digest that getVoter returns with
// their ID. Proof.Voters comes from the forwarder, so getVoter must accept any slot below ring.MaxGroupSize. The first tag of
// each member takes a key agreement.
func (r *Reader) Verify(proof *Proof, getVoter func(slot int) (identity.ID, [32]byte)) (valid ring.Slots) {
	if r.isDisclosed || len(proof.tags) != proof.Voters.Count() {
		return 0
	}
	tags := proof.tags
	for slot := range proof.Voters.All() {
		id, digest := getVoter(slot)
		if r.verifyTag(id, digest, tags[0]) {
			valid = valid.With(slot)
		}
		tags = tags[1:]
	}
	return valid
}

func (r *Reader) verifyTag(id identity.ID, digest [32]byte, actual tag) bool {
	member := r.members[id]
	if member == nil {
		tagKey, err := r.deriver.DeriveTagKey(id)
		if err != nil {
			return false
		}
		member = &memberKey{tagKey: tagKey}
		r.members[id] = member
	}
	if member.invalidCount == MaxInvalidTags {
		return false
	}
	expected := computeTag(member.tagKey, id, digest)
	if hmac.Equal(expected[:], actual[:]) {
		return true
	}
	member.invalidCount++
	return false
}
