package admission

import (
	"encoding/binary"
	"math"
	"net/netip"

	"pollen.example/pollen/internal/format/ring"
)

// Limits on what one network operator can register. They do not apply to loopback and private
// addresses, which only test networks and closed networks use.
const (
	// MaxSubnetWeight is the highest total sampling weight of one IPv4 /24 or IPv6 /48.
	MaxSubnetWeight = 32
	// MaxBlockWeight is the highest total sampling weight of one IPv4 /16 or IPv6 /32.
	MaxBlockWeight = 1024
	// MaxAddressEntries limits the entries of one IPv4 address or IPv6 /56.
	MaxAddressEntries = 1024
	// maxBlockAddresses limits the addresses of one IPv4 /16 or IPv6 /32 in RegistryCounts.Population.
	maxBlockAddresses = 16384
)

// address is the unit of sampling weight: one IPv4 address or one IPv6 /56.
type address struct {
	prefix  prefixKey
	entries []*Entry
	// index is the position in Registry.addresses.
	index int
	// subnet and block are nil for a local address.
	subnet, block *usage
	shard         ring.Shard
	isPublic      bool
}

// usage counts what is registered inside one capped prefix.
type usage struct {
	prefix       prefixKey
	addressCount int
}

// IsSameAddress reports whether a and b share one sampling weight.
func IsSameAddress(a, b netip.Addr) bool {
	return a.IsValid() && b.IsValid() && getAddressPrefix(a) == getAddressPrefix(b)
}

// prefixKey is an IP prefix of at most 56 bits, with its length in the lowest byte. It is a
// quarter of the size of a netip.Prefix, and much faster as a map key.
type prefixKey uint64

// Source identifies an address that has one sampling weight, or a subnet.
type Source prefixKey

// GetSource returns the address of e, or zero if that is not public. A subnet over its cap has only MaxSubnetWeight sources, which its addresses share.
// Otherwise it would keep its full weight in a sample that has used up many other addresses.
func (e *Entry) GetSource() Source {
	if !e.address.isPublic {
		return 0
	}
	prefix := e.address.prefix
	if subnet := e.address.subnet; subnet != nil && subnet.addressCount > MaxSubnetWeight {
		// Both families have 8 bits between the subnet and the address.
		prefix &^= prefixKey(1<<8-MaxSubnetWeight) << (64 - prefix&math.MaxUint8)
	}
	return Source(prefix)
}

// getSubnet returns the capped subnet of the address s, or zero if s is zero.
func (s Source) getSubnet() Source {
	var octets [16]byte
	binary.BigEndian.PutUint64(octets[:], uint64(s)&^math.MaxUint8)
	ip := netip.AddrFrom16(octets)
	if s&math.MaxUint8 == 32 {
		ip = netip.AddrFrom4([4]byte(octets[:4]))
	}
	if ip.IsUnspecified() {
		return 0
	}
	return Source(getSubnetPrefix(ip))
}

func getAddressPrefix(ip netip.Addr) prefixKey { return truncateAddress(ip, 32, 56) }
func getSubnetPrefix(ip netip.Addr) prefixKey  { return truncateAddress(ip, 24, 48) }
func getBlockPrefix(ip netip.Addr) prefixKey   { return truncateAddress(ip, 16, 32) }

func truncateAddress(ip netip.Addr, ipv4Length, ipv6Length uint64) prefixKey {
	octets := ip.As16()
	bits, length := binary.BigEndian.Uint64(octets[:]), ipv6Length
	if ip.Unmap().Is4() {
		bits, length = binary.BigEndian.Uint64(octets[8:])<<32, ipv4Length
	}
	return prefixKey(bits&^(math.MaxUint64>>length) | length)
}

// GetShardKey returns the key that selects the ring.Shard of ip. A block has one shard, so its caps are local to that.
func GetShardKey(ip netip.Addr) uint64 {
	if isLocal(ip) {
		return uint64(getAddressPrefix(ip))
	}
	return uint64(getBlockPrefix(ip))
}

func isLocal(ip netip.Addr) bool { return ip.IsLoopback() || ip.IsPrivate() }

// computeWeight returns 1, or less if the subnet or block of a is over its cap.
func (a *address) computeWeight() float64 {
	if a.subnet == nil {
		return 1
	}
	return min(1, MaxSubnetWeight/float64(a.subnet.addressCount), MaxBlockWeight/float64(a.block.addressCount))
}

// acquireAddress returns the address of ip, and creates it if it has no entries.
func (r *Registry) acquireAddress(ip netip.Addr) *address {
	prefix := getAddressPrefix(ip)
	a := r.addressesByPrefix[prefix]
	if a == nil {
		a = &address{prefix: prefix, index: len(r.addresses), shard: r.selectShard(GetShardKey(ip)), isPublic: ring.IsPublicAddress(ip.Unmap())}
		if a.isPublic {
			r.publicAddressCount++
		}
		if !isLocal(ip) {
			a.subnet, a.block = r.acquireUsage(getSubnetPrefix(ip)), r.acquireUsage(getBlockPrefix(ip))
		}
		r.addresses, r.addressesByPrefix[prefix] = append(r.addresses, a), a
	}
	return a
}

func (r *Registry) acquireUsage(prefix prefixKey) *usage {
	u := r.usages[prefix]
	if u == nil {
		u = &usage{prefix: prefix}
		r.usages[prefix] = u
	}
	u.addressCount++
	return u
}

func (r *Registry) releaseAddress(a *address) {
	r.addresses[len(r.addresses)-1].index = a.index
	r.addresses = removeUnordered(r.addresses, a.index)
	delete(r.addressesByPrefix, a.prefix)
	if a.isPublic {
		r.publicAddressCount--
	}
	if a.subnet == nil {
		return
	}
	for _, u := range [...]*usage{a.subnet, a.block} {
		u.addressCount--
		if u.addressCount == 0 {
			delete(r.usages, u.prefix)
		}
	}
}

// HasPublicAddress reports whether a peer is registered from a public address.
func (r *Registry) HasPublicAddress() bool { return r.publicAddressCount > 0 }

// countAddressEntries returns the entries that count against the limits of ip.
func (r *Registry) countAddressEntries(ip netip.Addr) int {
	if a := r.addressesByPrefix[getAddressPrefix(ip)]; a != nil && a.block != nil {
		return len(a.entries)
	}
	return 0
}

func (r *Registry) hasCapacity(ip netip.Addr) bool {
	return len(r.entries) < r.capacity && r.countAddressEntries(ip) < MaxAddressEntries
}

// removeUnordered moves the last element to index and shortens the slice.
func removeUnordered[T any](elements []*T, index int) []*T {
	last := len(elements) - 1
	elements[index], elements[last] = elements[last], nil
	return elements[:last]
}
