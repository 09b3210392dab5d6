package lookup

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// A listing repeats a request only if its source is silent. While data arrives, more requests would only congest the downlink.

const (
	// The window counts the items that are on their way. It grows after a prompt reply, and shrinks after one whose fragments
	// are spread over slowReplyTime. A request takes at most half of it, so that its reply fits the queue of a slow link.
	minFetchWindow, firstFetchWindow, maxFetchWindow = 4, 32, 128
	slowReplyTime                                    = 200 * time.Millisecond
	fetchTimeout                                     = 3 * time.Second
	// fetchReplySize saves the round trip for an address check if the reply is small.
	fetchReplySize = 2800
)

// fetchRequest asks one voter for a page or for records.
type fetchRequest struct {
	slot, itemCount int
	// heardAt is the time of its start, or of the latest fragment of the reply. respondedAt is that of the first, or zero.
	heardAt, respondedAt time.Duration
	hasEnded             bool
}

func (f *setFetcher) computeSilenceTimeout() time.Duration {
	return overload.ExtendTimeout(f.client.transport, listingTickInterval, overload.Reply)
}

// isActive reports whether the reply to request, which may be nil, is probably on its way.
func (f *setFetcher) isActive(request *fetchRequest) bool {
	return request != nil && !request.hasEnded && f.client.env.Now()-request.heardAt < f.computeSilenceTimeout()
}

func (f *setFetcher) countActive(set *votedSet) (requestCount, itemCount int) {
	for _, request := range set.running {
		if f.isActive(request) {
			requestCount, itemCount = requestCount+1, itemCount+request.itemCount
		}
	}
	return requestCount, itemCount
}

func (f *setFetcher) getBatchSize() int { return min(f.window/2, message.MaxKeyCount) }

// mayRequest reports whether set may start another request. A faulty source can send slowly, so time permits further ones.
func (f *setFetcher) mayRequest(set *votedSet) bool {
	activeCount, _ := f.countActive(set)
	if !set.isListed {
		hedgeCount := min(len(set.running)-activeCount, 1)
		return activeCount <= hedgeCount+(f.tickCount-set.firstTick)/(2*retryTickCount)
	}
	totalCount := 0
	for _, other := range f.sets {
		_, itemCount := f.countActive(other)
		totalCount += itemCount
	}
	return totalCount+f.getBatchSize() <= f.window || activeCount == 0 && f.tickCount-f.progressTick > retryTickCount
}

// sendRequests keeps enough voters of set busy.
func (f *setFetcher) sendRequests(set *votedSet) {
	for f.mayRequest(set) {
		idle := set.voters &^ set.failed
		for _, request := range set.running {
			idle = idle.Without(request.slot)
		}
		if idle == 0 {
			return
		}
		if !set.isListed {
			f.requestPage(set, f.chooseSource(set, idle), nil)
			continue
		}
		batch := f.selectBatch(set)
		if len(batch) == 0 {
			return
		}
		f.requestRecords(set, f.chooseSource(set, idle), batch)
	}
}

// chooseSource prefers a voter that has answered promptly, and at first the nearest. Faulty ones may all be near, so others are random.
func (f *setFetcher) chooseSource(set *votedSet, idle ring.Slots) (slot int) {
	if f.tickCount == set.firstTick {
		idle = cmp.Or(idle&f.route.Frontends, idle)
	}
	ranked := f.client.ranker.Rank(f.route.Config, cmp.Or(idle&set.prompt, idle), func(int) time.Duration { return 0 })
	if len(set.running) == 0 && set.slow|set.failed == 0 {
		return ranked[0]
	}
	return ranked[f.client.env.Random().IntN(len(ranked))]
}

// selectBatch returns missing items of set that are not on their way. It relies on another set only for an item's first request.
func (f *setFetcher) selectBatch(set *votedSet) (batch []record.Item) {
	unconfirmedCount := 0
	for _, item := range set.missing {
		if !f.hasHonestHolder(item) {
			unconfirmedCount++
		}
	}
	isAllowed := unconfirmedCount <= firstAllowance<<min(f.tickCount/retryTickCount, 16)
	for _, item := range set.missing {
		isRequested := f.isActive(f.firstRequests[item]) || f.isActive(set.latestRequests[item])
		if !isRequested && len(batch) < f.getBatchSize() && (isAllowed || f.hasHonestHolder(item)) {
			batch = append(batch, item)
		}
	}
	return batch
}

// sendRequest passes the reply of slot to handleReply. If that returns false, or no reply comes, the voter has failed.
func sendRequest[R message.Message](f *setFetcher, set *votedSet, slot int, m message.Message, handleReply func(R) bool) *fetchRequest {
	e, call := f.client.env, f.call
	request := &fetchRequest{slot: slot, heardAt: e.Now()}
	set.running = append(set.running, request)
	options := rpc.CallOptions{Timeout: fetchTimeout, ReplySize: fetchReplySize}
	options.OnFragment = func() { request.heardAt, request.respondedAt = e.Now(), cmp.Or(request.respondedAt, e.Now()) }
	cancelHedge := e.After(f.computeSilenceTimeout(), call.Advance)
	call.AddCleanup(cancelHedge)
	call.AddCleanup(rpc.Call(f.client.transport, f.route.Contact(slot), m, options, func(reply R, err error) {
		cancelHedge()
		request.hasEnded = true
		set.running = slices.DeleteFunc(set.running, func(other *fetchRequest) bool { return other == request })
		set.prompt, set.slow = set.prompt.Without(slot), set.slow.Without(slot)
		switch {
		case err != nil || !handleReply(reply):
			set.failed = set.failed.With(slot)
		case request.respondedAt != 0 && e.Now()-request.respondedAt > slowReplyTime:
			set.slow, f.window = set.slow.With(slot), max(f.window*2/3, minFetchWindow)
		default:
			set.prompt, f.window = set.prompt.With(slot), min(f.window+f.window/8+1, maxFetchWindow)
		}
		call.Advance()
	}))
	return request
}

// requestPage asks slot for the items of set that follow items.
func (f *setFetcher) requestPage(set *votedSet, slot int, items []record.Item) {
	request := &message.ListingRequest{Key: f.key, Version: set.version, Offset: uint32(len(items))}
	sendRequest(f, set, slot, request, func(page *message.ListingPage) bool {
		for _, listed := range page.Items {
			items = append(items, record.Item{Key: record.DeriveItemKey(record.MaskItem(f.key), listed.ID), Version: listed.Version})
		}
		if len(items) > set.maxPagedCount && f.votes.IncludesHonestMember(set.voters) {
			set.maxPagedCount = len(items)
			f.noteProgress()
		}
		switch {
		case set.isListed:
		case len(page.Items) == message.MaxPageItems && len(items) < maxListedItems:
			f.requestPage(set, slot, items)
		case record.ComputeListingVersion(items) == set.version:
			f.setItems(set, items)
		default:
			return false
		}
		return true
	})
}

// requestRecords asks slot for the records of batch.
func (f *setFetcher) requestRecords(set *votedSet, slot int, batch []record.Item) {
	var keys []keyspace.Key
	for _, item := range batch {
		keys = append(keys, item.Key)
	}
	isUnrequested := func(supplied *record.Record) bool {
		return !slices.Contains(keys, supplied.Key()) && supplied.Key() != record.MaskItem(f.key)
	}
	request := sendRequest(f, set, slot, &message.RecordBatchRequest{Keys: keys}, func(reply *message.RecordBatch) bool {
		isValid := !slices.ContainsFunc(reply.Records, isUnrequested) && f.addRecords(reply.Records)
		isComplete := true
		for _, item := range batch {
			isComplete = isComplete && f.held.Covers(item)
			if f.held.Covers(item) && f.hasHonestHolder(item) {
				f.progressTick = f.tickCount
				f.noteProgress()
			}
		}
		return isValid && (isComplete || message.CountValueBytes(reply.Records) >= message.MaxBatchSize && f.held.Covers(batch[0]))
	})
	request.itemCount = len(batch)
	for _, item := range batch {
		set.latestRequests[item], f.firstRequests[item] = request, cmp.Or(f.firstRequests[item], request)
	}
}
