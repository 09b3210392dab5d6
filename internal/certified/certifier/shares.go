package certifier

import (
	"slices"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/ring"
)

// maxExcludedSigners limits the remembered senders of invalid shares.
const maxExcludedSigners = 256

// shareSet collects the shares of one message from the signers of a table.
type shareSet struct {
	table     *certificate.KeyTable
	message   []byte
	threshold int
	// excluded holds the senders of invalid shares. Finding one takes a dozen pairings, so it is not done twice.
	excluded *lru.Cache[identity.ID, struct{}]

	signers ring.Slots
	shares  [ring.MaxGroupSize]bls.Share
}

func (s *shareSet) addShare(sender identity.ID, share *bls.Share) {
	if slot := s.table.FindSlot(sender); slot >= 0 && share != nil && !s.excluded.Contains(sender) {
		s.signers, s.shares[slot] = s.signers.With(slot), *share
	}
}

func (s *shareSet) hasThreshold() bool { return s.signers.Count() >= s.threshold }

func (s *shareSet) sumShares(signers ring.Slots) bls.Signature {
	var shares []bls.Share
	for slot := range signers.All() {
		shares = append(shares, s.shares[slot])
	}
	return bls.Aggregate(shares...)
}

// buildMultisignature removes the invalid shares, and combines the others if they reach the threshold.
func (s *shareSet) buildMultisignature() (signature certificate.Multisignature, isValid bool) {
	for attempt := 0; attempt < 2 && s.hasThreshold(); attempt++ {
		signature = s.table.BuildMultisignature(s.signers, s.sumShares(s.signers))
		if signature.Verify(s.table.GetHeader(), s.message, s.threshold) == nil {
			return signature, true
		}
		s.removeInvalidShares(slices.Collect(s.signers.All()))
	}
	return signature, false
}

// removeInvalidShares finds the invalid shares among slots by bisection.
func (s *shareSet) removeInvalidShares(slots []int) {
	var signers ring.Slots
	var keys []bls.PublicKey
	for _, slot := range slots {
		signers, keys = signers.With(slot), append(keys, s.table.Signers[slot].Key)
	}
	switch keySum, _ := bls.SumKeys(keys, nil); {
	case bls.Verify(keySum, nil, s.message, s.sumShares(signers)):
	case len(slots) == 1:
		s.signers &^= signers
		s.excluded.Add(s.table.Signers[slots[0]].ID, struct{}{})
	default:
		s.removeInvalidShares(slots[:len(slots)/2])
		s.removeInvalidShares(slots[len(slots)/2:])
	}
}
