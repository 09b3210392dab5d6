package checkpoint

import (
	"math/bits"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// maxPageKeyCount limits the local keys of one page, so that its filter usually fits a datagram.
	maxPageKeyCount = 1024
	// sampleSize members are asked about one page. If all of them lack minRareKeyCount of its keys,
	// the filters of all members cost less than the transfer of such records to all members.
	sampleSize      = 3
	minRareKeyCount = 4
	// firstSampleFactor raises that count for the first sample, because most slow handoffs end before the next.
	firstSampleFactor = 8
	// maxSampleInterval limits the backoff between two samples.
	maxSampleInterval = 16 * callTimeout
)

// pruner discards the keys of the names that a quorum of frozen, running members lacks: none of them can have been
// saved. A client can write different records to each member. Without pruning, a checkpoint would
// hold their union, which is many times what the quota of a range allows.
//
// Pruning asks every member about every key, so it starts only if the handoff is slow and a sample
// shows that the member holds many such keys.
type pruner struct {
	signer *signer
	// pages cut the range into equal parts. There are none until the sample has justified them.
	pages []page
	// cancels holds the call or timer for each slot, and cancelSample the timer of the next sample.
	cancels      []env.Cancel
	cancelSample env.Cancel
}

type page struct {
	prefix keyspace.Prefix
	keys   []keyspace.Key
	// lackingCounts holds, for each key, the number of members that lack it.
	lackingCounts []uint8
}

func startPruner(g *signer) *pruner {
	p := &pruner{signer: g, cancels: make([]env.Cancel, len(g.ranking))}
	p.scheduleSample(0)
	return p
}

func (p *pruner) scheduleSample(sampleCount int) {
	h := p.signer.handoff
	delay := ratelimit.ComputeBackoff(callTimeout, maxSampleInterval, sampleCount)
	p.cancelSample = h.startFallbackTimer(delay, overload.Fallback, func() {
		if h.stored != nil {
			return
		}
		p.scheduleSample(sampleCount + 1)
		threshold := minRareKeyCount
		if sampleCount == 0 {
			threshold *= firstSampleFactor
		}
		if p.signer.updateFrozenState() {
			p.takeSample(threshold)
		}
	})
}

func (p *pruner) countPageBits() uint8 {
	prefix := p.signer.handoff.predecessor.Prefix
	recordCount, _ := p.signer.frozen.Usage(prefix)
	// A page must have all keys of a name.
	return min(uint8(bits.Len64(recordCount/maxPageKeyCount)), record.SharedKeyBits-prefix.Length)
}

func (p *pruner) buildPage(index uint64) page {
	result := page{prefix: p.signer.handoff.predecessor.Prefix.Extend(index, p.countPageBits())}
	for entry := range p.signer.frozen.Entries(result.prefix) {
		result.keys = append(result.keys, entry.Key)
	}
	result.lackingCounts = make([]uint8, len(result.keys))
	return result
}

// addFilter counts the filter of one more member, and returns the keys that threshold members lack now.
func (g page) addFilter(filter keyFilter, threshold int) (keys []keyspace.Key) {
	for index, key := range g.keys {
		if !filter.mayContain(key) {
			g.lackingCounts[index]++
			if int(g.lackingCounts[index]) == threshold {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// takeSample starts the pruning if all sampled members lack threshold keys of one page. Two of three may be colluders.
func (p *pruner) takeSample(threshold int) {
	h := p.signer.handoff
	sample, picker, queried, rareKeyCount := p.buildPage(h.env.Random().Uint64()), h.sync.NewPicker(h.predecessor), ring.Slots(0), 0
	sampleCount := min(sampleSize, h.predecessor.Size()-1)
	for range sampleCount {
		slot := picker.PickSlot(queried)
		queried = queried.With(slot)
		p.requestFilter(slot, sample.prefix, 0, func(filter keyFilter) {
			rareKeyCount += len(sample.addFilter(filter, sampleCount))
			if rareKeyCount >= threshold {
				p.startPruning()
			}
		})
	}
}

func (p *pruner) startPruning() {
	p.signer.handoff.log("pruning started")
	p.cancelSample()
	for index := range uint64(1) << p.countPageBits() {
		p.pages = append(p.pages, p.buildPage(index))
	}
	for slot := range p.cancels {
		p.prunePage(slot, 0)
	}
}

func (p *pruner) prunePage(slot, index int) {
	if index == len(p.pages) || p.signer.handoff.stored != nil {
		return
	}
	p.requestFilter(slot, p.pages[index].prefix, 0, func(filter keyFilter) {
		p.signer.discardKeys(p.pages[index].addFilter(filter, p.signer.handoff.predecessor.Quorum()))
		p.prunePage(slot, index+1)
	})
}

// requestFilter asks slot until it answers, in place of any earlier request to it.
func (p *pruner) requestFilter(slot int, prefix keyspace.Prefix, failureCount int, onFilter func(keyFilter)) {
	h := p.signer.handoff
	request := &message.KeyFilterRequest{Scope: h.scope, Prefix: prefix, Salt: h.env.Random().Uint64()}
	p.cancels[slot].Stop()
	p.cancels[slot] = rpc.Call(h.transport, h.predecessor.Contact(slot), request, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.KeyFilter, err error) {
		if err == nil {
			onFilter(keyFilter{request.Salt, reply.Bits})
		} else {
			p.cancels[slot] = h.sync.StartRetryTimer(failureCount, func() { p.requestFilter(slot, prefix, failureCount+1, onFilter) })
		}
	})
}

func (p *pruner) stop() {
	p.cancelSample()
	for _, cancel := range p.cancels {
		cancel.Stop()
	}
}
