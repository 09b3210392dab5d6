package tunnel

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/packet"
)

const (
	// maxAliases limits the circuits to which a destination can reply.
	maxAliases = 1024
	// aliasPrefixBytes is the length of the IPv6 prefix that the transport limits as one source.
	aliasPrefixBytes = 7
)

// circuit is a blocked process, as its destination sees it.
type circuit struct {
	gateway netip.AddrPort
	id      circuitID
}

// aliasTable gives each circuit an alias: the address by which the local transport knows it.
// An alias means nothing to another process, and never reaches a socket.
type aliasTable struct {
	salt     uint64
	circuits *lru.Cache[netip.AddrPort, circuit]
}

func newAliasTable(e env.Env) *aliasTable {
	circuits := lru.New[netip.AddrPort, circuit](maxAliases)
	return &aliasTable{salt: e.Random().Uint64(), circuits: circuits}
}

// add returns the alias of c. The circuits of one gateway host share a prefix.
func (a *aliasTable) add(c circuit) netip.AddrPort {
	host := ratelimit.GetSource(c.gateway).Addr().As16()
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(host[:], a.salt))
	octets := [16]byte(digest[:16])
	octets[0] = packet.AliasFirstByte
	binary.LittleEndian.PutUint32(octets[aliasPrefixBytes:], uint32(c.id))
	alias := netip.AddrPortFrom(netip.AddrFrom16(octets), c.gateway.Port())
	a.circuits.Add(alias, c)
	return alias
}

func (a *aliasTable) resolve(alias netip.AddrPort) (circuit, bool) { return a.circuits.Get(alias) }
