package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/freeport"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

// runMainVariable makes the test binary act as the pollen program.
const runMainVariable = "TEST_RUN_POLLEN_MAIN"

const (
	commandTimeout = 2 * time.Minute
	sampleAddress  = "25njqamcweflpvkl73j4szahhihoc4xt3ktcgjnpaingr5yhkena/name"
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	m.Run()
}

// shell runs the program as a user with an empty home directory, which is also the working directory.
type shell struct {
	t           *testing.T
	home        string
	environment []string
}

type output struct{ stdout, stderr string }

func newShell(t *testing.T) *shell {
	t.Parallel()
	s := &shell{t: t, home: t.TempDir(), environment: []string{runMainVariable + "=1", "SYSTEMROOT=" + os.Getenv("SYSTEMROOT")}}
	for _, name := range []string{"HOME", "AppData", "LocalAppData"} {
		s.environment = append(s.environment, name+"="+s.home)
	}
	return s
}

func (s *shell) newCommand(arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(s.t, err)
	ctx, cancel := context.WithTimeout(s.t.Context(), commandTimeout)
	s.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir, command.Env = s.home, s.environment
	return command
}

func (s *shell) runWithInput(expectedCode int, input string, arguments ...string) output {
	s.t.Helper()
	var stdout, stderr strings.Builder
	command := s.newCommand(arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &stdout, &stderr
	_ = command.Run() // The exit code is checked below.
	require.Equal(s.t, expectedCode, command.ProcessState.ExitCode(), "pollen %q: %s", arguments, &stderr)
	return output{stdout.String(), stderr.String()}
}

func (s *shell) run(expectedCode int, arguments ...string) output {
	s.t.Helper()
	return s.runWithInput(expectedCode, "", arguments...)
}

// start runs a command until the test ends.
func (s *shell) start(command *exec.Cmd) *exec.Cmd {
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	return command
}

func (s *shell) writeFile(name, content string) {
	path := filepath.Join(s.home, name)
	require.NoError(s.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(s.t, os.WriteFile(path, []byte(content), 0o600))
}

func (s *shell) initNetwork() {
	s.run(0, "network", "init", "--address", freeport.FindAddress(s.t))
}

func TestRecordCommands(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{}).File)
	require.Contains(t, s.run(exitError, "put", "a").stderr, "pollen keygen")
	owner := strings.TrimSpace(s.run(0, "keygen").stdout)
	require.Contains(t, s.run(exitError, "keygen").stderr, "never overwritten")
	require.Equal(t, owner+"\n", s.run(0, "keygen", "--show").stdout)

	address := owner + "/a/../é"
	require.Empty(t, s.run(exitNotFound, "get", address).stdout)
	for _, value := range []string{"", "no newline", strings.Repeat("\x00\xff\r\n", pollen.MaxValueSize/4)} {
		require.Equal(t, address+"\n", s.runWithInput(0, value, "put", "a/../é").stdout)
		require.Equal(t, output{stdout: value}, s.run(0, "get", address))
	}
	require.Contains(t, s.runWithInput(exitError, strings.Repeat("x", pollen.MaxValueSize+1), "put", "a").stderr, "4096")

	require.Contains(t, s.run(0, "put", "--wait=stored", "--json", "two\nlines").stdout, `"saved_in_ms":0`)
	require.Regexp(t, `^"\w+/two\\nlines"\tok\t.*\n$`, s.run(0, "watch", "--count=1", owner+"/two\nlines").stdout)

	s.writeFile("value", "from a file")
	var receipt pollen.Receipt
	require.NoError(t, json.Unmarshal([]byte(s.run(0, "put", "--json", "--expires-in=1h", "b", "value").stdout), &receipt))
	traced := s.run(0, "get", "--trace", "--quorum", "--json", owner+"/b")
	require.Contains(t, traced.stdout, receipt.Hash.String())
	require.Contains(t, traced.stderr, "quorum")
	require.Equal(t, "from a file", s.run(0, "blob", "get", strings.TrimSpace(s.run(0, "blob", "put", "value").stdout)).stdout)
	for _, command := range []string{"blob", "large"} {
		address := strings.TrimSpace(s.run(0, command, "put", "--expires-in=1h", "value").stdout)
		require.Contains(t, address, "@")
		require.Equal(t, "from a file", s.run(0, command, "get", address).stdout)
	}
	s.run(exitUsage, "revoke", "stolen")
	s.run(0, "put", "stolen", "value")
	s.run(0, "revoke", "--yes", "stolen")
	require.Contains(t, s.run(exitNotFound, "get", owner+"/stolen").stderr, "revoked")
	require.Contains(t, s.run(exitError, "put", "stolen", "value").stderr, "revoked")
	largeValue := strings.Repeat("manifest.", 8000)
	largePut := s.runWithInput(0, largeValue, "large", "put")
	require.Contains(t, largePut.stderr, "stored 64 of 70 KiB")
	require.Equal(t, largeValue, s.run(0, "large", "get", strings.TrimSpace(largePut.stdout)).stdout)
	require.Contains(t, s.run(0, "large", "put", "--help").stdout, "--timeout=10m")

	watch := s.newCommand("watch", "--count=2", owner+"/b")
	stdout, err := watch.StdoutPipe()
	require.NoError(t, err)
	s.start(watch)
	lines := bufio.NewScanner(stdout)
	require.True(t, lines.Scan())
	require.Equal(t, fmt.Sprintf("%s/b\tok\t%d\t\"from a file\"", owner, receipt.Sequence), lines.Text())
	s.run(0, "delete", "b")
	require.True(t, lines.Scan())
	require.Contains(t, lines.Text(), "\tdeleted\t")
	require.NoError(t, watch.Wait())
	require.Contains(t, s.runWithInput(0, "-"+owner+"/a\n+"+owner+"/b\n", "watch", "--stdin", "--count=1").stdout, "/b\tdeleted\t")
	require.Contains(t, s.runWithInput(exitError, owner+"/b\n", "watch", "--stdin").stderr, "expected +ADDRESS or -ADDRESS")
	require.Contains(t, s.run(exitNotFound, "get", owner+"/b").stderr, "deleted")
	require.Contains(t, s.run(0, "status", "--json").stdout, `"available":true`)
}

func TestCacheDirectoryIsAPathLikeTheOthers(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{PeerCount: 1}).File)
	s.run(0, "keygen")
	for setting, expected := range map[string]string{"cache": "conf/cache", "~/other": "other"} {
		s.writeFile("conf/config.toml", "cache_dir = '"+setting+"'\n")
		s.run(0, "put", "--config=conf/config.toml", "a")
		require.DirExists(t, filepath.Join(s.home, expected))
	}
	// A write needs no usable cache.
	s.run(0, "put", "--cache-dir=conf/config.toml", "a")
	s.run(0, "put", "--cache-dir=", "a")
}

func TestDaemonsFormANetworkWithDefaults(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	s.initNetwork()
	require.Contains(t, s.run(exitError, "network", "init").stderr, "never overwritten")
	require.Contains(t, s.run(exitUnavailable, "get", "--timeout=100ms", sampleAddress).stderr, "hint:")
	s.run(exitUnavailable, "status", "--timeout=100ms")
	s.run(exitUnavailable, "ring", "status")
	require.Contains(t, s.run(exitError, "supervisor", "--data-dir=empty").stderr, "network init")

	s.start(s.newCommand("supervisor"))
	first := s.start(s.newCommand("peer"))
	for _, directory := range []string{"b", "c", "d"} {
		s.start(s.newCommand("peer", "--data-dir", directory))
	}
	s.run(0, "keygen")
	s.run(0, "put", "--timeout=1m", "name")
	require.Regexp(t, `Reachability +public at 127\.0\.0\.1`, s.run(0, "status").stdout)
	require.Contains(t, s.run(0, "status", "--data-dir=b", "--json").stdout, `"role":"peer"`)
	require.Contains(t, s.run(0, "ring", "status").stdout, "4 of 4")
	require.Regexp(t, `^http://127\.0\.0\.1:\d+/#token=\w+\n$`, s.run(0, "ring", "page").stdout)
	require.Contains(t, s.run(exitError, "peer").stderr, "in use by another daemon")
	require.Contains(t, s.run(exitError, "ring", "recover", "*").stderr, "too few members")
	require.Contains(t, s.run(exitError, "ring", "recover", "*", "--promises=64").stderr, "invalid number of promises: 64")
	require.Contains(t, s.run(exitUsage, "ring", "reopen", "*", "--discard-records").stderr, "pollen ring reset")
	require.Contains(t, s.run(0, "ring", "reset", "*", "--members-gone", "--discard-records").stdout, "no saved write is lost")
	require.Contains(t, s.run(0, "network", "replace-key", "prepare").stdout, "activate")
	if runtime.GOOS != "windows" {
		require.NoError(t, first.Process.Signal(os.Interrupt))
		require.NoError(t, first.Wait())
	}
}

func TestUsageErrors(t *testing.T) {
	s := newShell(t)
	for _, arguments := range [][]string{
		{}, {"unknown"}, {"get"}, {"get", "no-slash"}, {"get", sampleAddress + "\xff"}, {"get", "--timeout=0s", sampleAddress},
		{"put", ""}, {"put", "\xff"}, {"put", "--expires-in=-1s", "a"}, {"blob", "get", sampleAddress},
		{"peer", "--public-address=nowhere"}, {"peer", "--upload-limit=-1"}, {"ring", "recover", "2"}, {"ring", "reset"},
		{"ring", "reset", "*", "--discard-records"}, {"ring", "reset", "*", "--accept-rollback"}, {"ring", "reset", "0*", "--new-ring"},
		{"network", "init", "--group-size=0"}, {"network", "init", "--group-size=65"}, {"network", "init", "--address=nowhere"},
	} {
		result := s.run(exitUsage, arguments...)
		require.Empty(t, result.stdout)
		require.Contains(t, result.stderr, "pollen: ")
	}
	require.Contains(t, s.run(exitError, "get", sampleAddress).stderr, "pollen network init")
}

func TestSettingPrecedence(t *testing.T) {
	s := newShell(t)
	s.writeFile("conf/config.toml", "\ufeffkey = 'top.key'\r\n[keygen]\r\nkey = 'table.key'\r\njson = true\r\n[network.init]\r\nbootstrap = ['127.0.0.1:1', '127.0.0.1:2']\r\ngroup_size = 7\r\n")
	s.environment = append(s.environment, "POLLEN_CONFIG=conf/config.toml")
	require.Contains(t, s.run(0, "keygen").stdout, `"owner"`)
	require.FileExists(t, filepath.Join(s.home, "conf", "table.key"))
	require.Contains(t, s.run(exitError, "delete", "a").stderr, filepath.Join("conf", "top.key"))
	s.initNetwork()
	content, err := os.ReadFile(filepath.Join(s.home, "network.toml"))
	require.NoError(t, err)
	require.Regexp(t, `(?s)group_size = 7.*127\.0\.0\.1:2`, string(content))
	s.environment = append(s.environment, "POLLEN_KEY=environment.key")
	require.Contains(t, s.run(0, "keygen").stdout, "environment.key")
	require.Contains(t, s.run(0, "keygen", "--key=flag.key").stdout, "flag.key")
}

func TestConfigurationErrorsNameTheKey(t *testing.T) {
	s := newShell(t)
	for content, expected := range map[string]string{
		"net_file = 'a'":           `unknown key "net_file"`,
		"[get]\nlisten = ':1'":     `unknown key "get.listen"`,
		"[peers]":                  `unknown key "peers"`,
		"discard_records = true":   `unknown key "discard_records"`,
		"[get]\ntimeout = 'soon'":  "get.timeout: ",
		"[peer]\nlog_format = 'x'": "peer.log_format",
		"network = ['a']":          "network is a list",
		"\nnetwork = unquoted":     "line 2",
	} {
		s.writeFile("config.toml", content)
		require.Contains(t, s.run(exitUsage, "keygen", "--config=config.toml").stderr, expected)
	}
	require.Contains(t, s.run(exitUsage, "keygen", "--config=absent.toml").stderr, "absent.toml")
}

func TestCompletion(t *testing.T) {
	s := newShell(t)
	require.Contains(t, s.run(0, "completion", "bash").stdout, "complete -o default")
	require.Subset(t, strings.Fields(s.run(0, "complete", "pollen").stdout), []string{"get", "network", "--help"})
	require.Subset(t, strings.Fields(s.run(0, "complete", "pollen", "ring", "reset", "--json").stdout), []string{"--discard-records"})
	require.Equal(t, "text\njson\n", s.run(0, "complete", "pollen", "peer", "--log-format").stdout)
}

func TestRemovedNetworkCommandsNameTheirReplacements(t *testing.T) {
	s := newShell(t)
	require.Contains(t, s.run(exitUsage, "network", "accept-backup", "--data-dir", "peer").stderr, "pollen export")
	require.Contains(t, s.run(exitUsage, "network", "confirm-new").stderr, "--new-ring")
}
