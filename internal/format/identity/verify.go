package identity

import (
	"crypto/rand"
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// minBatchSize is the smallest number of signatures that is faster to verify together.
const minBatchSize = 3

// verifyOptions select the validity rules of ZIP 215. Under them, unlike those of crypto/ed25519,
// a signature is valid in a batch exactly if it is valid alone, so all peers agree on it.
var verifyOptions = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// verified holds the digests of recent valid (key, signature, message) triples.
var verified, _ = lru.New[[sha256.Size]byte, struct{}](512)

// recurringSigners holds the expanded public keys of two groups, about 1.5 kB each.
var recurringSigners = cache.NewVerifier(cache.NewLRUCache(128))

// SetVerifyCacheSize sets how many valid signatures the process remembers. A process that hosts
// many peers raises it, so that each signature is verified once.
func SetVerifyCacheSize(entryCount int) { verified.Resize(entryCount) }

// Verify reports whether signature is the signature of id over message.
func (id ID) Verify(message []byte, signature Signature) bool {
	var batch Batch
	batch.Add(id, message, signature)
	return batch.Verify()
}

// Batch verifies several signatures together, at about 60% of the cost. The zero Batch is empty.
type Batch struct {
	// HasRecurringSigners caches the precomputation for each signer, which saves a third of later batches.
	HasRecurringSigners bool
	pending             []signedMessage
	hasInvalidPoint     bool
}

type signedMessage struct {
	signer    ID
	message   []byte
	signature Signature
	digest    [sha256.Size]byte
}

// Add adds the signature of signer over message, which must not change before Verify returns.
func (b *Batch) Add(signer ID, message []byte, signature Signature) {
	input := make([]byte, 0, 512)
	digest := sha256.Sum256(append(append(append(input, signer[:]...), signature[:]...), message...))
	switch {
	case verified.Contains(digest):
	case signer.matchesProofKey(message, signature):
		verified.Add(digest, struct{}{})
	default:
		b.pending = append(b.pending, signedMessage{signer, message, signature, digest})
	}
}

// Verify reports whether all signatures are valid.
func (b *Batch) Verify() bool {
	if b.hasInvalidPoint || !b.verifyPending() {
		return false
	}
	for _, s := range b.pending {
		verified.Add(s.digest, struct{}{})
	}
	return true
}

func (b *Batch) verifyPending() bool {
	batch := b.pending
	if len(batch) < minBatchSize {
		for index := range batch {
			if s := &batch[index]; !ed25519.VerifyWithOptions(s.signer[:], s.message, s.signature[:], verifyOptions) {
				return false
			}
		}
		return true
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(batch))
	if !b.HasRecurringSigners {
		verifier.ForceNoPublicKeyExpansion()
	}
	for index := range batch {
		if s := &batch[index]; b.HasRecurringSigners {
			recurringSigners.AddWithOptions(verifier, s.signer[:], s.message, s.signature[:], verifyOptions)
		} else {
			verifier.AddWithOptions(s.signer[:], s.message, s.signature[:], verifyOptions)
		}
	}
	return verifier.VerifyBatchOnly(rand.Reader)
}
