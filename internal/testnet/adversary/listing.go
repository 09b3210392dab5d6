package adversary

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
)

func init() {
	registerTactic(tactic{strategy: "deny_existence", name: "omitted_entries", precondition: "listing", onReply: falsifyListing(omitItems)})
	registerTactic(tactic{strategy: "rollback", name: "revived_entries", precondition: "listing", onReply: falsifyListing(listOldItems)})
	registerTactic(tactic{strategy: "forge", name: "invented_entries", precondition: "listing", onReply: falsifyListing(inventItems)})
}

// listOldItems returns the oldest version of each record of the collection that the colluder has seen.
func listOldItems(c *Colluder, controlKey keyspace.Key) []*record.Record {
	return slices.DeleteFunc(c.oldRecords.Values(), func(r *record.Record) bool {
		return r.Role != record.RoleRecord || record.MaskItem(r.Key()) != controlKey
	})
}

func omitItems(c *Colluder, controlKey keyspace.Key) []*record.Record {
	if control := c.loadOwnRecord(controlKey); control != nil {
		return []*record.Record{control}
	}
	return nil
}

// inventItems gives every record but the control record a later version, and another value.
func inventItems(c *Colluder, controlKey keyspace.Key) []*record.Record {
	records := listOldItems(c, controlKey)
	for index, r := range records {
		if r.Key() != controlKey && len(r.Value) > 0 {
			forged := *r
			forged.Value = slices.Clone(r.Value)
			forged.Value[len(r.Value)-1]++
			forged.Sequence += 1 << 10
			_ = forged.Prepare(r.Owner) // The hash matters, and not the validity.
			records[index] = &forged
		}
	}
	return records
}

// falsifyListing returns a hook that votes for the set of listRecords, and supplies its items and records.
func falsifyListing(listRecords func(*Colluder, keyspace.Key) []*record.Record) func(*Colluder, *rpc.Request, message.Message) bool {
	listItems := func(c *Colluder, key keyspace.Key) (items []record.Item) {
		for _, r := range listRecords(c, record.MaskItem(key)) {
			items = append(items, record.Item{Key: r.Key(), Version: r.Version()})
		}
		slices.SortFunc(items, record.CompareItems)
		return items
	}
	return func(c *Colluder, request *rpc.Request, reply message.Message) bool {
		if read, _ := matchRead(request, reply); read != nil && record.IsListingKey(read.Key) {
			vote := message.Vote{Status: message.VoteVersion, Ref: read.Ref, Version: record.ComputeListingVersion(listItems(c, read.Key))}
			return c.castVote(request, read, vote, nil)
		}
		switch m := request.Message.(type) {
		case *message.ListingRequest:
			items, page := listItems(c, m.Key), new(message.ListingPage)
			for _, item := range items[min(int(m.Offset), len(items)):min(int(m.Offset)+message.MaxPageItems, len(items))] {
				page.Items = append(page.Items, message.ListedItem{ID: record.GetItemID(item.Key), Version: item.Version})
			}
			request.Reply(page)
			return true
		case *message.RecordBatchRequest:
			if len(m.Keys) == 0 || !c.oldRecords.Contains(record.MaskItem(m.Keys[0])) || record.IsControlKey(m.Keys[0]) {
				return false
			}
			records := listRecords(c, record.MaskItem(m.Keys[0]))
			records = slices.DeleteFunc(records, func(r *record.Record) bool { return !slices.Contains(m.Keys, r.Key()) })
			request.Reply(&message.RecordBatch{Records: records[:min(len(records), message.MaxKeyCount)]})
			return true
		}
		return false
	}
}
