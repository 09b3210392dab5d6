package netfile

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
)

const resolveTimeout = 3 * time.Second

// endpoint is a contact whose host may be a name.
type endpoint struct {
	id   identity.ID
	host string
	port uint16
}

// FormatContact returns the bootstrap entry of a reachable contact.
func FormatContact(contact ring.Contact) string {
	if contact.ID == (identity.ID{}) {
		return contact.Address.String()
	}
	return contact.ID.String() + "@" + contact.Address.String()
}

func parseEndpoint(text string) (endpoint, error) {
	idText, address, hasID := strings.Cut(text, "@")
	if !hasID {
		return parseAddress(text)
	}
	parsed, err := parseAddress(address)
	if err == nil {
		parsed.id, err = identity.ParseID(idText)
	}
	return parsed, err
}

func parseAddress(text string) (endpoint, error) {
	host, portText, splitErr := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || host == "" || strings.ContainsAny(host, " \t/@") {
		return endpoint{}, fmt.Errorf("%.120q is not host:port with a port from 1 to 65535", text)
	}
	if address, err := netip.ParseAddr(host); err == nil && address.IsUnspecified() {
		return endpoint{}, fmt.Errorf("%q is a wildcard, expected an address that other machines can reach", text)
	}
	return endpoint{host: host, port: uint16(port)}, nil
}

// Resolved is a network whose host names are resolved. It has no exported fields, so that the
// public API can define an opaque type from it.
type Resolved struct {
	network *ring.Network
}

// Network returns the parameters, which the caller must not modify.
func (r *Resolved) Network() *ring.Network { return r.network }

// Resolve returns the network of f. A host name that does not resolve is logged to the default
// logger and left out, because cached routes or the other hosts may be enough.
func (f *File) Resolve() (*Resolved, error) {
	network, endpoints, err := f.convert()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	contacts := make([]ring.Contact, len(endpoints))
	var resolutions sync.WaitGroup
	for index, e := range endpoints {
		resolutions.Go(func() {
			address, err := resolveHost(ctx, e.host)
			if contacts[index].ID = e.id; err != nil {
				slog.Warn("host in the network file does not resolve", "host", e.host, "error", err)
				return
			}
			contacts[index].Address = netip.AddrPortFrom(address, e.port)
		})
	}
	resolutions.Wait()
	network.Supervisor = contacts[0]
	for _, contact := range contacts[1:] {
		if contact.IsReachable() {
			network.Bootstrap = append(network.Bootstrap, contact)
		}
	}
	return &Resolved{network}, nil
}

// resolveHost prefers IPv4, which more home networks can reach.
func resolveHost(ctx context.Context, host string) (netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap(), nil
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.Addr{}, err
	}
	index := slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Unmap().Is4() })
	return addresses[max(index, 0)].Unmap(), nil
}
