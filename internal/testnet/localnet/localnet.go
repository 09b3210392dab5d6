// Package localnet starts and stops a network of real pollen processes on 127.0.0.1. The processes
// outlive the program that starts them, and nothing restarts them.
package localnet

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"pollen.example/pollen/internal/base/fileio"
)

// The files in the directory of a network.
const (
	NetworkFileName   = "network.toml"
	ProcessesFileName = "processes.json"
)

// The values of Process.Role, which are also the subcommands of pollen.
const (
	RolePeer       = "peer"
	RoleSupervisor = "supervisor"
)

const dataDirectoryFlag = "--data-dir"

// Process is one entry of processes.json.
type Process struct {
	Role string `json:"role"`
	PID  int    `json:"pid"`
	// Command restarts the process with the same addresses, state and token.
	Command       []string `json:"command"`
	DataDirectory string   `json:"data_dir"`
	APIURL        string   `json:"api_url"`
	APIToken      string   `json:"api_token"`
}

func (p Process) getLogPath() string { return p.DataDirectory + ".log" }

// ReadProcesses returns the processes of the network in directory, the supervisors first.
func ReadProcesses(directory string) (processes []Process, err error) {
	path := filepath.Join(directory, ProcessesFileName)
	data, err := fileio.Read(path)
	if err != nil {
		return nil, fmt.Errorf("no network in %s: %w", directory, err)
	}
	if err := json.Unmarshal(data, &processes); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for index, p := range processes {
		if len(p.Command) == 0 || !filepath.IsAbs(p.DataDirectory) {
			return nil, fmt.Errorf("%s: entry %d needs a command and an absolute data_dir", path, index)
		}
	}
	return processes, nil
}

func writeProcesses(directory string, processes []Process) error {
	data, err := json.MarshalIndent(processes, "", "  ")
	if err != nil {
		return err
	}
	// The file is private because it holds the API tokens.
	return fileio.Replace(filepath.Join(directory, ProcessesFileName), append(data, '\n'), fileio.PrivateMode)
}
