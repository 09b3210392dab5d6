package transport

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/rpc"
)

const (
	// maxDirectPayload is the largest message in one direct datagram.
	maxDirectPayload = MaxDatagramSize - longHeaderSize - tagSize - 1 - 2*cookieSize
	// fragmentSize lets a fragment fit a relay envelope, so that a message can change its path.
	fragmentSize     = maxDirectPayload - idSize - longHeaderSize - tagSize - 1 - fragmentHeaderSize
	maxFragmentCount = (rpc.MaxMessageSize + fragmentSize - 1) / fragmentSize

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

func (s *fragmentSet) countFragments() (count int) {
	for _, octet := range s {
		count += bits.OnesCount8(octet)
	}
	return count
}

// parseFragmentSet reads the payload of a repair frame, which omits trailing zero bytes.
func parseFragmentSet(payload []byte) (set fragmentSet) {
	copy(set[:], payload)
	return set
}

// transfer is an outgoing message.
type transfer struct {
	class
	kind     frameKind
	exchange exchangeID
	payload  []byte
	// digest is set when the message is first fragmented.
	digest uint32
	// replySize is the size of the expected replies, for padding.
	replySize int
	// longHeader forbids the short header.
	longHeader bool
	// queuedCount is the number of its datagrams that wait for the uplink or for validation.
	queuedCount int
	// sentAt is the time at which its latest datagram left.
	sentAt time.Duration
	// cancelled makes the uplink discard its datagrams.
	cancelled bool
}

// countFragments returns 1 if a message of size bytes needs no fragmentation on via.
func countFragments(size int, via path) int {
	if via.relay == nil && size <= maxDirectPayload {
		return 1
	}
	return max(1, (size+fragmentSize-1)/fragmentSize)
}

// selectLastFragment returns the set with which a sender polls for missing fragments.
func (x *transfer) selectLastFragment(via path) (set fragmentSet) {
	set.add(countFragments(len(x.payload), via) - 1)
	return set
}

// split returns the frames of the selected fragments, or one frame if the message fits it.
func (x *transfer) split(via path, selected fragmentSet) (frames []frame) {
	count := countFragments(len(x.payload), via)
	if count == 1 {
		return []frame{{kind: x.kind, payload: x.payload}}
	}
	if x.digest == 0 {
		digest := sha256.Sum256(x.payload)
		x.digest = binary.LittleEndian.Uint32(digest[:])
	}
	for index := range count {
		if selected.contains(index) {
			frames = append(frames, frame{
				kind: x.kind, fragment: fragmentHeader{x.digest, uint8(index), uint8(count)},
				payload: x.payload[index*fragmentSize : min((index+1)*fragmentSize, len(x.payload))],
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
	exchange exchangeID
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
	return frame{kind: kind, fragment: fragmentHeader{digest: a.key.digest, count: a.key.count}, payload: bytes.TrimRight(missing[:], "\x00")}
}
