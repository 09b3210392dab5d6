package agent

import (
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/driver"
)

// signDrafts signs the drafts with their own sequence numbers.
func (a *Agent) signDrafts(drafts []driver.Draft) (records []*record.Record, err error) {
	for _, draft := range drafts {
		owner, unsigned := a.buildRecord(draft, draft.Sequence)
		signed, err := record.Sign(unsigned, a.setup.Network.ID, owner)
		if err != nil {
			return nil, err
		}
		records = append(records, signed)
	}
	return records, nil
}

// storeRecords puts the drafts into the peer's own store, and replies once they are durable.
func (a *Agent) storeRecords(request driver.Request, reply func(driver.Reply)) {
	records, err := a.signDrafts(request.Drafts)
	// The keys of all owners would count as the peer's memory.
	clear(a.ownerKeys)
	for index := 0; err == nil && index < len(records); index++ {
		_, err = a.node.GetStore().Put(records[index])
	}
	a.node.GetStore().Sync(func() { reply(describeResult(err)) })
}
