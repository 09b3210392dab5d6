package pollen_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestClientOfAnOlderNetworkGetsBothVersions(t *testing.T) {
	slowtest.Skip(t)
	supervisor, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer supervisor.Close()
	// Version 3 answers discovery requests, and drops all other datagrams of version 4.
	go func() {
		buffer := make([]byte, 2048)
		for size, from, err := supervisor.ReadFrom(buffer); err == nil; size, from, err = supervisor.ReadFrom(buffer) {
			if buffer[0] == 0x34 {
				_, _ = supervisor.WriteTo(append([]byte{0x35}, buffer[1:size]...), from)
			}
		}
	}()
	owner := pollen.GenerateKey().Owner()
	file, err := netfile.Describe(&ring.Network{
		ID: [32]byte{1}, GroupSize: 4, GenesisPeers: 4, Timing: ring.DefaultTiming(),
		Supervisor: ring.Contact{ID: identity.ID(owner), Address: supervisor.LocalAddr().(*net.UDPAddr).AddrPort()},
	}).Encode()
	require.NoError(t, err)
	network, err := pollen.ParseNetwork(file)
	require.NoError(t, err)
	client, err := pollen.Open(network, pollen.Options{})
	require.NoError(t, err)
	defer client.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err = client.Get(ctx, pollen.Address{Owner: owner, Name: "name"})
	require.ErrorIs(t, err, pollen.ErrUnavailable)
	require.ErrorContains(t, err, "uses protocol version 3 and this program uses version 6")
}
