//go:build linux && kernelnat

// This test compares the NAT model with the masquerading of the Linux kernel. It needs root, ip and
// nft, and sends packets only between network namespaces that it creates:
//
//	go test -tags kernelnat -run Kernel -v ./internal/testnet/link

package link

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const mappingTimeout = 2 * time.Second

var namespacePrefix = fmt.Sprintf("pollen-nat-%d-", os.Getpid())

const namespaceSetup = `
HOME_NS=${P}home ROUTER_NS=${P}router REMOTE_NS=${P}remote
for name in $HOME_NS $ROUTER_NS $REMOTE_NS; do ip netns add $name; done
ip -n $ROUTER_NS link add lan type veth peer name eth netns $HOME_NS
ip -n $ROUTER_NS link add wan type veth peer name eth netns $REMOTE_NS
ip -n $HOME_NS address add 198.18.0.2/24 dev eth
ip -n $ROUTER_NS address add 198.18.0.1/24 dev lan
ip -n $ROUTER_NS address add 198.18.1.1/24 dev wan
ip -n $REMOTE_NS address add 198.18.1.2/24 dev eth
ip -n $REMOTE_NS address add 198.18.1.3/24 dev eth
ip -n $HOME_NS link set eth up
ip -n $REMOTE_NS link set eth up
ip -n $ROUTER_NS link set lan up
ip -n $ROUTER_NS link set wan up
ip -n $HOME_NS route add default via 198.18.0.1
ip netns exec $ROUTER_NS nft "table ip router {
  chain input { type filter hook input priority 0; policy drop; }
  chain postrouting { type nat hook postrouting priority 100; oifname wan masquerade $MASQUERADE_FLAGS; }
}"
ip netns exec $ROUTER_NS sysctl -q net.ipv4.ip_forward=1 \
  net.netfilter.nf_conntrack_udp_timeout=2 net.netfilter.nf_conntrack_udp_timeout_stream=2
`

// The endpoints of a natFixture. Only home is behind the NAT.
const (
	home = iota
	server
	serverOtherPort
	otherServer
)

// natFixture is a NAT with four endpoints: the model or the kernel.
type natFixture struct {
	addresses [4]netip.AddrPort
	// transmit returns the source address that the receiver saw, or zero if nothing arrived.
	transmit func(sender, receiver int, to netip.AddrPort) netip.AddrPort
	wait     func(time.Duration)
}

type natBehaviour struct {
	AcceptsReply, AcceptsOtherPort, AcceptsOtherHost bool
	ReusesPort, OutboundRefreshes, Expires           bool
	InboundRefreshes                                 bool
}

func observeNAT(f natFixture) (b natBehaviour) {
	sendOutbound := func(receiver int) netip.AddrPort { return f.transmit(home, receiver, f.addresses[receiver]) }
	external := sendOutbound(server)
	isAccepted := func(sender int) bool { return f.transmit(sender, home, external).IsValid() }
	b.AcceptsReply, b.AcceptsOtherPort, b.AcceptsOtherHost = isAccepted(server), isAccepted(serverOtherPort), isAccepted(otherServer)
	b.ReusesPort = sendOutbound(otherServer) == external
	const interval = mappingTimeout * 2 / 3
	f.wait(interval)
	sendOutbound(server)
	f.wait(interval)
	b.OutboundRefreshes = isAccepted(server)
	f.wait(interval)
	b.InboundRefreshes = isAccepted(server)
	f.wait(2 * interval)
	b.Expires = !isAccepted(server)
	return b
}

func newModelFixture(natType NATType) (f natFixture) {
	links := []*Link{
		newLink(0, Profile{NAT: NAT{Type: natType, Timeout: mappingTimeout}}),
		newLink(1, Profile{}), newLink(1, Profile{Site: Site{Instance: 1}}), newLink(2, Profile{}),
	}
	for index, l := range links {
		f.addresses[index] = l.Address()
	}
	var now time.Duration
	f.wait = func(duration time.Duration) { now += duration }
	f.transmit = func(sender, receiver int, to netip.AddrPort) netip.AddrPort {
		if from, delivered := transmit(now, links[sender], links[receiver], to); delivered {
			return from
		}
		return netip.AddrPort{}
	}
	return f
}

// createNamespaces runs script, which names each of its namespaces with the prefix $P.
func createNamespaces(t *testing.T, script string, variables ...string) {
	runScript := func(script string) {
		cmd := exec.Command("sh", "-ec", script)
		cmd.Env = append(append(os.Environ(), "P="+namespacePrefix), variables...)
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	t.Cleanup(func() { runScript(`cd /run/netns; for name in "$P"*; do ip netns delete $name; done`) })
	runScript(script)
}

func newKernelFixture(t *testing.T, masqueradeFlags string) (f natFixture) {
	createNamespaces(t, namespaceSetup, "MASQUERADE_FLAGS="+masqueradeFlags)
	var sockets [4]*net.UDPConn
	namespaces := []string{"home", "remote", "remote", "remote"}
	for index, address := range []string{"198.18.0.2:7000", "198.18.1.2:7000", "198.18.1.2:7001", "198.18.1.3:7000"} {
		f.addresses[index] = netip.MustParseAddrPort(address)
		sockets[index] = listenInNamespace(t, namespaces[index], f.addresses[index])
	}
	f.wait = time.Sleep
	f.transmit = func(sender, receiver int, to netip.AddrPort) netip.AddrPort {
		_, err := sockets[sender].WriteToUDPAddrPort([]byte{0}, to)
		require.NoError(t, err)
		require.NoError(t, sockets[receiver].SetReadDeadline(time.Now().Add(200*time.Millisecond)))
		_, from, _ := sockets[receiver].ReadFromUDPAddrPort(make([]byte, 1))
		return from
	}
	return f
}

func listenInNamespace(t *testing.T, name string, address netip.AddrPort) (socket *net.UDPConn) {
	namespace, err := os.Open("/run/netns/" + namespacePrefix + name)
	require.NoError(t, err)
	defer namespace.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // The thread stays locked, so it ends with the goroutine.
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
		}
	}()
	<-done
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func TestModelMatchesKernelNAT(t *testing.T) {
	for natType, masqueradeFlags := range map[NATType]string{PortRestricted: "", Symmetric: "fully-random"} {
		t.Run(string(natType), func(t *testing.T) {
			kernel, model := observeNAT(newKernelFixture(t, masqueradeFlags)), observeNAT(newModelFixture(natType))
			t.Logf("kernel %+v\nmodel %+v", kernel, model)
			// RFC 4787 makes the refresh by inbound packets optional, so the model is stricter.
			assert.True(t, kernel.InboundRefreshes)
			kernel.InboundRefreshes = false
			assert.Equal(t, kernel, model)
		})
	}
}
