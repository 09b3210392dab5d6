package netfile

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// maxAddressLength is that of the longest host name with a port.
const maxAddressLength = 260

// endpoint is a contact whose host may be a name.
type endpoint struct {
	id   identity.ID
	host string
	port uint16
	// isExtraSupervisor is unset for the first supervisor and the bootstrap peers.
	isExtraSupervisor bool
}

// Endpoints are the hosts of a network file or of an update, the supervisors first.
type Endpoints []endpoint

// ListEndpoints returns the hosts in update.
func ListEndpoints(update *ring.NetworkUpdate) (Endpoints, error) {
	var v validator
	endpoints := parseEndpoints(&v, update.SupervisorAddress, update.ListExtraSupervisors(), update.Bootstrap)
	return endpoints, v.err
}

func parseEndpoints(v *validator, supervisorAddress string, extra []ring.ListedSupervisor, bootstrap []string) Endpoints {
	endpoints := Endpoints{parseField(v, "supervisor.address", supervisorAddress, parseAddress)}
	for _, listed := range extra {
		parsed := parseField(v, "extra_supervisors.address", listed.Address, parseAddress)
		parsed.id, parsed.isExtraSupervisor = listed.Key, true
		endpoints = append(endpoints, parsed)
	}
	for _, entry := range bootstrap {
		endpoints = append(endpoints, parseField(v, "bootstrap", entry, parseEndpoint))
	}
	return endpoints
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
	if splitErr != nil || portErr != nil || port == 0 || host == "" || len(text) > maxAddressLength || strings.ContainsAny(host, " \t/@") {
		return endpoint{}, fmt.Errorf("%.120q is not host:port with a port from 1 to 65535", text)
	}
	if address, err := netip.ParseAddr(host); err == nil && address.IsUnspecified() {
		return endpoint{}, fmt.Errorf("%q is a wildcard, expected an address that other machines can reach", text)
	}
	return endpoint{host: host, port: uint16(port)}, nil
}
