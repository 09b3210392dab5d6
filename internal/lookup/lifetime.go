package lookup

import (
	"fmt"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
)

// lifetimeCheck keeps a batch with WriteOptions.RequiresLive from replacing a value by an expired one.
//
// The local clocks miss a pause of the whole machine, so the members are asked to refuse the record if it
// has expired by their clocks. Those may be wrong too. So a refusal only makes the batch measure the
// network time again, which then decides for one round.
type lifetimeCheck struct {
	isRefused, isMeasuring bool
	// measuredRound is the round of the call in which the latest measurement ended.
	measuredRound int
	cancelQuery   env.Cancel
}

// reviewLifetime runs before each send. It ends b if the record has expired, and reports whether b must wait.
func (b *batch) reviewLifetime() (isSuspended bool) {
	check, sent := &b.lifetime, b.entries[0].record
	if !b.job.requiresLive(sent) || check.isMeasuring {
		return check.isMeasuring
	}
	if b.job.expiresWithin(0) {
		b.fail(fmt.Errorf("%w: the lifetime of record %q ended before a quorum had stored it", ErrUnavailable, sent.Name))
		return true
	}
	check.isRefused = check.isRefused || b.call.GetTarget().FilterStatus(message.VotePaused) != 0
	isNewRound := check.isRefused && b.call.GetRound() > check.measuredRound
	if isNewRound || b.job.mayExpireWithin(0) {
		check.isMeasuring = true
		check.cancelQuery = b.client.expiryTimeQueries.awaitSample(b.call.Key, b.job.deadline, func(sample timeSample, err error) {
			if err != nil {
				b.fail(err)
				return
			}
			if b.job.timeSample, check.isMeasuring = sample, false; isNewRound {
				b.write.RequiresLive, check.measuredRound = false, b.call.GetRound()
			}
			b.call.Advance()
		})
	}
	return check.isMeasuring
}
