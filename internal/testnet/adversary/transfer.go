package adversary

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

// bestGrade is the grade of a source that has caught up.
const bestGrade = 2

// omitRecords claims to be a current source, frozen or not as the requester needs, that holds
// nothing new. It answers at once, so it is among the first sources of every merge.
func omitRecords(_ *Colluder, request *rpc.Request, _ message.Message) bool {
	_, isSummary := request.Message.(*message.SummaryRequest)
	if isSummary {
		request.Reply(&message.Summary{Grade: bestGrade})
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
