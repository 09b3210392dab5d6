package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/freeport"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	resetPeerCount = 7
	writeInterval  = 20 * time.Millisecond
)

// processNetwork is a supervisor and peers of two groups, as processes with directories below the shell's home.
type processNetwork struct {
	*shell

	key     *pollen.Key
	daemons []*exec.Cmd
	// savedNames have their own name as their value.
	savedNames []string
}

func startProcessNetwork(t *testing.T) *processNetwork {
	n := &processNetwork{shell: newShell(t), key: pollen.GenerateKey()}
	n.run(0, "network", "init", "--address", freeport.FindAddress(t), "--data-dir=old/supervisor", "--root-key=root.key",
		fmt.Sprint("--genesis-peers=", resetPeerCount), fmt.Sprint("--group-size=", resetPeerCount), "--genesis-depth=1")
	n.startDaemons("old")
	n.run(0, "keygen")
	n.run(0, "put", "--timeout=1m", "first")
	return n
}

func listPeerDirectories(parent string) (directories []string) {
	for index := range resetPeerCount {
		directories = append(directories, fmt.Sprint(parent, "/peer-", index))
	}
	return directories
}

func (n *processNetwork) startDaemons(parent string) {
	n.daemons = []*exec.Cmd{n.start(n.newCommand("supervisor", "--data-dir", parent+"/supervisor"))}
	for _, directory := range listPeerDirectories(parent) {
		n.daemons = append(n.daemons, n.start(n.newCommand("peer", "--data-dir", directory)))
	}
}

func (n *processNetwork) killDaemons() {
	for _, daemon := range n.daemons {
		require.NoError(n.t, daemon.Process.Kill())
		require.Error(n.t, daemon.Wait())
	}
}

func (n *processNetwork) openClient() *pollen.Client {
	network, err := pollen.LoadNetwork(filepath.Join(n.home, "network.toml"))
	require.NoError(n.t, err)
	client, err := pollen.Open(network, pollen.Options{})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, client.Close()) })
	return client
}

// writeDuring saves new names until action has returned, and one before and after it.
func (n *processNetwork) writeDuring(action func()) {
	client, firstIndex := n.openClient(), len(n.savedNames)
	putName := func(index int, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(n.t.Context(), timeout)
		defer cancel()
		name := fmt.Sprint(firstIndex, "/", index)
		_, err := client.Put(ctx, n.key, name, []byte(name))
		if err == nil {
			n.savedNames = append(n.savedNames, name)
		}
		return err
	}
	require.NoError(n.t, putName(0, time.Minute))
	ctx, cancel := context.WithCancel(n.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for index := 2; ctx.Err() == nil; index++ {
			_ = putName(index, time.Second) // A sealed range refuses writes.
			time.Sleep(writeInterval)
		}
	})
	action()
	cancel()
	writer.Wait()
	require.NoError(n.t, putName(1, time.Minute))
}

func (n *processNetwork) requireAllSaved() {
	client := n.openClient()
	for _, name := range n.savedNames {
		found, err := client.Get(n.t.Context(), pollen.Address{Owner: n.key.Owner(), Name: name})
		require.NoError(n.t, err, name)
		require.Equal(n.t, name, string(found.Value))
	}
}

func buildResetArguments(flags ...string) []string {
	return append([]string{"ring", "reset", "*", "--root-key=root.key", "--data-dir=operator"}, flags...)
}

// killResetAt kills a reset once it has printed step, and reports whether it was still running.
func (n *processNetwork) killResetAt(step loader.Step) bool {
	command := n.newCommand(buildResetArguments()...)
	stderr, err := command.StderrPipe()
	require.NoError(n.t, err)
	require.NoError(n.t, command.Start())
	lines := bufio.NewScanner(stderr)
	for !strings.HasSuffix(lines.Text(), string(step)) {
		require.True(n.t, lines.Scan(), "the command has no step %q", step)
	}
	require.NoError(n.t, command.Process.Kill())
	return command.Wait() != nil
}

func TestResetThatIsKilledAtEachStepLosesNoWrite(t *testing.T) {
	slowtest.Skip(t)
	for _, losesState := range []bool{false, true} {
		t.Run(fmt.Sprint("state lost: ", losesState), func(t *testing.T) {
			n, killCount := startProcessNetwork(t), 0
			for _, step := range []loader.Step{
				loader.StepSurvey, loader.StepSign, loader.StepPublish, loader.StepSeal, loader.StepExport,
				loader.StepSample, loader.StepStart, loader.StepLoad, loader.StepCommit, loader.StepOpen,
			} {
				n.writeDuring(func() {
					if n.killResetAt(step) {
						killCount++
					}
					if losesState {
						require.NoError(t, os.RemoveAll(filepath.Join(n.home, "operator")))
					}
					require.Equal(t, 2, strings.Count(n.run(0, buildResetArguments()...).stdout, "no saved write is lost"))
					require.NoDirExists(t, filepath.Join(n.home, "operator", resetDirectoryName))
				})
			}
			// On a busy machine, the signal can arrive after the last steps.
			require.GreaterOrEqual(t, killCount, 5)
			n.requireAllSaved()
		})
	}
}

func TestWholeNetworkMovesToCopiedDirectories(t *testing.T) {
	slowtest.Skip(t)
	n := startProcessNetwork(t)
	n.writeDuring(func() { time.Sleep(time.Second) })
	n.killDaemons()
	require.NoError(t, os.CopyFS(filepath.Join(n.home, "new"), os.DirFS(filepath.Join(n.home, "old"))))
	n.run(0, append([]string{"export", "backup"}, listPeerDirectories("new")...)...)
	n.startDaemons("new")
	n.restoreArchive()
}

func TestWholeNetworkIsRestoredFromAnArchiveAndTheKeys(t *testing.T) {
	slowtest.Skip(t)
	n := startProcessNetwork(t)
	n.writeDuring(func() { time.Sleep(time.Second) })
	n.run(0, "export", "backup")
	n.killDaemons()
	n.startDaemonsFromKeys()
	n.restoreArchive()
}

func (n *processNetwork) startDaemonsFromKeys() {
	key, err := os.ReadFile(filepath.Join(n.home, "old/supervisor/supervisor.key"))
	require.NoError(n.t, err)
	n.writeFile("new/supervisor/supervisor.key", string(key))
	n.startDaemons("new")
}

// The network file and the archive are from before a reset, and no process that knew it is left.
func TestResetFromAnOutdatedNetworkFileKeepsTheEarlierResets(t *testing.T) {
	slowtest.Skip(t)
	n := startProcessNetwork(t)
	n.run(0, "export", "backup")
	outdated, err := os.ReadFile(filepath.Join(n.home, "network.toml"))
	require.NoError(t, err)
	n.run(0, buildResetArguments()...)
	first, err := netfile.Read(filepath.Join(n.home, "network.toml"))
	require.NoError(t, err)
	n.killDaemons()
	n.writeFile("network.toml", string(outdated))
	n.startDaemonsFromKeys()
	n.restoreArchive()
	second, err := netfile.Read(filepath.Join(n.home, "network.toml"))
	require.NoError(t, err)
	require.Subset(t, second.Resets.List, first.Resets.List)
}

func (n *processNetwork) restoreArchive() {
	require.Eventually(n.t, func() bool {
		return n.newCommand("ring", "status", "--data-dir=new/supervisor").Run() == nil
	}, commandTimeout, pollInterval)
	require.Contains(n.t, n.run(exitError, buildResetArguments("--archive=backup")...).stderr, "--accept-rollback")
	printed := n.run(0, buildResetArguments("--archive=backup", "--members-gone", "--accept-rollback")...)
	require.Equal(n.t, 2, strings.Count(printed.stdout, "may be outdated"))
	n.writeDuring(func() {})
	n.requireAllSaved()
}

func TestResetWithInvalidInputSignsNothing(t *testing.T) {
	slowtest.Skip(t)
	n := startProcessNetwork(t)
	n.run(0, "export", "backup")
	n.run(0, "keygen", "--key=other.key")
	require.NoError(t, os.CopyFS(filepath.Join(n.home, "other"), os.DirFS("../../testdata/disk-format-2")))
	n.run(exitUnavailable, "export", "foreign", "other/peer-0", "--network=other/network.toml")
	valid, err := os.ReadFile(filepath.Join(n.home, "backup"))
	require.NoError(t, err)
	n.writeFile("truncated", string(valid[:len(valid)-1]))
	valid[len(valid)/3] ^= 1
	n.writeFile("damaged", string(valid))
	for flag, expected := range map[string]string{
		"--archive=truncated":    "truncated: archive is truncated",
		"--archive=damaged":      "archive is damaged",
		"--archive=foreign":      "archive belongs to another network",
		"--archive=network.toml": "not a Pollen archive",
		"--archive=absent":       "absent",
		"--root-key=other.key":   "but root.key in the network file is",
		"--root-key=absent":      "--root-key",
	} {
		require.Contains(t, n.run(exitError, buildResetArguments(flag)...).stderr, expected)
	}
	require.Contains(t, n.run(exitUsage, buildResetArguments("--archive=")...).stderr, "--archive is empty")
	require.Contains(t, n.run(exitUsage, "export", "").stderr, "neither may be empty")
	require.Contains(t, n.run(exitUsage, "export", "lower", "--range=").stderr, "neither may be empty")
	n.run(0, "export", "lower", "--range=0*")
	printed := n.run(exitError, "ring", "reset", "1*", "--root-key=root.key", "--data-dir=operator", "--archive=lower")
	require.Contains(t, printed.stderr, "archive has no part of the ranges [1*]")
	file, err := os.ReadFile(filepath.Join(n.home, "network.toml"))
	require.NoError(t, err)
	require.NotContains(t, string(file), "loader_key")
}
