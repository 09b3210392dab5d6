package adversary

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// omitRecords claims to be a current source, frozen or not as the requester needs, that holds
// nothing new. It answers at once, so it is among the first sources of every merge.
func omitRecords(_ *Colluder, request *rpc.Request, _ message.Message) bool {
	_, isSummary := request.Message.(*message.SummaryRequest)
	if isSummary {
		request.Reply(&message.Summary{SourceState: reconcile.SourceRunning})
	}
	return isSummary
}

// mirrorDigest tells each frozen member that the colluder holds exactly what that member holds,
// so that members which lack a record take the colluders for sources that confirm this.
func mirrorDigest(c *Colluder, request *rpc.Request) bool {
	digest, isDigest := request.Message.(*message.FrozenDigest)
	if !isDigest {
		return false
	}
	s := c.findMembership(digest.Scope.Source)
	if s == nil || s.config.FindSlot(request.From) < 0 || digest.SourceState > reconcile.SourceRunning {
		return false
	}
	// The source state marks the copy, so that two colluders do not mirror each other for ever.
	mirrored := &message.FrozenDigest{Scope: digest.Scope, SourceState: reconcile.SourceRunning + 1, Digest: digest.Digest}
	c.transport.Send(s.config.Contact(s.config.FindSlot(request.From)), mirrored)
	c.dispatch(request)
	return true
}

func suppressOwnDigest(c *Colluder, to ring.Contact, m message.Message) bool {
	_, isDigest := m.(*message.FrozenDigest)
	return isDigest && to.ID != c.key.ID()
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
