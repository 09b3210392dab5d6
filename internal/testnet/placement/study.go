package placement

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// Scale sets the size and duration of a study.
type Scale struct {
	PeerCount, GroupCount int
	// DayCount, RunCount and RingCount are as in Options for the two main cases. The other
	// cases of Sortition have one ring per run, and the other rules a single run.
	DayCount, RunCount, RingCount int
	Seed                          uint64
}

// Case is one named simulation of a study.
type Case struct {
	Name string `json:"name"`
	*Result
}

// RunStudy compares the rules under 15% hourly churn and 5% colluders that rejoin at 100 times
// the honest rate. It calls onCase with each result.
func RunStudy(scale Scale, onCase func(Case)) error {
	sortition := func(addressing Addressing, ringCount int) Options {
		return Options{Rule: Sortition, Addressing: addressing, GroupSize: 64, RejoinFactor: 100, RunCount: scale.RunCount, RingCount: ringCount}
	}
	baseline := func(rule Rule, moveCount int) Options {
		return Options{Rule: rule, MoveCount: moveCount, RejoinFactor: 100, RunCount: 1, RingCount: 1}
	}
	staying := sortition(Shared, 1)
	staying.RejoinFactor = 0
	sharedNAT := staying
	sharedNAT.SharedNATShare = 0.2
	for _, c := range []struct {
		name    string
		options Options
	}{
		{"sortition, distinct addresses", sortition(Distinct, scale.RingCount)},
		{"sortition, shared addresses", sortition(Shared, scale.RingCount)},
		{"sortition, no rejoining", staying},
		{"sortition, no rejoining, 20% behind shared NAT", sharedNAT},
		{"sortition, old addresses retained", sortition(Retained, 1)},
		{"random", baseline(Random, 0)},
		{"cuckoo, k = 4", baseline(Cuckoo, 4)},
		{"commensal cuckoo, k = 4", baseline(Commensal, 4)},
		{"commensal cuckoo, k = 12", baseline(Commensal, 12)},
	} {
		o := c.options
		o.PeerCount, o.GroupCount, o.DayCount, o.Seed = scale.PeerCount, scale.GroupCount, scale.DayCount, scale.Seed
		o.ColluderShare, o.HourlyLeaveShare = 0.05, 0.15
		result, err := Run(o)
		if err != nil {
			return fmt.Errorf("case %q: %w", c.name, err)
		}
		onCase(Case{c.name, result})
	}
	return nil
}

// WriteTable writes one line for each case.
func WriteTable(output io.Writer, cases []Case) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "case\tdays\ttarget mean\tall groups mean\tworst group\tmost colluders\tsmallest group")
	for _, c := range cases {
		_, _ = fmt.Fprintf(table, "%s\t%d\t%.1f%%\t%.1f%%\t%.1f%%\t%d\t%d\n", c.Name, len(c.DailyMaxShares),
			100*c.TargetMeanShare, 100*c.MeanShare, 100*c.MaxShare, c.MaxColluderCount, c.MinGroupSize)
	}
	return table.Flush()
}
