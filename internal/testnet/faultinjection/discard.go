package faultinjection

import (
	"slices"
	"sync"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/operator/loader"
)

// maxAbsence is the time after which the members return even if the command does not wait for them.
const maxAbsence = 15 * heartbeat

// discardAbsentGroup crashes the honest members of a group, and permits a reset to discard or roll back its records. The
// members return while the command waits for them, so no range may lose a write.
func (r *run) discardAbsentGroup() {
	r.log("discard starts")
	config, era := pickRandom(r.random, r.monitor.ListCurrent()...), r.ring.Resets.GetLastDiscardEra(keyspace.Prefix{})
	absent := r.pickHonestMembers(config, config.Size())
	for _, m := range absent {
		r.crash(m)
	}
	restart := sync.OnceFunc(func() {
		for _, m := range absent {
			r.repairAfter(r.drawDuration(heartbeat), func() { r.start(m) })
		}
	})
	r.network.After(maxAbsence, restart)
	r.triggers = append(r.triggers, trigger{stepResetWait, func() {
		r.countSuccess("members_returned", nil)
		restart()
	}})
	discards := r.random.IntN(2) == 0
	r.startCommand(loader.Request{Prefixes: []keyspace.Prefix{config.Prefix}, MembersGone: true, DiscardRecords: discards, AcceptRollback: !discards})
	r.waitUntil(maxAbsence+heartbeat, func() bool { return !slices.ContainsFunc(absent, func(m *machine) bool { return m.peer == nil }) })
	r.checkService()
	if newEra := r.ring.Resets.GetLastDiscardEra(keyspace.Prefix{}); newEra != era {
		r.monitor.ReportViolation(config.Prefix, "false loss: a reset has discarded the records before era %d, although all members have returned", newEra)
	}
}
