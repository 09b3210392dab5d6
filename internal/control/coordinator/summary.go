package coordinator

// A status of a small network is exact. That of a large one is up to about half a minute old, because
// computing it at once would block the event loop for hundreds of milliseconds.
const (
	summariesPerRefresh = 256
	maxExactEntries     = 10_000
)

// summary holds the figures of a group that are expensive to compute.
type summary struct {
	isComputed      bool
	registeredCount int
	usage           usage
	hasUsage        bool
}

// refreshSummaries recomputes the summaries of the next few groups.
func (s *Supervisor) refreshSummaries() {
	if len(s.groups) <= summariesPerRefresh {
		return
	}
	for range summariesPerRefresh {
		s.summaryCursor = (s.summaryCursor + 1) % len(s.groups)
		s.refreshSummary(s.groups[s.summaryCursor])
	}
}

func (s *Supervisor) refreshSummary(g *group) {
	g.summary = summary{true, s.countRegistered(g.config()), g.estimateUsage(), len(g.usages) > 0}
}

func (s *Supervisor) getSummary(g *group) summary {
	if len(s.groups) <= summariesPerRefresh || !g.summary.isComputed {
		s.refreshSummary(g)
	}
	return g.summary
}
