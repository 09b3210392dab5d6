package certifier

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	maxKeyTables = 3
	// keyTableCost is the budget that a KeyTableRequest takes; see admitRequest.
	keyTableCost = 3 * time.Second
)

var emptyKeyTable = new(certificate.KeyTable)

// keyState is a monitor's knowledge of the BLS keys of its group.
type keyState struct {
	// tables is never empty. Its last element is the table for new certificates.
	tables []*certificate.KeyTable
	// credentials are the verified ones of the members that this table lacks.
	credentials map[identity.ID]*certificate.Credential
	// refreshedRef is the configuration of the latest refresh, and refreshCount counts its refreshes.
	refreshedRef  ring.Ref
	refreshCount  int
	nextRefreshAt time.Duration
	isRefreshing  bool
}

func (k *keyState) getTable() *certificate.KeyTable { return k.tables[len(k.tables)-1] }

func (k *keyState) findTable(tag certificate.HeaderTag) *certificate.KeyTable {
	for _, table := range k.tables {
		if table.Chain != nil && table.GetHeader().ComputeTag() == tag {
			return table
		}
	}
	return nil
}

func (k *keyState) addTable(table *certificate.KeyTable) {
	k.tables = slices.DeleteFunc(k.tables, func(other *certificate.KeyTable) bool { return *other.GetHeader() == *table.GetHeader() })
	k.tables = append(slices.Delete(k.tables, 0, max(0, len(k.tables)+1-maxKeyTables)), table)
}

// resolveKeyTable passes the table with tag to onFound, after fetching it from collector if necessary.
func (c *Certifier) resolveKeyTable(g *group, collector ring.Contact, tag certificate.HeaderTag, onFound func(*certificate.KeyTable)) {
	if table := g.keys.findTable(tag); table != nil {
		onFound(table)
		return
	}
	known := g.keys.getTable()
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
			g.keys.addTable(table)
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
