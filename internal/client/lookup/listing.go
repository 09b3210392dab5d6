package lookup

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/collection"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
)

const (
	// listingTickInterval is also the silence after which a listing asks further voters.
	listingTickInterval = 500 * time.Millisecond
	// retryTickCount is the number of ticks after which it asks failed voters again, and doubles its allowance.
	retryTickCount = 4
)

// ListOptions control one List.
type ListOptions struct {
	// Timeout is the time after which the listing is unavailable. Zero selects DefaultTimeout, which counts from
	// the latest progress. So does PartialTimeout then.
	Timeout time.Duration
	// MinControl makes only those members count whose control record has at least that sequence.
	MinControl uint64
	// PartialTimeout is the time after which a partial listing suffices. Zero selects the last tick before the timeout.
	PartialTimeout time.Duration
}

// ErrIncomplete accompanies ErrUnavailable if a listing has only some of the items, of which none was replaced before it began.
var ErrIncomplete = errors.New("the listing is incomplete")

// CheckCompleteness returns the error of a partial listing.
func CheckCompleteness(listing *quorum.Listing) error {
	switch {
	case len(listing.OverfullTags) > 0:
		return fmt.Errorf("%w: %w: a sender has exceeded its capacity, and only some of its items are listed", ErrUnavailable, ErrIncomplete)
	case listing.IsPartial:
		return fmt.Errorf("%w: %w: timeout after %d items, which the next call need not fetch again", ErrUnavailable, ErrIncomplete, listing.Count())
	}
	return nil
}

// listingRead is the operation of List. Members vote with a digest of their set of items, and it fetches the sets that
// differ from its own. spec/inbox.pml is the model.
type listingRead struct {
	client   *Client
	key      keyspace.Key
	options  ListOptions
	deadline transferDeadline
	// From partialMargin before the deadline on, a partial listing ends the operation.
	partialMargin time.Duration
	onDone        func(*quorum.Listing, error)
	held          *quorum.Listing
	// covered holds the votes whose sets held covers.
	covered map[record.Version]bool
	// omittedTags holds the tags of the overflow markers in the set of each vote.
	omittedTags map[record.Version][]uint32

	// The other fields belong to the current attempt. fetcher is nil until the call has a target.
	call    *collection.Call
	fetcher *setFetcher
	// initialControl is the sequence of the control record that was held before any member voted.
	initialControl            uint64
	cancelTick, cancelTimeout env.Cancel
}

// List passes the state of the collection of key to onDone, with every item that was saved before the call or a newer
// version. The listing must not be modified. It is also set with ErrReopened and ErrIncomplete.
func (c *Client) List(key keyspace.Key, options ListOptions, onDone func(*quorum.Listing, error)) env.Cancel {
	r := &listingRead{
		client: c, key: record.DeriveListingKey(key), options: options, deadline: c.newTransferDeadline(options.Timeout),
		onDone: onDone, held: quorum.NewListing(key), covered: map[record.Version]bool{}, omittedTags: map[record.Version][]uint32{},
	}
	r.partialMargin = listingTickInterval * 3 / 2
	if options.PartialTimeout != 0 {
		r.partialMargin = resolveTimeout(options.Timeout) - options.PartialTimeout
	}
	cached, found := c.cache.listings.Get(r.key)
	if found {
		r.held = cached.Clone()
	}
	r.startAttempt()
	return func() { r.call.Stop() }
}

func (r *listingRead) startAttempt() {
	r.covered[r.held.ComputeVersion()] = true
	r.fetcher, r.initialControl = nil, r.held.GetControl().Version.Sequence
	r.call = r.client.collector.NewRead(r, r.key, r.deadline.at, nil)
	r.awaitDeadline()
	r.call.AddCleanup(func() {
		r.cancelTimeout()
		r.cancelTick.Stop()
		// The next listing continues from here, so a collection that takes longer than one timeout is listed in the end.
		r.client.cache.listings.Add(r.key, r.held.Clone())
	})
	r.scheduleTick()
	r.call.StartRead()
}

func (r *listingRead) awaitDeadline() {
	r.cancelTimeout = r.client.env.After(r.deadline.at-r.client.env.Now(), func() {
		if r.client.env.Now() < r.deadline.at {
			r.awaitDeadline()
			return
		}
		r.call.Stop()
		r.onDone(nil, r.call.BuildTimeoutError())
	})
}

func (r *listingRead) noteProgress() {
	r.deadline.noteProgress()
	r.call.Deadline = r.deadline.at
}

func (r *listingRead) scheduleTick() {
	r.cancelTick = overload.StartTimer(r.client.env, r.client.transport, listingTickInterval, overload.Reply, func() {
		if r.fetcher != nil && r.fetcher.votes.Voted() != 0 {
			r.fetcher.tick()
		}
		r.scheduleTick()
		r.call.Advance()
	})
}

// AcceptRoute drops the items that were seen in an earlier era, since a rollback may have lost them.
func (r *listingRead) AcceptRoute(target *routing.Route) {
	if target.Config.Era > r.held.Eras.Current {
		r.held, r.initialControl = quorum.NewListing(r.key), 0
		r.held.Eras = target.Config.GetEras()
		r.covered = map[record.Version]bool{r.held.ComputeVersion(): true}
	}
	r.fetcher = newSetFetcher(r, target)
}

// BuildQuery sets IsFallback, because no aggregator answers such a read.
func (r *listingRead) BuildQuery(header message.QueryHeader, needsValue bool) message.Query {
	read := &message.Read{QueryHeader: header, Key: r.key, NeedsValue: needsValue, IsFallback: true}
	if needsValue {
		read.Known = r.held.ComputeVersion()
	}
	return read
}

// AddRecord takes the control record, which completes the listing of an empty collection.
func (r *listingRead) AddRecord(_ identity.ID, attached *record.Record) {
	if attached != nil && attached.Key() == record.MaskItem(r.key) && r.addRecords([]*record.Record{attached}) {
		r.covered[r.held.ComputeVersion()] = true
	}
}

// addRecords merges records, which have keys of the collection, and reports whether all are valid.
func (r *listingRead) addRecords(records []*record.Record) bool {
	var era uint16
	if target := r.call.GetTarget(); target != nil {
		era = target.Config().Era
	}
	if record.VerifyAll(records, r.client.network.ID) != nil {
		return false
	}
	for _, verified := range records {
		if verified.Era() > era {
			return false
		}
		r.held.Add(record.Item{Key: verified.Key(), Version: verified.Version()}, verified)
	}
	return true
}

// ListUseful leaves out as many uncovered voters as the quorum can spare, if those have failed or are slow. The call then
// asks other members.
func (r *listingRead) ListUseful(t *collection.Tally) ring.Slots {
	useful := t.Filter(func(vote *message.Vote) bool { return vote.Status == message.VoteVersion })
	if r.fetcher == nil || t.Config().Ref != r.fetcher.votes.Config().Ref {
		return useful
	}
	failed, slow := r.fetcher.listUnconfirmed()
	useful &^= failed
	for slot := range (useful & slow).All() {
		if (t.Voted() &^ useful).Count() < t.Config().Size()-t.Config().Quorum() {
			useful = useful.Without(slot)
		}
	}
	return useful
}

func (r *listingRead) Evaluate() bool {
	t, f := r.call.GetTarget(), r.fetcher
	f.advance(t.Tally)
	control := r.held.GetControl().Version
	switch {
	case control.Era() > t.Config().Era:
		return t.IsDecisive(r.ListUseful(t))
	case !f.isComplete(r.options.MinControl):
		partial := f.buildPartial()
		if partial == nil {
			return t.IsDecisive(r.ListUseful(t))
		}
		r.finish(t, partial)
	case control.Sequence == r.initialControl || f.isComplete(control.Sequence):
		r.held.OverfullTags, _ = f.listOverfull()
		r.held.IsPartial = len(r.held.OverfullTags) > 0
		r.finish(t, r.held)
	default:
		// A control record that was signed during the attempt can drop an entry whose carried copy earlier votes lack.
		r.call.Succeed(t)
		r.startAttempt()
	}
	return false
}

func (r *listingRead) finish(t *collection.Tally, listing *quorum.Listing) {
	r.call.Succeed(t)
	listing.Eras = t.Config().GetEras()
	err := CheckCompleteness(listing)
	if !listing.GetControl().Record.IsValidIn(listing.Eras) {
		err = fmt.Errorf("%w: %w, and collection %.8s has not been created since", ErrUnavailable, ErrReopened, r.key)
	}
	r.onDone(listing, err)
}
