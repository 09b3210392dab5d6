package packet

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"pollen.example/pollen/internal/format/identity"
)

const (
	// Version changes only if older peers cannot skip what a newer one adds.
	Version = 6
	// MaxSize is the largest UDP payload on an untested path. It fits the smallest MTU of IPv6.
	MaxSize = 1232
	// MaxWideSize is the largest UDP payload that a receiver can ask for. With IPv6, it fits an MTU of 1,448 bytes.
	MaxWideSize = 1400
)

// Form is the first byte of a datagram: a version in the high four bits, and the layout in the low four.
type Form uint8

// The forms of this Version.
const (
	// FormLong names the sender by its ID, and FormShort by the link ID.
	FormLong Form = Version<<4 | iota
	FormShort
	// FormResponse names a pending call of the receiver, which implies the sender.
	FormResponse
	// FormReset reports an unknown link ID. It and the following forms have no ciphertext.
	FormReset
	_
	// FormIdentity answers FormDiscover. Its layout is the same in all versions.
	FormIdentity
)

// The forms that are the same in all versions, so that a peer can learn the version of any other.
const (
	// FormDiscover asks an address for its ID and version.
	FormDiscover Form = 0x34
	// FormProbe asks for a FormEcho, over UDP or on a stream. It and the following forms belong to
	// package tunnel.
	FormProbe Form = 0x28
	FormEcho  Form = 0x29
	// FormAddressed carries a datagram on a stream, with its destination or its source.
	FormAddressed Form = 0x2a
	// FormOutbound carries a datagram from a gateway to its destination, and FormInbound back.
	FormOutbound Form = 0x2b
	FormInbound  Form = 0x2c
)

// GetVersion returns the version of the sender of a FormIdentity.
func (f Form) GetVersion() int { return int(f >> 4) }

// IsIdentity reports whether f is the FormIdentity of any version.
func (f Form) IsIdentity() bool { return f&layoutMask == FormIdentity&layoutMask }

// IsSealed reports whether a ciphertext follows the header.
func (f Form) IsSealed() bool { return f >= FormLong && f < FormReset }

// GetOverhead returns the size of a datagram of form f without its plaintext.
func (f Form) GetOverhead() int {
	sizes := layouts[f&layoutMask]
	size := 1 + sizes.sender + sizes.linkID + ExchangeSize
	if f.IsSealed() {
		size += sealOverhead
	}
	return size
}

// VersionError reports a peer with which the local one cannot communicate.
type VersionError struct {
	Address netip.AddrPort
	Version int
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("the peer at %s uses protocol version %d and this program uses version %d; upgrade the older one", e.Address, e.Version, Version)
}

// Exchange is the random number that binds responses to a request, and fragments to a message.
type Exchange uint64

// Header is the cleartext of a datagram, and the associated data of its ciphertext.
type Header struct {
	Form     Form
	Sender   identity.ID
	LinkID   LinkID
	Exchange Exchange
}

// Sizes in bytes.
const (
	IDSize       = len(identity.ID{})
	ExchangeSize = 8
	// MaxOverhead is the overhead of FormLong.
	MaxOverhead = 1 + IDSize + ExchangeSize + sealOverhead
)

const layoutMask = 0x0f

// layouts gives the size of each optional field of a header. Absent fields have size zero.
var layouts = [layoutMask + 1]struct{ sender, linkID int }{
	FormLong & layoutMask:  {sender: IDSize},
	FormShort & layoutMask: {linkID: len(LinkID{})},
	FormReset & layoutMask: {linkID: len(LinkID{})},
	// A discovery request has an unused sender field, so that it is as large as its answer.
	FormDiscover & layoutMask: {sender: IDSize},
	FormIdentity & layoutMask: {sender: IDSize},
}

// AppendTo appends the encoding of h to buffer.
func (h *Header) AppendTo(buffer []byte) []byte {
	sizes := layouts[h.Form&layoutMask]
	buffer = append(buffer, byte(h.Form))
	buffer = append(buffer, h.Sender[:sizes.sender]...)
	buffer = append(buffer, h.LinkID[:sizes.linkID]...)
	return binary.LittleEndian.AppendUint64(buffer, uint64(h.Exchange))
}

// ParseHeader returns false if datagram is malformed, has another version, or belongs to package tunnel.
func ParseHeader(datagram []byte) (h Header, isValid bool) {
	if len(datagram) == 0 || len(datagram) > MaxWideSize {
		return Header{}, false
	}
	h.Form = Form(datagram[0])
	isHeaderOnly := h.Form == FormReset || h.Form == FormDiscover || h.Form.IsIdentity()
	plaintextSize := len(datagram) - h.Form.GetOverhead()
	isValid = h.Form.IsSealed() && plaintextSize > 0 || isHeaderOnly && plaintextSize == 0
	if !isValid {
		return Header{}, false
	}
	sizes, rest := layouts[h.Form&layoutMask], datagram[1:]
	rest = rest[copy(h.Sender[:sizes.sender], rest):]
	rest = rest[copy(h.LinkID[:sizes.linkID], rest):]
	h.Exchange = Exchange(binary.LittleEndian.Uint64(rest))
	return h, true
}

// AliasFirstByte puts the aliases of package tunnel in 100::/8, which is not routable.
const AliasFirstByte = 0x01

// IsAlias reports whether address stands for a process behind a gateway.
func IsAlias(address netip.AddrPort) bool {
	return address.Addr().Is6() && address.Addr().As16()[0] == AliasFirstByte
}

// GetIPSize returns the size, at the IP layer, of a datagram to or from address. An alias counts as
// IPv4, as it does in the padding of its requests.
func GetIPSize(address netip.AddrPort, datagramSize int) int {
	const ipv4Overhead, ipv6Overhead = 28, 48
	if address.Addr().Is4() || IsAlias(address) {
		return datagramSize + ipv4Overhead
	}
	return datagramSize + ipv6Overhead
}
