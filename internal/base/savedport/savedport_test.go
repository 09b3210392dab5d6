package savedport_test

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/savedport"
)

const assignedPort, busyPort = 5000, 6000

// fakeSocket is its port.
type fakeSocket uint16

func (fakeSocket) Close() error { return nil }

func bindFakeSocket(address string) (fakeSocket, net.Addr, error) {
	port := netip.MustParseAddrPort(address).Port()
	switch port {
	case busyPort:
		return 0, nil, errors.New("address in use")
	case 0:
		port = assignedPort
	}
	return fakeSocket(port), &net.UDPAddr{Port: int(port)}, nil
}

func TestListen(t *testing.T) {
	for name, test := range map[string]struct {
		address, saved, expectedSaved string
		expectedPort                  fakeSocket
	}{
		"saved port":      {"127.0.0.1:0", "4000", "4000", 4000},
		"busy saved port": {"127.0.0.1:0", "6000", "5000", assignedPort},
		"empty file":      {"127.0.0.1:0", "", "5000", assignedPort},
		"invalid file":    {"127.0.0.1:0", "70000", "5000", assignedPort},
		"explicit port":   {"127.0.0.1:3000", "4000", "4000", 3000},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path := filepath.Join(directory, "port")
			require.NoError(t, os.WriteFile(path, []byte(test.saved), 0o600))
			port, err := savedport.Listen(test.address, directory, "port", bindFakeSocket)
			require.NoError(t, err)
			require.Equal(t, test.expectedPort, port)
			saved, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, test.expectedSaved, string(saved))
		})
	}
}

func TestListenRejectsAnAddressWithoutPort(t *testing.T) {
	_, err := savedport.Listen("127.0.0.1", "", "port", bindFakeSocket)
	require.ErrorContains(t, err, "is not host:port")
}
