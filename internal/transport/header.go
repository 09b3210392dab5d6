package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"

	"pollen.example/pollen/internal/identity"
)

// form is the first byte of a datagram: the protocol version in the high four bits, and the
// layout in the low four.
type form uint8

const (
	protocolVersion = 3
	formMask        = 0x0f
)

const (
	// formLong names the sender by its ID, and formShort by the link ID.
	formLong form = protocolVersion<<4 | iota
	formShort
	// formResponse names a pending call of the receiver, which implies the sender.
	formResponse
	// formReset reports an unknown link ID. It and the following forms have no ciphertext.
	formReset
	formDiscover
	formIdentity
)

// exchangeID is the random number that binds responses to a request, and fragments to a message.
type exchangeID uint64

// header is the cleartext of a datagram, and the associated data of its ciphertext.
type header struct {
	form     form
	sender   identity.ID
	linkID   linkID
	exchange exchangeID
	counter  uint64
}

// layout gives the size of each field of a header. Absent fields have size zero.
type layout struct{ sender, linkID, counter int }

const (
	idSize       = len(identity.ID{})
	exchangeSize = 8
	tagSize      = chacha20poly1305.Overhead

	longHeaderSize     = 1 + idSize + exchangeSize + 4
	shortHeaderSize    = 1 + len(linkID{}) + exchangeSize + 4
	responseHeaderSize = 1 + exchangeSize + 8

	ipv4Overhead = 28
	ipv6Overhead = 48
)

var layouts = [...]layout{
	formLong & formMask:     {sender: idSize, counter: 4},
	formShort & formMask:    {linkID: len(linkID{}), counter: 4},
	formResponse & formMask: {counter: 8},
	formReset & formMask:    {linkID: len(linkID{})},
	// A discovery request has an unused sender field, so that it is as large as its answer.
	formDiscover & formMask: {sender: idSize},
	formIdentity & formMask: {sender: idSize},
}

func (h *header) appendTo(buffer []byte) []byte {
	sizes := layouts[h.form&formMask]
	buffer = append(buffer, byte(h.form))
	buffer = append(buffer, h.sender[:sizes.sender]...)
	buffer = append(buffer, h.linkID[:sizes.linkID]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.exchange))
	var counter [8]byte
	binary.LittleEndian.PutUint64(counter[:], h.counter)
	return append(buffer, counter[:sizes.counter]...)
}

// parseHeader returns the header of datagram and its size, which is zero if it is malformed.
func parseHeader(datagram []byte) (h header, size int) {
	if len(datagram) == 0 || len(datagram) > MaxDatagramSize || form(datagram[0]) < formLong || form(datagram[0]) > formIdentity {
		return header{}, 0
	}
	h.form = form(datagram[0])
	sizes := layouts[h.form&formMask]
	size = 1 + sizes.sender + sizes.linkID + exchangeSize + sizes.counter
	if h.isSealed() && len(datagram) <= size+tagSize || !h.isSealed() && len(datagram) != size {
		return header{}, 0
	}
	rest := datagram[1:size]
	rest = rest[copy(h.sender[:sizes.sender], rest):]
	rest = rest[copy(h.linkID[:sizes.linkID], rest):]
	var counter [8]byte
	copy(counter[:], rest[exchangeSize:])
	h.exchange, h.counter = exchangeID(binary.LittleEndian.Uint64(rest)), binary.LittleEndian.Uint64(counter[:])
	return h, size
}

func (h *header) isSealed() bool { return h.form < formReset }

// extractNonce returns the last 12 bytes of an encoded header. Where the sender chose the
// exchange ID, they hold all of it and 32 bits of the counter. In a response, a replayed request
// repeats the exchange ID, so they hold all 64 bits of the counter.
func extractNonce(encodedHeader []byte) []byte {
	return encodedHeader[len(encodedHeader)-chacha20poly1305.NonceSize:]
}

func newAEAD(key *[keySize]byte) cipher.AEAD {
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // The key size is constant.
	}
	return aead
}

// sealDatagram returns the datagram that carries f.
func sealDatagram(key *[keySize]byte, h *header, f *frame) []byte {
	buffer := h.appendTo(make([]byte, 0, longHeaderSize+maxFrameOverhead+f.padding+len(f.payload)+tagSize))
	size := len(buffer)
	buffer = f.appendTo(buffer)
	return newAEAD(key).Seal(buffer[:size], extractNonce(buffer[:size]), buffer[size:], buffer[:size])
}

// openDatagram authenticates and decrypts datagram. The result does not alias it.
func openDatagram(key *[keySize]byte, datagram []byte, headerSize int) ([]byte, error) {
	return newAEAD(key).Open(nil, extractNonce(datagram[:headerSize]), datagram[headerSize:], datagram[:headerSize])
}

// getIPSize returns the size, at the IP layer, of a datagram to or from address.
func getIPSize(address netip.AddrPort, datagramSize int) int {
	if address.Addr().Is4() {
		return datagramSize + ipv4Overhead
	}
	return datagramSize + ipv6Overhead
}
