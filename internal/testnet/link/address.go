package link

import "net/netip"

// The address plan. Consecutive hosts are in different /16 prefixes, and the first 65,024 hosts
// each have their own /24 prefix, so that the admission caps on prefixes do not apply.
const (
	// MaxHosts is the number of hosts that 127.0.0.0/8 can hold.
	MaxHosts = prefixCount * 256 * 256 / generationCount
	// MaxInstances is the number of processes that can share the address of one public host.
	MaxInstances = firstMappedPort - listenPort

	prefixCount     = 254 // 127.0.0.0/16 and 127.255.0.0/16 stay unused
	generationCount = 16
	listenPort      = 7000
	firstMappedPort = 7256
)

// Site identifies one process, independently of address changes and NAT mappings.
type Site struct {
	// Host selects the IP address and the region. It is below MaxHosts.
	Host int
	// Instance separates the processes of one Public host by port. It is zero behind NAT.
	Instance int
}

// Address returns the listening address of the site after changeCount address changes. The
// addresses repeat after 16 changes.
func (s Site) Address(changeCount int) netip.AddrPort {
	row := s.Host / prefixCount
	address := netip.AddrFrom4([4]byte{
		127, byte(1 + s.Host%prefixCount), byte(row), byte(row/256*generationCount + changeCount%generationCount),
	})
	return netip.AddrPortFrom(address, uint16(listenPort+s.Instance))
}

// FindSite returns the site that owns address, or false if address is outside the address plan.
func FindSite(address netip.AddrPort) (Site, bool) {
	if !address.Addr().Is4() || address.Port() < listenPort {
		return Site{}, false
	}
	octets := address.Addr().As4()
	if octets[0] != 127 || octets[1] == 0 || octets[1] > prefixCount {
		return Site{}, false
	}
	row := int(octets[3])/generationCount*256 + int(octets[2])
	site := Site{Host: row*prefixCount + int(octets[1]) - 1}
	if address.Port() < firstMappedPort {
		site.Instance = int(address.Port()) - listenPort
	}
	return site, true
}
