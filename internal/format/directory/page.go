// Package directory holds the entry points of the groups whose routes a process lacks, so that a lookup needs no
// referral. Package routing does its messaging.
//
// A row names the few monitors of one group that are nearest to the local process. A page holds the rows of about 64
// adjacent groups, whose reachable members keep each other's proven routes. The process asks one such member at a time, and
// nothing proves the reply. So a reply is one vote: it raises the score of each entry that it names, and lowers that of
// the others. A false reply cannot displace an established entry, and the next true one removes all that it has added.
package directory

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// maxScore is one more than the number of consecutive false replies that an established entry survives.
	maxScore = 4
	// confirmedScore needs that many more sources for an entry than against it. A sixth of all sources may collude. A page
	// settles only at maxScore, because a false one would stay until its next refresh.
	confirmedScore = 3
)

// Row is a row of a Page.
type Row struct {
	message.Row
	// IsConfirmed says that several sources have agreed on the first entry.
	IsConfirmed bool
}

// entry takes about half the memory of a ring.Contact.
type entry struct {
	encodedContact string
	score          int8
}

type storedRow struct {
	prefix keyspace.Prefix
	// entries is sorted by descending score, and then in the order of the latest reply. It is not empty.
	entries []entry
}

func (r *storedRow) decode() Row {
	row := Row{message.Row{Prefix: r.prefix, Entries: make([]ring.Contact, len(r.entries))}, r.entries[0].score >= confirmedScore}
	for index, stored := range r.entries {
		_ = wire.Decode([]byte(stored.encodedContact), &row.Entries[index]) // It decodes what wire.Encode has produced.
	}
	return row
}

// Page holds the rows of one range. Rows overlap after a split, a merge or a false reply, until the votes settle that.
type Page struct {
	Prefix keyspace.Prefix
	rows   []storedRow
}

// RankPrefix returns the number of leading bits that prefix shares with target, or more than any if it covers target.
func RankPrefix(prefix, target keyspace.Prefix) int {
	if prefix.Covers(target) {
		return keyspace.MaxPrefixLength
	}
	return int(prefix.CommonLength(target))
}

// FindRow returns the row with the highest RankPrefix, and then the highest score. p must have a row.
func (p *Page) FindRow(target keyspace.Prefix) Row {
	// The rows are sorted by score, and MaxFunc returns the first maximum.
	best := slices.MaxFunc(p.rows, func(a, b storedRow) int {
		return cmp.Compare(RankPrefix(a.prefix, target), RankPrefix(b.prefix, target))
	})
	return best.decode()
}

// CountRows returns the number of rows.
func (p *Page) CountRows() int { return len(p.rows) }

func computeFingerprint(salt uint16, encodedContact string) byte {
	return sha256.Sum256(append(binary.BigEndian.AppendUint16(make([]byte, 0, 64), salt), encodedContact...))[0]
}

// BuildRequest describes p, so that the reply can omit the entries that it holds. A fingerprint collision
// miscounts one vote, and another salt does not repeat it.
func (p *Page) BuildRequest(distances Distances, salt uint16) *message.PageRequest {
	request := &message.PageRequest{Page: p.Prefix, Distances: distances, Salt: salt, Held: make([]message.HeldRow, len(p.rows))}
	for index, row := range p.rows {
		held := message.HeldRow{Prefix: row.prefix, Fingerprints: make([]byte, len(row.entries))}
		for position, stored := range row.entries {
			held.Fingerprints[position] = computeFingerprint(salt, stored.encodedContact)
		}
		request.Held[index] = held
	}
	return request
}

// BuildReply encodes rows for the sender of request.
func BuildReply(request *message.PageRequest, rows []message.Row) *message.PageReply {
	held := make(map[keyspace.Prefix]string, len(request.Held))
	for _, row := range request.Held {
		held[row.Prefix] = string(row.Fingerprints)
	}
	reply := new(message.PageReply)
	for _, row := range rows[:min(len(rows), message.MaxPageRows)] {
		update := message.RowUpdate{Prefix: row.Prefix}
		for _, contact := range row.Entries {
			index := strings.IndexByte(held[row.Prefix], computeFingerprint(request.Salt, string(wire.Encode(&contact))))
			if index < 0 || slices.Contains(update.Indexes, byte(index)) {
				index, update.Added = message.AddedEntry, append(update.Added, contact)
			}
			update.Indexes = append(update.Indexes, byte(index))
		}
		reply.Rows = append(reply.Rows, update)
	}
	return reply
}

// ApplyReply counts the votes of the reply to the latest BuildRequest. It ignores the contacts that isAllowed rejects.
// It reports whether the reply has agreed with what earlier sources have confirmed; otherwise another source is due.
func (p *Page) ApplyReply(reply *message.PageReply, isAllowed func(ring.Contact) bool) (isConverged bool) {
	updates := map[keyspace.Prefix]*message.RowUpdate{}
	var covered []keyspace.Prefix
	for index := range reply.Rows {
		update := &reply.Rows[index]
		if updates[update.Prefix] == nil && update.Prefix.Overlaps(p.Prefix) && update.Prefix.Length <= ring.MaxDepth {
			updates[update.Prefix], covered = update, append(covered, update.Prefix)
		}
	}
	confirmedCount, votedCount, hasDisputedRow := 0, 0, false
	rows := make([]storedRow, 0, max(len(p.rows), len(covered)))
	addVotes := func(row storedRow, update *message.RowUpdate) {
		if update != nil || slices.ContainsFunc(covered, row.prefix.Overlaps) {
			confirmedCount += row.addVotes(update, isAllowed)
			votedCount += len(row.entries)
			hasDisputedRow = hasDisputedRow || len(row.entries) > 0 && row.entries[0].score < maxScore
		}
		if len(row.entries) > 0 {
			rows = append(rows, row)
		}
	}
	for _, row := range p.rows {
		addVotes(row, updates[row.prefix])
		delete(updates, row.prefix)
	}
	for _, prefix := range covered {
		if updates[prefix] != nil {
			addVotes(storedRow{prefix: prefix}, updates[prefix])
		}
	}
	slices.SortStableFunc(rows, func(a, b storedRow) int { return cmp.Compare(b.entries[0].score, a.entries[0].score) })
	p.rows = slices.Clone(rows[:min(len(rows), message.MaxPageRows)])
	// A source in a group that has split holds half of the page.
	return !hasDisputedRow && 2*confirmedCount > votedCount && 3*len(covered) > len(p.rows) && p.isComplete()
}

// isComplete reports whether each key of p has a confirmed row. A source that has just begun may lack most routes.
func (p *Page) isComplete() bool {
	var confirmed []keyspace.Prefix
	for _, row := range p.rows {
		if row.entries[0].score >= confirmedScore {
			confirmed = append(confirmed, row.prefix)
		}
	}
	return p.Prefix.IsCoveredBy(confirmed)
}

// addVotes raises the score of the entries that update names, and lowers that of the others. update may be nil.
// It returns the number of named entries that are now confirmed.
func (r *storedRow) addVotes(update *message.RowUpdate, isAllowed func(ring.Contact) bool) (confirmedCount int) {
	var entries []entry
	isNamed := func(encodedContact string) bool {
		return slices.ContainsFunc(entries, func(other entry) bool { return other.encodedContact == encodedContact })
	}
	for _, named := range r.resolveUpdate(update, isAllowed) {
		if isNamed(named.encodedContact) {
			continue
		}
		named.score = min(named.score+1, maxScore)
		entries = append(entries, named)
		if named.score >= confirmedScore {
			confirmedCount++
		}
	}
	var unnamed []entry
	for _, held := range r.entries {
		if held.score > 1 && !isNamed(held.encodedContact) {
			unnamed = append(unnamed, entry{held.encodedContact, held.score - 1})
		}
	}
	// In a tie, the entry that had the higher score stays ahead.
	entries = append(unnamed, entries...)
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(b.score, a.score) })
	r.entries = slices.Clone(entries[:min(len(entries), message.MaxHeldEntries)])
	return confirmedCount
}

// resolveUpdate returns the entries that update names, with their scores in r.
func (r *storedRow) resolveUpdate(update *message.RowUpdate, isAllowed func(ring.Contact) bool) (named []entry) {
	if update == nil {
		return nil
	}
	added := update.Added
	for _, index := range update.Indexes {
		if int(index) < len(r.entries) {
			named = append(named, r.entries[index])
		}
		if index != message.AddedEntry || len(added) == 0 {
			continue
		}
		contact := added[0]
		added = added[1:]
		if !isAllowed(contact) {
			continue
		}
		resolved := entry{encodedContact: string(wire.Encode(&contact))}
		heldIndex := slices.IndexFunc(r.entries, func(held entry) bool { return held.encodedContact == resolved.encodedContact })
		if heldIndex >= 0 {
			resolved = r.entries[heldIndex]
		}
		named = append(named, resolved)
	}
	return named
}
