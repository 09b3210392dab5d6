package ring_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
)

func TestOnlyAFullGroupOfAPublicNetworkKeepsItsSizeByDefault(t *testing.T) {
	buildContact := func(host string) ring.Contact {
		address, _ := netip.ParseAddr(host)
		return ring.Contact{Address: netip.AddrPortFrom(address, 7400)}
	}
	for _, test := range []struct {
		supervisor, bootstrap        string
		minGroupSize, size, expected int
	}{
		{"203.0.113.1", "10.0.0.1", 0, 64, 64},
		{"10.0.0.1", "2001:db8::1", 0, 64, 64},
		{"unresolved", "10.0.0.1", 0, 64, 64},
		{"203.0.113.1", "10.0.0.1", 0, 63, 1},
		{"203.0.113.1", "10.0.0.1", 1, 64, 1},
		{"203.0.113.1", "10.0.0.1", 40, 50, 40},
		{"127.0.0.1", "::1", 0, 64, 1},
		{"192.168.0.1", "100.64.0.1", 0, 64, 1},
		{"127.0.0.1", "fd00::1", 64, 64, 64},
	} {
		parameters := ring.Network{
			Supervisor: buildContact(test.supervisor), Bootstrap: []ring.Contact{buildContact(test.bootstrap)},
			GroupSize: 64, MinGroupSize: test.minGroupSize,
		}
		current := &ring.Config{Members: make([]ring.Member, test.size)}
		require.Equal(t, test.expected, parameters.GetMinSuccessorSize(current), "%+v", test)
	}
}
