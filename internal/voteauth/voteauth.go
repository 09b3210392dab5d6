// Package voteauth lets a client verify that votes from an untrusted forwarder are authentic, and were cast during its read.
//
// A round holds the reads of several clients, each with a random Challenge. A member hashes each challenge with the digest
// of its votes for that read, and signs the Merkle root of these leaves. The forwarder verifies the signatures, and sends
// each client their half-aggregate with the paths from its leaf. A root cannot exist before its leaves, so every vote in
// a valid Proof was cast after the challenge had left the client. See journal/vote-format.md.
package voteauth

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

const (
	// ChallengeSize makes it useless to collect votes for guessed challenges in advance.
	ChallengeSize = 12
	// MaxItems is the largest number of reads in a round.
	MaxItems = 1 << maxPathLength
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

// Authenticator covers all items of one member in a round.
type Authenticator struct {
	Signature identity.Signature
}

// Code implements wire.Value.
func (a *Authenticator) Code(c *wire.Codec) { a.Signature.Code(c) }

// GetAuthenticatorSize returns the encoded size of an Authenticator for a number of items.
func GetAuthenticatorSize(int) int { return len(identity.Signature{}) }

// Signer is the side of a member.
type Signer struct {
	key       *identity.Key
	networkID [32]byte
}

// NewSigner returns the Signer of the member that holds key.
func NewSigner(key *identity.Key, networkID [32]byte) *Signer { return &Signer{key, networkID} }

// Authenticate returns the authenticator of 1 to MaxItems items.
func (s *Signer) Authenticate(items []Item) Authenticator {
	return Authenticator{signMessage(s.key, buildMessage(s.networkID, buildTree(items).getRoot()))}
}

// Reader is the side of a client, for one read.
type Reader struct {
	// Challenge vouches only for calls that began before it left the process.
	Challenge Challenge
	networkID [32]byte
}

// NewReader returns a Reader with a new challenge from random.
func NewReader(networkID [32]byte, random *rand.Rand) *Reader {
	r := &Reader{networkID: networkID}
	for word := range slices.Chunk(r.Challenge[:], 4) {
		binary.LittleEndian.PutUint32(word, random.Uint32())
	}
	return r
}

// Verify returns the voters of proof that have authenticated, for the challenge of r, the digest that getVoter returns with
// their ID. Proof.Voters comes from the forwarder, so getVoter must accept any slot below ring.MaxGroupSize.
func (r *Reader) Verify(proof *Proof, getVoter func(slot int) (identity.ID, [32]byte)) ring.Slots {
	statements := make([]identity.Statement, 0, proof.Voters.Count())
	for _, b := range proof.branches {
		for slot := range b.voters.All() {
			id, digest := getVoter(slot)
			root := computeRoot(Item{r.Challenge, digest}, b.path)
			statements = append(statements, identity.Statement{Signer: id, Message: buildMessage(r.networkID, root)})
		}
	}
	if !verifyAggregate(&proof.aggregate, statements) {
		return 0
	}
	return proof.getSigners()
}
