//go:build linux

package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	productionPeerCount, productionGroupSize = 130, 64
	productionFaultLimit                     = 21
	// The first bootstrapCount peers are in the network file, and keep their addresses.
	bootstrapCount = 3
	// Each batch of the turnover replaces batchSize peers.
	batchCount, batchSize = 3, 18
	// maxOutageDuration is the time within which docs/membership.md promises to heal a range with a majority.
	maxOutageDuration = time.Minute
	// firstPort is below the ephemeral ports, so no outgoing connection takes the port of a daemon that is down.
	firstPort = 21000
)

// productionRun is a run on two full groups with the timing of production.
type productionRun struct {
	*run
	host      string
	portCount int
}

func (r *productionRun) allocateAddress() string {
	r.portCount++
	return fmt.Sprintf("%s:%d", r.host, firstPort+r.portCount)
}

// buildProcess returns a daemon that is not started yet. Its last argument is its UDP address.
func (r *productionRun) buildProcess(role, name string) *process {
	apiAddress := r.allocateAddress()
	p := &process{Role: role, DataDirectory: filepath.Join(r.directory, name), APIURL: "http://" + apiAddress, APIToken: "promise-check-token", isDown: true}
	p.Command = []string{r.pollenPath, role, "--network", r.filePath, "--data-dir", p.DataDirectory, "--api-listen", apiAddress, "--listen", r.allocateAddress()}
	require.NoError(r.t, os.Mkdir(p.DataDirectory, 0o700))
	require.NoError(r.t, os.WriteFile(filepath.Join(p.DataDirectory, "api-token"), []byte(p.APIToken), 0o600))
	return p
}

func (p *process) getListenAddress() *string { return &p.Command[len(p.Command)-1] }

func (r *productionRun) startDaemons() {
	r.supervisor = r.buildProcess("supervisor", "supervisor")
	var addresses []string
	for index := range productionPeerCount {
		r.peers = append(r.peers, r.buildProcess("peer", fmt.Sprint("peer-", index)))
		addresses = append(addresses, *r.peers[index].getListenAddress())
	}
	runProgram(r.t, r.pollenPath, "network", "init", "--network", r.filePath, "--data-dir", r.supervisor.DataDirectory,
		"--address", *r.supervisor.getListenAddress(), "--bootstrap", strings.Join(addresses[:bootstrapCount], ","), "--timing", "production",
		"--group-size", strconv.Itoa(productionGroupSize), "--genesis-peers", strconv.Itoa(productionPeerCount), "--genesis-depth", "1")
	r.loadSigner()
	processes := append([]*process{r.supervisor}, r.peers...)
	r.t.Cleanup(func() { r.killProcesses(slices.DeleteFunc(processes, func(p *process) bool { return p.isDown })...) })
	r.restartProcesses(processes...)
}

// chooseVictims returns peers whose failure brings the losses of one group to lossCount, and those of the other
// to otherLossLimit if possible. The groups take turns. The last peers, which serve the JavaScript clients, come first.
func (r *productionRun) chooseVictims(lossCount, otherLossLimit int) (victims []*process) {
	prefix, groups := fmt.Sprintf("%d*", r.faultCount%groupCount), r.waitUntilHealed()
	members, others := groups[prefix], groups[fmt.Sprintf("%d*", (r.faultCount+1)%groupCount)]
	lossCount -= productionGroupSize - len(members)
	otherLossLimit -= productionGroupSize - len(others)
	var exclusive, shared []*process
	for _, p := range slices.Backward(r.peers[bootstrapCount:]) {
		switch {
		case !slices.Contains(members, p):
		case slices.Contains(others, p):
			shared = append(shared, p)
		default:
			exclusive = append(exclusive, p)
		}
	}
	sharedCount := min(len(shared), lossCount, max(otherLossLimit, lossCount-len(exclusive)))
	r.t.Logf("%6.1f s: group %s loses %d members, and the other %d", r.getTime().Seconds(), prefix, lossCount, sharedCount)
	return slices.Concat(shared[:sharedCount], exclusive[:lossCount-sharedCount])
}

func (r *productionRun) restartAtNewAddresses(peers []*process) {
	for _, p := range peers {
		*p.getListenAddress() = r.allocateAddress()
	}
	r.restartProcesses(peers...)
}

// recordOutage runs injectFault, and waits until every hot key has been saved and read again.
func (r *productionRun) recordOutage(injectFault func()) {
	start := r.getTime()
	defer func() { r.history.Outages = append(r.history.Outages, interval{start, r.getTime()}) }()
	injectFault()
	r.waitUntilProgress()
	r.t.Logf("%6.1f s: served again after %.1f s", r.getTime().Seconds(), (r.getTime() - start).Seconds())
	assert.Less(r.t, r.getTime()-start, maxOutageDuration, "duration of the outage from %s", start)
}

// turnOverPeers replaces 40% of the peers with new identities. Half of them announce their exit.
func (r *productionRun) turnOverPeers() {
	for wave := range slices.Chunk(r.peers[bootstrapCount:][:batchCount*batchSize], batchSize) {
		r.stopProcesses(syscall.SIGTERM, wave[:batchSize/2]...)
		r.killProcesses(wave[batchSize/2:]...)
		for _, p := range wave {
			r.eraseDisk(p)
		}
		r.restartAtNewAddresses(wave)
		r.waitUntilHealed()
	}
}

// crashMembers restarts the victims only after their groups have replaced them.
func (r *productionRun) crashMembers(victims []*process) {
	r.recordOutage(func() { r.killProcesses(victims...) })
	r.waitUntilHealed()
	r.restartProcesses(victims...)
}

// crashLastRangeWithoutSupervisor stalls the range whose recovery only the supervisor orders. Its outage counts from the
// supervisor's return.
func (r *productionRun) crashLastRangeWithoutSupervisor() {
	require.Equal(r.t, groupCount-1, r.faultCount%groupCount, "index of the group")
	victims, start := r.chooseVictims(26, productionFaultLimit/2), r.getTime()
	r.killProcesses(append(victims, r.supervisor)...)
	time.Sleep(maxOutageDuration)
	r.history.Outages = append(r.history.Outages, interval{start, r.getTime()})
	r.recordOutage(func() { r.restartProcesses(r.supervisor) })
	r.restartProcesses(victims...)
}

// crashWithoutSupervisor must be the last fault: a supervisor needs minutes to fill its registry again.
func (r *productionRun) crashWithoutSupervisor() {
	require.Zero(r.t, r.faultCount%groupCount, "index of the group, whose arbiter must order its recovery")
	victims := append(r.chooseVictims(26, productionFaultLimit/2), r.supervisor)
	r.mayRefuseWrites = true
	r.recordOutage(func() { r.killProcesses(victims...) })
	r.restartProcesses(victims...)
}

func (r *productionRun) moveMembers() {
	victims := r.chooseVictims(26, 26)
	r.recordOutage(func() {
		r.killProcesses(victims...)
		r.restartAtNewAddresses(victims)
	})
}

// pauseUntilRecovered resumes members that still believe in a configuration which a recovery has replaced.
func (r *productionRun) pauseUntilRecovered() {
	victims := r.chooseVictims(productionFaultLimit+2, productionFaultLimit/2)
	defer r.sendSignal(syscall.SIGCONT, victims...)
	r.recordOutage(func() {
		r.sendSignal(syscall.SIGSTOP, victims...)
		r.waitUntilProgress()
		r.sendSignal(syscall.SIGCONT, victims...)
	})
}

// restoreMembers reverts more than f members to copies that lack saved writes.
func (r *productionRun) restoreMembers() {
	victims := r.chooseVictims(24, productionFaultLimit/2)
	for _, changeDisk := range []func(*process){r.backUpDisk, r.restoreDisk} {
		r.recordOutage(func() {
			r.killProcesses(victims...)
			for _, p := range victims {
				changeDisk(p)
			}
			r.restartProcesses(victims...)
		})
		r.waitUntilHealed()
	}
}

func (r *productionRun) listFaults() []fault {
	return []fault{
		{"turnover", r.turnOverPeers},
		{"reset, with the command killed", r.resetRange},
		{"26 members crash", func() { r.crashMembers(r.chooseVictims(26, productionFaultLimit/2)) }},
		{"26 members restart at new addresses", r.moveMembers},
		{"23 members pause until they are replaced", r.pauseUntilRecovered},
		{"24 members restart from old copies", r.restoreMembers},
		{"both groups crash to a bare majority", func() { r.crashMembers(r.chooseVictims(31, 31)) }},
		{"all killed", r.killAllProcesses},
		{"all restored from backups", r.restoreWholeNetwork},
		{"26 members of the last range crash in a supervisor outage", r.crashLastRangeWithoutSupervisor},
		{"26 members crash without the supervisor", r.crashWithoutSupervisor},
	}
}

func skipUnlessProduction(t *testing.T) {
	if os.Getenv("POLLEN_PROMISE_PRODUCTION") == "" {
		t.Skip("set POLLEN_PROMISE_PRODUCTION=1")
	}
}

func prepareProductionRun(t *testing.T) *productionRun {
	n := prepareNetwork(t, productionGroupSize)
	n.maxVacancyCount = 3
	return &productionRun{run: newRun(n), host: chooseHost()}
}

// chooseHost returns a random loopback address, which keeps the fixed ports of concurrent runs apart.
func chooseHost() string { return fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256)) }

func TestPromisesHoldInProduction(t *testing.T) {
	slowtest.Skip(t)
	skipUnlessProduction(t)
	goClientPath, packagePath := buildLibraries(t)
	r := prepareProductionRun(t)
	r.startDaemons()
	r.waitUntilHealed()
	r.startLibraries(goClientPath, packagePath)
	r.injectFaults(r.listFaults(), 1)
}
