package statesync

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// maxNewerCount is the default and the limit of Comparison.MaxNewerCount.
	maxNewerCount = 1 << 15
	// A comparison has minTimeout, twice as much after each failure, and at most maxTimeout. So has a batch.
	minTimeout = 2 * time.Second
	maxTimeout = 32 * time.Second
	// expectedSummarySize is the size of the first reply, in bytes, if the stores differ.
	expectedSummarySize = 1100
)

// Comparison describes the comparison of a local index with that of one peer.
type Comparison struct {
	Source ring.Contact
	Scope  Scope
	Prefix keyspace.Prefix
	Base   store.Index
	// Root, if set, is the digest of the source's index, which the comparison verifies.
	Root *ring.Hash
	// OmitsHints says that Base is close to Root, so that the hints would cost more than the difference.
	OmitsHints bool
	// MaxNewerCount limits the entries that are newer at the source, and so the work that it can cause.
	MaxNewerCount int
	// FailureCount is the number of earlier attempts. It lengthens the timeout.
	FailureCount int
	// UsesSketch starts with a sketch, which finds up to about 1,000 differences for a third of the
	// bytes. IsApproximate also skips the descent for those that it has missed.
	UsesSketch, IsApproximate bool
	// IsOpenEnded limits only the time of each reply, so that a large difference is never listed twice.
	// The caller must not depend on this source.
	IsOpenEnded bool
	// SelectPart, if set, decides whether to list a part of the sketch in which Base has no entry. It requires
	// IsApproximate. The parts in which only Base has an entry are then not listed either.
	SelectPart func(keyspace.Prefix) bool
	// OnFirstReply, if set, runs at the first reply of the source.
	OnFirstReply func()
	// OnListed, if set, receives after each valid reply the number of entries, fingerprints and symbols so far.
	OnListed func(listedCount int)
}

// Difference is the result of a comparison. With ErrWorkLimit it covers a part of the prefix.
type Difference struct {
	// SourceState is the lowest state that the source gave itself in any reply.
	SourceState uint8
	// Changes turn Comparison.Base into the source's index. If that index grows meanwhile, the result
	// holds at least what it held at its first reply. Without a Root, they leave out obsolete blobs.
	Changes []Entry
	// Hints are those of the source; see message.Summary.
	Hints []Entry
}

// comparison descends both Merkle trees where they differ. One request covers many subtrees, so a
// range of 10,000 records with 100 differences takes four round trips.
type comparison struct {
	Comparison
	service *Service
	salt    [8]byte
	// current is Base with the hints or the result of the sketch, from which the descent starts.
	current               store.Index
	isRebased, hasReplied bool
	// symbols are those of the source, and symbolEnd their number after the next reply. It is zero once they are decoded.
	symbols   sketch
	symbolEnd uint16
	// subtrees is a stack of the prefixes that differ.
	subtrees []keyspace.Prefix
	// pageEnds is a stack of the last keys of the leaves that have more entries. after is that of the running request.
	pageEnds []keyspace.Key
	after    *keyspace.Key
	// divided holds the prefixes in which the keys of one name may come in different replies. A record may have replaced a
	// promise between two of those, which then show neither. So a second pass, which finds that record, lists them again.
	divided                  []keyspace.Prefix
	isSecondPass             bool
	subtreeCount, newerCount int
	listedCount              int
	difference               Difference
	onDone                   func(Difference, error)
	cancelCall, cancelTimer  env.Cancel
}

// Compare starts a comparison. Unless it is cancelled, onDone runs once, and never from inside the call.
func (s *Service) Compare(options Comparison, onDone func(Difference, error)) env.Cancel {
	options.MaxNewerCount = min(cmp.Or(options.MaxNewerCount, maxNewerCount), maxNewerCount)
	c := &comparison{Comparison: options, service: s, current: options.Base, subtrees: []keyspace.Prefix{options.Prefix}, onDone: onDone}
	c.difference.SourceState = math.MaxUint8
	if c.UsesSketch {
		c.symbolEnd, c.subtrees = firstSymbolCount, nil
	}
	binary.BigEndian.PutUint64(c.salt[:], s.Env.Random().Uint64())
	if !c.IsOpenEnded {
		timeout := ratelimit.ComputeBackoff(minTimeout, maxTimeout, c.FailureCount)
		c.cancelTimer = overload.StartTimer(s.Env, s.Transport, timeout, overload.Fallback, func() { c.finish(rpc.ErrTimeout) })
	}
	c.requestSummary()
	return c.stop
}

func (c *comparison) requestSummary() {
	firstIndex := max(len(c.subtrees)-message.MaxSubtreeCount, 0)
	request := &message.SummaryRequest{
		Scope: c.Scope, Root: c.Root, Prefix: c.Prefix, Salt: c.salt, OmitsHints: c.OmitsHints,
		Digest: computeFingerprint(c.salt, c.current.Digest(c.Prefix)), Subtrees: slices.Clone(c.subtrees[firstIndex:]),
	}
	if last := len(c.pageEnds) - 1; last >= 0 {
		request.After, c.pageEnds, firstIndex = new(c.pageEnds[last]), c.pageEnds[:last], len(c.subtrees)
		request.Subtrees = []keyspace.Prefix{request.After.Prefix(keyspace.MaxPrefixLength)}
	}
	c.after = request.After
	request.SymbolStart, request.SymbolEnd, c.subtrees = uint16(len(c.symbols)), c.symbolEnd, c.subtrees[:firstIndex]
	options := rpc.CallOptions{Timeout: maxTimeout, ReplySize: expectedSummarySize}
	if !c.hasReplied {
		// The first reply is small, so a silent source need not cost the whole timeout.
		options.Timeout = ratelimit.ComputeBackoff(minTimeout, maxTimeout, c.FailureCount/2)
	}
	c.cancelCall = rpc.Call(c.service.Transport, c.Source, request, options, func(summary *message.Summary, err error) {
		if err == nil {
			c.service.addReport(c.Source.ID, summary.UtilizationPercent)
			err = c.handleSummary(request.Subtrees, summary)
		}
		if err == nil && c.OnListed != nil {
			c.listedCount += len(summary.Symbols)
			for _, subtree := range summary.Subtrees {
				c.listedCount += len(subtree.Children) + len(subtree.Entries)
			}
			c.OnListed(c.listedCount)
		}
		if err == nil && c.isStepDone() && c.UsesSketch && !c.IsApproximate {
			c.verifySketch(summary.Digest)
		}
		if c.isStepDone() && len(c.divided) > 0 {
			c.subtrees, c.divided, c.isSecondPass = c.divided, nil, true
		}
		if err != nil || c.isStepDone() {
			c.finish(err)
		} else {
			c.requestSummary()
		}
	})
}

func (c *comparison) isStepDone() bool {
	return len(c.subtrees)+len(c.pageEnds) == 0 && c.symbolEnd == 0
}

func (c *comparison) handleSummary(requested []keyspace.Prefix, summary *message.Summary) error {
	c.difference.SourceState = min(c.difference.SourceState, summary.SourceState)
	isFirst := !c.hasReplied
	c.hasReplied = true
	if isFirst && c.OnFirstReply != nil {
		c.OnFirstReply()
	}
	switch {
	case summary.SourceState == SourceRefused:
		return ErrRefused
	case len(summary.Subtrees) > len(requested):
		return fmt.Errorf("%w: %d subtrees, %d requested", ErrInvalidReply, len(summary.Subtrees), len(requested))
	case len(summary.Subtrees)+len(summary.Symbols) == 0:
		// The source equals current, so it has never held anything newer.
		c.subtrees, c.pageEnds, c.symbolEnd, c.difference.Changes = nil, nil, 0, nil
		return nil
	case isFirst && c.Root != nil:
		newer := ListNewer(summary.Hints, c.Base)
		c.current, c.newerCount, c.difference.Hints = MergeEntries(c.Base, newer), len(newer), summary.Hints
		c.isRebased = true
		if c.current.Digest(c.Prefix) == store.Digest(*c.Root) {
			c.symbolEnd = 0
			return c.checkLimits()
		}
	}
	if len(summary.Symbols) > 0 {
		return c.handleSymbols(summary.Symbols)
	}
	c.subtrees = append(c.subtrees, requested[len(summary.Subtrees):]...)
	for index, subtree := range summary.Subtrees {
		c.subtreeCount++
		if err := cmp.Or(c.handleSubtree(requested[index], subtree), c.checkLimits()); err != nil {
			return err
		}
	}
	return nil
}

// verifySketch starts a descent unless the changes so far explain sourceDigest.
func (c *comparison) verifySketch(sourceDigest message.Fingerprint) {
	c.UsesSketch, c.isRebased, c.current, c.difference.Changes = false, true, ApplyChanges(c.current, c.difference.Changes), nil
	if computeFingerprint(c.salt, c.current.Digest(c.Prefix)) != sourceDigest {
		c.subtrees = []keyspace.Prefix{c.Prefix}
	}
}

func (c *comparison) handleSymbols(symbols sketch) error {
	c.symbols = append(c.symbols, symbols...)
	if len(c.symbols) != int(c.symbolEnd) {
		return fmt.Errorf("%w: %d symbols, %d requested", ErrInvalidReply, len(c.symbols), c.symbolEnd)
	}
	parts, isComplete := decodeDifference(c.symbols, c.service.summarizer.computeSketch(c.current, c.Prefix), c.Prefix)
	switch {
	case isComplete || c.symbolEnd == message.MaxSymbolCount && !c.IsApproximate:
		c.subtrees, c.symbols, c.symbolEnd = c.selectParts(parts), nil, 0
	case c.symbolEnd == message.MaxSymbolCount:
		return fmt.Errorf("%w: %d symbols do not decode", ErrWorkLimit, c.symbolEnd)
	default:
		c.symbolEnd = max(2*c.symbolEnd, 4*firstSymbolCount)
	}
	return nil
}

// selectParts returns those of the sorted parts that the source must list. It adds the changes of the parts that the source lacks.
func (c *comparison) selectParts(parts []keyspace.Prefix) (selected []keyspace.Prefix) {
	if c.SelectPart == nil {
		return slices.Compact(parts)
	}
	for index, part := range parts {
		recordCount, _ := c.current.Usage(part)
		switch {
		case index > 0 && parts[index-1] == part:
		case recordCount == 0 && !c.SelectPart(part):
		case recordCount == 1 && (index == len(parts)-1 || parts[index+1] != part):
			c.difference.Changes = append(c.difference.Changes, ListChanges(c.current, store.Index{}, part)...)
		default:
			selected = append(selected, part)
		}
	}
	return selected
}

// checkLimits also stops a source that invents subtrees. An honest tree has fewer than entries.
func (c *comparison) checkLimits() error {
	recordCount, _ := c.Base.Usage(c.Prefix)
	// Entries that a control record covers are not newer, and a source can invent any number of them.
	workLimit := keyspace.MaxPrefixLength + int(recordCount) + 2*c.MaxNewerCount
	if c.newerCount > c.MaxNewerCount || c.subtreeCount > workLimit || len(c.difference.Changes) > 2*workLimit+maxNewerCount {
		return fmt.Errorf("%w: %d newer entries in %d subtrees, limit is %d entries", ErrWorkLimit, c.newerCount, c.subtreeCount, c.MaxNewerCount)
	}
	return nil
}

func (c *comparison) handleSubtree(prefix keyspace.Prefix, summary message.SubtreeSummary) error {
	if len(summary.Children) == 0 {
		return c.addEntries(prefix, summary.Entries)
	}
	bitCount := uint8(bits.TrailingZeros(uint(len(summary.Children))))
	if bitCount == 0 || len(summary.Children) != 1<<bitCount || prefix.Length+bitCount > keyspace.MaxPrefixLength {
		return fmt.Errorf("%w: prefix %s has %d children", ErrInvalidReply, prefix, len(summary.Children))
	}
	// The index of a root never changes.
	isDivided := prefix.Length <= record.SharedKeyBits && prefix.Length+bitCount > record.SharedKeyBits
	if isDivided && c.Root == nil && !c.isSecondPass {
		c.divided = append(c.divided, prefix)
	}
	for index, fingerprint := range summary.Children {
		if child := prefix.Extend(uint64(index), bitCount); computeFingerprint(c.salt, c.current.Digest(child)) != fingerprint {
			c.subtrees = append(c.subtrees, child)
		}
	}
	return nil
}

// addEntries records the changes in prefix, of which entries is the source's whole content or one page.
func (c *comparison) addEntries(prefix keyspace.Prefix, entries []Entry) error {
	for index, entry := range entries {
		if !prefix.Contains(entry.Key) || !isAfter(entry.Key, c.after) || index > 0 && bytes.Compare(entries[index-1].Key[:], entry.Key[:]) >= 0 {
			return fmt.Errorf("%w: key %s is out of order or outside prefix %s", ErrInvalidReply, entry.Key, prefix)
		}
	}
	var end *keyspace.Key
	if len(entries) == message.MaxSummaryEntries && prefix.Length == keyspace.MaxPrefixLength {
		end = &entries[len(entries)-1].Key
		c.pageEnds = append(c.pageEnds, *end)
	}
	changes := slices.DeleteFunc(ListChanges(c.current, store.NewIndex(convertEntries(entries)), prefix), func(change Entry) bool {
		return !isAfter(change.Key, c.after) || end != nil && isAfter(change.Key, end)
	})
	newer := ListNewer(changes, c.current)
	c.newerCount += len(newer)
	if c.isSecondPass {
		changes = newer
	}
	c.difference.Changes = append(c.difference.Changes, changes...)
	return nil
}

func (c *comparison) finish(err error) {
	c.stop()
	if c.isRebased || c.Root != nil {
		index := ApplyChanges(c.current, c.difference.Changes)
		c.difference.Changes = ListChanges(c.Base, index, c.Prefix)
		if err == nil && c.Root != nil && index.Digest(c.Prefix) != store.Digest(*c.Root) {
			err = fmt.Errorf("%w: the entries do not have the requested root", ErrInvalidReply)
		}
	}
	if c.Root == nil {
		c.difference.Changes = slices.DeleteFunc(c.difference.Changes, func(change Entry) bool { return c.service.Store.IsObsolete(change.Version) })
	}
	c.onDone(c.difference, err)
}

func (c *comparison) stop() {
	c.cancelCall()
	c.cancelTimer.Stop()
}
