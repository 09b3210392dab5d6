package transport

import (
	"encoding/binary"
	"math"
	"time"

	"pollen.example/pollen/internal/format/packet"
)

// frameKind is the purpose of a frame. A receiver skips the kinds that it does not know.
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
	// kindOffer carries a cookie for the receiver's address. With the poll flag it is a challenge.
	kindOffer
	// kindEcho returns a cookie that the receiver has offered.
	kindEcho
	kindPadding
	// kindLowMTU asks for datagrams with small fragments.
	kindLowMTU
	// kindDelayedReply is the encoding of a kindReply with an argument.
	kindDelayedReply
)

// The bits of the first byte of a frame.
const (
	kindMask = 1<<4 - 1

	flagPoll     = 1 << 4
	flagExchange = 1 << 5
	flagFragment = 1 << 6
	flagLength   = 1 << 7
)

const (
	cookieSize         = 4
	cookieFrameSize    = 2 + cookieSize
	fragmentHeaderSize = 6
	paddingHeaderSize  = 3
	// frameHeaderSize covers the first byte and the argument.
	frameHeaderSize = 2
	// bundleOverhead covers the exchange and the length, which the only frame of a datagram omits.
	bundleOverhead = packet.ExchangeSize + 2
	// timeoutUnit is the unit of the argument of a request.
	timeoutUnit = 100 * time.Millisecond
	// handlingUnit is that of a reply.
	handlingUnit = 10 * time.Millisecond
)

// frame is a part of the plaintext of a datagram.
type frame struct {
	kind frameKind
	// poll marks the last frame of a burst, after which the receiver reports what it lacks. In a request
	// without fragments, it asks for wide ones in the reply.
	poll bool
	// argument is the remaining timeout of a kindRequest, the time that the handler has taken for a kindReply, the
	// overload.Class of a kindForward, and the wait of a kindForwarded in the queue of the relay.
	argument uint8
	fragment fragmentHeader
	exchange packet.Exchange
	payload  []byte
}

// fragmentHeader locates a fragment in its message.
type fragmentHeader struct {
	// digest tells apart the messages of one exchange.
	digest       uint32
	index, count uint8
}

// noDeadline is the deadline of work that stays useful.
const noDeadline = time.Duration(math.MaxInt64)

// encodeTimeout rounds timeout up. The highest value stands for all longer ones.
func encodeTimeout(timeout time.Duration) uint8 {
	return uint8(min(max(timeout, 0)/timeoutUnit+1, math.MaxUint8))
}

// encodeHandlingTime rounds duration down. The highest value stands for all longer ones.
func encodeHandlingTime(duration time.Duration) uint8 {
	return uint8(min(duration/handlingUnit, math.MaxUint8))
}

// getDeadline returns the time after which the sender of f no longer awaits a reply.
func (f *frame) getDeadline(arrivedAt time.Duration) time.Duration {
	if f.kind != kindRequest || f.argument == math.MaxUint8 {
		return noDeadline
	}
	return arrivedAt + time.Duration(f.argument)*timeoutUnit
}

var zeroPadding [packet.MaxSize]byte

func buildPadding(exchange packet.Exchange, size int) frame {
	return frame{kind: kindPadding, exchange: exchange, payload: zeroPadding[:size]}
}

func (k frameKind) isResponse() bool { return k == kindReply || k == kindMissing }
func (k frameKind) hasArgument() bool {
	return k == kindRequest || k == kindForward || k == kindForwarded || k == kindDelayedReply
}

func (f *frame) isFragment() bool { return f.fragment.count > 0 }

// getSize returns an upper bound of the size of f as the last frame of a datagram with its exchange.
func (f *frame) getSize() int {
	if f.isFragment() {
		return frameHeaderSize + fragmentHeaderSize + len(f.payload)
	}
	return frameHeaderSize + len(f.payload)
}

// appendFrames appends the plaintext of a datagram whose header has exchange.
func appendFrames(buffer []byte, exchange packet.Exchange, frames []frame) []byte {
	for index := range frames {
		f, start := &frames[index], len(buffer)
		kind := f.kind
		if kind == kindReply && f.argument > 0 {
			kind = kindDelayedReply
		}
		buffer = append(buffer, byte(kind))
		if f.poll {
			buffer[start] |= flagPoll
		}
		if kind.hasArgument() {
			buffer = append(buffer, f.argument)
		}
		if f.exchange != exchange {
			buffer = binary.LittleEndian.AppendUint64(buffer, uint64(f.exchange))
			buffer[start] |= flagExchange
		}
		if f.isFragment() {
			buffer = append(binary.LittleEndian.AppendUint32(buffer, f.fragment.digest), f.fragment.index, f.fragment.count)
			buffer[start] |= flagFragment
		}
		if index < len(frames)-1 {
			buffer = binary.AppendUvarint(buffer, uint64(len(f.payload)))
			buffer[start] |= flagLength
		}
		buffer = append(buffer, f.payload...)
	}
	return buffer
}

// parseFrames appends the frames of data, or returns false if it is malformed. Their payloads alias data.
func parseFrames(frames []frame, exchange packet.Exchange, data []byte) (_ []frame, isValid bool) {
	isValid = true
	consume := func(size uint64) []byte {
		if uint64(len(data)) < size {
			isValid = false
			return make([]byte, packet.ExchangeSize)
		}
		field := data[:size:size]
		data = data[size:]
		return field
	}
	for isValid && len(data) > 0 {
		flags := consume(1)[0]
		f := frame{kind: frameKind(flags & kindMask), poll: flags&flagPoll != 0, exchange: exchange}
		if f.kind.hasArgument() {
			f.argument = consume(1)[0]
		}
		if f.kind == kindDelayedReply {
			f.kind = kindReply
		}
		if flags&flagExchange != 0 {
			f.exchange = packet.Exchange(binary.LittleEndian.Uint64(consume(packet.ExchangeSize)))
		}
		if flags&flagFragment != 0 {
			field := consume(fragmentHeaderSize)
			f.fragment = fragmentHeader{binary.LittleEndian.Uint32(field), field[4], field[5]}
			isValid = isValid && f.fragment.index < f.fragment.count && int(f.fragment.count) <= maxFragmentCount
		}
		size := uint64(len(data))
		if flags&flagLength != 0 {
			var lengthSize int
			size, lengthSize = binary.Uvarint(data)
			isValid, data = isValid && lengthSize > 0, data[max(lengthSize, 0):]
		}
		f.payload = consume(size)
		frames = append(frames, f)
	}
	return frames, isValid
}
