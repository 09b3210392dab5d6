package routing

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// PageRefreshInterval separates the requests for a settled page.
	PageRefreshInterval = 15 * time.Minute
	// pageRequestSpacing keeps the first download, with its proven routes, to about 200 NAT mappings at a time.
	pageRequestSpacing = 1500 * time.Millisecond
	// After requestsBeforeBackoff for a page that does not settle, their interval doubles.
	requestsBeforeBackoff = 6
	// A page that settles after minTakeoverCount other replies may have been replaced by colluders, so it needs a further source.
	// From then on its sources come from minSourceGroups.
	minTakeoverCount, minSourceGroups = 3, 4
	pageTimeout                       = 4 * time.Second
	// A client builds a directory after minClientLookups, and keeps it fresh until it has been idle for maxClientIdleTime.
	minClientLookups  = 64
	maxClientIdleTime = 30 * time.Minute
	// layoutInterval separates two reviews of the set of pages.
	layoutInterval = time.Minute
	// firstPageDelay leaves the uplink and the NAT table to the lookups of a login.
	firstPageDelay = 3 * time.Second
)

// page is a directory page and the state of its upkeep.
type page struct {
	directory.Page
	// dueAt is the time of the next request, and the others are those of the latest reply and failure.
	dueAt, repliedAt, failedAt time.Duration
	unconvergedCount           int
	// sources holds the latest peers that were asked, none of which may vote again.
	sources []identity.ID
}

// pageSet keeps the directory fresh, with one request at a time.
type pageSet struct {
	router *Router
	pages  []*page
	// listedAt is when pages last followed the layout of the ring and the local ranges.
	listedAt, usedAt time.Duration
	lookupCount      int
	isRunning        bool
}

// findRow returns the row of target, or else the closest one, or one without entries.
func (s *pageSet) findRow(target keyspace.Prefix) (row directory.Row) {
	var closest *page
	for _, p := range s.pages {
		if p.CountRows() > 0 && (closest == nil || p.Prefix.CommonLength(target) > closest.Prefix.CommonLength(target)) {
			closest = p
		}
	}
	if closest != nil {
		row = closest.FindRow(target)
		row.IsConfirmed = row.IsConfirmed && env.IsRecent(closest.repliedAt, s.router.env.Now(), staleRouteAge)
	}
	return row
}

// suspectPage brings the refresh of the page of key forward, because its row has failed.
func (s *pageSet) suspectPage(key keyspace.Key) {
	for _, p := range s.pages {
		if p.Prefix.Contains(key) && p.unconvergedCount == 0 {
			p.dueAt = min(p.dueAt, p.repliedAt+PageRefreshInterval/4)
		}
	}
}

// noteLookup starts the upkeep of a client that makes enough lookups to gain from it.
func (s *pageSet) noteLookup() {
	s.usedAt = s.router.env.Now()
	s.lookupCount++
	if s.lookupCount >= minClientLookups {
		s.start()
	}
}

func (s *pageSet) start() {
	if s.isRunning {
		return
	}
	s.isRunning = true
	if len(s.router.ranker.Distances) == 0 && !s.router.isMeasuring {
		s.router.isMeasuring = true
		s.router.measureDistances(0)
	}
	s.router.env.After(firstPageDelay, s.advance)
}

// advance refreshes the page that is most overdue.
func (s *pageSet) advance() {
	r := s.router
	now := r.env.Now()
	if !r.options.IsPeer && !env.IsRecent(s.usedAt, now, maxClientIdleTime) {
		s.isRunning, s.lookupCount = false, 0
		return
	}
	if !env.IsRecent(s.listedAt, now, layoutInterval) || len(s.pages) == 0 {
		s.listPages()
	}
	delay := layoutInterval
	if len(r.table.routes) == 0 {
		// The first route tells the size of the ring.
		delay = firstPageDelay
	}
	if len(s.pages) > 0 {
		next := slices.MinFunc(s.pages, func(a, b *page) int { return cmp.Compare(a.dueAt, b.dueAt) })
		if next.dueAt <= now && r.hasBudget(false, true) {
			s.refresh(next, true)
			return
		}
		delay = min(delay, max(next.dueAt-now, pageRequestSpacing))
	}
	r.env.After(delay, s.advance)
}

// listPages keeps the pages of the local positions, except those of which the process keeps all proven routes.
func (s *pageSet) listPages() {
	r, previous := s.router, s.pages
	s.pages, s.listedAt = nil, r.env.Now()
	layout, isListed := r.estimateLayout(), map[keyspace.Prefix]bool{}
	heldPages, _ := r.listHeldPages()
	for _, held := range heldPages {
		isListed[held] = len(r.listMissingRanges(held)) == 0
	}
	for _, position := range r.listPositions() {
		for _, prefix := range layout.ListPages(position) {
			if isListed[prefix] || layout.HasOnePage() {
				continue
			}
			isListed[prefix] = true
			listed := &page{Page: directory.Page{Prefix: prefix}, dueAt: s.listedAt - time.Duration(r.env.Random().Int64N(int64(time.Second)))}
			if index := slices.IndexFunc(previous, func(p *page) bool { return p.Prefix == prefix }); index >= 0 {
				listed = previous[index]
			}
			s.pages = append(s.pages, listed)
		}
	}
}

// refresh asks one more source of p. Sources come from proven routes: false entries would name each other for ever. It ignores
// the routes from before a failure, because a colluder can supply a retired one, in which only other colluders still answer.
func (s *pageSet) refresh(p *page, maySearch bool) {
	r := s.router
	since := max(r.env.Now()-RouteRefreshInterval, p.failedAt)
	// One group may have far more colluders than the page.
	needsOtherGroup := maySearch && p.unconvergedCount >= minTakeoverCount && len(r.table.listConfirmed(p.Prefix, since)) < minSourceGroups
	switch source, isFound := r.chooseMonitor(p.Prefix, since, p.sources); {
	case isFound && !needsOtherGroup:
		s.requestPage(p, source)
	case maySearch:
		r.searchAnyRoute(p.Prefix, func() { s.refresh(p, false) })
	default:
		s.finishRefresh(p, false)
	}
}

// chooseMonitor returns a random monitor, other than those excluded, of the routes in page with a confirmation at or after since.
func (r *Router) chooseMonitor(page keyspace.Prefix, since time.Duration, excluded []identity.ID) (monitor ring.Contact, isFound bool) {
	routes, random := r.table.listConfirmed(page, since), r.env.Random()
	for _, index := range random.Perm(len(routes)) {
		route := routes[index]
		slots := slices.DeleteFunc(slices.Collect(route.Monitors.All()), func(slot int) bool {
			id := route.Config.Members[slot].ID
			return id == r.transport.Self() || slices.Contains(excluded, id)
		})
		if len(slots) > 0 {
			return route.Contact(slots[random.IntN(len(slots))]), true
		}
	}
	return monitor, false
}

func (s *pageSet) requestPage(p *page, source ring.Contact) {
	r := s.router
	p.sources = append(p.sources[max(len(p.sources)-requestsBeforeBackoff+1, 0):], source.ID)
	request := p.BuildRequest(r.ranker.Distances, uint16(r.env.Random().Uint32()))
	options := rpc.CallOptions{Timeout: pageTimeout, Once: true}
	recordOutcome := r.chargeRequest(source)
	rpc.Call(r.transport, source, request, options, func(reply *message.PageReply, err error) {
		recordOutcome(err == nil)
		if err != nil || len(reply.Rows) == 0 {
			p.failedAt = r.env.Now()
			s.finishRefresh(p, false)
			return
		}
		p.repliedAt = r.env.Now()
		s.finishRefresh(p, p.ApplyReply(reply, func(contact ring.Contact) bool { return rpc.IsContactInScope(source, contact) }))
	})
}

func (s *pageSet) finishRefresh(p *page, isConverged bool) {
	e, delay := s.router.env, PageRefreshInterval
	if isConverged {
		if p.unconvergedCount >= minTakeoverCount {
			delay = pageRequestSpacing
		}
		p.unconvergedCount = 0
	} else {
		p.unconvergedCount++
		delay = ratelimit.ComputeBackoff(pageRequestSpacing, PageRefreshInterval, max(p.unconvergedCount-requestsBeforeBackoff, 0))
	}
	p.dueAt = e.Now() + env.AddJitter(e, delay)
	e.After(overload.ExtendTimeout(s.router.transport, pageRequestSpacing, overload.Fallback), s.advance)
}

func (r *Router) handlePageRequest(request *rpc.Request, m *message.PageRequest) {
	now := r.env.Now()
	routes := r.table.listConfirmed(m.Page, now-RouteRefreshInterval)
	// The requester tries another source, so this work is refused first.
	work := overload.Work{Class: overload.ClassRead, Level: overload.MaxLevel, Bytes: max(len(routes)-len(m.Held), len(routes)/8) * rowEntryCount * entrySize}
	if !request.Admit(work) {
		return
	}
	var rows []message.Row
	for _, route := range routes {
		rows = append(rows, route.buildRow(now, m.Distances, rowEntryCount).Row)
	}
	request.Reply(directory.BuildReply(m, rows))
}

// RestoreDirectory sets the distances and one page, as an earlier part of the session would have left them. It lets a
// simulation of a large ring skip that part.
func (r *Router) RestoreDirectory(distances directory.Distances, restored directory.Page) {
	r.ranker.Distances, r.location = distances, distances.FindLocation()
	r.pages.pages = slices.DeleteFunc(r.pages.pages, func(p *page) bool { return p.Prefix == restored.Prefix })
	r.pages.pages = append(r.pages.pages, &page{Page: restored, repliedAt: r.env.Now()})
}

// CountRows returns the number of groups in the directory.
func (r *Router) CountRows() (rowCount int) {
	for _, p := range r.pages.pages {
		rowCount += p.CountRows()
	}
	return rowCount
}
