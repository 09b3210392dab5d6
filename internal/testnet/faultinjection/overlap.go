package faultinjection

import (
	"bytes"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

// overlapDuration is the time in which runOverlaps starts calls.
const overlapDuration = 8 * heartbeat

// runOverlaps repeats the overlapping calls that fit the collection of the run. It follows the audit, because few calls
// with several steps succeed during the faults. The colluders keep attacking.
func (r *run) runOverlaps() {
	r.log("overlaps start")
	var stop env.Cancel
	switch {
	case r.inbox != nil:
		stop = env.Repeat(r.control, heartbeat+16*r.maxDelay, r.overlapCreations)
	case r.account != nil:
		stop = env.Repeat(r.control, heartbeat/2+40*r.maxDelay, func() {
			r.overlapAccountChanges()
			r.overlapAccountDeletion()
		})
	default:
		stop = env.Repeat(r.control, heartbeat/4, r.overlapReads)
	}
	r.runFor(overlapDuration)
	stop()
	r.runFor(2 * heartbeat)
}

// scheduleCall passes a random client to start after delay.
func (r *run) scheduleCall(delay time.Duration, start func(*client)) {
	c := pickRandom(r.random, r.clients[:]...)
	c.Host.After(delay, func() { start(c) })
}

// buildRecordMatcher selects the writes of sent.
func buildRecordMatcher(sent *record.Record) func(message.Message) bool {
	version := sent.Version()
	return func(m message.Message) bool {
		write, isWrite := m.(*message.Write)
		return isWrite && write.Records[0].Role == record.RoleRecord && write.Records[0].Version() == version
	}
}

// holdMessages holds back the matching messages at receivers, and delivers all of them when duration has passed.
func (r *run) holdMessages(matches func(message.Message) bool, receivers endpointSet, duration time.Duration) {
	endsAt, held := r.network.Now()+duration, &filter{receivers: receivers}
	held.matches = func(m message.Message) bool {
		held.delay = endsAt - r.network.Now()
		return held.delay > 0 && matches(m)
	}
	r.addFilterFor(duration, held)
}

// buildReadMatcher selects either the expiry checks of key or its other reads, except those of a writer.
// An expiry check names an adjacent key.
func buildReadMatcher(key keyspace.Key, isExpiryCheck bool) func(message.Message) bool {
	return func(m message.Message) bool {
		read, isRead := m.(*message.Read)
		return isRead && bytes.HasPrefix(read.Key[:], key[:len(key)-1]) && !read.IncludesPromises && (read.Deadline != 0) == isExpiryCheck
	}
}

// overlapReads stalls a read at some members, whose late votes are for a newer version, and then in its expiry check. Meanwhile
// another client saves a third version, and the reader reads again. That read must not take the votes of the first.
func (r *run) overlapReads() {
	key, reader, writer := pickRandom(r.random, r.keys[1:keyCount]...), r.clients[2], r.clients[1]
	// The late votes must arrive between two of the first rounds of the read.
	stall := 4*r.maxDelay + r.drawDuration(heartbeat/8+4*r.maxDelay)
	r.holdMessages(buildReadMatcher(key, false), endpointSet(r.random.Uint64()), stall)
	r.holdMessages(buildReadMatcher(key, true), allEndpoints, stall+heartbeat/2)
	r.read(reader, key, func(error) {})
	writer.Host.After(r.maxDelay, func() {
		w, draft := r.beginWrite("put", writer, key, func(error) {}), r.drafts[key]
		if r.hasExpiry {
			w.options.Lifetime = 2 * heartbeat
		}
		draft.Value = r.drawValue()
		writer.Node.Client.Put(r.owner, draft, w.options, w.finish)
	})
	writer.Host.After(stall+r.drawDuration(heartbeat/8), func() {
		r.write(writer, key, func(err error) {
			r.countSuccess("reads_overlapped", err)
			r.read(reader, key, func(error) {})
		})
	})
}
