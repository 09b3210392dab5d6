package transport

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// maxFrameSize is the space that a datagram always has beside its cookies.
	maxFrameSize = packet.MaxSize - packet.MaxOverhead - 2*cookieFrameSize
	// maxDirectPayload is the largest message in one direct datagram.
	maxDirectPayload = maxFrameSize - frameHeaderSize
	// envelopeSize is what a frame grows by on its way to a relay.
	envelopeSize = frameHeaderSize + packet.IDSize + packet.MaxOverhead
	// fragmentSize lets a fragment fit a relay envelope, so that a message can change its path.
	fragmentSize     = maxDirectPayload - envelopeSize - fragmentHeaderSize
	maxFragmentCount = (rpc.MaxMessageSize + lowMTUFragmentSize - 1) / lowMTUFragmentSize

	maxRequestAssemblyBytes = 1 << 20
	maxReplyAssemblyBytes   = 2 << 20
	// reorderDelay is the shortest wait for reordered fragments before they count as lost.
	reorderDelay = 30 * time.Millisecond
)

// fragmentSet is a bitmap of fragment indexes.
type fragmentSet [(maxFragmentCount + 7) / 8]byte

var allFragments = fragmentSet(bytes.Repeat([]byte{0xff}, len(fragmentSet{})))

func (s *fragmentSet) add(index int)           { s[index/8] |= 1 << (index % 8) }
func (s *fragmentSet) contains(index int) bool { return s[index/8]>>(index%8)&1 == 1 }

// parseMissing reads a repair frame for x, whose payload omits trailing zero bytes. It selects all
// fragments if their size has changed since.
func (t *Endpoint) parseMissing(in *incoming, x *transfer) (set fragmentSet) {
	via := t.applyMTU(in.peer, in.via)
	if int(in.fragment.count) != x.countFragments(via) || in.fragment.digest != x.getDigest(via) {
		return allFragments
	}
	copy(set[:], in.payload)
	return set
}

// transfer is an outgoing message.
type transfer struct {
	label
	kind frameKind
	// argument is that of its frames.
	argument uint8
	exchange packet.Exchange
	payload  []byte
	// digest is set when the message is first fragmented.
	digest uint32
	// replySize is the size of the expected replies, for padding.
	replySize int
	// sharesDatagram is rpc.CallOptions.SharesDatagram.
	sharesDatagram bool
	// hasChosenDestination marks a request whose receiver no other peer has named.
	hasChosenDestination bool
	// isWide marks a request that asks for wide fragments, and its reply.
	isWide bool
	// isFullSize pads its datagram to the largest size.
	isFullSize bool
	// longHeader forbids the short header.
	longHeader bool
	// queuedCount is the number of its frames that wait for the uplink or for validation.
	queuedCount int
	// firstSentAt and sentAt are the times at which its first and its latest datagram left.
	firstSentAt, sentAt time.Duration
	// deadline is the time at which the uplink discards its frames.
	deadline time.Duration
	// isAdmitted marks a message of a request that has passed admission.
	isAdmitted bool
	// bypassesQueue marks a ping or pong that leaves at once.
	bypassesQueue bool
	// wasBundled is set if it left in a datagram whose header has another exchange.
	wasBundled bool
}

// isStateTransfer reports whether x is a message of a handoff or a copy.
func (x *transfer) isStateTransfer() bool {
	return (x.flow.Class == overload.ClassHandoff || x.flow.Class.IsCopy()) && x.payload != nil
}

// countFragments returns 1 if a message of size bytes needs no fragmentation on via.
func countFragments(size int, via path) int {
	if via.relay == nil && !via.isLowMTU && size <= maxDirectPayload {
		return 1
	}
	return max(1, (size+via.getFragmentSize()-1)/via.getFragmentSize())
}

// countFragments keeps the last of wide fragments within fragmentSize, so that it passes a path that drops the others.
func (x *transfer) countFragments(via path) int {
	if x.hasWideFragments(via) {
		return (len(x.payload) + 2*wideFragmentSize - fragmentSize - 1) / wideFragmentSize
	}
	return countFragments(len(x.payload), via)
}

// selectLastFragment returns the set with which a sender polls for missing fragments.
func (x *transfer) selectLastFragment(via path) (set fragmentSet) {
	set.add(x.countFragments(via) - 1)
	return set
}

// appendFrames appends the frames of the selected fragments, or one frame if the message fits it.
func (x *transfer) appendFrames(frames []frame, via path, selected fragmentSet) []frame {
	count, size := x.countFragments(via), via.getFragmentSize()
	if x.hasWideFragments(via) {
		size = wideFragmentSize
	}
	if count == 1 {
		return append(frames, frame{kind: x.kind, poll: x.isWide && x.kind == kindRequest, argument: x.argument, exchange: x.exchange, payload: x.payload})
	}
	if x.digest == 0 {
		digest := sha256.Sum256(x.payload)
		x.digest = binary.LittleEndian.Uint32(digest[:]) &^ wideDigestFlag
	}
	for index := range count {
		if selected.contains(index) {
			frames = append(frames, frame{
				kind: x.kind, argument: x.argument, exchange: x.exchange, fragment: fragmentHeader{x.getDigest(via), uint8(index), uint8(count)},
				payload: x.payload[min(index*size, len(x.payload)):min((index+1)*size, len(x.payload))],
			})
		}
	}
	if len(frames) > 0 {
		frames[len(frames)-1].poll = true
	}
	return frames
}

type exchangeKey struct {
	peer     identity.ID
	exchange packet.Exchange
}

type assemblyKey struct {
	exchangeKey
	digest uint32
	count  uint8
}

// assembly collects the fragments of an incoming message.
type assembly struct {
	key          assemblyKey
	fragments    [][]byte
	missingCount int
	size         int
	// reportPending is set while a timer waits to report the missing fragments.
	reportPending bool
}

// addFragment stores the fragment of in, and reports whether it was new.
func addFragment(assemblies *cache[assemblyKey, *assembly], in *incoming) (parts *assembly, isNew bool) {
	const sliceSize = 24
	key := assemblyKey{exchangeKey{in.peer.id, in.exchange}, in.fragment.digest, in.fragment.count}
	parts, found := assemblies.get(key)
	if !found {
		count := int(key.count)
		parts = &assembly{key: key, fragments: make([][]byte, count), missingCount: count, size: count * sliceSize}
	}
	isNew = parts.fragments[in.fragment.index] == nil
	if isNew {
		parts.fragments[in.fragment.index] = in.payload
		parts.missingCount--
		// The payload keeps its whole datagram alive.
		parts.size += MaxDatagramSize
	}
	assemblies.put(key, parts, parts.size)
	return parts, isNew
}

func (a *assembly) isComplete() bool { return a.missingCount == 0 }

func (a *assembly) join() []byte { return bytes.Join(a.fragments, nil) }

// buildRepairFrame returns the frame that asks for the missing fragments.
func (a *assembly) buildRepairFrame(kind frameKind) frame {
	var missing fragmentSet
	for index, fragment := range a.fragments {
		if fragment == nil {
			missing.add(index)
		}
	}
	return frame{kind: kind, exchange: a.key.exchange, fragment: fragmentHeader{digest: a.key.digest, count: a.key.count}, payload: bytes.TrimRight(missing[:], "\x00")}
}
