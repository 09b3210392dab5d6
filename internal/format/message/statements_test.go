package message

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

func TestPackedStatementsRoundTrip(t *testing.T) {
	var statements, decoded []*ring.Statement
	for slot := range ring.MaxGroupSize {
		claim, report := ring.Claim{Kind: ring.ClaimPrevote, Round: 1, Subject: ring.Hash{byte(slot / 20)}}, (*ring.Report)(nil)
		if slot%9 == 8 {
			report = &ring.Report{Suspects: ring.Slots(slot)}
			claim = ring.Claim{Kind: ring.ClaimReport, Round: 7, Subject: report.Hash()}
		}
		statements = append(statements, &ring.Statement{Claim: claim, Slot: uint8(slot), Report: report, Signature: identity.Signature{byte(slot)}})
	}
	updates := PackStatements(Tag{1}, statements)
	require.Len(t, updates, 5)
	for _, update := range updates {
		require.LessOrEqual(t, len(Encode(update)), maxPackedSize)
		m, err := Decode(Encode(update))
		require.NoError(t, err)
		decoded = append(decoded, m.(*Update).Statements...)
	}
	require.Equal(t, statements, decoded)
}
