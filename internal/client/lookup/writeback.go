package lookup

import (
	"math"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

// WriteBack saves stored, which a former member holds, as the members repair each other: without a prepare, and in any era
// that is still valid.
func (c *Client) WriteBack(stored *record.Record, onDone func(error)) {
	r := &round{client: c, readEra: math.MaxUint16, write: message.Write{Records: []*record.Record{stored}}}
	r.onDone = func(result roundResult) { onDone(result.explainError(stored, false, true)) }
	r.start(c.computeDeadline(0))
}
