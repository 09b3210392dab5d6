//go:build unix

package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	shortFault = 1500 * time.Millisecond
	// longFault is longer than failure detection with the heartbeat of a local network.
	longFault = 5 * time.Second
	// maxRoundDuration bounds the load and the watches of one round. A round of production takes about half of it.
	maxRoundDuration     = 40 * time.Minute
	maxPrintedViolations = 10
)

// run is one workload and the faults that are injected into it.
type run struct {
	*workload
	history history
	// backedUpPeers have a copy of an earlier disk.
	backedUpPeers []*process
	faultCount    int
	// mayRefuseWrites is set after a storm during a supervisor outage, which can exhaust a candidate list.
	mayRefuseWrites bool
}

// fault starts from full groups.
type fault struct {
	name   string
	inject func()
}

func newRun(n *network) *run { return &run{workload: &workload{network: n, startedAt: time.Now()}} }

// listLocalFaults returns faults that, except for the reset and the last two, make at most faultLimit members of a group faulty.
func (r *run) listLocalFaults() []fault {
	return []fault{
		{"kill and restart", r.restartWithIntactDisks},
		{"old disks, from the last restart", r.restartWithOldDisks},
		{"pause", r.pauseMembers},
		{"reset, with the command killed", r.resetRange},
		{"supervisor down, members replaced", r.replaceMembersWithoutSupervisor},
		{"supervisor from its key, empty disks", r.restartWithEmptyDisks},
		{"old disks, from before the replacements", r.restartWithOldDisks},
		{"all killed", r.killAllProcesses},
		{"all restored from backups", r.restoreWholeNetwork},
	}
}

// chooseMembers returns faultLimit active members of one group. The groups take turns.
func (r *run) chooseMembers() (members []*process) {
	prefix := fmt.Sprintf("%d*", r.faultCount%groupCount)
	r.waitUntil(func() error {
		members = nil
		for index := range r.peers {
			p := r.peers[(index+r.faultCount*faultLimit)%len(r.peers)]
			slots, err := p.fetchSlots()
			if err != nil {
				return err
			}
			if slices.ContainsFunc(slots, func(s slot) bool { return s.Prefix == prefix && s.State == "active" }) {
				members = append(members, p)
			}
		}
		if len(members) < faultLimit {
			return fmt.Errorf("group %s has %d active members", prefix, len(members))
		}
		return nil
	})
	return members[:faultLimit]
}

func (r *run) restartWithIntactDisks() {
	r.backedUpPeers = r.chooseMembers()
	r.killProcesses(r.backedUpPeers...)
	for _, p := range r.backedUpPeers {
		r.backUpDisk(p)
	}
	time.Sleep(shortFault)
	r.restartProcesses(r.backedUpPeers...)
}

func (r *run) restartWithOldDisks() {
	r.killProcesses(r.backedUpPeers...)
	for _, p := range r.backedUpPeers {
		r.restoreDisk(p)
	}
	r.restartProcesses(r.backedUpPeers...)
}

func (r *run) pauseMembers() {
	members := r.chooseMembers()
	r.sendSignal(syscall.SIGSTOP, members...)
	time.Sleep(longFault)
	r.sendSignal(syscall.SIGCONT, members...)
}

func (r *run) replaceMembersWithoutSupervisor() {
	members := r.chooseMembers()
	r.killProcesses(r.supervisor)
	r.killProcesses(members...)
	r.waitUntilHealed()
	r.restartProcesses(members...)
}

func (r *run) restartWithEmptyDisks() {
	members := r.chooseMembers()
	r.eraseDisk(r.supervisor, "supervisor.key", "root.key")
	r.restartProcesses(r.supervisor)
	r.killProcesses(members...)
	for _, p := range members {
		r.eraseDisk(p)
	}
	r.restartProcesses(members...)
}

// killAllProcesses restarts less than a majority
// first, and the supervisor only after the ring has healed.
func (r *run) killAllProcesses() {
	outage := interval{Start: r.getTime()}
	r.killProcesses(append([]*process{r.supervisor}, r.peers...)...)
	noQuorum := interval{Start: r.getTime()}
	r.restartProcesses(r.peers[:r.groupSize/2]...)
	time.Sleep(2 * shortFault)
	noQuorum.End = r.getTime()
	r.restartProcesses(r.peers[r.groupSize/2:]...)
	r.history.NoQuorum = append(r.history.NoQuorum, noQuorum)
	defer func() {
		outage.End = r.getTime()
		r.history.Outages = append(r.history.Outages, outage)
	}()
	r.waitUntilHealed()
	r.restartProcesses(r.supervisor)
}

// waitUntilProgress waits until new operations have saved and read each hot key, so that no fault
// passes for lack of load.
func (r *run) waitUntilProgress() {
	start := r.getTime()
	r.waitUntil(func() error {
		operations := slices.DeleteFunc(r.listOperations(), func(o operation) bool { return o.Start < start || o.IsEvent })
		for index := range hotKeyCount {
			name := fmt.Sprintf("hot-%d", index)
			if !r.mayRefuseWrites && !slices.ContainsFunc(operations, func(o operation) bool { return o.Name == name && o.isSaved() }) ||
				!slices.ContainsFunc(operations, func(o operation) bool { return o.Name == name && o.isAnswer() }) {
				return fmt.Errorf("key %s has not been both saved and read since %s", name, start)
			}
		}
		return nil
	})
}

func (o operation) getKind() string {
	switch {
	case o.IsWrite:
		return "write"
	case o.IsEvent:
		return "event"
	default:
		return "get"
	}
}

// checkRun saves the history in the network's directory and reports its violations.
func (r *run) checkRun() {
	r.history.Owner, r.history.StartedAt, r.history.Operations = r.getOwner(), r.startedAt, r.listOperations()
	encoded, err := json.Marshal(r.history)
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(filepath.Join(r.directory, "promises.json"), encoded, 0o600))
	counts := map[string]int{}
	for _, o := range r.history.Operations {
		counts[o.getKind()+"/"+string(o.Outcome)]++
		for property, holds := range map[string]bool{
			"expired": o.IsExpired, "expiring_blob": o.isBlob() && o.ExpiresAt != 0, "revocation": o.IsRevocation, "staged": o.IsStaged,
			"conditional": o.IsConditional, "next_sequence": o.HasNextSequence,
		} {
			if holds && o.Outcome == outcomeOK {
				counts[o.getKind()+"/ok/"+property]++
			}
		}
	}
	r.t.Logf("%d operations: %v", len(r.history.Operations), counts)
	for _, name := range []string{"write/ok/conditional", "write/precondition_failed", "write/ok/next_sequence"} {
		assert.Positive(r.t, counts[name], "operations that were %s", name)
	}
	violations := checkHistory(r.history)
	assert.Empty(r.t, listPromises(violations), "%d violations", len(violations))
	for _, v := range violations[:min(len(violations), maxPrintedViolations)] {
		r.t.Logf("%s: %s", v.Promise, v.Detail)
	}
}

func getRoundCount(t *testing.T) int {
	roundCount, err := strconv.Atoi(cmp.Or(os.Getenv("POLLEN_PROMISE_ROUNDS"), "1"))
	require.NoError(t, err, "POLLEN_PROMISE_ROUNDS")
	return roundCount
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	slowtest.Skip(t)
	roundCount := getRoundCount(t)
	r := newRun(startLocalNetwork(t))
	r.waitUntilHealed()
	r.injectFaults(r.listLocalFaults(), roundCount)
}

// injectFaults runs faults in order under load, and checks the history.
func (r *run) injectFaults(faults []fault, roundCount int) {
	t := r.t
	// The history is checked even if the ring fails to heal.
	defer r.checkRun()
	maxDuration := time.Duration(roundCount) * maxRoundDuration
	stopLoad := r.startLoad(maxDuration)
	defer stopLoad()
	shared := r.createCollections()
	defer shared.check()
	stopCollections := shared.startLoad(maxDuration)
	defer stopCollections()
	stopWatches := r.startWatches(maxDuration)
	defer stopWatches()
	r.waitUntilProgress()
	for ; r.faultCount < roundCount*len(faults); r.faultCount++ {
		fault := faults[r.faultCount%len(faults)]
		t.Logf("%6.1f s: %s", r.getTime().Seconds(), fault.name)
		fault.inject()
		r.waitUntilHealed()
		r.waitUntilProgress()
	}
	stopLoad()
	stopCollections()
	t.Logf("%6.1f s: audit", r.getTime().Seconds())
	r.auditKeys()
	shared.audit()
	r.waitUntilWatchesAreCurrent()
}
