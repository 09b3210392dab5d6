package lookup

// Outcome is what a GetResult tells the application.
type Outcome uint8

// The outcomes. The first three come with a record.
const (
	OutcomeLive Outcome = iota
	OutcomeDeleted
	OutcomeExpired
	OutcomeNotFound
	OutcomeFailed
)

// Classify returns the outcome of r.
func (r GetResult) Classify() Outcome {
	switch {
	case r.Err != nil:
		return OutcomeFailed
	case r.Record == nil:
		return OutcomeNotFound
	case r.Record.IsDeletion():
		return OutcomeDeleted
	case r.Expired || r.Record.Pruned:
		return OutcomeExpired
	default:
		return OutcomeLive
	}
}
