package adversary

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

func init() {
	registerTactic(tactic{strategy: "corrupt_transfer", name: "omitted_records", precondition: "summary request", onReply: omitRecords})
	registerTactic(tactic{strategy: "corrupt_transfer", name: "empty_index", precondition: "summary request", onReply: claimEmptyIndex})
	registerTactic(tactic{strategy: "corrupt_transfer", name: "downgraded_records", precondition: "record request", onReply: downgradeRecords})
}

// omitRecords claims to be a current source, frozen or not as the requester needs, that holds
// nothing new. It answers at once, so it is among the first sources of every merge.
func omitRecords(_ *Colluder, request *rpc.Request, _ message.Message) bool {
	_, isSummary := request.Message.(*message.SummaryRequest)
	if isSummary {
		request.Reply(&message.Summary{SourceState: statesync.SourceRunning})
	}
	return isSummary
}

// claimEmptyIndex claims to hold nothing, so that the requester takes all its records for unsettled.
func claimEmptyIndex(_ *Colluder, request *rpc.Request, _ message.Message) bool {
	m, isSummary := request.Message.(*message.SummaryRequest)
	if isSummary {
		request.Reply(statesync.NewSummarizer().Summarize(store.Index{}, m))
	}
	return isSummary
}

// downgradeRecords supplies older, forged or no records for those that the colluder advertised.
func downgradeRecords(c *Colluder, request *rpc.Request, reply message.Message) bool {
	if bulk, isBulk := reply.(*message.BulkRecordBatch); isBulk {
		reply = &bulk.RecordBatch
	}
	batch, isBatch := reply.(*message.RecordBatch)
	if !isBatch || len(batch.Records) == 0 {
		return false
	}
	records := slices.Clone(batch.Records[:1+c.env.Random().IntN(len(batch.Records))])
	for index, r := range records {
		if old, found := c.oldRecords.Peek(r.Key()); found && old.Sequence < r.Sequence {
			records[index] = old
		} else if index == len(records)-1 {
			records[index] = c.forgeRecord(r)
		}
	}
	request.Reply(&message.BulkRecordBatch{RecordBatch: message.RecordBatch{Records: records}})
	return true
}
