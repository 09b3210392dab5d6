package scale

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/link"
)

const (
	// maxEvictionDelay is how long a real group keeps a member that has left. The model replaces it at once, so
	// it adds that time to the age of the routes from which rows are made.
	maxEvictionDelay = 15 * time.Minute
	// maxSyncDelay is twice the mean time in which a new route reaches a monitor of its page.
	maxSyncDelay = 8 * time.Minute
	// replayedRefreshCount refreshes decide the scores of a row.
	replayedRefreshCount = 5
	// maxReplayedSources ends a refresh of a row that never settles.
	maxReplayedSources = 12
	// maxRouteAge is the length of the history of a group.
	maxRouteAge = replayedRefreshCount*routing.PageRefreshInterval*5/4 + maxSyncDelay + maxEvictionDelay
)

func (s *study) getLayout() directory.Layout { return directory.Layout(s.network.GenesisDepth) }

// measureDistances returns what the landmark probes of p find: the least of three samples, which has little jitter.
func (p *peer) measureDistances() (distances directory.Distances) {
	s := p.study
	for _, landmark := range s.landmarks {
		other := s.peers[1+landmark.Index].profile
		rtt := s.topology.RTT(p.profile.Site.Host, other.Site.Host) + (p.profile.Jitter+other.Jitter)/2
		distances = append(distances, message.Distance{Location: landmark.Location, Milliseconds: uint16(rtt.Milliseconds() + 1)})
	}
	return distances
}

// claimLocation sets the location that the configurations give for p.
func (p *peer) claimLocation() {
	switch s := p.study; {
	case !p.Address.IsValid():
	case p.profile.Role == link.Colluder && adversary.SelectsTactic(s.attackPlan.Strategies, "false_location"):
		p.Location = adversary.ChooseFalseLocation(s.network)
	default:
		p.Location = p.measureDistances().FindLocation()
	}
}

// getNeighbourProof returns the route of g that a monitor of the same page held age ago.
func (g *history) getNeighbourProof(age time.Duration) *ring.Proof {
	return g.getProof(age + g.study.drawDuration(maxSyncDelay) + g.study.drawDuration(maxEvictionDelay))
}

// replayRow returns the row of g that a long-running peer p holds now. It runs the product's votes on replies at the
// product's intervals, from sources whose routes are as old as real ones. Each source colludes as often as a monitor does,
// and then falsifies the row. Run measures the same for clients that send those requests.
func (p *peer) replayRow(g *history, distances directory.Distances) directory.Page {
	s, page := p.study, directory.Page{Prefix: g.prefix}
	attack, colluderShare := s.scenario.Attack.Share, 0.0
	if adversary.SelectsTactic(s.attackPlan.Strategies, "false_page") {
		colluderShare = attack / (attack + (1-attack)*s.scenario.Network.NAT[string(link.Public)])
	}
	applyReply := func(age time.Duration, period uint64) (isStable bool) {
		request := page.BuildRequest(distances, uint16(s.random.Uint32()))
		reply := directory.BuildReply(request, []message.Row{routing.BuildRow(g.getNeighbourProof(age), distances)})
		if period > 0 {
			reply = adversary.FalsifyPage(request, reply, p.link.Address().Addr(), period)
		}
		return page.ApplyReply(reply, func(ring.Contact) bool { return true })
	}
	isConfirmed := func() bool { return page.CountRows() > 0 && page.FindRow(g.prefix).IsConfirmed }
	ages := []time.Duration{s.drawDuration(routing.PageRefreshInterval)}
	for len(ages) < replayedRefreshCount {
		ages = append(ages, ages[len(ages)-1]+routing.PageRefreshInterval*3/4+s.drawDuration(routing.PageRefreshInterval/2))
	}
	for _, age := range slices.Backward(ages) {
		// After a false page, the peer asks further sources until they agree. A few false rows stay until the next refresh.
		for isDisputed, isStable, count := false, false, 0; !isStable && count < maxReplayedSources; count++ {
			switch draw := s.random.Float64(); {
			case draw < colluderShare/2:
				isDisputed = !applyReply(age, 1)
				isStable = !isDisputed
			case draw < colluderShare:
				isStable = applyReply(age, adversary.FalseRowPeriod) || !isDisputed && isConfirmed()
			default:
				isStable = applyReply(age, 0) || !isDisputed && isConfirmed()
			}
			if isStable && isDisputed && count >= 3 {
				// A page that may have been replaced needs a further source.
				isStable, isDisputed = false, false
			}
		}
	}
	return page
}

// loadRow gives the running peer p its row of target, or else of the group by which it reaches the section of target.
func (p *peer) loadRow(target keyspace.Prefix) {
	s, key := p.study, target.FirstKey()
	layout, position := s.getLayout(), p.getPosition()
	if section := layout.FindSection(key); !section.Contains(position) {
		// The peer holds one page of that section.
		page := layout.FindPage(position)
		pageMask := page.Bits ^ page.Truncate(section.Length).Bits
		key = keyspace.Prefix{Bits: section.Bits | pageMask | target.Bits<<page.Length>>page.Length}.FirstKey()
	}
	g, distances := s.getGroup(key), p.measureDistances()
	if layout.HasOnePage() {
		p.node.Router.Add(g.getProof(s.drawDuration(routing.RouteRefreshInterval)))
	}
	p.node.Router.RestoreDirectory(distances, p.replayRow(g, distances))
}

// getPosition returns a key of the range around which p holds its directory.
func (p *peer) getPosition() keyspace.Key {
	if p.group != nil {
		return p.group.prefix.FirstKey()
	}
	return keyspace.Key(p.ID)
}

func (s *study) listGroupPrefixes(page keyspace.Prefix) (prefixes []keyspace.Prefix) {
	bitCount := s.network.GenesisDepth - page.Length
	for index := range uint64(1) << bitCount {
		prefixes = append(prefixes, page.Extend(index, bitCount))
	}
	return prefixes
}

// loadState gives the member or bootstrap peer p what it would hold to answer m.
func (p *peer) loadState(m message.Message) {
	if p.group == nil {
		return
	}
	var targets []keyspace.Prefix
	switch m := m.(type) {
	case *message.RouteRequest:
		targets = append(targets, m.Target)
	case *message.ReferralRequest:
		targets = m.Targets
	case *message.PageRequest:
		targets = p.study.listGroupPrefixes(m.Page)
	case *message.RouteListRequest:
		targets = p.study.listGroupPrefixes(m.Page)
	default:
		return
	}
	p.group.advance()
	own := p.group.getProof(0)
	p.node.Router.Add(own)
	slot, page := own.Config().FindSlot(p.ID), p.study.getLayout().FindPage(p.getPosition())
	_, isPageRequest := m.(*message.PageRequest)
	for _, target := range targets {
		switch {
		case p.group.prefix.Covers(target):
		case slot >= 0 && own.Config().Monitors().Has(slot) && page.Covers(target):
			p.node.Router.Add(p.study.getGroup(target.FirstKey()).getNeighbourProof(0))
		case !isPageRequest:
			p.loadRow(target)
		}
	}
}
