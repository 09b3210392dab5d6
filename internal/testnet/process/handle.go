package process

import (
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"

	"pollen.example/pollen/internal/testnet/driver"
)

// childHandle is the runner's side of a child.
type childHandle struct {
	process *os.Process
	encoder *gob.Encoder
	// writes is separate from the actions of the machine, because the pipe of a paused child fills.
	writes serialQueue
	paused chan struct{}
	// exited is closed after the last reply was delivered and the child was reaped.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

func (b *Backend) startChild(
	spec *driver.ProcessSpec, onReply func(driver.Reply), onFailure func(error),
) (*childHandle, error) {
	arguments := b.options.Command
	cmd := exec.Command(arguments[0], arguments[1:]...) //nolint:gosec,noctx // The runner starts itself, and kills every child.
	if spec.Kind == driver.KindClient {
		// With one processor the runtime starts fewer threads and does not spin to look for work.
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	}
	cmd.Stderr = b.logFile
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := startProcess(cmd, spec.HasCPUPriority); err != nil {
		return nil, err
	}
	b.meter.addChild(cmd.Process.Pid)
	c := &childHandle{process: cmd.Process, encoder: gob.NewEncoder(input), paused: make(chan struct{}, 1), exited: make(chan struct{})}
	go func() {
		defer close(c.exited)
		failure := c.readReports(output, onReply)
		// Wait occupies a thread, so it runs only once the child has closed its output.
		_ = cmd.Wait()
		b.meter.recordExit(cmd.ProcessState)
		if !c.isExitExpected.Load() {
			onFailure(fmt.Errorf("%s (%v)", failure, cmd.ProcessState))
		}
	}()
	return c, nil
}

// readReports returns, at the end of output, the reason for the exit of the child.
func (c *childHandle) readReports(output io.Reader, onReply func(driver.Reply)) (failure string) {
	failure = "unexpected exit, see " + LogFileName
	for decoder := gob.NewDecoder(output); ; {
		var r report
		switch err := decoder.Decode(&r); {
		case err != nil:
			return failure
		case r.Reply != nil:
			onReply(*r.Reply)
		case r.IsPaused:
			select {
			case c.paused <- struct{}{}:
			default:
			}
		default:
			failure = r.Failure
		}
	}
}

// write sends value to the child. It ignores errors, because the child's exit is reported.
func (c *childHandle) write(value any) { c.writes.post(func() { _ = c.encoder.Encode(value) }) }

func (c *childHandle) setSuspended(isSuspended bool) {
	_ = signalSuspension(c.process, isSuspended) // It fails only if the child has exited.
}

func (c *childHandle) kill() {
	c.isExitExpected.Store(true)
	_ = c.process.Kill() // It fails only if the child has exited.
	<-c.exited
}
