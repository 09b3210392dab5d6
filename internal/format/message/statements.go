package message

import (
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// maxPackedSize is the size of an Update that fits one datagram, also through a relay.
const maxPackedSize = 1060

// PackStatements returns updates of one datagram each, so that a loss costs no other statements.
func PackStatements(tag Tag, statements []*ring.Statement) (updates []*Update) {
	for len(statements) > 0 {
		count := 1
		for count < len(statements) && len(Encode(&Update{Statements: statements[:count+1]})) <= maxPackedSize {
			count++
		}
		updates, statements = append(updates, &Update{Tag: tag, Statements: statements[:count]}), statements[count:]
	}
	return updates
}

// codeStatements leaves out a claim that repeats the previous one, and the subject of a report,
// which is the hash of that report.
func codeStatements(c *wire.Codec, statements *[]*ring.Statement) {
	var previous ring.Claim
	wire.SliceFunc(c, statements, MaxUpdateStatements, func(c *wire.Codec, field **ring.Statement) {
		var s ring.Statement
		if *field != nil {
			s = **field
		}
		isReport := s.Kind == ring.ClaimReport
		isRepeated := !isReport && s.Claim == previous
		c.Flags(&isReport, &isRepeated)
		switch {
		case isReport:
			wire.Uint(c, &s.Round)
			wire.Ref(c, &s.Report)
		case isRepeated:
			s.Claim = previous
		default:
			s.Claim.Code(c)
		}
		c.Require(isReport == (s.Kind == ring.ClaimReport), "report statement without a report")
		wire.Uint(c, &s.Slot)
		s.Signature.Code(c)
		if c.IsDecoding() {
			if isReport {
				s.Subject = s.Report.Hash()
			}
			decoded := s
			*field = &decoded
		}
		previous = s.Claim
	})
}
