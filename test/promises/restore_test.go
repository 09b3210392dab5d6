//go:build unix

package promises

import "path/filepath"

// restoreWholeNetwork follows the operator's steps for a move, with copies that lack no saved write.
func (r *run) restoreWholeNetwork() {
	outage, processes := interval{Start: r.getTime()}, append([]*process{r.supervisor}, r.peers...)
	r.killProcesses(processes...)
	noQuorum := interval{Start: r.getTime()}
	for _, p := range processes {
		r.backUpDisk(p)
		r.restoreDisk(p)
	}
	archivePath := filepath.Join(r.t.TempDir(), "move.pollen")
	arguments := []string{"export", "--network", r.filePath, archivePath}
	for _, p := range r.peers {
		arguments = append(arguments, p.DataDirectory)
	}
	runProgram(r.t, r.pollenPath, arguments...)
	r.restartProcesses(processes...)
	noQuorum.End = r.getTime()
	r.history.NoQuorum = append(r.history.NoQuorum, noQuorum)
	runProgram(r.t, r.pollenPath, "ring", "reset", "*", "--network", r.filePath, "--data-dir", r.supervisor.DataDirectory,
		"--archive", archivePath, "--members-gone", "--accept-rollback")
	r.waitUntilHealed()
	outage.End = r.getTime()
	r.history.Outages = append(r.history.Outages, outage)
}
