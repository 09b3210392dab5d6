package daemon

import (
	"context"
	"log/slog"
	"net/netip"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pollen.example/pollen/internal/base/savedport"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// failSyncs makes each fsync of the test's goroutine fail with EIO. The thread ends with that goroutine.
// A file that is synced before its rename then never gets its name.
func failSyncs(t *testing.T) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := syscall.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Skip("the system has no seccomp filters:", errno)
	}
}

func TestSavedPortIsSyncedBeforeItsRename(t *testing.T) {
	savePort := func() (path string) {
		directory := t.TempDir()
		socket, err := savedport.Listen("127.0.0.1:0", directory, portFileName, listenUDP)
		require.NoError(t, err)
		require.NoError(t, socket.Close())
		return filepath.Join(directory, portFileName)
	}
	require.FileExists(t, savePort())
	failSyncs(t)
	require.NoFileExists(t, savePort())
}

// cancelingWriter cancels a context at the first log line, which it keeps.
type cancelingWriter struct {
	cancel context.CancelFunc
	text   string
}

func (w *cancelingWriter) Write(line []byte) (int, error) {
	w.text += string(line)
	w.cancel()
	return len(line), nil
}

func TestRouteCacheIsSyncedExceptAtTheExit(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	key := keyfile.Generate()
	supervisor, _, err := listenUDP("127.0.0.1:0")
	require.NoError(t, err)
	defer supervisor.Close()
	network := &ring.Network{GroupSize: 1, Timing: ring.DefaultTiming()}
	network.Supervisor = ring.Contact{ID: key.ID(), Address: netip.MustParseAddrPort(supervisor.LocalAddr().String())}
	d, err := Start(Options{Network: network, ClientOnly: true})
	require.NoError(t, err)
	defer d.Close()
	d.Do(func(n *node.Node) {
		n.Router.Add(ring.Countersign(key, &ring.Config{Members: []ring.Member{{ID: key.ID()}}}))
	})

	ctx, cancel := context.WithTimeout(t.Context(), 3*firstSaveDelay)
	defer cancel()
	log := &cancelingWriter{cancel: cancel}
	cache := newRouteCache(t.TempDir(), network.ID, slog.New(slog.NewTextHandler(log, nil)))
	failSyncs(t)
	cache.maintain(ctx, d)
	require.Contains(t, log.text, syscall.EIO.Error(), "the periodic save has not synced")
	require.Len(t, cache.load(), 1, "the save at the exit has synced")
}
