package collection

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
)

// listCandidates returns the SharedRead.Entries for e. Only the first few entries relay a pooled read, so a replacement
// moves ahead of those that have failed.
func (d *delegation) listCandidates(e *entryExchange) []message.ShortID {
	candidates, id := d.request.Entries, message.ShortenID(e.ID)
	index := slices.Index(candidates, id)
	isNear := d.isAnswered() && d.findLowestHold() == 0
	if index < message.MaxPooledEntries || isNear || slices.Index(d.entries, e) < d.width {
		return candidates
	}
	return slices.Insert(slices.Delete(slices.Clone(candidates), index, index+1), message.MaxPooledEntries-1, id)
}
