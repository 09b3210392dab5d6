package certifier

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	maxKeyTables = 3
	// refetchInterval separates the requests for a newer endorsement of a known table.
	refetchInterval = 20 * time.Second
	// keyTableCost is the budget that a KeyTableRequest takes; see admitRequest.
	keyTableCost = 3 * time.Second
)

var emptyKeyTable = new(certificate.KeyTable)

// keyState is a monitor's knowledge of the BLS keys of its group.
type keyState struct {
	tables []*certificate.KeyTable
	// credentials are the verified ones of the members that the best table lacks.
	credentials map[identity.ID]*certificate.Credential
	// refreshedRef is the configuration of the latest refresh, and refreshCount counts its refreshes.
	refreshedRef               ring.Ref
	refreshCount               int
	nextRefreshAt, refetchedAt time.Duration
	isRefreshing               bool
	// revision is that of the network under which the tables were verified.
	revision uint64
}

// followRevision discards the tables whose endorsements a new revision of network has revoked.
func (k *keyState) followRevision(network *ring.Network) {
	if k.revision != network.Revision {
		k.revision, k.refreshCount, k.nextRefreshAt = network.Revision, 0, 0
		k.tables = slices.DeleteFunc(k.tables, func(table *certificate.KeyTable) bool { return table.Chain.Verify(network) != nil })
	}
}

// chooseTable returns the table with the most members of config and then the shortest chain, or the empty one.
func (k *keyState) chooseTable(config *ring.Config) *certificate.KeyTable {
	if len(k.tables) == 0 {
		return emptyKeyTable
	}
	slices.SortStableFunc(k.tables, func(a, b *certificate.KeyTable) int {
		return cmp.Or(b.ListMembers(config).Count()-a.ListMembers(config).Count(), len(a.Chain.Steps)-len(b.Chain.Steps))
	})
	return k.tables[0]
}

func (k *keyState) findTable(tag certificate.HeaderTag) *certificate.KeyTable {
	for _, table := range k.tables {
		if table.GetHeader().ComputeTag() == tag {
			return table
		}
	}
	return nil
}

// addTable keeps table, in place of one with the same header or else the least useful one for config.
func (k *keyState) addTable(table *certificate.KeyTable, config *ring.Config) {
	if held := k.findTable(table.GetHeader().ComputeTag()); held == nil {
		k.chooseTable(config)
		k.tables = slices.Insert(k.tables[:min(len(k.tables), maxKeyTables-1)], 0, table)
	} else {
		k.tables[slices.Index(k.tables, held)] = table
	}
}

// hasOldEndorsement reports whether table depends on a supervisor key that is about to be revoked.
func (c *Certifier) hasOldEndorsement(table *certificate.KeyTable) bool {
	return table.Chain != nil && len(c.Network.PreviousSupervisorKeys) > 0 &&
		!c.Network.Supervisor.ID.Verify(certificate.BuildEndorsementMessage(c.Network.ID, &table.Chain.Base), table.Chain.Endorsement)
}

// resolveKeyTable passes the table with tag to onFound, after fetching it from collector if necessary.
func (c *Certifier) resolveKeyTable(g *group, collector ring.Contact, tag certificate.HeaderTag, onFound func(*certificate.KeyTable)) {
	if table := g.keys.findTable(tag); table != nil {
		onFound(table)
		if !c.hasOldEndorsement(table) || env.IsRecent(g.keys.refetchedAt, c.Env.Now(), refetchInterval) {
			return
		}
		g.keys.refetchedAt = c.Env.Now()
		onFound = func(renewed *certificate.KeyTable) {
			if renewed.GetHeader().ComputeTag() == tag {
				g.keys.addTable(renewed, g.config)
			}
		}
	}
	known := g.keys.chooseTable(g.config)
	request := &message.KeyTableRequest{Requested: tag, Known: known.GetHeader().ComputeTag()}
	rpc.Call(c.Transport, collector, request, rpc.CallOptions{Timeout: 2 * callTimeout}, func(reply *message.KeyTableReply, err error) {
		if err != nil {
			return
		}
		table := &certificate.KeyTable{Chain: &reply.Chain, Signers: known.Signers}
		for position, slot := range slices.Collect(reply.Slots.All()) {
			table.Signers[slot] = reply.Signers[position]
		}
		if table.GetHeader().Ref.Prefix.Covers(g.config.Prefix) && table.Verify(c.Network) == nil {
			onFound(table)
		}
	})
}

func (c *Certifier) handleKeyTableRequest(request *rpc.Request, m *message.KeyTableRequest) {
	for _, g := range c.groups {
		table, known := g.keys.findTable(m.Requested), g.keys.findTable(m.Known)
		if table == nil || !c.admitRequest(g, g.config, g.config.Monitors(), request.From, keyTableCost) {
			continue
		}
		reply := &message.KeyTableReply{Chain: *table.Chain}
		for slot := range table.GetHeader().Slots.All() {
			if known == nil || !known.GetHeader().Slots.Has(slot) || known.Signers[slot] != table.Signers[slot] {
				reply.Slots, reply.Signers = reply.Slots.With(slot), append(reply.Signers, table.Signers[slot])
			}
		}
		request.Reply(reply)
		return
	}
	request.Reply(&message.Ack{})
}
