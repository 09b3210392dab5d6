// Package savedport keeps a port that the system has chosen across restarts.
package savedport

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"pollen.example/pollen/internal/base/fileio"
)

// Listen binds address with bind. For port 0 it prefers the port of the previous run, which it
// keeps in the file of that name in directory. An empty directory disables that.
func Listen[S interface{ Close() error }](address, directory, name string, bind func(address string) (S, net.Addr, error)) (socket S, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return socket, fmt.Errorf("listen address %q is not host:port: %w", address, err)
	}
	path, isRemembered := filepath.Join(directory, name), directory != "" && cmp.Or(port, "0") == "0"
	if isRemembered {
		saved, _ := os.ReadFile(path) // Without a usable file, the system picks a port.
		if previous, err := strconv.ParseUint(string(saved), 10, 16); err == nil && previous != 0 {
			if socket, _, err := bind(net.JoinHostPort(host, string(saved))); err == nil {
				return socket, nil
			}
		}
	}
	socket, bound, err := bind(address)
	if err != nil || !isRemembered {
		return socket, err
	}
	_, port, _ = net.SplitHostPort(bound.String())
	_ = fileio.ReplaceCache(path, []byte(port)) // On a full disk, the next start picks another port.
	return socket, nil
}
