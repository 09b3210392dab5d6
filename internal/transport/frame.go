package transport

import "encoding/binary"

// frameKind is the purpose of a frame.
type frameKind uint8

const (
	kindMessage frameKind = iota
	kindRequest
	kindReply
	// kindFetch asks for fragments of a reply, and kindMissing for fragments of a request.
	kindFetch
	kindMissing
	// kindForward asks a relay to pass a datagram on, which it does in a kindForwarded frame.
	kindForward
	kindForwarded
	// kindControl carries only cookies or padding. With the poll flag it is a challenge.
	kindControl
)

// The bits of the first byte of a frame.
const (
	kindMask = 1<<3 - 1

	flagOffer    = 1 << 3
	flagEcho     = 1 << 4
	flagFragment = 1 << 5
	flagPoll     = 1 << 6
	flagPadding  = 1 << 7
)

const (
	cookieSize         = 4
	fragmentHeaderSize = 6
	paddingHeaderSize  = 2
	maxFrameOverhead   = 1 + 2*cookieSize + fragmentHeaderSize + paddingHeaderSize
)

// frame is the plaintext of a datagram. Zero fields are not encoded.
type frame struct {
	kind frameKind
	// offer is a cookie for the receiver's address, and echo one that the receiver offered.
	offer, echo cookie
	fragment    fragmentHeader
	// poll marks the last frame of a burst, after which the receiver reports what it lacks.
	poll    bool
	padding int
	payload []byte
}

// fragmentHeader locates a fragment in its message.
type fragmentHeader struct {
	// digest tells apart the messages of one exchange.
	digest       uint32
	index, count uint8
}

func (k frameKind) isResponse() bool { return k == kindReply || k == kindMissing }

func (f *frame) isFragment() bool { return f.fragment.count > 0 }

func (f *frame) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, byte(f.kind))
	if f.offer != 0 {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(f.offer))
		buffer[start] |= flagOffer
	}
	if f.echo != 0 {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(f.echo))
		buffer[start] |= flagEcho
	}
	if f.isFragment() {
		buffer = append(binary.LittleEndian.AppendUint32(buffer, f.fragment.digest), f.fragment.index, f.fragment.count)
		buffer[start] |= flagFragment
	}
	if f.poll {
		buffer[start] |= flagPoll
	}
	if f.padding > 0 {
		buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(f.padding)), make([]byte, f.padding)...)
		buffer[start] |= flagPadding
	}
	return append(buffer, f.payload...)
}

// parseFrame returns false if data is malformed. The payload aliases data.
func parseFrame(data []byte) (f frame, valid bool) {
	valid = true
	consume := func(size int) []byte {
		if len(data) < size {
			valid = false
			return make([]byte, fragmentHeaderSize)
		}
		field := data[:size]
		data = data[size:]
		return field
	}
	flags := consume(1)[0]
	f.kind, f.poll = frameKind(flags&kindMask), flags&flagPoll != 0
	if flags&flagOffer != 0 {
		f.offer = cookie(binary.LittleEndian.Uint32(consume(cookieSize)))
	}
	if flags&flagEcho != 0 {
		f.echo = cookie(binary.LittleEndian.Uint32(consume(cookieSize)))
	}
	if flags&flagFragment != 0 {
		field := consume(fragmentHeaderSize)
		f.fragment = fragmentHeader{binary.LittleEndian.Uint32(field), field[4], field[5]}
		valid = valid && f.fragment.index < f.fragment.count && int(f.fragment.count) <= maxFragmentCount
	}
	if flags&flagPadding != 0 {
		f.padding = int(binary.LittleEndian.Uint16(consume(paddingHeaderSize)))
		consume(f.padding)
	}
	f.payload = data
	return f, valid
}
