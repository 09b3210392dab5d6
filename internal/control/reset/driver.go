// Package reset holds the steps with which the loader of a reset addresses the network. Each makes one bounded
// attempt and is idempotent, so the caller may repeat any of them, also in a later process with the same key.
//
// The order is: Publish, Seal, an export from the sealed members, SampleGroup, StartGroup, Load, Commit and Open. The
// caller saves each draft before it starts that group. docs/membership.md explains why no write is lost.
package reset

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	callTimeout = 5 * time.Second
	// slowStepTimeout covers all rounds of the supervisor's challenges.
	slowStepTimeout = 30 * time.Second
	// certificateSize is about that of a reply with a certificate or a configuration, in bytes.
	certificateSize = 3500
)

var callOptions = rpc.CallOptions{Timeout: callTimeout}

// slowSteps are those in which the supervisor waits for peers.
var slowSteps = []message.ResetStep{
	message.ResetSample, message.ResetSampleWitnesses, message.ResetProbe, message.ResetCheckReady, message.ResetProbeGroup,
}

func getTimeout(step message.ResetStep) time.Duration {
	if slices.Contains(slowSteps, step) {
		return slowStepTimeout
	}
	return callTimeout
}

// ErrRefused says that the supervisor has declined a step.
var ErrRefused = errors.New("the supervisor refuses")

// Driver sends the requests of one loader.
type Driver struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	key       *identity.Key
	// conflictingList is the latest list of another process that conflicts with that of network, and conflict its error.
	conflictingList *ring.ResetList
	conflict        error
	// supervisorIndex selects the supervisor that has last carried out a step.
	supervisorIndex int
	// supervisorTime is the latest wall time that a supervisor has reported, in Unix seconds.
	supervisorTime uint64
}

// NewDriver returns the Driver of the reset in network.Resets that has loaderKey, which is also the key of transport.
// It adds to network the later resets of which it hears.
func NewDriver(e env.Env, transport rpc.Transport, network *ring.Network, loaderKey *identity.Key) *Driver {
	return &Driver{env: e, transport: supervisorRelay{transport, network}, network: network, key: loaderKey}
}

// supervisorRelay makes the supervisors the last relays of each member. The survivors of a group may have lost all its
// relays, and be behind NAT or at a new address.
type supervisorRelay struct {
	rpc.Transport
	network *ring.Network
}

// Call also asks a silent member through the supervisors alone, because the timeout can end before their turn.
func (t supervisorRelay) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if t.network.IsSupervisor(to.ID) {
		return t.Transport.Call(to, m, options, onReply)
	}
	supervisors, link := t.network.ListSupervisors(), t.GetLink(to.ID)
	to.Relays = slices.Concat(to.Relays, supervisors)
	contacts := []ring.Contact{to}
	if link.LastReceived == 0 || link.FailureCount > 0 {
		contacts = append(contacts, ring.Contact{ID: to.ID, Relays: supervisors})
	}
	var cancels []env.Cancel
	cancelAll := func() {
		for _, cancel := range cancels {
			cancel()
		}
	}
	pendingCount := len(contacts)
	for _, contact := range contacts {
		cancels = append(cancels, t.Transport.Call(contact, m, options, func(reply message.Message, err error) {
			pendingCount--
			if err == nil || pendingCount == 0 {
				cancelAll()
				onReply(reply, err)
			}
		}))
	}
	return cancelAll
}

// GetTransport returns a transport that also reaches the members that have lost all their relays.
func (d *Driver) GetTransport() rpc.Transport { return d.transport }

// HasPassed reports whether a supervisor has reported a wall time of at least expiresAt, which is in Unix seconds.
func (d *Driver) HasPassed(expiresAt uint64) bool { return expiresAt <= d.supervisorTime }

// CheckCurrent returns an error that wraps ring.ErrReset if a later reset shares a key with prefix.
func (d *Driver) CheckCurrent(prefix keyspace.Prefix) error {
	if !d.network.Resets.IsLoader(d.key.ID(), prefix) {
		return fmt.Errorf("%w: reset %d is the last of %s", ring.ErrReset, d.network.Resets.GetLastNumber(), prefix)
	}
	return nil
}

// GetConflict returns a list of resets whose holder refuses this one, and the error that describes it, or two nils.
func (d *Driver) GetConflict() (*ring.ResetList, error) { return d.conflictingList, d.conflict }

// callInformed sends the resets to peer, and then request.
func callInformed[R message.Message](
	d *Driver, peer ring.Contact, request message.Message, timeout time.Duration, onReply func(R, error),
) {
	offer := &message.NetworkRevision{
		Revision: d.network.Revision, Update: d.network.Update,
		LastReset: d.network.Resets.GetLastNumber(), Resets: d.network.Resets,
	}
	rpc.Call(d.transport, peer, offer, callOptions, func(reply *message.NetworkRevision, err error) {
		if err != nil {
			var none R
			onReply(none, err)
			return
		}
		d.network.ApplyUpdate(reply.Update)
		if _, err := d.network.ApplyResets(reply.Resets); errors.Is(err, ring.ErrResetConflict) {
			d.conflictingList, d.conflict = reply.Resets, err
		}
		rpc.Call(d.transport, peer, request, rpc.CallOptions{Timeout: timeout, ReplySize: certificateSize}, onReply)
	})
}

// supervisorCall sends request to supervisor.
type supervisorCall func(supervisor ring.Contact, request *message.ResetRequest, onReply func(*message.ResetReply, error))

// callAny passes on the first success of call, or its error at each supervisor.
func (d *Driver) callAny(call supervisorCall, request *message.ResetRequest, onReply func(*message.ResetReply, error)) {
	first := d.supervisorIndex
	var errs []error
	var handleReply func(*message.ResetReply, error)
	handleReply = func(reply *message.ResetReply, err error) {
		if err == nil {
			d.supervisorIndex = first + len(errs)
			onReply(reply, nil)
			return
		}
		errs = append(errs, err)
		if len(errs) >= d.network.CountSupervisors() {
			onReply(nil, errors.Join(errs...))
			return
		}
		call(d.network.GetSupervisor(first+len(errs)), request, handleReply)
	}
	call(d.network.GetSupervisor(first), request, handleReply)
}

// callAll succeeds if call does at every supervisor, and then joins their proofs.
func (d *Driver) callAll(call supervisorCall, request *message.ResetRequest, onReply func(*message.ResetReply, error)) {
	revision, pendingCount, joined := d.network.Revision, d.network.CountSupervisors(), new(message.ResetReply)
	var errs []error
	for _, supervisor := range d.network.ListSupervisors() {
		call(supervisor, request, func(reply *message.ResetReply, err error) {
			if err == nil {
				joined.Proofs, joined.HasMore = append(joined.Proofs, reply.Proofs...), joined.HasMore || reply.HasMore
			}
			errs, pendingCount = append(errs, err), pendingCount-1
			switch {
			case pendingCount > 0:
			case d.network.Revision != revision:
				// The update may list further supervisors.
				d.callAll(call, request, onReply)
			default:
				onReply(joined, errors.Join(errs...))
			}
		})
	}
}

func (d *Driver) callSupervisor(request *message.ResetRequest, onReply func(*message.ResetReply, error)) {
	d.callAny(d.sendStep, request, onReply)
}

func (d *Driver) sendStep(supervisor ring.Contact, request *message.ResetRequest, onReply func(*message.ResetReply, error)) {
	callInformed(d, supervisor, request, getTimeout(request.Step), func(reply *message.ResetReply, err error) {
		if err == nil {
			d.supervisorTime = cmp.Or(reply.WallTime, d.supervisorTime)
		}
		if err == nil && reply.Refusal != "" {
			refusal := fmt.Errorf("%w: %s", ErrRefused, reply.Refusal)
			err = errors.Join(refusal, d.CheckCurrent(request.Prefix), d.conflict)
		} else if err != nil {
			err = fmt.Errorf("call the supervisor at %s: %w", supervisor.Address, err)
		}
		onReply(reply, err)
	})
}

// CheckReady fails while no supervisor could sample the groups of a reset of prefix. It needs no reset.
func (d *Driver) CheckReady(prefix keyspace.Prefix, onDone func(error)) {
	request := &message.ResetRequest{Step: message.ResetCheckReady, Prefix: prefix}
	d.callAny(d.sendCheck, request, func(_ *message.ResetReply, err error) { onDone(err) })
}

// CheckSuccessors fails with ErrRefused if a group of prefix may run with a proof that a revoked key has signed.
func (d *Driver) CheckSuccessors(prefix keyspace.Prefix, onDone func(error)) {
	request := &message.ResetRequest{Step: message.ResetCheckSuccessors, Prefix: prefix}
	d.callAll(d.sendCheck, request, func(_ *message.ResetReply, err error) { onDone(err) })
}

func (d *Driver) sendCheck(supervisor ring.Contact, request *message.ResetRequest, onReply func(*message.ResetReply, error)) {
	options := rpc.CallOptions{Timeout: getTimeout(request.Step)}
	rpc.Call(d.transport, supervisor, request, options, func(reply *message.ResetReply, err error) {
		if err == nil && reply.Refusal != "" {
			err = fmt.Errorf("%w: %s", ErrRefused, reply.Refusal)
		} else if err != nil {
			err = fmt.Errorf("call the supervisor at %s: %w", supervisor.Address, err)
		}
		onReply(reply, err)
	})
}

// Publish has a supervisor store the resets, or each of them if needsAll. Only then do the write leases of members that are
// gone begin to end; see spec/fence.pml. onDone receives the invalidated configurations of prefix that those know.
func (d *Driver) Publish(prefix keyspace.Prefix, needsAll bool, onDone func(sealed []*ring.Proof, err error)) {
	call := d.callAny
	if needsAll {
		call = d.callAll
	}
	request := &message.ResetRequest{Step: message.ResetListSealed, Prefix: prefix}
	call(d.sendStep, request, func(reply *message.ResetReply, err error) {
		switch {
		case err != nil:
			onDone(nil, err)
		case !reply.HasMore || prefix.Length >= ring.MaxDepth:
			onDone(reply.Proofs, nil)
		default:
			d.Publish(prefix.Extend(0, 1), needsAll, func(lower []*ring.Proof, lowerErr error) {
				d.Publish(prefix.Extend(1, 1), needsAll, func(upper []*ring.Proof, upperErr error) {
					onDone(slices.Concat(lower, upper), errors.Join(lowerErr, upperErr))
				})
			})
		}
	})
}

// SampleGroup has the supervisor draft a first configuration of prefix, which has no effect.
func (d *Driver) SampleGroup(prefix keyspace.Prefix, onDone func(draft *ring.Config, err error)) {
	d.requestDraft(&message.ResetRequest{Step: message.ResetSample, Prefix: prefix}, onDone)
}

func (d *Driver) requestDraft(request *message.ResetRequest, onDone func(*ring.Config, error)) {
	d.callSupervisor(request, func(reply *message.ResetReply, err error) {
		if err == nil && (reply.Draft == nil || reply.Draft.Prefix != request.Prefix) {
			err = rpc.ErrUnexpectedReply
		}
		if err != nil {
			onDone(nil, err)
			return
		}
		onDone(reply.Draft, nil)
	})
}

// StartGroup has the supervisor countersign draft and tell its members. No key may be in two drafts that one reset
// starts.
func (d *Driver) StartGroup(draft *ring.Config, onDone func(*ring.Proof, error)) {
	request := &message.ResetRequest{Step: message.ResetStart, Prefix: draft.Prefix, Draft: draft}
	d.callSupervisor(request, func(reply *message.ResetReply, err error) {
		if err == nil && (len(reply.Proofs) != 1 || reply.Proofs[0].Config().Hash() != draft.Hash()) {
			err = rpc.ErrUnexpectedReply
		}
		if err != nil {
			onDone(nil, err)
			return
		}
		onDone(reply.Proofs[0], nil)
	})
}

// Load sends up to message.MaxBatchRecords records to each member of the loading configuration config. onDone runs as
// soon as a quorum has stored them, which saves them, or cannot do so any more. The other calls continue.
func (d *Driver) Load(config *ring.Config, records []*record.Record, onDone func(stored ring.Slots)) {
	var stored, failed ring.Slots
	isDone, request := false, &message.Load{Ref: config.Ref, Records: records}
	for slot := range config.Members {
		rpc.Call(d.transport, config.Contact(slot), request, callOptions, func(reply *message.LoadReply, err error) {
			if err == nil && reply.IsStored {
				stored = stored.With(slot)
			} else {
				failed = failed.With(slot)
			}
			if !isDone && (stored.Count() >= config.Quorum() || failed.Count() > config.FaultLimit()) {
				isDone = true
				onDone(stored)
			}
		})
	}
}

// Open permits the members of the loading configuration config to decide a successor that serves. The caller has
// loaded and committed the range, and repeats Open with each new route until that is not loading.
func (d *Driver) Open(config *ring.Config) {
	request := &message.Open{Signature: ring.SignOpen(d.key, config)}
	for slot := range config.Members {
		d.transport.Call(config.Contact(slot), request, callOptions, func(message.Message, error) {})
	}
}
