package certifier

import (
	"errors"
	"maps"
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// firstRefreshDelay and maxRefreshDelay space the attempts for one configuration.
	firstRefreshDelay = 4 * time.Second
	maxRefreshDelay   = 2 * time.Minute
	// stepTimeout allows for the upload of an Update to every member.
	stepTimeout = 6 * time.Second
)

// refreshKeys brings the key table of g up to date with its configuration, in the background. Meanwhile the
// continuing members certify under the old header, if enough of them are left.
func (c *Certifier) refreshKeys(g *group) {
	k, config, now := &g.keys, g.config, c.Env.Now()
	if k.refreshedRef != config.Ref {
		k.refreshedRef, k.refreshCount, k.nextRefreshAt = config.Ref, 0, 0
	}
	if k.isRefreshing || now < k.nextRefreshAt {
		return
	}
	k.nextRefreshAt = now + ratelimit.ComputeBackoff(firstRefreshDelay, maxRefreshDelay, k.refreshCount)
	k.isRefreshing, k.refreshCount = true, k.refreshCount+1
	c.collectCredentials(k, config, func() {
		c.authenticateUpdate(k, config, func(next *certificate.KeyTable) {
			if k.isRefreshing = false; next == nil || next.Verify(c.Network) != nil {
				return
			}
			k.addTable(next, config)
			if !g.current.isServable(c.Env.Now()) || g.current.Ref != config.Ref {
				c.startRound(g)
			}
		})
	})
}

// collectCredentials asks the members that the table lacks for their keys.
func (c *Certifier) collectCredentials(k *keyState, config *ring.Config, onDone func()) {
	lacking := config.AllSlots() &^ k.chooseTable(config).ListUnchanged(config)
	maps.DeleteFunc(k.credentials, func(id identity.ID, _ *certificate.Credential) bool { return !lacking.Has(config.FindSlot(id)) })
	for id := range k.credentials {
		lacking = lacking.Without(config.FindSlot(id))
	}
	callMembers(c.Transport, config, lacking, &message.CredentialRequest{}, callTimeout, func(id identity.ID, reply *message.CredentialReply) {
		if reply.Credential.IsValid(id) {
			k.credentials[id] = &reply.Credential
		}
	}, onDone)
}

// callMembers sends request to slots of config. It runs onDone, possibly at once, when all calls have ended.
func callMembers[R message.Message](t rpc.Transport, config *ring.Config, slots ring.Slots, request message.Message, timeout time.Duration, onReply func(identity.ID, R), onDone func()) {
	if slots == 0 {
		onDone()
	}
	for slot := range slots.All() {
		rpc.Call(t, config.Contact(slot), request, rpc.CallOptions{Timeout: timeout}, func(reply R, err error) {
			if err == nil {
				onReply(config.Members[slot].ID, reply)
			}
			if slots = slots.Without(slot); slots == 0 {
				onDone()
			}
		})
	}
}

// authenticateUpdate passes the table of config to onDone, or nil if the current one remains.
func (c *Certifier) authenticateUpdate(k *keyState, config *ring.Config, onDone func(*certificate.KeyTable)) {
	table := k.chooseTable(config)
	update, next := table.BuildUpdate(config, k.credentials)
	hasSteps := table.Chain != nil && len(table.Chain.Steps) > 0
	// A group needs more signers under the header of another epoch, even with the same members.
	isOutdated := update.Replaced.Slots != 0 || c.computeThreshold(table, config) > config.Quorum()
	if !isOutdated && !hasSteps && !c.hasOldEndorsement(table) || (table.ListUnchanged(config)|update.Added).Count() < config.Quorum() {
		onDone(nil)
		return
	}
	acceptChain := func(chain *certificate.Chain) {
		if next.Chain = chain; chain == nil {
			next = nil
		}
		onDone(next)
	}
	request := &message.HeaderRequest{Ref: config.Ref, Previous: table.Chain, Update: *update}
	rpc.Call(c.Transport, c.Network.Supervisor, request, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.HeaderEndorsement, err error) {
		// A refusal usually means that the supervisor is about to learn config.
		isFirstRefusal := errors.Is(err, rpc.ErrUnexpectedReply) && k.refreshCount <= 1
		switch {
		case err == nil:
			acceptChain(&reply.Chain)
		case !isFirstRefusal && needsStep(table, config, update):
			c.collectStep(table, config, update, acceptChain)
		default:
			onDone(nil)
		}
	})
}

// needsStep reports whether a third of the slack of config has left table. A step enlarges every
// reply by more than the absent keys that it saves, so it is made only to keep the quorum.
func needsStep(table *certificate.KeyTable, config *ring.Config, update *certificate.Update) bool {
	return table.Chain != nil && len(table.Chain.Steps) < certificate.MaxSteps && update.Added.Count() > config.FaultLimit()/3
}

// collectStep has the continuing signers of table authenticate the next header. It passes nil to
// onDone if too few do.
func (c *Certifier) collectStep(table *certificate.KeyTable, config *ring.Config, update *certificate.Update, onDone func(*certificate.Chain)) {
	previous := table.GetHeader()
	next, err := update.Apply(previous, config)
	if err != nil {
		onDone(nil)
		return
	}
	shares := &shareSet{
		table: table, message: certificate.BuildStepMessage(c.Network.ID, previous, next),
		threshold: previous.GetStepThreshold(), excluded: c.excludedSigners,
	}
	request := &message.StepRequest{Ref: config.Ref, Previous: *previous, Update: *update}
	callMembers(c.Transport, config, table.ListUnchanged(config), request, stepTimeout, func(id identity.ID, vote *message.StateVote) {
		shares.addShare(id, vote.Share)
	}, func() {
		var chain *certificate.Chain
		if signature, isValid := shares.buildMultisignature(); isValid {
			chain = table.Chain.Extend(certificate.Step{Header: *next, Signature: signature})
		}
		onDone(chain)
	})
}
