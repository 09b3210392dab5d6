package ring

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
)

// Each supervisor may sign anything. Rendezvous hashing divides their work, so that adding or removing one moves only
// its own share.

const (
	// MaxSupervisors limits the supervisors of a network.
	MaxSupervisors = 16
	// signerDepth is the number of bits of a prefix that select its signer.
	signerDepth = 8
)

// Shard is the set of the supervisors with which a peer registers, by their indexes in Network.ListSupervisors.
type Shard uint16

// Has reports whether the supervisor with index belongs to s.
func (s Shard) Has(index int) bool { return index >= 0 && s&(1<<index) != 0 }

// CountSupervisors returns the length of ListSupervisors.
func (n *Network) CountSupervisors() int { return 1 + len(n.ExtraSupervisors) }

// ListSupervisors returns all supervisors, in the order of the network file.
func (n *Network) ListSupervisors() []Contact {
	return append([]Contact{n.Supervisor}, n.ExtraSupervisors...)
}

// GetSupervisor returns the supervisors in turn, for any index that is not negative.
func (n *Network) GetSupervisor(index int) Contact {
	index %= n.CountSupervisors()
	if index == 0 {
		return n.Supervisor
	}
	return n.ExtraSupervisors[index-1]
}

// PickSupervisor returns a random supervisor.
func (n *Network) PickSupervisor(random *rand.Rand) Contact {
	if len(n.ExtraSupervisors) == 0 {
		return n.Supervisor
	}
	return n.GetSupervisor(random.IntN(n.CountSupervisors()))
}

// FindSupervisor returns the index of id in ListSupervisors, or -1.
func (n *Network) FindSupervisor(id identity.ID) int {
	for index := range n.CountSupervisors() {
		if n.GetSupervisor(index).ID == id {
			return index
		}
	}
	return -1
}

// IsSupervisor reports whether id is the current key of a supervisor.
func (n *Network) IsSupervisor(id identity.ID) bool { return n.FindSupervisor(id) >= 0 }

// IsSupervisorAddress reports whether a supervisor has address.
func (n *Network) IsSupervisorAddress(address netip.AddrPort) bool {
	hasAddress := func(c Contact) bool { return c.Address == address }
	return hasAddress(n.Supervisor) || slices.ContainsFunc(n.ExtraSupervisors, hasAddress)
}

// SetSupervisorAddress sets the address of the supervisor with index. Copies of n keep theirs.
func (n *Network) SetSupervisorAddress(index int, address netip.AddrPort) {
	if index == 0 {
		n.Supervisor.Address = address
		return
	}
	n.ExtraSupervisors = slices.Clone(n.ExtraSupervisors)
	n.ExtraSupervisors[index-1].Address = address
}

// rankSupervisors returns the indexes of all supervisors, in an order that depends only on key and their IDs.
func (n *Network) rankSupervisors(key uint64) []int {
	var scores [MaxSupervisors]uint64
	indexes := make([]int, n.CountSupervisors())
	for index := range indexes {
		id := n.GetSupervisor(index).ID
		indexes[index], scores[index] = index, rand.NewPCG(binary.BigEndian.Uint64(id[:]), key).Uint64()
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(scores[b], scores[a]) })
	return indexes
}

// RankSigners returns the supervisors in the order in which they take on the lists of prefix. Siblings have the same
// order, so one supervisor orders their merge.
func (n *Network) RankSigners(prefix keyspace.Prefix) (signers []Contact) {
	for _, index := range n.rankSupervisors(getSignerKey(prefix)) {
		signers = append(signers, n.GetSupervisor(index))
	}
	return signers
}

func getSignerKey(prefix keyspace.Prefix) uint64 {
	if prefix.Length <= signerDepth {
		return 0
	}
	return prefix.Bits >> (64 - signerDepth)
}

// HaveSameSigners reports whether RankSigners has one result for a and b in every network.
func HaveSameSigners(a, b keyspace.Prefix) bool { return getSignerKey(a) == getSignerKey(b) }

// GetShardSize returns the number of supervisors with which a peer registers. It is the lowest with which any two
// failures leave nine tenths of the shards.
func (n *Network) GetShardSize() int {
	if n.CountSupervisors() >= 6 {
		return 2
	}
	return min(3, n.CountSupervisors())
}

// IsSharded reports whether a supervisor registers only part of the peers.
func (n *Network) IsSharded() bool { return n.GetShardSize() < n.CountSupervisors() }

// SelectShard returns the shard of the addresses with key.
func (n *Network) SelectShard(key uint64) (shard Shard) {
	if !n.IsSharded() {
		return 1<<n.CountSupervisors() - 1
	}
	for _, index := range n.rankSupervisors(key)[:n.GetShardSize()] {
		shard |= 1 << index
	}
	return shard
}

// hasCurrentSignature reports whether a current supervisor key has signed hash, which is about prefix, in domain.
func (n *Network) hasCurrentSignature(domain string, prefix keyspace.Prefix, hash Hash, signature identity.Signature) bool {
	message := buildSignedMessage(domain, hash)
	return slices.ContainsFunc(n.RankSigners(prefix), func(signer Contact) bool { return signer.ID.Verify(message, signature) })
}

// verifySupervisor is hasCurrentSignature, but also accepts the previous keys.
func (n *Network) verifySupervisor(domain string, prefix keyspace.Prefix, hash Hash, signature identity.Signature) bool {
	isSigner := func(key identity.ID) bool { return key.Verify(buildSignedMessage(domain, hash), signature) }
	isValid := n.hasCurrentSignature(domain, prefix, hash, signature) || slices.ContainsFunc(n.PreviousSupervisorKeys, isSigner)
	if !isValid {
		n.reportOutdated()
	}
	return isValid
}
