package transport

import (
	"encoding/binary"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// resetCountMark begins a payload that has the sender's number of resets before its message. It is no message kind.
const resetCountMark = 0

// ResetCounter is told of each sender that knows a reset. The count is only a claim.
type ResetCounter interface {
	GetResetCount() int
	NoteResetCount(sender ring.Contact, count int)
}

// SetResetCounter makes all messages carry the count of counter, unless that is zero. So one message from a process
// that knows a reset tells the receiver to fetch it.
func (t *Endpoint) SetResetCounter(counter ResetCounter) { t.resetCounter = counter }

// encodePayload leaves the count out of the messages that the receiver recognizes by their bytes.
func (s *socketState) encodePayload(m message.Message) []byte {
	payload := message.Encode(m)
	switch m.(type) {
	case *message.Ping, *message.PathTest:
		return payload
	}
	if s.resetCounter == nil || s.resetCounter.GetResetCount() == 0 {
		return payload
	}
	return append(binary.AppendUvarint([]byte{resetCountMark}, uint64(s.resetCounter.GetResetCount())), payload...)
}

// splitPayload returns the encoded message in payload, and the sender's number of resets.
func splitPayload(payload []byte) (encoded []byte, resetCount uint16) {
	if len(payload) == 0 || payload[0] != resetCountMark {
		return payload, 0
	}
	count, size := binary.Uvarint(payload[1:])
	return payload[1+max(0, size):], uint16(count)
}

// decodePayload returns the message in payload, and the sender's number of resets.
func decodePayload(payload []byte) (m message.Message, resetCount uint16, err error) {
	encoded, resetCount := splitPayload(payload)
	m, err = message.Decode(encoded)
	return m, resetCount, err
}

func (s *socketState) noteResetCount(sender ring.Contact, count uint16) {
	if count > 0 && s.resetCounter != nil {
		s.resetCounter.NoteResetCount(sender, int(count))
	}
}
