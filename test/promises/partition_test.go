//go:build linux

package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

// stallDuration is long enough, with the heartbeat of a local network, for each side of a partition to request a recovery.
const stallDuration = 20 * time.Second

// relayedRun has the groups and the timing of a local network, behind a relay. Commands reach both sides of each partition.
type relayedRun struct {
	productionRun
	relay *relay
}

// startRelayedRun starts a network that uses the programs and the owner key of shared.
func startRelayedRun(t *testing.T, shared *network) *relayedRun {
	n := *shared
	n.t, n.directory = t, filepath.Join(shared.directory, filepath.Base(t.Name()))
	n.filePath = filepath.Join(n.directory, "network.toml")
	require.NoError(t, os.Mkdir(n.directory, 0o700))
	r := &relayedRun{productionRun: productionRun{run: newRun(&n), host: chooseHost()}}
	r.relay, r.supervisor = startRelay(t, r.host), r.buildProcess("supervisor", "supervisor")
	var addresses []string
	for index := range peerCount {
		p := r.buildProcess("peer", fmt.Sprint("peer-", index))
		addresses = append(addresses, r.relay.mapAddress(p))
		p.Command = slices.Insert(p.Command, 2, "--public-address", addresses[index])
		r.peers = append(r.peers, p)
	}
	runProgram(t, r.pollenPath, "network", "init", "--network", r.filePath, "--data-dir", r.supervisor.DataDirectory,
		"--address", r.relay.mapAddress(r.supervisor), "--bootstrap", strings.Join(addresses, ","), "--timing", "local",
		"--group-size", strconv.Itoa(groupSize), "--genesis-peers", strconv.Itoa(peerCount), "--genesis-depth", "1")
	r.loadSigner()
	r.startProcesses()
	return r
}

func (r *relayedRun) listProcessesExcept(excluded ...*process) []*process {
	return slices.DeleteFunc(append([]*process{r.supervisor}, r.peers...), func(p *process) bool { return slices.Contains(excluded, p) })
}

// pickMembers returns count members of one group. The groups take turns.
func (r *relayedRun) pickMembers(count int) []*process {
	return slices.Clone(r.waitUntilHealed()[fmt.Sprintf("%d*", r.faultCount%groupCount)][:count])
}

// direction selects the datagrams that a partition drops, as seen from its smaller side.
type direction int

const (
	inbound direction = 1 << iota
	outbound
	bothDirections = inbound | outbound
)

func (r *relayedRun) cutOffProcesses(dropped direction, inside, outside []*process) {
	if dropped&inbound != 0 {
		r.relay.blockPaths(outside, inside)
	}
	if dropped&outbound != 0 {
		r.relay.blockPaths(inside, outside)
	}
}

// isolateProcesses cuts inside, which has no majority of any group, off from all other daemons while whileCutOff runs.
func (r *relayedRun) isolateProcesses(dropped direction, inside []*process, whileCutOff func()) {
	recorded := isolation{interval: interval{Start: r.getTime()}}
	r.cutOffProcesses(dropped, inside, r.listProcessesExcept(inside...))
	noQuorumStart := r.getTime()
	for _, p := range inside {
		p.isCutOff, recorded.Peers = true, append(recorded.Peers, filepath.Base(p.DataDirectory))
	}
	defer func() {
		if dropped&inbound != 0 {
			recorded.NoQuorum = interval{noQuorumStart, r.getTime()}
		}
		r.relay.unblockPaths(inside...)
		for _, p := range inside {
			p.isCutOff = false
		}
		recorded.End = r.getTime()
		r.history.Isolations = append(r.history.Isolations, recorded)
	}()
	whileCutOff()
}

// waitUntilReplaced waits until the groups are full without the peers that are cut off, and have saved writes that those lack.
func (r *relayedRun) waitUntilReplaced() {
	r.waitUntilHealed()
	r.waitUntilProgress()
}

// allowOutage lets lookups fail until injectFault has returned and the groups are full.
func (r *relayedRun) allowOutage(injectFault func()) {
	start := r.getTime()
	defer func() { r.history.Outages = append(r.history.Outages, interval{start, r.getTime()}) }()
	injectFault()
	r.waitUntilHealed()
}

// divideRing gives each side half of one group's members, and half of the other peers.
func (r *relayedRun) divideRing() {
	members := r.pickMembers(groupSize)
	others := r.listProcessesExcept(append(members, r.supervisor)...)
	inside := slices.Concat(members[:len(members)/2], others[:len(others)/2])
	r.allowOutage(func() {
		r.cutOffProcesses(bothDirections, inside, r.listProcessesExcept(inside...))
		time.Sleep(stallDuration)
		r.relay.unblockPaths(inside...)
	})
}

// restoreSupervisorBesideMinority shows a supervisor from before a recovery only the members that the recovery has replaced.
func (r *relayedRun) restoreSupervisorBesideMinority() {
	r.killProcesses(r.supervisor)
	r.backUpDisk(r.supervisor)
	r.restartProcesses(r.supervisor)
	r.waitForResponse(r.supervisor, "/health/ready", "")
	minority := r.pickMembers(faultLimit + 1)
	r.isolateProcesses(bothDirections, minority, func() {
		r.allowOutage(r.waitUntilReplaced)
		r.killProcesses(r.supervisor)
		r.restoreDisk(r.supervisor)
		r.relay.unblockPaths(r.supervisor)
		r.cutOffProcesses(bothDirections, []*process{r.supervisor}, r.listProcessesExcept(minority...))
		r.restartProcesses(r.supervisor)
		time.Sleep(stallDuration)
		r.waitUntilProgress()
	})
	r.relay.unblockPaths(r.supervisor)
	r.waitForResponse(r.supervisor, "/metrics", `pollen_ranges\{health="ok"\} 2\n`)
}

func (r *relayedRun) listPartitionFaults() []fault {
	isolateMembers := func(dropped direction, coIsolated ...*process) func() {
		return func() {
			r.isolateProcesses(dropped, append(r.pickMembers(faultLimit), coIsolated...), r.waitUntilReplaced)
		}
	}
	return []fault{
		{"f members receive nothing", isolateMembers(inbound)},
		{"f members send nothing", isolateMembers(outbound)},
		{"ring divided evenly", r.divideRing},
		{"f + 1 members cut off, and the supervisor restored on their side", r.restoreSupervisorBesideMinority},
		{"f members cut off with the supervisor", isolateMembers(bothDirections, r.supervisor)},
	}
}

func TestPromisesHoldInPartitions(t *testing.T) {
	slowtest.Skip(t)
	r := startRelayedRun(t, prepareNetwork(t, groupSize))
	r.injectFaults(r.listPartitionFaults(), getRoundCount(t))
}
