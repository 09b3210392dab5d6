package registrationload

import (
	"time"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// The timing of a collector's header requests.
const (
	headerTimeout         = 3 * time.Second
	firstHeaderRetryDelay = 4 * time.Second
	maxHeaderRetryDelay   = 2 * time.Minute
)

// headerState is the key table of an emulated group. It omits the initial members, whose keys an earlier
// supervisor would have verified.
type headerState struct {
	table *certificate.KeyTable
	// credentials are those of the new members that table lacks.
	credentials map[identity.ID]*certificate.Credential
}

func newHeaderState(table *certificate.KeyTable) headerState {
	return headerState{table, map[identity.ID]*certificate.Credential{}}
}

func (h *headerState) addMember(key *identity.Key) {
	h.credentials[key.ID()] = certificate.NewCredential(key, bls.DeriveKey(key.ID()))
}

// requestHeader has the supervisor endorse the keys of config. It retries until the next epoch.
func (g *group) requestHeader(config *ring.Config, attemptCount int) {
	if g.proof.Config().Ref != config.Ref {
		return
	}
	update, next := g.header.table.BuildUpdate(config, g.header.credentials)
	request := &message.HeaderRequest{Ref: config.Ref, Previous: g.header.table.Chain, Update: *update}
	g.shard.traffic.maxUnendorsedCount = max(g.shard.traffic.maxUnendorsedCount, update.Added.Count())
	for slot := range config.Monitors().All() {
		if g.members[slot].hasCrashed || update.Added == 0 {
			continue
		}
		endpoint, options := g.members[slot].openEndpoint(), rpc.CallOptions{Timeout: headerTimeout}
		rpc.Call(endpoint, g.shard.network.Supervisor, request, options, func(reply *message.HeaderEndorsement, err error) {
			if err != nil {
				delay := ratelimit.ComputeBackoff(firstHeaderRetryDelay, maxHeaderRetryDelay, attemptCount)
				g.shard.host.After(delay, func() { g.requestHeader(config, attemptCount+1) })
			} else if g.proof.Config().Ref == config.Ref {
				next.Chain = &reply.Chain
				g.header = newHeaderState(next)
				g.shard.traffic.endorsementCount++
			}
		})
		return
	}
}
