package localnet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// stopTimeout is the wait after SIGTERM, and again after SIGKILL.
const stopTimeout = 10 * time.Second

// Down stops the processes of the network in directory and returns their number. It keeps their data.
func Down(ctx context.Context, directory string) (stoppedCount int, err error) {
	processes, err := ReadProcesses(directory)
	if err != nil {
		return 0, err
	}
	return stopProcesses(ctx, processes)
}

func stopProcesses(ctx context.Context, processes []Process) (stoppedCount int, err error) {
	running, err := findRunning(ctx, processes)
	stoppedCount = len(running)
	// A signal fails if its process has just exited. The next scan finds the other failures.
	for _, p := range running {
		_, _ = p.TerminateWithContext(ctx), p.ResumeWithContext(ctx)
	}
	for startedAt := time.Now(); err == nil && len(running) > 0; {
		if time.Since(startedAt) > 2*stopTimeout {
			return 0, fmt.Errorf("%d processes did not exit, among them process %d", len(running), running[0].Pid)
		}
		time.Sleep(pollInterval)
		running, err = findRunning(ctx, processes)
		if time.Since(startedAt) > stopTimeout {
			for _, p := range running {
				_ = p.KillWithContext(ctx)
			}
		}
	}
	return stoppedCount, err
}

// findRunning identifies processes by their subcommand and data directory. The recorded PID is no
// evidence: it is outdated after a restart, and may belong to an unrelated program by then.
func findRunning(ctx context.Context, processes []Process) ([]*process.Process, error) {
	rolesByDirectory := map[string]string{}
	for _, p := range processes {
		rolesByDirectory[p.DataDirectory] = p.Role
	}
	all, err := process.ProcessesWithContext(ctx)
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	return slices.DeleteFunc(all, func(candidate *process.Process) bool {
		arguments, _ := candidate.CmdlineSliceWithContext(ctx) // A process that has exited has none.
		index := slices.Index(arguments, dataDirectoryFlag)
		if index < 2 || index+1 == len(arguments) {
			return true
		}
		role, isOwnProcess := rolesByDirectory[arguments[index+1]]
		return !isOwnProcess || arguments[1] != role
	}), nil
}
